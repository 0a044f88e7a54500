package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whether new jobs wait behind a backlog that is 30 s older, wherever each of them lies. */
class DueOrderTest {
  private static final String TYPE = "mail";

  private Rig rig = new Rig(1, 64_000_000, 1, 3);
  private final List<FakeShard> first = rig.shards.subList(0, 1);
  private final List<FakeShard> others = rig.shards.subList(1, 3);
  private final List<FakeJob> started = new ArrayList<>();

  @Test
  void newJobsWaitBehindABacklogThatLiesInEveryShard() {
    leaveBacklogIn(rig.shards);
    sendEvery(100, rig.shards);

    assertTheBacklogGoesFirst();
  }

  @Test
  void aNewBacklogWaitsBehindAnOldOneInAnotherShard() {
    leaveBacklogIn(first);
    fill(others);
    rig.runMillis(1_000);

    assertTheBacklogGoesFirst();
  }

  @Test
  void newJobsWaitBehindABacklogInAnotherShard() {
    leaveBacklogIn(first);
    sendEvery(100, others);

    assertTheBacklogGoesFirst();
  }

  @Test
  void enqueuesThatWaitedForNewLeadersWaitBehindTheBacklog() {
    leaveBacklogIn(rig.shards);
    rig.after(5 * Nanos.SECOND, () -> rig.shards.forEach(FakeShard::failOver));
    rig.after(5 * Nanos.SECOND + FakeShard.SCAN / 2, () -> fill(rig.shards));

    assertTheBacklogGoesFirst();
  }

  @Test
  @ExpectedToFail(value = "new-jobs-pass-backlog", withExceptions = AssertionError.class)
  void aNewBacklogWaitsBehindAnOldOneAtAnotherDispatcher() {
    rig = new Rig(1, 64_000_000, 2, 2);
    leaveBacklogIn(rig.shards.subList(0, 1));
    fill(rig.shards.subList(1, 2));
    for (int i = 0; i < 9; i++) {
      startWorker(1, false, 400);
    }

    work(1, false, 400);

    assertFewAreNew();
  }

  @Test
  @ExpectedToFail(value = "new-jobs-pass-backlog", withExceptions = AssertionError.class)
  void aTenantsNewBacklogWaitsBehindItsOldOneInAnotherShard() {
    rig.shards.forEach(shard -> shard.hasTenants = true);
    leaveBacklogIn(first);
    fill(others);
    rig.runMillis(1_000);

    assertTheBacklogGoesFirst();
  }

  @Test
  void aShardThatAnswersNoPullHoldsUpNoOther() {
    leaveBacklogIn(first);
    first.getFirst().stallReads(60 * Nanos.SECOND);
    fill(others);

    work(3, false, 100);

    assertThat(started).as("of 600 that the worker has time for").hasSizeGreaterThan(550);
  }

  @Test
  void backlogsOfLikeAgeAreReadAtOnce() {
    for (int i = 0; i < 60; i++) {
      fill(rig.shards);
      rig.runMillis(1_000);
    }
    rig.readNanosPerJob = Nanos.MILLI;

    work(100, false, 1);

    assertThat(started.size()).as("where a shard can read 20,000").isGreaterThan(50_000);
  }

  @Test
  void newJobsWaitThoughEachPollEmptiesTheBuffer() {
    pollAmidArrivals(10);

    assertFewAreNew();
  }

  @Test
  void aWorkerThatPausesBetweenPollsGetsAtLeastHalfOfWhatItAsksFor() {
    pollAmidArrivals(200);

    assertThat(started.size()).as("starts in 60 polls").isGreaterThan(60 * 200 / 2);
  }

  private void pollAmidArrivals(int jobsPerPoll) {
    for (int i = 0; i < 10; i++) {
      fill(rig.shards);
    }
    leaveBacklogIn(rig.shards);
    sendEvery(5, rig.shards);
    rig.pollGapNanos = 330 * Nanos.MILLI;
    work(jobsPerPoll, true, 3);
  }

  private void leaveBacklogIn(List<FakeShard> shards) {
    fill(shards);
    rig.runMillis(30_000);
  }

  private void fill(List<FakeShard> shards) {
    for (int i = 0; i < 1_200; i++) {
      shards.get(i % shards.size()).enqueue(TYPE, 100, 0);
    }
  }

  private void sendEvery(long millis, List<FakeShard> shards) {
    rig.every(
        millis * Nanos.MILLI,
        () -> shards.get(rig.random.nextInt(shards.size())).enqueue(TYPE, 100, 0));
  }

  /** The worker has time for half of it. */
  private void assertTheBacklogGoesFirst() {
    work(3, false, 100);
    assertFewAreNew();
  }

  private void work(int slots, boolean polls, long jobMillis) {
    startWorker(slots, polls, jobMillis);
    rig.runMillis(20_000);
  }

  private void startWorker(int slots, boolean polls, long jobMillis) {
    FakeWorker.Handler sleeping = FakeWorker.sleeping(rig, jobMillis);
    new FakeWorker(
        rig,
        List.of(TYPE),
        slots,
        polls,
        (job, done) -> {
          started.add(job);
          sleeping.run(job, done);
        });
  }

  private void assertFewAreNew() {
    long passed = started.stream().filter(job -> job.dueAt > 0).count();
    assertThat(passed).as("new jobs in %d starts", started.size()).isLessThan(started.size() / 20);
  }
}
