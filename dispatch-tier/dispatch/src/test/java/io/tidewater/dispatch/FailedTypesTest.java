package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.WorkerTag;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker of four fails every job of type "a", and completes those of "b". */
class FailedTypesTest {
  private final Rig rig = new Rig(1, 16 << 20, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private final List<FakeWorker> sound = new ArrayList<>();
  private boolean mended;
  private int failures;
  private int completions;

  @ParameterizedTest(name = "polling: {0}")
  @ValueSource(booleans = {false, true})
  void inABacklogItUsesUpFewAttemptsAndKeepsItsOtherType(boolean polls) {
    startWorkers(polls);
    IntStream.range(0, 40_000).forEach(i -> shard.enqueue(i % 2 == 0 ? "a" : "b", 10, 0));
    rig.runMillis(20_000);

    assertThat(failures).isLessThan(100);
    assertThat(completions).as("of 4,000 that it has time for").isGreaterThan(3_000);
  }

  @ParameterizedTest(name = "polling: {0}")
  @ValueSource(booleans = {false, true})
  void onceItIsAloneAJobStillStartsWithinASecondAndASuccessClearsIt(boolean polls) {
    startWorkers(polls);
    for (int i = 0; i < 3_000; i++) {
      shard.enqueue("a", 10, 0);
      rig.runMillis(20);
    }
    rig.runMillis(100);
    sound.forEach(FakeWorker::disconnect);
    rig.runMillis(10);
    mended = true;
    List<FakeJob> jobs = IntStream.range(0, 20).mapToObj(_ -> shard.enqueue("a", 10, 0)).toList();
    rig.runMillis(1_000);

    assertThat(jobs).allMatch(job -> job.finished);
  }

  private void startWorkers(boolean polls) {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    for (int i = 0; i < 3; i++) {
      sound.add(startWorker("sound" + i, polls, FakeWorker.sleeping(rig, 20)));
    }
    startWorker(
        "broken",
        polls,
        (job, done) -> {
          boolean fails = job.type.equals("a") && !mended;
          failures += fails ? 1 : 0;
          completions += fails ? 0 : 1;
          rig.after(20 * Nanos.MILLI, () -> done.accept(fails ? Action.FAIL : Action.COMPLETE));
        });
  }

  private FakeWorker startWorker(String name, boolean polls, FakeWorker.Handler handler) {
    WorkerTag tag = WorkerTag.ofPoller(Rig.QUEUE, name, "10.0.0.1", 4);
    return new FakeWorker(rig, Rig.QUEUE, List.of(), 4, polls, tag, handler);
  }
}
