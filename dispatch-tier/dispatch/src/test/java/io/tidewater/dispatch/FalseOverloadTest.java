package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late jobs that end without completing, for reasons that are not their downstream's. */
class FalseOverloadTest {
  enum End {
    SNOOZE,
    PERMANENT_FAILURE,
    CANCEL
  }

  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final Probe poller = new Probe(rig);
  private int hung;
  private long request = 1_000;

  @Test
  void snoozesDoNotBackTheirTypeOff() {
    assertNoBackOffAfter(End.SNOOZE);
  }

  @Test
  void permanentFailuresDoNotBackTheirTypeOff() {
    assertNoBackOffAfter(End.PERMANENT_FAILURE);
  }

  @Test
  void cancellationsDoNotBackTheirTypeOff() {
    assertNoBackOffAfter(End.CANCEL);
  }

  @Test
  void norDoTwoLateFailures() {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    for (int i = 0; i < 2; i++) {
      enqueueAndTakeAfter(700);
      shard.enqueue("t", 100, 0);
      rig.runMillis(2_500);
      poller.report(poller.leases.getLast(), Action.FAIL);
    }

    for (int i = 0; i < 4; i++) {
      enqueueAndTakeAfter(10);
    }
  }

  /** Timeouts bring the limit down, below the number of earlier jobs that never end. */
  @ParameterizedTest(name = "they are of type {0}")
  @ValueSource(strings = {"t", "other"})
  void jobsThatNeverEndDoNotFillABackoffsLimit(String hungType) {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    var worker =
        new FakeWorker(
            rig,
            List.of(),
            400,
            false,
            (job, done) -> {
              boolean timesOut =
                  rig.now > 2 * Nanos.SECOND
                      && rig.now < 6 * Nanos.SECOND
                      && rig.random.nextInt(10) < 7;
              boolean hangs =
                  job.type.equals(hungType)
                      && (hungType.equals("t")
                          ? rig.now > Nanos.SECOND && hung < 200
                          : rig.now > 3 * Nanos.SECOND);
              if (hangs) {
                hung++;
              } else {
                rig.after(
                    (timesOut ? 300 : 10) * Nanos.MILLI,
                    () -> done.accept(timesOut ? Action.FAIL : Action.COMPLETE));
              }
            });
    for (int i = 0; i < 200_000; i++) {
      shard.enqueue("t", 10, 0);
      shard.enqueue(hungType, 10, 0);
    }
    rig.runMillis(6_000);
    for (int second = 0; second < 5; second++) {
      int before = worker.started;
      rig.runMillis(1_000);
      assertThat(worker.started - before).isGreaterThan(50);
    }
  }

  private void assertNoBackOffAfter(End end) {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    for (int i = 0; i < 5; i++) {
      enqueueAndTakeAfter(10);
      poller.report(poller.leases.getLast(), Action.COMPLETE);
    }
    for (int i = 0; i < 6; i++) {
      FakeJob job = enqueueAndTakeAfter(700);
      rig.runMillis(500);
      switch (end) {
        case SNOOZE ->
            poller.report(new Outcome(poller.leases.getLast(), Action.RELEASE, "", 3_600_000));
        case PERMANENT_FAILURE -> poller.report(poller.leases.getLast(), Action.FAIL_PERMANENTLY);
        case CANCEL -> shard.cancel(job);
      }
    }
    for (int i = 0; i < 4; i++) {
      enqueueAndTakeAfter(10);
    }
  }

  private FakeJob enqueueAndTakeAfter(long millis) {
    FakeJob job = shard.enqueue("t", 100, 0);
    rig.runMillis(millis);
    int before = poller.leases.size();
    poller.link.request(new WorkerRequest.Poll(++request, Rig.QUEUE, List.of(), 1, 1_000, 600_000));
    for (int waited = 0; waited < 1_000 && poller.leases.size() == before; waited++) {
      rig.runMillis(1);
    }
    assertThat(poller.leases).as("a lone poller gets the job within a second").hasSize(before + 1);
    return job;
  }
}
