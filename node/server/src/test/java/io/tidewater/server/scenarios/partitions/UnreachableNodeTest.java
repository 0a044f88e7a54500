package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Topology;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is well, but which no client can reach. */
class UnreachableNodeTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void itsShardsAndItsDispatcherServeClientsThroughTheOthersUntilTheWayIsOpenAgain(long seed) {
    World world = new World(seed);
    List<Host<HostedNode>> hosts = LargeCluster.form(world, 3, 400 << 20);
    Topology topology = hosts.getFirst().program().node().topology();
    int hidden = topology.dispatchersOf("default", 0).getFirst();
    var traffic = new Traffic(world, 100, List.of("1", "2", "3"));
    traffic.setRate(200);
    world.runFor(1_000);

    traffic.clients.forEach(client -> world.network().cut(client.id(), hidden));
    // An idle worker takes a second to notice, and then the node may only be busy for 1.8 s.
    world.runFor(3_000);
    traffic.enqueueMillis.clear();
    traffic.waitMillis.clear();
    world.runFor(2_000);
    assertThat(traffic.waitMillis).hasSizeGreaterThan(390).allMatch(millis -> millis < 100);
    assertThat(traffic.enqueueMillis).hasSizeGreaterThan(390).allMatch(millis -> millis < 25);

    world.network().heal();
    world.runFor(31_000);
    traffic.clients.forEach(
        client -> assertThat(directConnections(client, hosts.get(hidden - 1))).isPositive());
    traffic.stopProducing();
    world.runFor(1_000);
    assertThat(traffic.unstarted).isEmpty();
    assertThat(traffic.completed).isEqualTo(traffic.sent());
  }

  private static long directConnections(Host<?> client, Host<?> node) {
    return client.connections().stream().filter(node.connections()::contains).count();
  }
}
