package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits as the workers see them, while nodes die, stand still, lose touch and join. */
@Execution(ExecutionMode.CONCURRENT)
final class LimitFailoverTest {
  private static final String QUEUE = "default";
  private static final int RATE = 200;
  private static final Policy RATE_LIMIT = Policy.EMPTY.withRate((double) RATE);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void longJobsOfADeadDispatcherKeepTheirSlots(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = start(cluster, concurrency(5), 8_000);
    // Half of the seeds strike before the leases are a second old.
    cluster.world.runFor(seed % 2 * 1_500);
    cluster.host(topology(cluster).dispatchersOf(QUEUE, 0).getFirst()).powerLoss();
    cluster.world.runFor(20_000);
    assertThat(traffic.runningPeak).isEqualTo(5);
    assertThat(traffic.startMillis).hasSizeGreaterThanOrEqualTo(15);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aConcurrencyIsKeptAndSoonReachedAgainAsEachNodeStandsStill(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = start(cluster, concurrency(5), 50);
    // Five jobs of 55 ms at once would be 90 a second.
    pauseEachNode(cluster, traffic, 70);
    assertThat(traffic.runningPeak).isEqualTo(5);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aRateIsKeptAndSoonReachedAgainAsEachNodeStandsStill(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = start(cluster, RATE_LIMIT, 0);
    pauseEachNode(cluster, traffic, RATE * 9 / 10);
    assertRateHeld(traffic);
  }

  @ParameterizedTest(name = "for {0} ms")
  @ValueSource(longs = {150, 400, 900, 2_000})
  void startsThatWaitForTheRecordsOfTheirLeasesDoNotBunchPastTheRate(long stallMillis) {
    SmallCluster cluster = new SmallCluster(1);
    Traffic traffic = start(cluster, concurrency(100).withRate(40.0), 0);
    cluster.world.runFor(2_000);
    traffic.stopProducing();
    for (int round = 0; round < 6; round++) {
      cluster.host(1 + round % 3).pause();
      cluster.world.runFor(stallMillis);
      cluster.host(1 + round % 3).resume();
      cluster.world.runFor(5_000);
    }

    assertThat(traffic.startMillis)
        .hasSizeGreaterThan(30 * 35)
        .map(from -> startsIn(traffic, from, from + 1_000))
        .allMatch(starts -> starts <= 40);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noPartitionMakesTwoIssuersOfARate(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = start(cluster, RATE_LIMIT, 0);
    for (int round = 0; round < 9; round++) {
      int alone = 1 + round % 3;
      List<Integer> others =
          IntStream.rangeClosed(1, 3).filter(node -> node != alone).boxed().toList();
      cluster.world.network().partition(List.of(alone), others);
      cluster.world.runFor(cluster.world.random().nextInt(300, 2_500));
      cluster.world.network().heal();
      cluster.world.runFor(cluster.world.random().nextInt(300, 1_000));
    }
    assertThat(traffic.startMillis).hasSizeGreaterThan(5 * RATE);
    assertRateHeld(traffic);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noPartitionLetsAWideQueuePassItsLimit(long seed) {
    int nodes = 3 + (int) seed % 3;
    boolean byRate = seed % 2 == 0;
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = startWide(cluster, nodes, byRate ? RATE_LIMIT : concurrency(6));
    var network = cluster.world.network();
    for (int round = 0; round < 40; round++) {
      int side = cluster.world.random().nextInt(1 << nodes);
      for (int from = 1; from <= nodes; from++) {
        for (int to = 1; to <= nodes; to++) {
          boolean apart = (side >> (from - 1)) % 2 != (side >> (to - 1)) % 2;
          if (from != to && (round % 2 == 0 ? cluster.world.chance(0.25) : apart)) {
            network.cutOneWay(from, to);
          }
        }
      }
      // Every eighth lasts long enough for another shard to stand in.
      cluster.world.runFor(round % 8 == 7 ? 5_000 : cluster.world.random().nextInt(100, 1_400));
      network.heal();
      cluster.world.runFor(cluster.world.random().nextInt(220, 400));
    }
    assertThat(traffic.startMillis).hasSizeGreaterThan(2_000);
    if (byRate) {
      assertRateHeld(traffic);
    } else {
      assertThat(traffic.runningPeak).isEqualTo(6);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aConcurrencyIsKeptAsItsQueueMovesBackToARestartedNode(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = start(cluster, concurrency(3), cluster.world.random().nextInt(50, 3_000));
    int first = topology(cluster).dispatchersOf(QUEUE, 0).getFirst();

    cluster.host(first).crash();
    cluster.world.runFor(cluster.world.random().nextInt(500, 12_000));
    cluster.host(first).start();
    cluster.world.runFor(15_000);

    assertThat(topology(cluster).dispatchersOf(QUEUE, 0).getFirst()).isEqualTo(first);
    assertThat(traffic.runningPeak).isEqualTo(3);
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 5})
  void aWideQueueHasItsRateWithinASecondOfItsIssuersPauseAndOfItsReturn(int nodes) {
    SmallCluster cluster = new SmallCluster(1);
    Traffic traffic = startWide(cluster, nodes, RATE_LIMIT);
    var issuer =
        cluster.host(
            Objects.requireNonNull(topology(cluster).shard(homeIn(topology(cluster))))
                .preferredLeader());
    long from = cluster.world.nowMillis();
    issuer.pause();
    cluster.world.runFor(5_000);
    issuer.resume();
    cluster.world.runFor(5_000);
    assertThat(startsIn(traffic, from + 1_000, from + 5_000)).isGreaterThan(4L * RATE * 9 / 10);
    assertThat(startsIn(traffic, from + 6_000, from + 10_000)).isGreaterThan(4L * RATE * 9 / 10);
    assertRateHeld(traffic);
  }

  @Test
  void aWideQueueKeepsToItsRateAfterAPauseInItsJobs() {
    SmallCluster cluster = new SmallCluster(1);
    Traffic traffic = startWide(cluster, 3, RATE_LIMIT);
    for (int round = 0; round < 6; round++) {
      for (boolean paused : List.of(true, false)) {
        var change = new PolicyChange(Policy.EMPTY.withPaused(paused), List.of());
        cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "type0"), change));
        cluster.world.runFor(paused ? 600 : 1_500);
      }
    }
    assertThat(traffic.startMillis).hasSizeGreaterThan(10 * RATE);
    assertRateHeld(traffic);
  }

  @ParameterizedTest(name = "{0} types")
  @ValueSource(ints = {1, 200})
  void aSlowRateOutlastsARestartOfEveryNode(int types) {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy(TypeName.ANY, Policy.EMPTY.withRate(1 / 200.0));
    for (int type = 0; type < types; type++) {
      cluster.enqueue("first" + type, "type" + type, 1);
    }
    long dueMillis = cluster.world.nowMillis() + 200_000;
    for (int left = types; left > 0; ) {
      List<LeaseToken> leases = cluster.lease(List.of(), types, 60_000);
      assertThat(leases).isNotEmpty();
      leases.forEach(lease -> cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.COMPLETE)));
      left -= leases.size();
    }
    // Longer than a shard keeps a fence that it has no use for.
    cluster.world.runFor(150_000);
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
    cluster.enqueue("second", "type0", 1);

    while (cluster.lease(0).isEmpty()) {
      assertThat(cluster.world.nowMillis()).isLessThan(dueMillis + 10_000);
    }
    assertThat(cluster.world.nowMillis()).isGreaterThan(dueMillis - 1_000);
  }

