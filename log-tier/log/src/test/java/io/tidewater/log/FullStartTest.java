package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFullException;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node starts after damage, though its disk or its quota has no room left. */
class FullStartTest {
  private static final long QUOTA_BYTES = 4_000_000;

  private final LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
  private final Host<LogNode> host = cluster.host(3);
  private final Drive drive = host.drive();

  @ParameterizedTest(name = "with {0} bytes free")
  @ValueSource(ints = {0, 70_000, 130_000, 200_000})
  void aFullNodeWhoseBallastIsSpentStartsAfterItsIndexIsDamaged(int freeBytes) {
    cluster.enqueueAtOnce("a", 1_500);
    cluster.world.runFor(2_000);
    host.crash();
    drive.list("").stream().filter(name -> name.startsWith("ballast")).forEach(drive::delete);
    drive.setCapacityBytes(drive.usedBytes() + freeBytes);
    drive.setAside(new DamagedIndexException("one block failed its checksum"), QUOTA_BYTES);
    List<String> oldFiles = drive.list("damaged/1/wal");
    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 3));
    host.mayStopOn(failure -> failure.getCause() instanceof DiskFullException);
    host.start();
    cluster.world.runFor(10_000);
    assertThat(host.isUp()).isTrue();
    assertThat(drive.list("damaged/1/wal")).isNotEmpty().isEqualTo(oldFiles);

    cluster.world.network().heal();
    // The disk is too small for all of them and the room that it takes to drain them.
    IntStream.range(0, 150).forEach(i -> cluster.cancel("a" + i));
    cluster.world.runFor(10_000);
    assertThat(cluster.unfinishedOn(3)).isEqualTo(1_350);
    cluster.host(2).crash();
    IntStream.range(150, 1_500).forEach(i -> cluster.cancel("a" + i));
    cluster.world.runFor(1_000);
    assertThat(cluster.unfinishedOn(3)).isZero();
  }

  @Test
  void theCopyOfADamagedLogStaysWithinAQuotaThatHasNoReserveLeft() {
    fill();
    host.crash();
    drive.list("wal").forEach(name -> drive.garble("wal/" + name, 100));
    cluster.quotaBytes = drive.peakBytes();
    host.start();
    assertThat(drive.peakBytes()).isLessThanOrEqualTo(cluster.quotaBytes);
  }

  @ParameterizedTest(name = "with hard links: {0}")
  @ValueSource(booleans = {true, false})
  void aDamagedLogWhoseFilesAreAllInUseGoesOnWithinSuchAQuota(boolean links) {
    if (!links) {
      drive.refuseLinks();
    }
    host.onStop(reason -> {
      drive.setAside(
          Objects.requireNonNull(DamagedIndexException.behind(reason)), cluster.quotaBytes);
      cluster.world.afterMillis(10, host::start);
    });
    fill();
    host.crash();
    List<String> files = drive.list("wal");
    files.forEach(name -> drive.garble("wal/" + name, 4_096 + 100));
    cluster.quotaBytes = drive.peakBytes();
    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 3));
    host.start();
    cluster.world.runFor(3_000);
    assertThat(drive.list("damaged/1/wal")).isEqualTo(files);
    assertThat(drive.peakBytes()).isLessThanOrEqualTo(cluster.quotaBytes);
    assertThat(host.program().consensus.walBytes())
        .as("the files that it can write")
        .isGreaterThanOrEqualTo(host.program().consensus.walBytesMin());

    cluster.world.network().heal();
    cluster.world.runFor(5_000);
    cluster.host(2).crash();
    long jobs = cluster.unfinishedOn(1);
    LongStream.range(0, jobs).forEach(i -> cluster.cancel("a" + i));
    assertThat(cluster.unfinishedOn(1)).isZero();
  }

  private void fill() {
    for (int i = 0; cluster.enqueue("a" + i) == EnqueueResult.Status.SAVED; i++) {
      cluster.world.runFor(1);
    }
  }
}
