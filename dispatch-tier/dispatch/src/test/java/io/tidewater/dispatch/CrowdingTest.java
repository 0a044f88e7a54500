package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Hundreds of shards, and more queues, workers or types than dispatch memory has records for. */
class CrowdingTest {
  /** The least that a node may have. */
  private static final long LEAST = 4 << 20;

  /** Far less, so that a few workers or types fill it. */
  private static final long MEMORY = 64_000;

  @ParameterizedTest(name = "jobs of {0} ms")
  @ValueSource(longs = {1, 2_000})
  void everyShardIsServedThoughAllHaveBacklogs(long millis) {
    var rig = new Rig(1, LEAST, 1, 150);
    rig.runMillis(1_000);
    List<FakeJob> firsts = new ArrayList<>();
    for (FakeShard shard : rig.shards) {
      firsts.add(shard.enqueue("mail", 100, 0));
      rig.every(100 * Nanos.MILLI, () -> shard.enqueue("mail", 100, 0));
    }
    new FakeWorker(rig, List.of(), millis == 1 ? 1 : 60, false, FakeWorker.sleeping(rig, millis));
    rig.runMillis(millis == 1 ? 20_000 : 240_000);
    assertThat(firsts).allMatch(job -> job.finished && job.starts == 1);
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(LEAST);
  }

