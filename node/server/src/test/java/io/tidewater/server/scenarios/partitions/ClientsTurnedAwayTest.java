package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's certificate has run out, or its tokens are old, while its peers still reach it. */
class ClientsTurnedAwayTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  void othersLeadAndDispatchForItUntilItIsMended() {
    assertThat(leadsAShard(1)).isTrue();
    cluster.node(1).setTurnsClientsAway(true);
    cluster.world.await("it is relieved", () -> !leadsAShard(1), 5_000);
    assertThat(cluster.node(2).topology().rankingOf("any")).doesNotContain(1);

    cluster.node(1).setTurnsClientsAway(false);
    cluster.world.await("it gets its work back", () -> leadsAShard(1), 60_000);
  }

  @Test
  void whereAllTurnClientsAwayAllKeepTheirWork() {
    List.of(1, 2, 3).forEach(node -> cluster.node(node).setTurnsClientsAway(true));
    cluster.world.runFor(10_000);
    assertThat(cluster.node(2).topology().map().members()).noneMatch(ClusterMap.Member::isSlow);
  }

  private boolean leadsAShard(int node) {
    return cluster.node(2).topology().shards().stream()
        .anyMatch(shard -> shard.preferredLeader() == node);
  }
}
