package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One of three nodes has a job's only copy and its lease, and is paused together with its clocks.
 */
class PausedLeaderLeaseTest {
  @ParameterizedTest(name = "it dies {0} ms after the answer")
  @ValueSource(longs = {0, 2_000})
  void anExtensionThatItRecordsAsItWakesLastsItsWholeLengthAfterARestart(long livesMillis) {
    var cluster = new SmallCluster(1, 1, HostedNode::on);
    List.of(2, 3).forEach(cluster::start);
    cluster.world.runFor(20_000);
    int node = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    cluster.enqueue(idKeptBy(cluster, node));
    LeaseToken lease = cluster.lease(30_000).getFirst();
    cluster.world.runFor(2_000);

    Host<HostedNode> host = cluster.host(node);
    List<Integer> peers = IntStream.rangeClosed(1, 3).filter(id -> id != node).boxed().toList();
    host.pauseWithClocks();
    cluster.world.network().partition(List.of(node), peers);
    cluster.world.runFor(20_000);
    cluster.world.network().heal();
    host.resume();
    var extension = new Outcome(lease, Outcome.Action.EXTEND, "", 30_000);
    assertThat(cluster.tellDispatcher(extension)).isEqualTo(Outcome.Status.OK);
    long endMillis = cluster.world.nowMillis() + 30_000;

    cluster.world.runFor(livesMillis);
    host.crash();
    host.start();
    cluster.world.runFor(endMillis - 4_000 - cluster.world.nowMillis());
    assertThat(cluster.lease(0)).isEmpty();
    cluster.world.runFor(2_000);
    assertThat(cluster.lease(0)).hasSize(1);
  }

  private static String idKeptBy(SmallCluster cluster, int node) {
    return IntStream.range(0, 100)
        .mapToObj(job -> "job" + job)
        .filter(id ->
            Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)))
                .replicas()
                .contains(node))
        .findFirst()
        .orElseThrow();
  }
}
