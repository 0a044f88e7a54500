package io.tidewater.server.scenarios.growth;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Topology;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whole nodes in simulated time, which find out for themselves where work should go. */
class SpreadingTest {
  private static final int FIRST_CLIENT = 100;

  private final World world = new World(1);
  private final List<Host<HostedNode>> hosts = LargeCluster.form(world, 6, 400 << 20);

  @Test
  void aCrowdWithOneAddressGoesStraightToItsPlacesWithOneConnectionEach() {
    var traffic = new Traffic(world, FIRST_CLIENT, List.of("1"), 1, 4, 1, 1_500);
    traffic.stopProducing();
    world.runFor(500);

    assertThat(topology().widthOf("default")).isEqualTo(6);
    assertThat(traffic.dials)
        .as("the seed and a dispatcher, but for the first hundred")
        .isLessThan(2 * 1_500 + 250);
    world.runFor(4_000);
    assertThat(hosts).allSatisfy(host -> assertThat(host.connections()).hasSizeBetween(200, 300));
  }

  @Test
  void aQueueWithFewSlotsWidensOnceItsDispatcherLags() {
    var traffic = new Traffic(world, FIRST_CLIENT, List.of("1"), 20, 4, 4, 100);
    world.runFor(5_000);
    assertThat(topology().widthOf("default")).isEqualTo(1);

    hosts.forEach(host -> host.setEventCostMicros(400));
    world.runFor(30_000);
    traffic.waitMillis.clear();
    world.runFor(2_000);
    assertThat(topology().widthOf("default")).isGreaterThan(1);
    assertThat(Traffic.percentile(traffic.waitMillis, 0.99)).isLessThan(100);
  }

  @Test
  void leadershipAndDispatchLeaveASlowNodeAndComeBackWhenItIsWell() {
    var traffic = new Traffic(world, FIRST_CLIENT, List.of("1"));
    traffic.setRate(90);
    Host<HostedNode> slow = hosts.get(topology().dispatchersOf("default", 0).getFirst() - 1);
    world.runFor(21_000);

    runAtAThird(slow, 10_000);
    traffic.enqueueMillis.clear();
    traffic.waitMillis.clear();
    runAtAThird(slow, 60_000);
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.99)).isLessThan(25);
    assertThat(Traffic.percentile(traffic.waitMillis, 0.99)).isLessThan(25);

    world.runFor(10_000);
    assertThat(topology().dispatchersOf("default", 0).getFirst()).isEqualTo(slow.id());
    assertThat(slow.program().node().stats(false).replicas())
        .anyMatch(replica -> replica.shard() != 0 && replica.leading());
    assertThat(traffic.waitMillis).as("no job ran twice").hasSizeLessThan(70 * 90 + 20);
  }

  private void runAtAThird(Host<?> host, long millis) {
    for (long run = 0; run < millis; run += 100) {
      host.pause();
      world.runFor(67);
      host.resume();
      world.runFor(33);
    }
  }

  private Topology topology() {
    return hosts.getFirst().program().node().topology();
  }
}
