package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the statistics say that the controller is doing to a type. */
class CauseTest {
  private final Rig rig = new Rig(1, 8_000_000, 1, 1);
  private final Map<String, Consumer<Consumer<Action>>> handlers = new HashMap<>();
  private int calls;

  @Test
  void aTypeWhoseJobsStopComingBackIsHungAndItsNeighbourUnharmed() {
    run(16, "db", "push");
    handlers.put("db", _ -> {});
    rig.runMillis(3_000);

    assertThat(causeOf("db")).isEqualTo(Cause.HUNG);
    assertThat(causeOf("push")).isEqualTo(Cause.NONE);
  }

  @Test
  void aTypeWithARateWaitsForWorkersOnlyWhileItsRateWouldLetItStart() {
    rig.setPolicy("paced", Policies.rate(2));
    handlers.put("long", taking(4_000));
    run(1);
    enqueue("paced", 200);
    rig.runMillis(3_000);
    assertThat(causeOf("paced")).isEqualTo(Cause.RATE_LIMIT);

    enqueue("long", 1);
    rig.runMillis(1_600);
    for (int step = 0; step < 20; step++) {
      rig.runMillis(100);
      assertThat(causeOf("paced")).isEqualTo(Cause.WORKERS_BUSY);
    }

    rig.runMillis(2_500);
    for (int step = 0; step < 100; step++) {
      rig.runMillis(70);
      assertThat(causeOf("paced")).isEqualTo(Cause.RATE_LIMIT);
    }
  }

  @Test
  void itIsHungThoughNoneOfItsJobsWaits() {
    run(16, "push");
    enqueue("db", 20);
    rig.runMillis(1_000);
    handlers.put("db", _ -> {});
    enqueue("db", 3);
    rig.runMillis(2_000);
    assertThat(causeOf("db")).isEqualTo(Cause.NONE);
    rig.runMillis(10_000);
    assertThat(causeOf("db")).isEqualTo(Cause.HUNG);
  }

  @Test
  void aSteadyBacklogIsNotSlowBecauseItsNeighbourIs() {
    handlers.put("bulk", taking(400));
    run(16, "db");
    enqueue("bulk", 6_000);
    rig.runMillis(50_000);
    handlers.put("db", taking(3_000));
    for (int second = 0; second < 60; second++) {
      rig.runMillis(1_000);
      assertThat(causeOf("bulk")).isNotEqualTo(Cause.SLOW_HANDLERS);
    }
  }

  @Test
  void aHealthyTypeSaysSoWhenHungJobsHoldEverySlot() {
    run(1, "db", "push");
    handlers.put("db", _ -> {});
    rig.runMillis(3_000);

    assertThat(causeOf("push")).isEqualTo(Cause.SLOTS_HUNG);
  }

  @Test
  void aTypeThatTakesFarLongerThanItDidIsSlow() {
    run(16, "db", "push");
    handlers.put("db", taking(800));
    rig.runMillis(3_000);

    assertThat(causeOf("db")).isEqualTo(Cause.SLOW_HANDLERS);
  }

  @Test
  void aBacklogWhoseJobsWereAlwaysLongIsOnlyShortOfWorkers() {
    handlers.put("db", taking(800));
    run(16, "db", "push");

    assertThat(causeOf("db")).isEqualTo(Cause.WORKERS_BUSY);
  }

  @Test
  void aTypeThatGetsLessDoneWithMoreSlotsIsBackedOff() {
    run(16, "db", "push");
    handlers.put(
        "db",
        done -> {
          calls++;
          taking(40 + 10L * calls * calls)
              .accept(action -> {
                calls--;
                done.accept(action);
              });
        });
    rig.runMillis(60_000);

    assertThat(causeOf("db")).isEqualTo(Cause.BACKED_OFF);
    assertThat(calls).as("the best is 2").isBetween(1, 4);
  }

  @Test
  void aTypeIsFailingUntilOneAttemptSucceeds() {
    run(16, "db", "push");
    handlers.put("db", done -> done.accept(Action.FAIL));
    rig.runMillis(3_000);
    assertThat(causeOf("db")).isEqualTo(Cause.FAILING);

    handlers.put("db", taking(5));
    rig.runMillis(2_000);
    assertThat(causeOf("db")).isEqualTo(Cause.NONE);
  }

  @Test
  void soIsOneWhoseJobsAllFailForGood() {
    run(16, "db", "push");
    handlers.put("db", done -> done.accept(Action.FAIL_PERMANENTLY));
    rig.runMillis(3_000);
    assertThat(causeOf("db")).isEqualTo(Cause.FAILING);

    handlers.put("db", taking(5));
    rig.runMillis(2_000);
    assertThat(causeOf("db")).isEqualTo(Cause.NONE);
  }

  @Test
  void aFailingTypeWhoseLastWorkerHasGoneLacksWorkers() {
    var worker = new FakeWorker(rig, List.of(), 4, false, (_, done) -> done.accept(Action.FAIL));
    for (int i = 0; i < 100; i++) {
      rig.shards.getFirst().enqueue("db", 100, 0);
    }
    rig.runMillis(1_000);
    assertThat(causeOf("db")).isEqualTo(Cause.FAILING);

    worker.disconnect();
    rig.runMillis(1_000);
    assertThat(causeOf("db")).isEqualTo(Cause.NO_WORKERS);
  }

