package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostControlGroupTest {
  /** The last change is then known only to the nodes outside the group. */
  @ParameterizedTest(name = "{0} of its disks")
  @ValueSource(ints = {2, 3})
  void onceTheRiskIsAcceptedItGoesOnFromTheLatestCachedMap(int disksLost) {
    TestCluster cluster = TestCluster.founded(1, 5);
    List<Integer> group = cluster.map().controlNodes();
    int outsider =
        IntStream.rangeClosed(1, 5).filter(node -> !group.contains(node)).max().orElseThrow();
    cluster.machine(group.getLast()).powerLoss();
    cluster.world.runFor(2_000);
    cluster.ask(outsider, id -> new ControlRequest.SetDuty(id, outsider, Duty.DRAINING));
    cluster.world.runFor(100);
    group.forEach(node -> cluster.machine(node).powerLoss());
    group.subList(0, disksLost).forEach(node -> cluster.machine(node).drive().wipe());
    group.forEach(node -> cluster.machine(node).start());
    cluster.world.runFor(10_000);
    assertThat(cluster.running()).noneMatch(TestNode::leadsControl);

    for (ClusterMap.Shard each : cluster.map().groups()) {
      cluster.ask(outsider, id -> new ControlRequest.AcceptRisk(id, each.id()));
    }
    cluster.awaitSteady();
    assertThat(cluster.map().members().get(outsider - 1).duty()).isEqualTo(Duty.DRAINING);
    assertThat(cluster.ask(1, id -> new ControlRequest.SetDuty(id, outsider, Duty.ACTIVE)))
        .isInstanceOf(ControlReply.Done.class);
  }
}
