package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.WorkerTag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Workers that fail a type which their peers complete. */
class FailedTypesTest {
  /** The size of a job that fails at any worker. */
  private static final int BAD = 100;

  private final Rig rig = new Rig(1, 16 << 20, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();
  private int failures;
  private int completions;

  @Test
  void inABacklogItUsesUpFewAttemptsAndKeepsItsOtherType() {
    assertFewAttemptsAreUsedUp(false);
  }

  @Test
  @ExpectedToFail(value = "worker-fails-one-type", withExceptions = AssertionError.class)
  void soDoesAPoller() {
    assertFewAttemptsAreUsedUp(true);
  }

  @Test
  void norManyMoreIfItsPeersJobsTakeSeconds() {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    new FakeWorker(rig, List.of(), 16, false, this::runUnlessBad);
    FakeWorker.Handler broken =
        (job, done) -> {
          boolean fails = job.type.equals("a");
          failures += fails ? 1 : 0;
          rig.after(Nanos.MILLI, () -> done.accept(fails ? Action.FAIL : Action.COMPLETE));
        };
    new FakeWorker(rig, List.of(), 16, false, broken);
    for (int i = 0; i < 900; i++) {
      if (i == 300) {
        failures = 0;
        IntStream.range(0, 300).forEach(_ -> shard.enqueue("a", 8_000, 0));
      } else if (i < 300) {
        IntStream.range(0, 2).forEach(_ -> shard.enqueue("a", 20, 0));
      }
      shard.enqueue("b", 5, 0);
      rig.runMillis(50);
    }

    assertThat(failures).as("two a second, and a few trials").isLessThan(70);
  }

  private void assertFewAttemptsAreUsedUp(boolean polls) {
    startWorkers(polls);
    IntStream.range(0, 40_000).forEach(i -> shard.enqueue(i % 2 == 0 ? "a" : "b", 10, 0));
    rig.runMillis(20_000);

    assertThat(failures).isLessThan(100);
    assertThat(completions).as("of 4,000 that it has time for").isGreaterThan(3_000);
  }

  @ParameterizedTest(name = "{0} batches")
  @ValueSource(ints = {1, 8})
  void badJobsThatFallToASoundPollerLeaveNoneOfItsSlotsIdle(int batches) {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    startPoller("busy", 1, this::runUnlessBad);
    IntStream.range(0, 300).forEach(_ -> shard.enqueue("a", 10, 0));
    rig.runMillis(5_000);
    startPoller("unlucky", 50, this::runUnlessBad);
    rig.runMillis(100);
    for (int batch = 0; batch < batches; batch++) {
      shard.enqueue("a", 50, 0);
      rig.runMillis(20);
      IntStream.range(0, 8 / batches).forEach(_ -> shard.enqueue("a", BAD, 0));
      rig.runMillis(500);
    }
    rig.runMillis(10_000);

    assertABurstStartsWithinASecond();
  }

  @ParameterizedTest(name = "and one more later: {0}")
  @ValueSource(booleans = {false, true})
  void norThoseOfASubscribedWorkerThatCompletesAnotherType(boolean failsAgain) {
    FakeWorker unlucky = failABatchAtASubscribedWorker();
    for (int before = unlucky.started; unlucky.started == before; rig.runMillis(100)) {
      shard.enqueue("b", 10, 0);
    }
    rig.runMillis(10_000);
    if (failsAgain) {
      // The workers take turns, so the peer completes the first.
      shard.enqueue("a", 50, 0);
      rig.runMillis(10);
      shard.enqueue("a", BAD, 0);
      rig.runMillis(200);
    }

    assertABurstStartsWithinASecond();
  }

  @Test
  @ExpectedToFail(value = "bad-batch-idles-sound-worker", withExceptions = AssertionError.class)
  void norThoseOfOneThatHasHadNoJobSince() {
    failABatchAtASubscribedWorker();
    rig.runMillis(10_000);

    assertABurstStartsWithinASecond();
  }

  @Test
  @ExpectedToFail(
      value = "spared-lone-worker-holds-good-jobs",
      withExceptions = AssertionError.class)
  void aSparedWorkerWhosePeerHasGoneGetsAGoodJobWithinASecond() {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    var peer = new FakeWorker(rig, List.of(), 1, false, this::runUnlessBad);
    IntStream.range(0, 300).forEach(_ -> shard.enqueue("a", 10, 0));
    rig.runMillis(5_000);
    shard.enqueue("a", 50, 0);
    rig.runMillis(10);
    new FakeWorker(rig, List.of(), 100, false, this::runUnlessBad);
    IntStream.range(0, 8).forEach(_ -> shard.enqueue("a", BAD, 0));
    rig.runMillis(500);
    peer.disconnect();
    for (int i = 0; i < 50; i++) {
      shard.enqueue("b", 10, 0);
      rig.runMillis(100);
    }
    for (int i = 0; i < 200; i++) {
      shard.enqueue("a", BAD, 0);
      rig.runMillis(20);
    }
    FakeJob good = shard.enqueue("a", 10, 0);
    rig.runMillis(1_000);

    assertThat(good.starts).isOne();
  }

  private FakeWorker failABatchAtASubscribedWorker() {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    new FakeWorker(rig, List.of(), 1, false, this::runUnlessBad);
    IntStream.range(0, 300).forEach(_ -> shard.enqueue("a", 10, 0));
    rig.runMillis(5_000);
    shard.enqueue("a", 50, 0);
    rig.runMillis(10);
    var unlucky = new FakeWorker(rig, List.of(), 100, false, this::runUnlessBad);
    IntStream.range(0, 8).forEach(_ -> shard.enqueue("a", BAD, 0));
    rig.runMillis(500);
    return unlucky;
  }

  /** A job's size is its run time in milliseconds. */
  private void runUnlessBad(FakeJob job, Consumer<Action> done) {
    Action action = job.payloadBytes == BAD ? Action.FAIL : Action.COMPLETE;
    rig.after(job.payloadBytes * Nanos.MILLI, () -> done.accept(action));
  }

  private void assertABurstStartsWithinASecond() {
    List<FakeJob> jobs =
        IntStream.range(0, 40).mapToObj(_ -> shard.enqueue("a", 5_000, 0)).toList();
    rig.runMillis(1_000);

    assertThat(jobs.stream().filter(job -> job.starts > 0).count()).isEqualTo(jobs.size());
  }

  @Test
  @ExpectedToFail(value = "spared-pollers-pass-for-reserve", withExceptions = AssertionError.class)
  void aSlowTypeLeavesAReserveBesideThePollersThatFailTheOthers() {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    for (int i = 0; i < 14; i++) {
      startPoller(
          "sound" + i, 1, (job, done) -> FakeWorker.sleeping(rig, job.payloadBytes).run(job, done));
    }
    for (int i = 0; i < 2; i++) {
      startPoller(
          "broken" + i, 1, (_, done) -> rig.after(Nanos.MILLI, () -> done.accept(Action.FAIL)));
    }
    List<FakeJob> healthy = new ArrayList<>();
    for (int i = 0; i < 350; i++) {
      if (i == 150) {
        healthy.clear();
        IntStream.range(0, 100).forEach(_ -> shard.enqueue("b", 20_000, 0));
      }
      healthy.add(shard.enqueue("a", 20, 0));
      shard.enqueue("b", i < 150 ? 20 : 20_000, 0);
      rig.runMillis(80);
    }

    assertThat(healthy.stream().filter(job -> job.finished).count())
        .as("of 200, of which a few try the broken pollers again")
        .isGreaterThan(180);
  }

  private void startPoller(String name, int slots, FakeWorker.Handler handler) {
    WorkerTag tag = WorkerTag.ofPoller(Rig.QUEUE, name, "10.0.0.1", slots);
    new FakeWorker(rig, Rig.QUEUE, List.of(), slots, true, tag, handler);
  }

  /** One worker of four fails every job of type "a", and completes those of "b". */
  private void startWorkers(boolean polls) {
    shard.retryNanos = 3_600 * Nanos.SECOND;
    for (int i = 0; i < 3; i++) {
      startWorker("sound" + i, polls, FakeWorker.sleeping(rig, 20));
    }
    startWorker(
        "broken",
        polls,
        (job, done) -> {
          boolean fails = job.type.equals("a");
          failures += fails ? 1 : 0;
          completions += fails ? 0 : 1;
          rig.after(20 * Nanos.MILLI, () -> done.accept(fails ? Action.FAIL : Action.COMPLETE));
        });
  }

  private void startWorker(String name, boolean polls, FakeWorker.Handler handler) {
    WorkerTag tag = WorkerTag.ofPoller(Rig.QUEUE, name, "10.0.0.1", 4);
    new FakeWorker(rig, Rig.QUEUE, List.of(), 4, polls, tag, handler);
  }
}
