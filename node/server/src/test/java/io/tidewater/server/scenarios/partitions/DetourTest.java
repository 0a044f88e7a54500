package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that still reach two nodes through the third, after a fault that has passed. */
class DetourTest {
  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 2, 3})
  void losingTheNodeThatTheyGoThroughCostsASecondAtMost(int lost) {
    World world = new World(lost);
    List<Host<HostedNode>> hosts = LargeCluster.form(world, 3, 400 << 20);
    var traffic = new Traffic(world, 100, List.of("1", "2", "3"));
    traffic.setRate(200);
    for (Host<?> hidden : hosts) {
      if (hidden.id() != lost) {
        traffic.clients.forEach(client -> world.network().cut(client.id(), hidden.id()));
      }
    }
    world.runFor(8_000);
    world.network().heal();
    world.runFor(500);

    traffic.enqueueMillis.clear();
    hosts.get(lost - 1).pause();
    world.runFor(8_000);

    assertThat(traffic.enqueueMillis).hasSizeGreaterThan(1_590);
    assertThat(Traffic.percentile(traffic.enqueueMillis, 1)).isLessThan(1_000);
  }
}