  @Test
  void aJobIsOfferedWithinASecondAmongAThousandQuietShards() {
    var rig = new Rig(1, LEAST, 1, 1_000);
    new FakeWorker(rig, List.of(), 4, false, FakeWorker.sleeping(rig, 1));
    rig.runMillis(1_000);
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      jobs.add(rig.shards.get(rig.random.nextInt(1_000)).enqueue("mail", 100, 0));
      rig.runMillis(20);
    }
    rig.runMillis(1_000);
    assertThat(jobs)
        .allMatch(job -> job.finished && job.firstStartAt - job.firstDueAt <= Nanos.SECOND);
  }

  @Test
  void sessionsThatLeaveNoRoomForCreditKeepTheirRounds() {
    var rig = new Rig(1, LEAST, 1, 3_000);
    new FakeWorker(rig, List.of(), 4, false, FakeWorker.sleeping(rig, 1));
    rig.runMillis(5_000);
    long rounds = rig.shards.stream().mapToLong(shard -> shard.rounds).sum();
    FakeJob job = rig.shards.getLast().enqueue("mail", 100, 0);
    rig.runMillis(1_000);
    assertThat(job.finished).isTrue();
    rig.runMillis(4_000);
    assertThat(rig.shards.stream().mapToLong(shard -> shard.rounds).sum()).isEqualTo(rounds);
  }

  @Test
  void backlogsThatNobodyWorksDoNotDelayAQueueThatHasAWorker() {
    var rig = new Rig(1, LEAST, 1, 0);
    IntStream.range(0, 300).forEach(i -> addShard(rig, "unworked" + i).enqueue("mail", 100, 0));
    rig.runMillis(3_000);
    new FakeWorker(rig, "worked", List.of(), 4, false, FakeWorker.sleeping(rig, 1));
    FakeJob job = addShard(rig, "worked").enqueue("mail", 100, 0);
    rig.runMillis(500);
    assertThat(job.finished).isTrue();
  }

  @ParameterizedTest(name = "polling: {0}")
  @ValueSource(booleans = {false, true})
  void everyQueueIsServedThoughTheirWorkersDoNotAllFit(boolean polls) {
    var rig = new Rig(1, 4 * MEMORY, 1, 0);
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      new FakeWorker(rig, "queue" + i, List.of(), 2, polls, FakeWorker.sleeping(rig, 1));
      jobs.add(addShard(rig, "queue" + i).enqueue("mail", 100, 0));
    }
    rig.runMillis(300_000);

    assertThat(jobs).allMatch(job -> job.finished && job.starts == 1);
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(4 * MEMORY);
  }

  @Test
  @ExpectedToFail(value = "workers-beyond-memory-take-turns", withExceptions = AssertionError.class)
  void everyQueueIsServedWithinASecondThoughTheirWorkersDoNotAllFit() {
    var rig = new Rig(1, 4 * MEMORY, 1, 0);
    for (int i = 0; i < 100; i++) {
      new FakeWorker(rig, "queue" + i, List.of(), 2, false, FakeWorker.sleeping(rig, 1));
      addShard(rig, "queue" + i);
    }
    rig.runMillis(10_000);
    List<FakeJob> jobs = rig.shards.stream().map(shard -> shard.enqueue("mail", 100, 0)).toList();
    rig.runMillis(1_000);

    assertThat(jobs).allMatch(job -> job.finished);
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(longs = {1_250, 1_500, 1_750, 2_000, 2_250, 2_500})
  void aTypeThatFoundNoRoomWhileItsWorkerWasBusyStartsOnceThatIsIdle(long busyMillis) {
    var rig = new Rig(1, MEMORY, 1, 0);
    FakeShard own = addShard(rig, "own");
    FakeShard other = addShard(rig, "other");
    new FakeWorker(rig, "own", List.of(), 1, false, FakeWorker.sleeping(rig, busyMillis));
    new FakeWorker(rig, "other", List.of(), 200, false, FakeWorker.sleeping(rig, 20_000));
    IntStream.range(0, 200).forEach(i -> other.enqueue("type" + i, 10, 0));
    rig.runMillis(3_300);
    own.enqueue("first", 10, 0);
    rig.runMillis(600);
    FakeJob job = own.enqueue("second", 10, 0);

    rig.runMillis(busyMillis - 600 + 200);

    assertThat(job.starts).isOne();
  }

  @Test
  void creditMakesWayForAJobOfOverAQuarterOfTheMemory() {
    checkALargeJobStartsBesideRunningTypes(27);
  }

  @Test
  @ExpectedToFail(value = "outsize-job-waits-for-room", withExceptions = AssertionError.class)
  void aJobOfOverAQuarterOfTheMemoryStartsWithinASecondBesideRunningTypes() {
    checkALargeJobStartsBesideRunningTypes(40);
  }

  private static void checkALargeJobStartsBesideRunningTypes(int types) {
    var rig = new Rig(1, MEMORY, 1, 5);
    new FakeWorker(rig, "own", List.of(), 1, false, FakeWorker.sleeping(rig, 1));
    new FakeWorker(rig, List.of(), 200, false, FakeWorker.sleeping(rig, 20_000));
    IntStream.range(0, types).forEach(i -> rig.shards.get(i % 5).enqueue("type" + i, 10, 0));
    FakeShard own = addShard(rig, "own");
    rig.runMillis(3_000);

    FakeJob large = own.enqueue("large", 18_000, 0);
    rig.runMillis(1_000);

    assertThat(large.finished).isTrue();
  }

  @Test
  void aLimitedJobStartsThoughStuckJobsFillTheBuffer() {
    var rig = new Rig(1, LEAST, 1, 1);
    rig.setPolicy("limited", Policies.concurrency(1));
    FakeShard shard = rig.shards.getFirst();
    FakeJob limited = shard.enqueue("limited", 10, 0);
    List<String> stuck = IntStream.range(0, 200).mapToObj(i -> "type" + i).toList();
    new FakeWorker(rig, stuck, 1, false, (_, _) -> {});
    IntStream.range(0, 2_000).forEach(i -> shard.enqueue(stuck.get(i % stuck.size()), 5_000, 0));
    rig.runMillis(3_000);

    new FakeWorker(rig, List.of("limited"), 1, false, FakeWorker.sleeping(rig, 1));
    rig.runMillis(1_000);

    assertThat(limited.finished).isTrue();
  }

  @ParameterizedTest(name = "under a limit: {0}")
  @ValueSource(booleans = {false, true})
  void aLargestJobStartsWithinASecondBesideTheBacklogsOfOthers(boolean limited) {
    var rig = new Rig(1, LEAST, 1, 1);
    rig.setPolicy(limited ? "large" : "other", Policies.concurrency(1));
    FakeShard shard = rig.shards.getFirst();
    List<String> busy = IntStream.range(0, 4_000).mapToObj(i -> "type" + i).toList();
    new FakeWorker(rig, busy, 64, false, FakeWorker.sleeping(rig, 20));
    new FakeWorker(rig, List.of("long"), 800, false, FakeWorker.sleeping(rig, 20_000));
    IntStream.range(0, 800).forEach(_ -> shard.enqueue("long", 10, 0));
    rig.runMillis(3_000);
    new FakeWorker(rig, List.of("large"), 1, false, FakeWorker.sleeping(rig, 1));
    IntStream.range(0, 20_000).forEach(i -> shard.enqueue(busy.get(i % busy.size()), 5_000, 0));
    rig.runMillis(3_000);

    FakeJob large = shard.enqueue("large", 1_000_000, 0);
    rig.runMillis(1_000);

    assertThat(large.finished).isTrue();
  }

  @Test
  void aTypeWithAnIdleWorkerFindsRoomBesideItsQueuesRunningTypes() {
    var rig = new Rig(1, MEMORY, 1, 1);
    FakeShard shard = rig.shards.getFirst();
    new FakeWorker(
        rig,
        List.of(),
        1_000,
        false,
        (job, done) -> {
          if (job.type.equals("late")) {
            FakeWorker.sleeping(rig, 1).run(job, done);
          }
        });
    for (int i = 0; i < 48; i++) {
      shard.enqueue("type" + i, 10, 0);
      rig.runMillis(50);
    }

    FakeJob late = shard.enqueue("late", 10, 0);
    rig.runMillis(1_000);

    assertThat(late.finished).isTrue();
  }

  @Test
  void runningTypesStartJobsWithinASecondWhileAllRecordsFit() {
    assertThat(lateTypesAmongRunning(40)).isEmpty();
  }

  @Test
  void soTheyDoWhenTheRecordsAreOverTheirBudget() {
    assertThat(lateTypesAmongRunning(47)).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "running-types-fill-records", withExceptions = AssertionError.class)
  void aFurtherTypeStartsWithinASecondThoughRunningTypesFillTheRecords() {
    var rig = new Rig(1, MEMORY, 1, 1);
    FakeShard shard = rig.shards.getFirst();
    new FakeWorker(rig, List.of(), 1_000, false, FakeWorker.sleeping(rig, 20_000));
    IntStream.range(0, 60).forEach(i -> shard.enqueue("type" + i, 10, 0));
    rig.runMillis(3_000);

    FakeJob further = shard.enqueue("further", 10, 0);
    rig.runMillis(1_000);

    assertThat(further.starts).isOne();
  }

  /** Each type has a job that runs on, and is then given a quick one. */
  private static List<String> lateTypesAmongRunning(int types) {
    var rig = new Rig(1, MEMORY, 1, 1);
    FakeShard shard = rig.shards.getFirst();
    List<FakeJob> running = new ArrayList<>();
    new FakeWorker(
        rig,
        List.of(),
        1_000,
        false,
        (job, done) -> FakeWorker.sleeping(rig, running.contains(job) ? 20_000 : 1).run(job, done));
    for (int i = 0; i < types; i++) {
      running.add(shard.enqueue("type" + i, 10, 0));
      rig.runMillis(50);
    }
    assertThat(running).allMatch(job -> job.starts == 1);

    List<FakeJob> quick = running.stream().map(job -> shard.enqueue(job.type, 10, 0)).toList();
    rig.runMillis(1_000);

    return quick.stream().filter(job -> !job.finished).map(job -> job.type).toList();
  }

  @ParameterizedTest(name = "{0} slots")
  @ValueSource(ints = {4, 100})
  void everyTypeIsServedThoughAllHaveBacklogs(int slots) {
    var rig = new Rig(1, MEMORY, 1, 2);
    new FakeWorker(rig, List.of(), slots, false, FakeWorker.sleeping(rig, 10L * slots));
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 60_000; i++) {
      jobs.add(rig.shards.get(i % 2).enqueue("type" + i / 400, 100, 0));
    }
    rig.runMillis(120_000);
    assertThat(jobs.stream().filter(job -> job.finished).map(job -> job.type).distinct())
        .hasSize(150);
  }

  @Test
  void manyPoolsWithForgottenTypesAtManyShardsAreAllServed() {
    var rig = new Rig(1, 4 * MEMORY, 1, 60);
    List<FakeJob> jobs = new ArrayList<>();
    for (int pool = 0; pool < 12; pool++) {
      List<String> types =
          IntStream.range(15 * pool, 15 * pool + 15).mapToObj(i -> "type" + i).toList();
      new FakeWorker(rig, types, 4, false, FakeWorker.sleeping(rig, 20));
      rig.shards.forEach(shard -> types.forEach(type -> jobs.add(shard.enqueue(type, 100, 0))));
    }
    rig.runMillis(120_000);
    assertThat(jobs.stream().filter(job -> !job.finished).count()).isZero();
  }

  @Test
  void aTypeThatLosesItsRecordKeepsItsRate() {
    var rig = new Rig(1, MEMORY, 1, 1);
    rig.setPolicy("paced", Policies.rate(1));
    new FakeWorker(rig, List.of(), 4, false, FakeWorker.sleeping(rig, 1));
    FakeShard shard = rig.shards.getFirst();
    List<FakeJob> paced = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      shard.enqueue("type" + i, 100, 0);
      if (i % 250 == 0 && paced.stream().allMatch(job -> job.finished)) {
        paced.add(shard.enqueue("paced", 100, 0));
      }
      rig.runMillis(1);
    }
    assertThat(paced.stream().filter(job -> job.finished).count()).isBetween(3L, 11L);
  }

  @Test
  void aTypeThatIsPushedOutDoesNotFreeTheSharedSlotOfALeaseThatHasLeft() {
    var rig = new Rig(1, MEMORY, 1, 2);
    rig.setLimit("db", new Limit(0, 1));
    rig.setPolicy("*", Policy.EMPTY.withLimit("db"));
    var worker = new Probe(rig);
    worker.subscribe(4);
    FakeShard splitting = rig.shards.getFirst();
    FakeJob running = splitting.enqueue("first", 100, 0);
    for (int millis = 0; millis < 3_000 && worker.leases.isEmpty(); millis++) {
      rig.runMillis(1);
    }
    // An older lease would keep its type here as a hung job's.
    rig.runMillis(100);
    assertThat(worker.leases).hasSize(1);

    rig.countNanos = 5 * Nanos.SECOND;
    splitting.unfinished.remove(running.key.sequence());
    splitting.epoch++;
    splitting.openRound();
    IntStream.range(0, 1_000).forEach(i -> rig.shards.getLast().enqueue("type" + i, 100, 0));
    rig.runMillis(4_000);

    assertThat(worker.leases).hasSize(1);
  }

  @Test
  void typesThatFillTheMemoryBehindAHungWorkerCostNothingAndKeepNobodyOut() {
    var rig = new Rig(1, LEAST, 1, 1);
    new FakeWorker(rig, List.of(), 2, false, (_, _) -> {});
    FakeShard crowded = rig.shards.getFirst();
    IntStream.range(0, 20_000).forEach(i -> crowded.enqueue("type" + i, 100, 0));
    FakeJob waiting = addShard(rig, "other").enqueue("mail", 100, 0);
    rig.runMillis(8_000);
    long asked = crowded.lists + crowded.pulls;
    rig.runMillis(5_000);
    assertThat(crowded.lists + crowded.pulls).isEqualTo(asked);

    FakeJob named = crowded.enqueue("zebra", 100, 0);
    rig.runMillis(100);
    new FakeWorker(rig, "other", List.of(), 1, false, FakeWorker.sleeping(rig, 1));
    new FakeWorker(rig, List.of("zebra"), 1, false, FakeWorker.sleeping(rig, 1));
    rig.runMillis(500);

    assertThat(List.of(waiting, named)).allMatch(job -> job.finished);
  }

  @Test
  void longJobsThatPinEveryTypeRecordDoNotKeepAnotherQueueOut() {
    var rig = new Rig(1, MEMORY, 1, 1);
    new FakeWorker(rig, "other", List.of(), 1, false, FakeWorker.sleeping(rig, 1));
    FakeShard other = addShard(rig, "other");
    new FakeWorker(rig, List.of(), 100, false, (_, _) -> {});
    IntStream.range(0, 100).forEach(i -> rig.shards.getFirst().enqueue("type" + i, 10, 0));
    rig.runMillis(3_000);

    FakeJob job = other.enqueue("a-name-as-long-as-any", 100, 0);
    rig.runMillis(1_000);

    assertThat(job.finished).isTrue();
    assertThat(rig.node(1).peakBytes).isLessThanOrEqualTo(MEMORY);
  }

  @Test
  void noJobRunsTwiceWhileTypesAreEvicted() {
    var rig = new Rig(1, MEMORY, 1, 29);
    new FakeWorker(rig, List.of(), 16, false, FakeWorker.sleeping(rig, 50));
    rig.runMillis(500);
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      jobs.add(rig.shards.get(rig.random.nextInt(29)).enqueue("type" + i, 10, 0));
      rig.runMillis(i % 30 == 0 ? 15_000 : 0);
    }
    rig.runMillis(15_000);
    assertThat(jobs).allMatch(job -> job.finished && job.starts == 1);
  }

  private static FakeShard addShard(Rig rig, String queue) {
    rig.shards.add(new FakeShard(rig, rig.shards.size() + 1, rig.node(1), queue));
    return rig.shards.getLast();
  }
}
