package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.Platform;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeputyTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {0, 1, 2})
  void aLostZonesShardsAreSharedEvenlyLongBeforeTheMapChanges(long seed) {
    var world = new World(seed);
    List<Host<HostedNode>> hosts =
        IntStream.rangeClosed(1, 9).mapToObj(id -> world.addHost(id, DeputyTest::start)).toList();
    LargeCluster.found(world, hosts, HostedNode::node);
    var traffic = new Traffic(world, 100, List.of("1"));
    world.runFor(1_000);
    List<Host<HostedNode>> zone = hosts.stream().filter(host -> host.id() % 3 == 0).toList();

    zone.forEach(Host::crash);
    world.runFor(3_000);
    assertThat(hosts.stream().filter(Host::isUp).map(DeputyTest::shardsLedBy)).containsOnly(3L);

    zone.forEach(Host::start);
    world.runFor(7_000);
    assertThat(hosts.stream().map(DeputyTest::shardsLedBy)).containsOnly(2L);
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThan(1_000);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {0, 1, 2})
  void noSurvivorCarriesBothOfALostNodesShardsForLongerThanTheElection(long seed) {
    var world = new World(seed);
    List<Host<HostedNode>> hosts =
        IntStream.rangeClosed(1, 9).mapToObj(id -> world.addHost(id, DeputyTest::start)).toList();
    LargeCluster.found(world, hosts, HostedNode::node);
    var traffic = new Traffic(world, 1_000, List.of("1"));
    world.runFor(2_000);

    hosts.stream().filter(host -> host.id() % 3 == 0).forEach(Host::powerLoss);
    world.runFor(1_200);
    assertThat(hosts.stream().filter(Host::isUp).map(DeputyTest::shardsLedBy)).containsOnly(3L);

    world.runFor(2_000);
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThan(1_500);
  }

  private static long shardsLedBy(Host<HostedNode> host) {
    return host.program().node().stats(false).replicas().stream()
        .filter(replica -> replica.shard() != 0 && replica.leading())
        .count();
  }

  private static HostedNode start(Platform machine) throws IOException {
    int id = machine.self();
    return HostedNode.with(
        new NodeSettings(
            id,
            "" + id,
            "",
            "zone" + id % 3,
            true,
            true,
            List.of("1"),
            400 << 20,
            8 << 20,
            8 << 20),
        machine);
  }
}