  @Test
  void aPollerIsStillAWorkerBetweenItsPolls() {
    rig.shards.getFirst().enqueue("db", 100, 300 * Nanos.MILLI);
    new Probe(rig).link.request(new WorkerRequest.Poll(1, Rig.QUEUE, List.of(), 1, 0, 0));
    rig.runMillis(700);
    assertThat(causeOf("db")).isNotEqualTo(Cause.NO_WORKERS);
    rig.runMillis(1_000);
    assertThat(causeOf("db")).isEqualTo(Cause.NO_WORKERS);
  }

  @Test
  void aPollerThatHoldsAJobAndIsNoLongerHeardFromIsNotCalledBusy() {
    enqueue("db", 5);
    new Probe(rig).link.request(new WorkerRequest.Poll(1, Rig.QUEUE, List.of(), 1, 100, 600_000));
    rig.runMillis(2_000);
    assertThat(causeOf("db")).isEqualTo(Cause.WORKERS_BUSY);
    rig.runMillis(5_000);
    assertThat(causeOf("db")).isEqualTo(Cause.WORKERS_SILENT);
  }

  @Test
  void aPollerIsBusyForAsLongAsItsJobsUsuallyTake() {
    enqueue("db", 5);
    var poller = new Probe(rig);
    poller.link.request(new WorkerRequest.Poll(1, Rig.QUEUE, List.of(), 1, 100, 600_000));
    rig.runMillis(20_000);
    poller.report(poller.leases.getLast(), Action.COMPLETE);
    poller.link.request(new WorkerRequest.Poll(2, Rig.QUEUE, List.of(), 1, 100, 600_000));
    rig.runMillis(25_000);
    assertThat(causeOf("db")).isEqualTo(Cause.WORKERS_BUSY);
    rig.runMillis(25_000);
    assertThat(causeOf("db")).isEqualTo(Cause.WORKERS_SILENT);
  }

  @Test
  void aFailingTypesJobStartsWithinASecondIfNoneWaitsAheadOfIt() {
    new FakeWorker(rig, List.of(), 4, false, (_, done) -> done.accept(Action.FAIL));
    FakeShard shard = rig.shards.getFirst();
    shard.retryNanos = 3_600 * Nanos.SECOND;
    for (int i = 0; i < 200; i++) {
      FakeJob job = shard.enqueue("db", 100, 0);
      while (job.starts == 0) {
        rig.runMillis(1);
      }
      assertThat(job.firstStartAt - job.firstDueAt).isLessThan(600 * Nanos.MILLI);
    }
    assertThat(causeOf("db")).isEqualTo(Cause.FAILING);
    assertThat(rig.now).as("most were held").isGreaterThan(30 * Nanos.SECOND);
  }

  @Test
  void messagesThatAnSqsConsumerHandsBackAreNoSignOfAnOutage() {
    var consumer = new Probe(rig);
    for (int i = 1; i <= 50; i++) {
      rig.shards.getFirst().enqueue("db", 100, 0);
      consumer.link.request(
          new WorkerRequest.Poll(1_000 + i, Rig.QUEUE, List.of(), 1, 100, 0, true));
      rig.runMillis(10);
      consumer.report(consumer.leases.getLast(), Action.FAIL);
    }
    assertThat(consumer.leases).hasSize(50);
  }

  @Test
  void messagesThatTimeOutPutNoLimitOnThoseInFlight() {
    var consumer = new Probe(rig);
    FakeShard shard = rig.shards.getFirst();
    shard.retryNanos = 0;
    IntStream.range(0, 100).forEach(_ -> shard.enqueue("t", 100, 0));
    long request = 1_000;
    for (int visit = 0; visit < 16; visit++) {
      IntStream.range(0, 10).forEach(_ -> shard.enqueue("t", 100, 0));
      rig.runMillis(500);
      consumer.leases.clear();
      for (int before = -1; consumer.leases.size() > before; ) {
        before = consumer.leases.size();
        consumer.link.request(
            new WorkerRequest.Poll(++request, Rig.QUEUE, List.of(), 10, 10, 4_000, true));
        rig.runMillis(20);
        for (int i = before; i < consumer.leases.size(); i++) {
          if (i % 11 == 0) {
            consumer.report(consumer.leases.get(i), Action.COMPLETE);
          }
        }
      }
      assertThat(consumer.leases).as("visit %d", visit).hasSize(110);
      rig.runMillis(5_000);
    }
  }

  /** Each type gets 50 jobs a second. They take 5 ms unless a handler is given. */
  private void run(int slots, String... types) {
    FakeWorker.Handler handler =
        (job, done) -> handlers.getOrDefault(job.type, taking(5)).accept(done);
    new FakeWorker(rig, List.of(), slots, false, handler);
    for (String type : types) {
      rig.every(20 * Nanos.MILLI, () -> rig.shards.getFirst().enqueue(type, 100, 0));
    }
    rig.runMillis(5_000);
  }

  private void enqueue(String type, int jobs) {
    IntStream.range(0, jobs).forEach(_ -> rig.shards.getFirst().enqueue(type, 100, 0));
  }

  private Consumer<Consumer<Action>> taking(long millis) {
    return done -> rig.after(millis * Nanos.MILLI, () -> done.accept(Action.COMPLETE));
  }

  private Cause causeOf(String type) {
    return rig.node(1).dispatcher.typeStats().stream()
        .filter(stats -> stats.name().type().equals(type))
        .findFirst()
        .orElseThrow()
        .cause();
  }
}
