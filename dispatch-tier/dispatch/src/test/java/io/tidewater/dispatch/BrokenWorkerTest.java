package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** One worker fails every job, and may do so long before the others have completed any. */
class BrokenWorkerTest {
  private static final int SLOTS = 16;

  @CartesianTest
  void itDoesNotSlowTheHealthyOnes(
      @Values(longs = {200, 3_000}) long runMillis,
      @Values(booleans = {false, true}) boolean polls,
      @Values(booleans = {false, true}) boolean backlogIsOld,
      @Values(longs = {1, 2, 3}) long seed) {
    checkHealthyOnes(8, 1, runMillis, seed, polls, backlogIsOld, seed);
  }

  @CartesianTest
  void norDoesOneThatIsSlowToFail(
      @Values(ints = {2, 8}) int healthy,
      @Values(longs = {200, 3_000}) long runMillis,
      @Values(longs = {60, 100, 500}) long failMillis,
      @Values(booleans = {false, true}) boolean backlogIsOld) {
    checkHealthyOnes(healthy, 1, runMillis, failMillis, false, backlogIsOld, 1);
  }

  @Test
  void norDoesAPollerThatIsSlowToFail() {
    checkHealthyOnes(8, 1, 200, 100, true, true, 1);
  }

  @Test
  void norDoesOneThatIsSlowToFailManyTypes() {
    checkHealthyOnes(8, 50, 200, 100, false, true, 1);
  }

  @Test
  void norDoesOneOfTwo() {
    checkHealthyOnes(1, 1, 200, 100, false, true, 1);
  }

  @Test
  void norDoesOneThatQuicklyFailsManyTypesOfLongJobs() {
    checkHealthyOnes(8, 50, 3_000, 30, false, true, 1);
  }

  @Test
  @ExpectedToFail(
      value = "broken-worker-passes-for-overload",
      withExceptions = AssertionError.class)
  void norDoesOneOfTwoThatIsSlowToFailManyTypes() {
    checkHealthyOnes(1, 50, 1_000, 100, false, true, 1);
  }

  private static void checkHealthyOnes(
      int healthy,
      int types,
      long runMillis,
      long failMillis,
      boolean polls,
      boolean backlogIsOld,
      long seed) {
    Rig rig = new Rig(seed, 16 << 20, 1, 3);
    rig.shards.forEach(shard -> shard.retryNanos = Nanos.SECOND);
    List<FakeJob> jobs = new ArrayList<>();
    while (backlogIsOld && jobs.size() < 30_000) {
      jobs.add(rig.shards.get(jobs.size() % 3).enqueue("t" + jobs.size() % types, 10, 0));
    }
    rig.runMillis(1_000);
    for (int i = 0; i < healthy; i++) {
      new FakeWorker(rig, List.of(), SLOTS, polls, FakeWorker.sleeping(rig, runMillis));
    }

    new FakeWorker(
        rig,
        List.of(),
        SLOTS,
        polls,
        (_, done) -> rig.after(failMillis * Nanos.MILLI, () -> done.accept(Action.FAIL)));
    rig.runMillis(backlogIsOld ? 0 : 2_000);
    while (jobs.size() < 30_000) {
      for (int burst = rig.random.nextInt(1, 10 + jobs.size() / 10); burst > 0; burst--) {
        jobs.add(rig.shards.get(burst % 3).enqueue("t" + jobs.size() % types, 10, 0));
      }
      rig.runMillis(3);
    }
    // The last jobs of those 30 s must have time to be reported.
    rig.runMillis(30_000 + runMillis - 1);

    long best = 30_000L * healthy * SLOTS / runMillis;
    assertThat(jobs.stream().filter(job -> job.finished).count()).isGreaterThan(best * 85 / 100);
  }
}
