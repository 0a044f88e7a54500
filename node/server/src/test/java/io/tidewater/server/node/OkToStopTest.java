package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.world.Drive;
import java.util.List;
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
