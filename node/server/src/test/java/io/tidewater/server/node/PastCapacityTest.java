package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose every event takes time, so that a reaction to slowness can feed itself. */
class PastCapacityTest {
  private static final int EVENT_MICROS = 500;
  private static final int WORKERS = 400;
  private static final int RATE_STEP = 50;

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 12})
  void twiceTheCapacityIsServedAtCapacityAndTheLimitsHoldAgainSoonAfter(int nodes) {
    World world = new World(nodes);
    List<Host<HostedNode>> hosts = LargeCluster.form(world, nodes, 400 << 20);
    var traffic = new Traffic(world, 100, List.of("1"), 20, 4, 10, WORKERS);
    traffic.setRate(100);
    world.runFor(3_000);
    hosts.forEach(host -> host.setEventCostMicros(EVENT_MICROS));
    int capacity = 0;
    while (keepsUp(world, traffic, capacity + RATE_STEP)) {
      capacity += RATE_STEP;
    }

    traffic.setRate(2 * capacity);
    int completedBefore = traffic.completed;
    int dialsBefore = traffic.dials;
    world.runFor(20_000);
    assertThat(traffic.completed - completedBefore).isGreaterThan(20 * capacity * 9 / 10);
    // The next dispatcher, three helpers and a try through one of them.
    assertThat(traffic.dials - dialsBefore).isLessThan(5 * WORKERS);

    traffic.setRate(capacity / 2);
    world.await("the backlog clears", () -> traffic.unstarted.size() < 10, 60_000);
    world.runFor(5_000);
    assertThat(keepsUp(world, traffic, capacity / 2)).isTrue();
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.99)).isLessThan(25);
  }

  private static boolean keepsUp(World world, Traffic traffic, int rate) {
    traffic.setRate(rate);
    traffic.waitMillis.clear();
    traffic.enqueueMillis.clear();
    world.runFor(2_000);
    return Traffic.percentile(traffic.waitMillis, 0.99) < 100;
  }
}
