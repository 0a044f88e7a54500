package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.QueueLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What types get of the slots, at one dispatcher and across several. */
@NullUnmarked
class SharingTest {
  private final Map<String, Long> slotMillis = new HashMap<>();
  private final Map<Integer, Integer> startsByNode = new HashMap<>();
  private Rig rig;
  private int running;
  private int runningPeak;

  @ParameterizedTest(name = "{0} slots")
  @ValueSource(ints = {1, 4, 64})
  void backlogsShareSlotTimeByWeightWhateverTheLengthOfTheirJobs(int slots) {
    start(1);
    rig.setPolicy("100", Policies.weight(3));
    addWorker(slots, false);
    enqueue("10", 1_500 * slots);
    enqueue("100", 400 * slots);
    rig.runMillis(10_000);
    slotMillis.clear();
    rig.runMillis(20_000);
    assertThat((double) slotMillis.get("100") / slotMillis.get("10")).isBetween(2.6, 3.6);
  }

  @ParameterizedTest(name = "{0} slots")
  @ValueSource(ints = {1, 8, 100})
  void aLoneTypeGetsEverySlot(int slots) {
    start(1);
    addWorker(slots, false);
    enqueue("1000", 1_000);
    rig.runMillis(500);
    assertThat(running).isEqualTo(slots);
  }

  @Test
  void aLonePollerWhoseBatchesTakeLongerTheLargerTheyAreKeepsGettingFullOnes() {
    start(1);
    rig.pollGapNanos = 30 * Nanos.MILLI;
    List<Consumer<Outcome.Action>> batch = new ArrayList<>();
    List<Integer> sizes = new ArrayList<>();
    Runnable work =
        () -> {
          var jobs = List.copyOf(batch);
          batch.clear();
          sizes.add(jobs.size());
          // Each job takes longer in a larger batch, but by less than the gap between polls costs.
          rig.after(
              300L * jobs.size() * jobs.size(),
              () -> jobs.forEach(done -> done.accept(Outcome.Action.COMPLETE)));
        };
    new FakeWorker(
        rig,
        List.of(),
        256,
        true,
        (_, done) -> {
          batch.add(done);
          if (batch.size() == 1) {
            rig.after(1, work);
          }
        });
    rig.every(10 * Nanos.MILLI, () -> enqueue("1", rig.now < 5 * Nanos.SECOND ? 1 : 100));
    rig.runMillis(8_000);
    sizes.clear();
    rig.runMillis(12_000);
    assertThat(sizes.stream().mapToInt(size -> size).average().orElseThrow()).isGreaterThan(230);
  }

  @ParameterizedTest(name = "{0} dispatchers, {1} a second")
  @CsvSource({"1, 2", "1, 500", "3, 2", "3, 500"})
  void aRateLimitHoldsAndIsReached(int dispatchers, int rate) {
    start(dispatchers);
    rig.setPolicy("1", Policies.rate(rate));
    addWorkers(12);
    enqueue("1", 20_000);
    rig.runMillis(20_000);
    assertThat(slotMillis.get("1")).isBetween(rate * 18L, rate * 20L + 1 + rate / 10);
  }

  @ParameterizedTest(name = "{0} dispatchers, {1} at once")
  @CsvSource({"1, 1", "1, 10", "3, 1", "3, 10"})
  void aConcurrencyLimitHoldsAndStarvesNoDispatcher(int dispatchers, int limit) {
    start(dispatchers);
    rig.setPolicy("200", Policies.concurrency(limit));
    addWorkers(12);
    enqueue("200", 6_000);
    rig.runMillis(20_000);
    assertThat(runningPeak).isEqualTo(limit);
    assertThat(slotMillis.get("200")).isGreaterThan(limit * 14_000L);
    assertThat(startsByNode)
        .hasSize(dispatchers)
        .allSatisfy((_, n) -> assertThat(n).isGreaterThan(10));
  }

  @ParameterizedTest(name = "{0} dispatchers")
  @ValueSource(ints = {1, 3})
  void typesThatShareALimitKeepToItTogetherAndEachGetsItsTurn(int dispatchers) {
    start(dispatchers);
    rig.setLimit("db", new Limit(0, 4));
    rig.setPolicy("*", Policies.concurrency(1).withLimit("db"));
    addWorkers(12);
    for (int millis = 100; millis < 150; millis++) {
      enqueue(Integer.toString(millis), 300);
    }
    rig.runMillis(30_000);
    assertThat(runningPeak).isEqualTo(4);
    // An even part of four slots is 2,400 ms.
    assertThat(slotMillis.values()).hasSize(50).allMatch(millis -> millis > 1_200);
  }

