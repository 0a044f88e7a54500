package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Drive;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OkToStopTest {
  private final SmallCluster cluster = new SmallCluster(1);

  private List<String> objectionsTo(int node) {
    var reply = cluster.ask(1, new ControlRequest.OkToStop(1, List.of(node)));
    return ((ControlReply.StopVerdict) reply).objections();
  }

  private void saveForSomeSeconds() {
    for (int job = 0; job < 30; job++) {
      assertThat(cluster.enqueue("job" + job)).isEqualTo(EnqueueResult.Status.SAVED);
      cluster.world.runFor(100);
    }
  }

  private void fillDisk(int node) {
    Drive drive = cluster.host(node).drive();
    drive.setCapacityBytes(drive.usedBytes());
    cluster.world.runFor(5_000);
    assertThat(cluster.node(node).stats(false).space().roomBytes()).isZero();
  }

  @Test
  void aPeerWhoseDiskHangsIsNotCountedOn() {
    saveForSomeSeconds();
    assertThat(objectionsTo(2)).isEmpty();
    cluster.host(3).drive().setLatencyMicros(3_600_000_000L);
    for (int job = 0; job < 30; job++) {
      cluster.enqueue("later" + job);
      cluster.world.runFor(100);
    }
    assertThat(cluster.node(3).ready()).isFalse();
    assertThat(objectionsTo(2)).anyMatch(text -> text.contains("1 of its 3 replicas in good"));
    assertThat(objectionsTo(3)).isEmpty();
  }

  @ParameterizedTest(name = "that of node {0}")
  @ValueSource(ints = {1, 3})
  void norIsOneThatHangsWhileNothingIsWritten(int node) {
    cluster.world.runFor(10_000);
    assertThat(objectionsTo(2)).isEmpty();

    cluster.host(node).drive().setLatencyMicros(3_600_000_000L);

    assertThat(objectionsTo(2)).anyMatch(text -> text.contains("1 of its 3 replicas in good"));
    assertThat(objectionsTo(node)).isEmpty();
  }

  @ParameterizedTest(name = "both ways: {0}")
  @ValueSource(booleans = {true, false})
  void followersThatCannotReachEachOtherAreNotCountedOn(boolean bothWays) {
    cluster.start(4);
    cluster.world.runFor(60_000);
    for (int from = 2; from <= 4; from++) {
      int to = from == 4 ? 2 : from + 1;
      assertThat(objectionsTo(1)).isEmpty();
      cluster.world.network().cutOneWay(from, to);
      if (bothWays) {
        cluster.world.network().cutOneWay(to, from);
      }
      cluster.world.runFor(3_000);
      for (var shard : cluster.node(1).topology().map().shards()) {
        if (shard.replicas().containsAll(List.of(1, from, to))) {
          assertThat(objectionsTo(1))
              .anyMatch(text -> text.startsWith("shard " + shard.id() + " "));
        }
      }
      cluster.world.network().heal();
      cluster.world.runFor(10_000);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {10, 11})
  void withFiveCopiesAndCutLinksWhatItAllowsStopsNoShard(long seed) {
    SmallCluster five = new SmallCluster(seed, 5, HostedNode::on);
    var random = new SplittableRandom(seed);
    five.world.runFor(10_000);
    for (int cuts = random.nextInt(5); cuts > 0; cuts--) {
      int one = random.nextInt(5);
      five.world.network().cut(one + 1, (one + random.nextInt(1, 5)) % 5 + 1);
    }
    five.world.runFor(5_000);
    int stopped = 0;
    for (int node = 5; node > 1; node--) {
      var verdict = five.ask(1, new ControlRequest.OkToStop(1, List.of(node)));
      if (((ControlReply.StopVerdict) verdict).objections().isEmpty()) {
        stopped++;
        five.host(node).crash();
        five.world.runFor(3_000);
        for (int job = 0; job < 30; job++) {
          assertThat(five.enqueue(node + "-" + job)).isEqualTo(EnqueueResult.Status.SAVED);
        }
      }
    }
    assertThat(stopped).isBetween(1, 2);
  }

  @Test
  void anEmptyNodeIsNotReadyWhileTheReplicasThatLeaveItStillVote() {
    saveForSomeSeconds();
    cluster.host(3).powerLoss();
    cluster.host(3).drive().wipe();
    cluster
        .world
        .network()
        .tap((_, to, sent) ->
            to < 3
                || !(sent instanceof LogMessage.Page
                    || (sent instanceof ConsensusMessage.Replication entries
                        && entries.messages().stream().anyMatch(each -> each.group() != 0))));
    cluster.world.runFor(4_000);
    List.of(4, 5).forEach(cluster::start);
    cluster.world.runFor(40_000);
    assertThat(cluster.node(1).topology().map().shards())
        .allMatch(shard -> shard.leaving().contains(3));
    cluster.host(3).start();
    assertThat(cluster.world.runUntil(() -> cluster.node(3).ready(), 5_000)).isFalse();
  }

  @Test
  void aFullPeerIsNotCountedOnUnlessTheShardIsFullAlready() {
    saveForSomeSeconds();
    fillDisk(3);
    assertThat(objectionsTo(2)).anyMatch(text -> text.contains("1 of its 3 replicas with room"));
    assertThat(objectionsTo(3)).isEmpty();
    fillDisk(1);
    assertThat(objectionsTo(2)).isEmpty();
  }
}
