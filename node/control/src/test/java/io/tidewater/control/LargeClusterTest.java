package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs 150 nodes; {@code -Dnodes=1000} takes a few minutes. */
class LargeClusterTest {
  private static final int NODES = Integer.getInteger("nodes", 150);

  @Test
  void aLargeClusterFormsIdlesCheaplyAndLosesAZoneCalmly() {
    TestCluster cluster = TestCluster.founded(1, NODES);
    long formedMillis = cluster.world.nowMillis();
    assertThat(formedMillis).isLessThan(120_000);
    assertThat(cluster.map().shards()).hasSize(NODES);

    long[] small = idleMessagesPerSecond(TestCluster.founded(1, 10), 10);
    long[] large = idleMessagesPerSecond(cluster, NODES);
    assertThat(large[NODES / 2]).isLessThan(2 * small[5]);

    long policyMillis = spreadPolicy(cluster, NODES, "mail");

    List<Integer> zone =
        IntStream.rangeClosed(1, NODES).filter(node -> node % 3 == 1).boxed().toList();
    List<List<Integer>> before =
        cluster.map().shards().stream().map(ClusterMap.Shard::replicas).toList();
    zone.forEach(node -> cluster.machine(node).powerLoss());
    cluster.world.runFor(2_000);
    var stats =
        (ControlReply.Stats) cluster.ask(2, id -> new ControlRequest.GetStats(id, true, false));
    assertThat(stats.stats().silent()).isEqualTo(zone);
    assertThat(stats.stats().shardsMissing()).isEmpty();
    cluster.await(
        "the control group has left the zone",
        () -> Collections.disjoint(cluster.map().controlNodes(), zone),
        40_000);
    assertThat(cluster.map().shards()).extracting(ClusterMap.Shard::replicas).isEqualTo(before);

    System.out.printf(
        "%d nodes, simulated: formed in %d ms; a policy spread in %d ms; idle messages a second: median %d, most %d (among 10: %d, %d)%n",
        NODES, formedMillis, policyMillis, large[NODES / 2], large[NODES - 1], small[5], small[9]);
  }

  @Test
  void statsTakeTheSamePathsWhoeverAsksAndWaitForASlowNode() {
    TestCluster cluster = TestCluster.founded(1, 150);
    Set<List<Integer>> paths = new HashSet<>();
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          if (message instanceof ControlMessage.Gather) {
            paths.add(List.of(from, to));
          }
          return true;
        });
    cluster.ask(150, id -> new ControlRequest.GetStats(id, true, false));
    int pathsAtFirst = paths.size();

    cluster.machine(1).pause();
    cluster.world.afterMillis(700, cluster.machine(1)::resume);
    var stats =
        (ControlReply.Stats) cluster.ask(3, id -> new ControlRequest.GetStats(id, true, false));

    assertThat(stats.stats().nodes()).hasSize(150);
    assertThat(paths).hasSizeLessThanOrEqualTo(pathsAtFirst + StatsTree.FAN_OUT);
  }

  @Test
  void typesAreAskedOnlyOfTheNodesThatHaveSome() {
    TestCluster cluster = TestCluster.founded(1, 60, TestCluster.pacing(8, 32));
    Set<Integer> askedForTypes = new HashSet<>();
    cluster
        .world
        .network()
        .tap((_, to, message) -> {
          if (message instanceof ControlMessage.Gather gather && gather.withTypes()) {
            askedForTypes.add(to);
          }
          return true;
        });

    var stats =
        (ControlReply.Stats) cluster.ask(60, id -> new ControlRequest.GetStats(id, true, true));

    assertThat(stats.stats().nodes()).extracting(NodeStats::id).hasSize(60).isSorted();
    assertThat(stats.stats().shardsMissing()).isEmpty();
    assertThat(stats.stats().logTypes())
        .extracting(NodeStats.LogType::unfinished)
        .containsExactly(8L);
    assertThat(askedForTypes).hasSizeBetween(8, 9);
  }

  @Test
  void noNodeTalksToMoreThanAFewOthersEvenWhenDeputiesAndTheLeaderDie() {
    TestCluster cluster = TestCluster.founded(1, 150, TestCluster.pacing(32, 12));
    assertThat(mostPartnersAsAPolicySpreads(cluster, "before")).isLessThan(30);

    TestNode leader =
        cluster.running().stream().filter(TestNode::leadsControl).findAny().orElseThrow();
    List<Integer> dead = Stream.of(leader.id(), 7, 8, 20).toList();
    dead.forEach(node -> cluster.machine(node).powerLoss());
    cluster.world.runFor(12_000);

    assertThat(
            cluster.map().members().stream()
                .filter(ClusterMap.Member::down)
                .map(ClusterMap.Member::id))
        .containsExactlyInAnyOrderElementsOf(dead);
    assertThat(mostPartnersAsAPolicySpreads(cluster, "after")).isLessThan(30);
  }

  @Test
  void shardsSplitWhenTheirLeadersReportLoad() {
    TestCluster cluster = TestCluster.founded(1, 12, TestCluster.pacing(2, 2));
    assertThat(cluster.map().shards()).hasSize(2);

    for (int tenths = 0; tenths < 100; tenths++) {
      for (ClusterMap.Shard shard : cluster.map().shards()) {
        cluster.node(shard.preferredLeader()).intake += Math.round(500 * Placement.shareOf(shard));
      }
      cluster.world.runFor(100);
    }

    assertThat(cluster.map().shards()).hasSize(4);
    assertThat(cluster.map().queueWidths()).isEmpty();
  }

  private static int mostPartnersAsAPolicySpreads(TestCluster cluster, String type) {
    cluster.world.runFor(3_000);
    Map<Integer, Set<Integer>> partners = new HashMap<>();
    cluster
        .world
        .network()
        .tap((from, to, _) -> {
          partners.computeIfAbsent(from, _ -> new HashSet<>()).add(to);
          partners.computeIfAbsent(to, _ -> new HashSet<>()).add(from);
          return true;
        });
    spreadPolicy(cluster, 150, type);
    cluster.world.runFor(3_000);
    return partners.values().stream().mapToInt(Set::size).max().orElseThrow();
  }

  /** Returns the milliseconds that it took. */
  private static long spreadPolicy(TestCluster cluster, int asked, String type) {
    TypeName name = new TypeName("default", type);
    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    long askedMillis = cluster.world.nowMillis();
    cluster.send(asked, id -> new ControlRequest.ChangePolicy(id, name, pause));
    cluster.await(
        "every node has the policy",
        () -> cluster.running().stream().allMatch(node -> node.map().policies().containsKey(name)),
        1_000);
    return cluster.world.nowMillis() - askedMillis;
  }

  /** Sent and received by each node, sorted. */
  private static long[] idleMessagesPerSecond(TestCluster cluster, int nodes) {
    cluster.world.runFor(3_000);
    long[] counts = new long[nodes];
    cluster
        .world
        .network()
        .tap((from, to, _) -> {
          counts[from - 1]++;
          counts[to - 1]++;
          return true;
        });
    cluster.world.runFor(5_000);
    return Arrays.stream(counts).map(count -> count / 5).sorted().toArray();
  }
}
