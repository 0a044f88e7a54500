package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.Consensus;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFullException;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ways in which a lack of room still stops a cluster, or breaks its quota. */
class OutOfRoomTest {
  private static final long QUOTA_BYTES = 4_000_000;

  private final LogCluster cluster = new LogCluster(1, QUOTA_BYTES);

  @Test
  @ExpectedToFail(value = "reserved-blocks-stop-draining", withExceptions = AssertionError.class)
  void aBacklogDrainsThoughAllThatIsFreedGoesToRootsReserve() {
    cluster.enqueueAtOnce("a", 1_500);
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(0));
    IntStream.range(0, 1_500).forEach(i -> cluster.cancel("a" + i));
    assertThat(cluster.unfinishedOn(1)).isZero();
  }

  @Test
  @ExpectedToFail(value = "full-majority-lacks-jobs", withExceptions = AssertionError.class)
  void aShardDrainsThoughItNeedsAFullReplicaThatIsBehind() {
    cluster.host(3).drive().setCapacityBytes(cluster.host(3).drive().usedBytes());
    cluster.enqueueAtOnce("a", 1_500);
    cluster.host(2).crash();
    IntStream.range(0, 1_500).forEach(i -> cluster.cancel("a" + i));
    assertThat(cluster.unfinishedOn(1)).isZero();
  }

  @Test
  @ExpectedToFail(value = "full-node-cannot-start-anew", withExceptions = AssertionError.class)
  void aFullNodeWhoseBallastIsSpentStartsAfterItsIndexIsDamaged() {
    cluster.enqueueAtOnce("a", 1_500);
    cluster.world.runFor(2_000);
    Host<LogNode> host = cluster.host(3);
    Drive drive = host.drive();
    host.crash();
    drive.list("").stream().filter(name -> name.startsWith("ballast")).forEach(drive::delete);
    drive.setCapacityBytes(drive.usedBytes());
    drive.setAside(new DamagedIndexException("one block failed its checksum"), QUOTA_BYTES);
    host.mayStopOn(failure -> failure.getCause() instanceof DiskFullException);
    host.start();
    cluster.world.runFor(10_000);
    assertThat(host.isUp()).isTrue();
    assertThat(cluster.unfinishedOn(3)).isEqualTo(1_500);
  }

  @Test
  @ExpectedToFail(value = "refused-before-the-log-shrinks", withExceptions = AssertionError.class)
  void onASmallFileSystemJobsAreRefusedOnlyOnceTheLogIsAtItsLeast() {
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(QUOTA_BYTES * 3 / 8));
    fill();
    Consensus consensus = cluster.host(1).program().consensus;
    assertThat(consensus.walBytes()).isEqualTo(consensus.walBytesMin());
  }

  @Test
  @ExpectedToFail(value = "damaged-log-copy-passes-quota", withExceptions = AssertionError.class)
  void theCopyOfADamagedLogStaysWithinAQuotaThatHasNoReserveLeft() {
    fill();
    Host<LogNode> host = cluster.host(3);
    Drive drive = host.drive();
    host.crash();
    drive.list("wal").forEach(name -> drive.garble("wal/" + name, 100));
    cluster.quotaBytes = drive.peakBytes();
    host.start();
    assertThat(drive.peakBytes()).isLessThanOrEqualTo(cluster.quotaBytes);
  }

  private void fill() {
    for (int i = 0; cluster.enqueue("a" + i) == EnqueueResult.Status.SAVED; i++) {
      cluster.world.runFor(1);
    }
  }
}
