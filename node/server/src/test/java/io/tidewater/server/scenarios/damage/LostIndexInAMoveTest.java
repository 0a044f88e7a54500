package io.tidewater.server.scenarios.damage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only copy loses its index while its shard moves to another node. */
class LostIndexInAMoveTest {
  private final OnlyCopy only = new OnlyCopy(1);
  private final SmallCluster cluster = only.cluster;

  private List<ClusterMap.Shard> shardsAt(int node) {
    return cluster.node(node).topology().map().shards();
  }

  @ParameterizedTest(name = "{0} ms into the move")
  @ValueSource(ints = {4, 12, 24, 50, 100})
  void everyJobIsBackOnceTheRiskIsAccepted(int millis) {
    List<String> ids = OnlyCopy.ids("job", 600);
    only.save(ids);
    only.turnTheLogOver();
    only.growUntilSplit();
    only.world.runFor(30_000);
    cluster.ask(1, new ControlRequest.SetDuty(1, 1, ClusterMap.Duty.DRAINING));
    only.world.await(
        "a move starts",
        () -> shardsAt(1).stream().anyMatch(shard -> shard.leaving().contains(1)),
        20_000);
    only.world.runFor(millis);

    only.loseIndex(true);
    only.world.runFor(5_000);
    shardsAt(2).forEach(shard -> cluster.ask(2, new ControlRequest.AcceptRisk(1, shard.id())));

    only.world.await("its salvage ends", () -> !only.hasSetAside(), 60_000);
    assertThat(ids).allSatisfy(id -> assertThat(cluster.lookUp(id)).as(id).hasSize(1));
  }
}
