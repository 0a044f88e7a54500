package io.tidewater.server.scenarios.disasters;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shards with at least half of the hashes have no majority, and another has all its replicas. */
final class MostShardsLostTest {
  private static final List<Integer> NODES = IntStream.rangeClosed(1, 7).boxed().toList();

  @Test
  void jobsWithNoLimitGoOn() {
    assertThat(startsAfterTheLoss(Policy.EMPTY)).isPositive();
  }

  @Test
  @ExpectedToFail(value = "limits-need-most-shards", withExceptions = AssertionError.class)
  void jobsUnderAConcurrencyGoOn() {
    assertThat(startsAfterTheLoss(Policy.EMPTY.withConcurrency(2))).isPositive();
  }

  /** Counts from when every lease and horizon has long passed. */
  private static int startsAfterTheLoss(Policy policy) {
    SmallCluster cluster = new SmallCluster(1);
    NODES.subList(3, 7).forEach(cluster::start);
    cluster.world.runFor(70_000);
    var change = new PolicyChange(policy.withLease(2_000L), List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName("default", "*"), change));
    var traffic =
        new Traffic(cluster.world, 100, NODES.stream().map(String::valueOf).toList(), 1, 1);
    traffic.runMillis = 1_000;
    cluster.world.runFor(3_000);
    traffic.stopProducing();
    cluster.world.runFor(500);

    List<ClusterMap.Shard> shards = cluster.node(1).topology().map().shards();
    List<Integer> kept =
        shards.stream()
            .map(ClusterMap.Shard::replicas)
            .filter(nodes -> shareOfHashesServedBy(nodes, shards) <= 0.5)
            .findFirst()
            .orElseThrow();
    cluster.hosts.stream().filter(host -> !kept.contains(host.id())).forEach(Host::powerLoss);
    cluster.world.runFor(40_000);
    traffic.startMillis.clear();
    cluster.world.runFor(10_000);
    return traffic.startMillis.size();
  }

  private static double shareOfHashesServedBy(List<Integer> nodes, List<ClusterMap.Shard> shards) {
    return shards.stream()
        .filter(shard -> shard.replicas().stream().filter(nodes::contains).count() >= 2)
        .mapToDouble(shard -> (shard.lastHash() - shard.firstHash()) / (double) Long.MAX_VALUE)
        .sum();
  }
}