  /** With so many workers that every node dispatches, and a backlog that outlasts the test. */
  private static Traffic startWide(SmallCluster cluster, int nodes, Policy policy) {
    IntStream.rangeClosed(4, nodes).forEach(cluster::start);
    cluster.world.await(
        "the shards split", () -> topology(cluster).map().shards().size() >= nodes, 60_000);
    var change = new PolicyChange(policy, List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "type0"), change));
    Traffic traffic = new Traffic(cluster.world, 100, List.of("1"), 1, 4, 1, 150 * nodes);
    traffic.runMillis = 15;
    traffic.setRate(4_000);
    cluster.world.runFor(4_000);
    traffic.stopProducing();
    cluster.world.runFor(500);
    assertThat(topology(cluster).widthOf(QUEUE)).isEqualTo(nodes);
    return traffic;
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aPollThatDoesNotWaitGetsTheFirstLimitedJob(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    var change = new PolicyChange(concurrency(1), List.of());
    cluster.ask(
        1, new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, "a"), change));
    cluster.enqueue("first");
    cluster.world.runFor(1_000);
    cluster.world.network().setLatencyMicros(8_000);
    int dispatcher = topology(cluster).dispatchersOf(SmallCluster.QUEUE, 0).getFirst();
    var reply =
        cluster.ask(dispatcher, new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, 0, 0));
    assertThat(((WorkerReply.Deliveries) reply).jobs()).hasSize(1);
  }

  @Test
  void aJobThatIsCancelledWhileItRunsKeepsItsSlotUntilItsWorkerKnows() {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy("a", concurrency(1));
    cluster.enqueue("running");
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Outcome.Action.EXTEND));
    cluster.enqueue("next");
    var shard = Objects.requireNonNull(topology(cluster).shardOf(JobKey.hashOf("running")));
    var cancel = new ShardRequest.Cancel(1, shard.id(), SmallCluster.QUEUE, "running");
    shard.replicas().forEach(node -> cluster.ask(node, cancel));

    assertThat(cluster.lease(60_000)).isEmpty();
  }

  @ParameterizedTest(name = "{0}, through a restart: {1}")
  @CsvSource({"cancel,false", "cancel,true", "late completion,true"})
  void aRemovedJobsSlotIsFreeOnceItsHandlerHasEnded(String removal, boolean restarts) {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy("a", concurrency(1));
    cluster.enqueue("running");
    LeaseToken earlier = cluster.lease(60_000).getFirst();
    cluster.tellDispatcher(Outcome.of(earlier, Outcome.Action.RELEASE));
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.EXTEND));
    switch (removal) {
      case "cancel" -> cluster.cancel(SmallCluster.QUEUE, "running");
      case "purge" -> cluster.purgeShardOf("running");
      default -> cluster.tellShard(Outcome.of(earlier, Outcome.Action.COMPLETE));
    }
    assertThat(cluster.lookUp("running")).isEmpty();
    cluster.enqueue("next");
    if (restarts) {
      cluster.hosts.forEach(Host::crash);
      cluster.hosts.forEach(Host::start);
      cluster.awaitReady();
    }
    cluster.tellShard(Outcome.of(lease, Outcome.Action.EXTEND));
    assertThat(cluster.lease(60_000)).isEmpty();
    assertThat(cluster.lease(60_000)).isEmpty();

    cluster.tellShard(Outcome.of(lease, Outcome.Action.FAIL));
    assertThat(cluster.lease(60_000)).hasSize(1);
  }

  @Test
  void soIsAPurgedOnes() {
    aRemovedJobsSlotIsFreeOnceItsHandlerHasEnded("purge", false);
  }

  @ParameterizedTest(name = "{0} of them")
  @ValueSource(ints = {1, 600})
  void orOnceItsLeaseHas(int jobs) {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy("a", concurrency(jobs));
    List<String> ids = IntStream.range(0, jobs).mapToObj(i -> "running" + i).toList();
    for (String id : ids) {
      cluster.enqueue(id);
      cluster.tellDispatcher(Outcome.of(cluster.lease(20_000).getFirst(), Outcome.Action.EXTEND));
    }
    ids.forEach(id -> cluster.cancel(SmallCluster.QUEUE, id));
    cluster.enqueue("next");
    assertThat(cluster.lease(60_000)).isEmpty();
    cluster.world.runFor(20_000);

    assertThat(cluster.lease(60_000)).hasSize(1);
  }

  @Test
  void eachReportFreesOneOfAnyNumberOfRemovedJobsSlots() {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy("a", concurrency(600));
    List<String> ids = IntStream.range(0, 600).mapToObj(i -> "job" + i).toList();
    ids.forEach(cluster::enqueue);
    List<LeaseToken> leases = leaseAll(cluster);
    assertThat(leases).hasSize(600);
    ids.forEach(id -> cluster.cancel(SmallCluster.QUEUE, id));
    ids.forEach(cluster::enqueue);

    for (int repeat = 0; repeat < 2; repeat++) {
      leases.stream()
          .skip(10)
          .forEach(lease -> cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE)));
    }
    assertThat(leaseAll(cluster)).hasSize(590);
  }

  private static List<LeaseToken> leaseAll(SmallCluster cluster) {
    List<LeaseToken> all = new ArrayList<>();
    while (true) {
      List<LeaseToken> got = cluster.lease(List.of(), 100, 600_000);
      if (got.isEmpty()) {
        return all;
      }
      got.forEach(lease -> cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.EXTEND)));
      all.addAll(got);
    }
  }

  private static void assertRateHeld(Traffic traffic) {
    for (long from = 0; from < traffic.startMillis.getLast(); from += 100) {
      assertThat(startsIn(traffic, from, from + 1_000)).isLessThanOrEqualTo(RATE);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aConcurrencyIsKeptWhileTheQueueAndItsIssuerMove(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = start(cluster, concurrency(5), 700);
    Topology before = topology(cluster);
    IntStream.rangeClosed(4, 12).forEach(cluster::start);
    cluster.world.await(
        "the shards split", () -> topology(cluster).map().shards().size() == 12, 60_000);
    cluster.world.runFor(5_000);
    Topology after = topology(cluster);
    assertThat(after.dispatchersOf(QUEUE, 0).getFirst())
        .isNotEqualTo(before.dispatchersOf(QUEUE, 0).getFirst());
    assertThat(homeIn(after)).isNotEqualTo(homeIn(before));
    assertThat(traffic.runningPeak).isEqualTo(5);
    long now = cluster.world.nowMillis();
    assertThat(startsIn(traffic, now - 3_000, now)).isGreaterThanOrEqualTo(20);
  }

  private static void pauseEachNode(SmallCluster cluster, Traffic traffic, int startsPerSecond) {
    for (int node = 1; node <= 3; node++) {
      long from = cluster.world.nowMillis();
      cluster.host(node).pause();
      cluster.world.runFor(5_000);
      cluster.host(node).resume();
      cluster.world.runFor(5_000 + cluster.world.random().nextInt(100));
      assertThat(startsIn(traffic, from + 1_000, from + 2_000)).isGreaterThan(startsPerSecond);
    }
  }

  private static Traffic start(SmallCluster cluster, Policy policy, long runMillis) {
    var change = new PolicyChange(policy, List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "type0"), change));
    Traffic traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, 8);
    traffic.runMillis = runMillis;
    cluster.world.runFor(300);
    return traffic;
  }

  private static Policy concurrency(int jobs) {
    return Policy.EMPTY.withConcurrency(jobs);
  }

  private static Topology topology(SmallCluster cluster) {
    return cluster.node(1).topology();
  }

  private static int homeIn(Topology topology) {
    return Objects.requireNonNull(topology.shardOf(JobKey.hashOf(QUEUE))).id();
  }

  private static long startsIn(Traffic traffic, long fromMillis, long toMillis) {
    return traffic.startMillis.stream().filter(at -> at >= fromMillis && at < toMillis).count();
  }
}