  @ParameterizedTest(name = "{0} dispatchers")
  @ValueSource(ints = {1, 3})
  void typesThatShareARateSplitIt(int dispatchers) {
    start(dispatchers);
    rig.setLimit("api", new Limit(100, 0));
    rig.setPolicy("*", Policy.EMPTY.withLimit("api"));
    addWorkers(12);
    enqueue("1", 6_000);
    enqueue("2", 6_000);
    rig.runMillis(20_000);
    long ofFirst = slotMillis.get("1");
    assertThat(ofFirst).isBetween(900L, 1_100L);
    assertThat(ofFirst + slotMillis.get("2") / 2).isBetween(1_900L, 2_010L);
  }

  @ParameterizedTest(name = "{0} dispatchers, {1} at once")
  @CsvSource({"1, 1", "1, 10", "3, 1", "3, 10"})
  void aConcurrencyLimitStarvesNoShardBehindOneThatKeepsFilling(int dispatchers, int limit) {
    start(dispatchers);
    rig.setPolicy("200", Policies.concurrency(limit));
    addWorkers(12);
    FakeShard busy = rig.shards.getFirst();
    for (int i = 0; i < 50 * limit; i++) {
      busy.enqueue("200", 100, 0);
    }
    rig.runMillis(1_000);
    enqueue("200", 60 * limit);
    // The jobs so far are 22 s of work, and the busy shard alone gets twice what the limit allows.
    for (int tick = 0; tick < 600; tick++) {
      for (int i = 0; i < limit; i++) {
        busy.enqueue("200", 100, 0);
      }
      rig.runMillis(100);
    }
    assertThat(rig.shards.subList(1, rig.shards.size()))
        .allSatisfy(shard -> assertThat(shard.unfinished).isEmpty());
  }

  @ParameterizedTest(name = "{0} dispatchers")
  @ValueSource(ints = {1, 3})
  void aPauseAppliesAtOnceAndCanBeLifted(int dispatchers) {
    start(dispatchers);
    addWorkers(6);
    enqueue("10", 10_000);
    rig.runMillis(200);
    rig.setPolicy("10", Policies.paused(true));
    rig.runMillis(1);
    slotMillis.clear();
    rig.runMillis(2_000);
    assertThat(slotMillis).isEmpty();
    rig.setPolicy("10", Policies.paused(false));
    rig.runMillis(10_000);
    assertThat(rig.shards).allMatch(shard -> shard.unfinished.isEmpty());
  }

  @ParameterizedTest(name = "polling: {0}")
  @ValueSource(booleans = {false, true})
  void aLoneWorkerIsOfferedEveryJobOfAWideQueueWithinASecond(boolean polls) {
    start(5);
    addWorker(2, polls);
    for (int i = 0; i < 60; i++) {
      FakeJob job = rig.shards.get(rig.random.nextInt(6)).enqueue("1", 100, 0);
      rig.runMillis(i % 2 == 0 ? 1_000 : 6_000);
      assertThat(job.firstStartAt).isBetween(job.firstDueAt, job.firstDueAt + Nanos.SECOND);
    }
  }

  @ParameterizedTest(name = "polling: {0}")
  @ValueSource(booleans = {false, true})
  void aLoneBusyWorkerServesEveryDispatcher(boolean polls) {
    start(3);
    addWorker(2, polls);
    enqueue("10", 60_000);
    rig.runMillis(10_000);
    assertThat(startsByNode).hasSize(3).allSatisfy((_, n) -> assertThat(n).isGreaterThan(200));
    assertThat(slotMillis.get("10")).isGreaterThan(10_000);
    assertThat(runningPeak).isEqualTo(2);
  }

  @ParameterizedTest(name = "polling: {0}")
  @ValueSource(booleans = {false, true})
  void idleWorkersGoToTheDispatcherThatHasTheBacklog(boolean polls) {
    start(3);
    for (int i = 0; i < 90; i++) {
      addWorker(4, polls);
    }
    for (int i = 0; i < 20_000; i++) {
      rig.shards.getFirst().enqueue("100", 100, 0);
    }
    rig.runMillis(1_500);
    slotMillis.clear();
    rig.runMillis(3_000);
    assertThat(slotMillis.get("100")).isGreaterThan(360 * 3_000L * 8 / 10);
  }

