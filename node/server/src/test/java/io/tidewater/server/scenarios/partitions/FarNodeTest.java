package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class FarNodeTest {
  @Test
  void aNodeBehindASlowLinkGetsNoJobsUntilTheLinkIsWell() {
    SmallCluster cluster = new SmallCluster(1);
    Traffic traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"));
    traffic.setRate(150);
    cluster.world.network().setDistanceMillis(3, 30);
    cluster.world.await("it is relieved", () -> isSlow(cluster), 30_000);
    cluster.world.runFor(2_000);

    traffic.enqueueMillis.clear();
    cluster.world.runFor(70_000);
    assertThat(traffic.enqueueMillis).hasSizeGreaterThan(10_000);
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.999)).isLessThan(30);

    cluster.world.network().setDistanceMillis(3, 0);
    cluster.world.await("it gets its work back", () -> !isSlow(cluster), 10_000);
  }

  private static boolean isSlow(SmallCluster cluster) {
    return Objects.requireNonNull(cluster.node(1).topology().member(3)).isSlow();
  }
}
