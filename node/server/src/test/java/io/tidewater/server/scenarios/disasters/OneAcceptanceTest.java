package io.tidewater.server.scenarios.disasters;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A survivor that was catching up sets its replicas aside, which needs no second acceptance. */
class OneAcceptanceTest {
  private static final long QUOTA_BYTES = 32 << 20;

  private boolean holdsLastPages = true;

  /** A letter for each node: catching up (c, or C if then killed), emptied, killed or dead. */
  static Stream<Arguments> losses() {
    return Stream.of("ece", "Cee", "ecc", "dck", "dCk", "eecCe")
        .flatMap(fates ->
            LongStream.range(0, Long.getLong("seeds", 1))
                .mapToObj(seed -> Arguments.of(fates, seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("losses")
  void everyShardGoesOn(String fates, long seed) {
    var cluster =
        new SmallCluster(seed, fates.length(), machine -> HostedNode.in("", QUOTA_BYTES, machine));
    cluster.hosts.forEach(cluster::restartsAfterSettingAside);
    List<String> kept = save(cluster, "early", 20, 100);
    cluster.world.runFor(1_000);
    List<Host<HostedNode>> behind = hostsWith("cC", fates, cluster);
    leaveInMidCatchUp(cluster, behind);

    hostsWith("Cekd", fates, cluster).forEach(Host::crash);
    hostsWith("e", fates, cluster).forEach(host -> host.drive().wipe());
    hostsWith("Cek", fates, cluster).forEach(Host::start);
    cluster.world.runFor(5_000);
    holdsLastPages = false;
    int asked = hostsWith("ek", fates, cluster).getFirst().id();
    for (ClusterMap.Shard group : behind.getFirst().program().node().topology().map().groups()) {
      cluster.ask(asked, new ControlRequest.AcceptRisk(1, group.id()));
      cluster.world.runFor(cluster.world.random().nextInt(100));
    }

    List<Host<HostedNode>> alive = hostsWith("cCek", fates, cluster);
    cluster.world.runFor(10_000);
    cluster.world.runUntil(() -> alive.stream().allMatch(OneAcceptanceTest::isWell), 30_000);
    assertThat(alive)
        .flatMap(host -> host.program().node().stats(false).replicas())
        .allMatch(replica -> replica.trouble().isEmpty());
    kept.addAll(save(cluster, "later", 20, 100));
    assertThat(kept).allSatisfy(id -> assertThat(cluster.lookUp(id)).as(id).hasSize(1));
  }

  private void leaveInMidCatchUp(SmallCluster cluster, List<Host<HostedNode>> behind) {
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(holdsLastPages && message instanceof LogMessage.Page page && page.ending() != null));
    int minority = cluster.hosts.size() / 2;
    behind.stream().limit(minority).forEach(Host::crash);
    save(cluster, "bulk", 200, 40_000);
    cluster.world.runFor(3_000);
    for (Host<HostedNode> host : behind) {
      if (host.isUp()) {
        host.crash();
        host.drive().wipe();
      }
      host.start();
    }
    cluster.world.runFor(5_000);
    assertThat(behind).allMatch(host -> !host.drive().list("spill").isEmpty() && !isWell(host));
  }

  private static boolean isWell(Host<HostedNode> host) {
    return host.isUp()
        && host.program().node().stats(false).replicas().stream()
            .allMatch(replica -> replica.trouble().isEmpty());
  }

  private static List<Host<HostedNode>> hostsWith(String any, String fates, SmallCluster cluster) {
    return cluster.hosts.stream()
        .filter(host -> any.indexOf(fates.charAt(host.id() - 1)) >= 0)
        .toList();
  }

  private static List<String> save(SmallCluster cluster, String prefix, int count, int bytes) {
    List<String> ids = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    assertThat(ids).allMatch(id -> cluster.enqueue(id, "a", bytes) == EnqueueResult.Status.SAVED);
    return new ArrayList<>(ids);
  }
}