  @Test
  void aDispatcherThatGaveItsWorkersToABacklogGetsItsShareBack() {
    start(3);
    addWorkers(90);
    for (int i = 0; i < 50_000; i++) {
      rig.shards.getFirst().enqueue("100", 100, 0);
    }
    rig.runMillis(2_000);
    for (int i = 0; i < 5_000; i++) {
      rig.shards.get(1).enqueue("101", 100, 0);
    }
    rig.runMillis(500);
    slotMillis.clear();
    rig.runMillis(2_000);
    assertThat(slotMillis.get("101")).isGreaterThan(360 * 2_000L * 4 / 10);
    assertThat(slotMillis.get("100")).isGreaterThan(360 * 2_000L * 4 / 10);
  }

  @Test
  void dispatchersThatAreAllShortOfWorkersSendTwoMessagesEachARound() {
    rig = new Rig(1, 64_000_000, 30, 30);
    enqueue("1", 30);
    rig.runMillis(500);
    int[] messages = {0};
    rig.carries = (_, _) -> ++messages[0] > 0;
    rig.runMillis(1_000);
    assertThat(messages[0]).isBetween(30 * 20, 2 * 30 * 21);
  }

  @Test
  void workersReachABacklogThoughTheFirstDispatcherIsCutOff() {
    start(3);
    int placer = rig.nodeFor(0).id;
    rig.carries = (from, to) -> from != placer && to != placer;
    addWorkers(90);
    for (int i = 0; i < 20_000; i++) {
      rig.shards.getFirst().enqueue("100", 100, 0);
    }
    rig.runMillis(1_500);
    assertThat(running).as("more than any one dispatcher's workers run").isGreaterThan(180);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aLoneWorkerVisitsEveryDispatcherOfASteadyStreamWithinASecond(long seed) {
    rig = new Rig(seed, 64_000_000, 6, 6);
    addWorker(32, false);
    List<FakeJob> jobs = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      jobs.add(rig.shards.get(rig.random.nextInt(6)).enqueue("1", 100, 0));
      rig.runMillis(2);
    }
    rig.runMillis(1_000);
    assertThat(jobs)
        .allMatch(
            job -> job.firstStartAt >= 0 && job.firstStartAt - job.firstDueAt <= Nanos.SECOND);
  }

  @Test
  void idleWorkersOfAnySizeCountAsLoadUnlessTheyAreAtANarrowQueuesStandby() {
    rig = new Rig(1, 64_000_000, 3, 2, 6);
    addWorkers(500);
    addWorker(64, false);
    rig.runMillis(10);
    assertThat(loads()).isEqualTo(501);

    rig.setWidth(1);
    rig.runMillis(10);

    assertThat(loads()).isBetween(200L, 300L);
  }

  private long loads() {
    return rig.nodes.stream()
        .mapToLong(
            node -> node.dispatcher.queueLoads().getOrDefault(Rig.QUEUE, QueueLoad.NONE).workers())
        .sum();
  }

  @Test
  void aDispatcherWithNoRecordOfAWideQueueStillFindsItsJobsAndAsksForWorkers() {
    start(3);
    addWorker(2, false);
    rig.runMillis(1_000);
    rig.shards.forEach(shard -> shard.overflows = true);
    enqueue("10", 60);
    rig.runMillis(15_000);
    assertThat(slotMillis.get("10")).isEqualTo(600);
  }

  private void start(int dispatchers) {
    rig = new Rig(1, 64_000_000, dispatchers, 6);
    rig.runMillis(10);
  }

  private void addWorkers(int count) {
    for (int i = 0; i < count; i++) {
      addWorker(4, false);
    }
  }

  /** A type is named for the milliseconds that its jobs take. */
  private void addWorker(int slots, boolean polls) {
    new FakeWorker(
        rig,
        List.of(),
        slots,
        polls,
        (job, done) -> {
          long millis = Long.parseLong(job.type);
          slotMillis.merge(job.type, millis, Long::sum);
          startsByNode.merge(rig.nodeFor((int) job.key.hash()).id, 1, Integer::sum);
          runningPeak = Math.max(runningPeak, ++running);
          rig.after(
              millis * Nanos.MILLI,
              () -> {
                running--;
                done.accept(Outcome.Action.COMPLETE);
              });
        });
  }

  private void enqueue(String type, int count) {
    for (int i = 0; i < count; i++) {
      rig.shards.get(i % rig.shards.size()).enqueue(type, 100, 0);
    }
  }
}
