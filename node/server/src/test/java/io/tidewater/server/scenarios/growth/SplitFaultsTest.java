package io.tidewater.server.scenarios.growth;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.CannotServeException;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitFaultsTest {
  private static final List<String> IDS = IntStream.range(0, 50).mapToObj(i -> "job" + i).toList();

  private static SmallCluster growing(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    IDS.forEach(id -> assertThat(cluster.enqueue(id)).isEqualTo(EnqueueResult.Status.SAVED));
    IntStream.rangeClosed(4, 5).forEach(cluster::start);
    return cluster;
  }

  private static ClusterMap map(SmallCluster cluster) {
    return cluster.node(3).topology().map();
  }

  private static void assertEveryJobIsThere(SmallCluster cluster) {
    assertThat(IDS).allSatisfy(id -> assertThat(cluster.lookUp(id)).as(id).hasSize(1));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aSplitEndsThoughTheLinkBetweenItsLeadersBreaksInTheLastPass(long seed) {
    cutTheLinkInTheLastPass(growing(seed));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void soDoesOneWithASingleCopy(long seed) {
    SmallCluster cluster = new SmallCluster(seed, 1, HostedNode::on);
    IDS.forEach(id -> assertThat(cluster.enqueue(id)).isEqualTo(EnqueueResult.Status.SAVED));
    IntStream.rangeClosed(2, 3).forEach(cluster::start);
    cutTheLinkInTheLastPass(cluster);
  }

  private static void cutTheLinkInTheLastPass(SmallCluster cluster) {
    List<Integer> children = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          if (children.isEmpty()
              && from != to
              && message instanceof LogMessage.Page page
              && page.range() != null
              && page.range().strays()) {
            children.add(page.shard());
            cluster.world.network().cut(from, to);
            return false;
          }
          return true;
        });
    cluster.world.await("a parent gives up its range", () -> !children.isEmpty(), 10_000);
    cluster.world.await(
        "the child leads its range",
        () ->
            cluster.hosts.stream()
                .flatMap(host -> host.program().node().stats(false).replicas().stream())
                .anyMatch(replica -> replica.shard() == children.getFirst() && replica.leading()),
        3_000);
    cluster.world.network().heal();
    assertEveryJobIsThere(cluster);
  }

  private static SmallCluster afterNewNodesDieInASplit() {
    SmallCluster cluster = growing(1);
    cluster.world.await("a split starts", () -> !map(cluster).splits().isEmpty(), 10_000);
    for (int node : List.of(4, 5)) {
      cluster.host(node).crash();
      cluster.host(node).drive().wipe();
      cluster.ask(3, new ControlRequest.SetDuty(1, node, ClusterMap.Duty.REMOVING));
    }
    return cluster;
  }

  @Test
  void nodesThatDieWithMostOfANewShardAreRemoved() {
    SmallCluster cluster = afterNewNodesDieInASplit();
    cluster.world.runFor(120_000);
    assertThat(map(cluster).members()).hasSize(3);
    assertThat(map(cluster).forming()).isEmpty();
    assertEveryJobIsThere(cluster);
  }

  @ParameterizedTest(name = "cut off {0} ms into the split")
  @ValueSource(ints = {0, 5, 10, 20, 40, 80})
  void aChildThatReturnsAfterItsSplitWasCalledOffTakesNothing(int millis) {
    SmallCluster cluster = growing(1);
    cluster.world.await("a split starts", () -> !map(cluster).splits().isEmpty(), 10_000);
    cluster.world.runFor(millis);
    for (int node : List.of(1, 2, 3)) {
      List.of(4, 5).forEach(other -> cluster.world.network().cut(node, other));
    }
    cluster.world.runFor(60_000);
    cluster.world.network().heal();
    cluster.world.runFor(60_000);

    assertThat(map(cluster).forming()).isEmpty();
    assertEveryJobIsThere(cluster);
    assertThat(
            cluster.hosts.stream()
                .flatMap(host -> host.program().node().stats(false).replicas().stream())
                .filter(NodeStats.Replica::leading)
                .mapToLong(NodeStats.Replica::unfinished)
                .sum())
        .isEqualTo(IDS.size());
  }

  @Test
  void nodesThatDieWithMostOfANewShardAreRemovedOnceItsLossIsAccepted() {
    SmallCluster cluster = afterNewNodesDieInASplit();
    cluster.world.runFor(40_000);
    for (int node : List.of(4, 5)) {
      cluster.host(node).mayStopOn(CannotServeException.class::isInstance);
      cluster.host(node).start();
    }
    cluster.world.runFor(5_000);
    map(cluster)
        .forming()
        .forEach(child -> cluster.ask(3, new ControlRequest.AcceptRisk(1, child.shard().id())));
    cluster.world.await("they have left", () -> map(cluster).members().size() == 3, 60_000);
    cluster.world.runFor(2_000);
    assertEveryJobIsThere(cluster);
  }
}
