package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A leased job is cancelled while its dispatcher is cut off. */
class WrittenOffLeaseTest {
  @Test
  void theJobIsNotRunningOnceTheDispatcherIsBack() {
    assertNothingRuns(statsAfterHealing(5_000));
  }

  @Test
  void norOnceTheDispatcherHasForgottenTheShard() {
    assertNothingRuns(statsAfterHealing(17_000));
  }

  private static void assertNothingRuns(ClusterStats stats) {
    assertThat(stats.nodes()).hasSize(3);
    assertThat(stats.unfinished()).isZero();
    assertThat(stats.dispatchTypes()).noneMatch(type -> type.running() > 0);
  }

  private static ClusterStats statsAfterHealing(long millis) {
    SmallCluster cluster = new SmallCluster(1);
    cluster.enqueue("job");
    int dispatcher = cluster.lease(60_000).getFirst().dispatcher();
    List<Integer> others = Stream.of(1, 2, 3).filter(id -> id != dispatcher).toList();
    cluster.world.network().partition(List.of(dispatcher), others);
    cluster.world.runFor(2_000);
    cluster.cancel(SmallCluster.QUEUE, "job");
    cluster.world.runFor(13_000);
    cluster.world.network().heal();
    cluster.world.runFor(millis);
    return ((ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true)))
        .stats();
  }
}
