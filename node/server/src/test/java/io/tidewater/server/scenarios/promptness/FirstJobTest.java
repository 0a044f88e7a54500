package io.tidewater.server.scenarios.promptness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstJobTest {
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void anIdleShardOffersItWithNoFurtherCommit(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    var traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"));
    traffic.setRate(0);
    cluster.world.runFor(15_000);

    traffic.waitMillis.clear();
    traffic.enqueueMillis.clear();

    traffic.setRate(1);
    cluster.world.await("a job is sent", () -> !traffic.unstarted.isEmpty(), 2_000);
    traffic.stopProducing();
    long hash = JobKey.hashOf(traffic.unstarted.keySet().iterator().next());
    var shard = Objects.requireNonNull(cluster.node(1).topology().shardOf(hash));
    // Every commit is slow, but the leader's reads are not.
    for (int follower : shard.replicas().subList(1, 3)) {
      cluster.host(follower).drive().setLatencyMicros(350_000);
    }
    cluster.world.runFor(4_000);

    assertThat(traffic.waitMillis.getFirst() - traffic.enqueueMillis.getFirst()).isLessThan(50);
  }
}
