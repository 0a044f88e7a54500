package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiskSpaceTest {
  private static final long QUOTA_BYTES = 4_000_000;

  private final LogCluster cluster = new LogCluster(1, QUOTA_BYTES);

  @Test
  void aBacklogDrainsThoughAnotherProgramTakesEveryByteThatIsFreed() {
    cluster.enqueueAtOnce("a", 1_500);
    cluster.hosts.forEach(host -> keepFull(host.drive()));
    // The jobs in the log go last, so each lap of outcomes must first spill them.
    IntStream.range(0, 1_500).forEach(i -> cluster.cancel("a" + i));
    cluster.world.runFor(3_000);
    for (int id = 1; id <= 3; id++) {
      assertThat(cluster.unfinishedOn(id)).isZero();
      assertThat(cluster.spilledBytesOn(id)).isZero();
    }
  }

  @Test
  void aFullFollowerKeepsRoomToDrainWhileOthersTakeNewJobs() {
    cluster.enqueueAtOnce("old", 100);
    Host<LogNode> full = cluster.host(3);
    full.drive().setCapacityBytes(full.drive().usedBytes());
    for (int i = 0; i < 1_500; i++) {
      assertThat(cluster.enqueue("new" + i)).isEqualTo(EnqueueResult.Status.SAVED);
    }
    assertThat(full.program().log.replicas().getFirst().trouble()).isNotEmpty();
    long roomBytes = full.drive().usableBytes() + full.program().ballast.heldBytes();
    assertThat(roomBytes).isGreaterThan(Sizes.of(QUOTA_BYTES, 200_000).indexRoomBytes());

    IntStream.range(0, 1_500).forEach(i -> cluster.cancel("new" + i));
    cluster.host(2).crash();
    IntStream.range(0, 100).forEach(i -> cluster.cancel("old" + i));
    cluster.world.runFor(1_000);
    assertThat(cluster.unfinishedOn(3)).isZero();
  }

  @Test
  void aTypeThatHasFinishedGivesItsDiskBackWithoutARewrite() {
    for (int part = 0; part < 20; part++) {
      cluster.enqueueAtOnce(part + "-", 50);
      for (int i = 0; i < 20; i++) {
        cluster.enqueue("rare" + part + "-" + i);
      }
    }
    cluster.world.runFor(2_000);
    long bytesBefore = cluster.spilledBytesOn(2);
    Map<String, Integer> before = cluster.host(2).drive().fileSizes();
    for (byte[] cursor = {}; cluster.unfinishedOn(1) > 1_000; ) {
      cursor = cluster.purge("rare", cursor).cursor();
    }
    cluster.world.runFor(3_000);
    long trimmedBytes =
        cluster.host(2).drive().fileSizes().subMap("spill/", "spill0").entrySet().stream()
            .mapToLong(
                file -> before.getOrDefault(file.getKey(), file.getValue()) - file.getValue())
            .sum();
    assertThat(trimmedBytes).isGreaterThan(bytesBefore / 5);

    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(2);
    for (int i = 0; i < 1_000; i++) {
      String id = i / 50 + "-" + i % 50;
      assertThat(cluster.lookUp(id).getFirst().job().payload()).isEqualTo(LogCluster.payloadOf(id));
    }
  }

  private void keepFull(Drive drive) {
    drive.setCapacityBytes(drive.usedBytes());
    cluster.world.afterMillis(5, () -> keepFull(drive));
  }
}
