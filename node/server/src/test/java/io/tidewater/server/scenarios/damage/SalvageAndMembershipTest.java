package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.CannotServeException;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 has the only copy, and is slowly salvaging it as node 2 joins. */
class SalvageAndMembershipTest {
  private final OnlyCopy only = new OnlyCopy(1);
  private final SmallCluster cluster = only.cluster;

  private final List<String> ids = OnlyCopy.ids("job", 600);

  @BeforeEach
  void startSalvage() {
    only.save(ids);
    only.turnTheLogOver();
    only.drive.setMaintenanceQueueMillis(500);
    only.loseIndex(true);
    only.acceptRisk();
    cluster.start(2);
    only.world.await("node 2 joins", () -> map().members().size() == 2, 5_000);
  }

  private ClusterMap map() {
    return cluster.node(2).topology().map();
  }

  private void assign(ClusterMap.Duty duty) {
    assertThat(cluster.ask(2, new ControlRequest.SetDuty(1, 1, duty)))
        .isInstanceOf(ControlReply.Done.class);
  }

  private void assertEachJobEndsAsOneLetter() {
    assertThat(only.hasSetAside()).isTrue();
    only.drive.setMaintenanceQueueMillis(0);
    only.world.await("the salvage ends", () -> !only.hasSetAside(), 60_000);
    assertThat(ids)
        .allSatisfy(id ->
            assertThat(cluster.lookUp(id))
                .as(id)
                .map(JobView::cause)
                .containsExactly(JobView.Cause.SALVAGED));
  }

  @Test
  void aSplitMeanwhileLosesNoJob() {
    only.world.await("it splits", () -> map().shards().size() > 1, 30_000);
    assertEachJobEndsAsOneLetter();
  }

  @Test
  void aMoveMeanwhileLosesNoJob() {
    assign(ClusterMap.Duty.DRAINING);
    only.world.await(
        "it moves", () -> map().shards().getFirst().replicas().equals(List.of(2)), 30_000);
    assertEachJobEndsAsOneLetter();
  }

  @Test
  void theNodeIsRemovedOnlyAfterwards() {
    only.host.mayStopOn(CannotServeException.class::isInstance);
    only.host.onStop(_ -> {});
    assign(ClusterMap.Duty.REMOVING);
    only.world.await("it is removed", () -> map().members().size() == 1, 300_000);
    assertThat(ids).allSatisfy(id -> assertThat(cluster.lookUp(id)).as(id).hasSize(1));
  }
}
