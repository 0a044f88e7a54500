package io.tidewater.consensus.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.consensus.Cluster;
import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.Seeds;
import io.tidewater.consensus.raft.Replica;
import io.tidewater.platform.DiskFile;
import io.tidewater.protocol.wire.Checksums;
import io.tidewater.world.Drive;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class WalTest {
  private static final long WAL_BYTES = 1 << 20;

  private static Wal wal(Cluster cluster, int node) {
    return ((Replica) cluster.replica(node)).host().wal();
  }

  private static GroupStore store(Cluster cluster, int node) {
    return wal(cluster, node).storeOf(1);
  }

  /** Flips a bit in the data of an entry in a ring that has not yet reused a file. */
  private static void damageEntry(Cluster cluster, int node, long index) {
    long position = store(cluster, node).log().walPositionAt(index);
    Segment newest = wal(cluster, node).ring().newest();
    long age = Objects.requireNonNull(newest).sequence() - Segment.sequenceOf(position);
    int offset = Segment.offsetOf(position) + WalRecord.HEADER_BYTES;
    cluster.flipBit(node, "wal/" + (newest.file().number() - age), offset);
  }

  @Seeds
  void aCrashAtAnyDiskOperationLosesNothingCommitted(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 1, 128 << 10);
    cluster.startLoad(1, 10_000);
    for (int operation = 1; operation <= 40; operation++) {
      cluster.host(1).crashAtDiskOperation(operation, (seed + operation) % 3 != 0);
      cluster.await("it crashes", () -> !cluster.host(1).isUp(), 1_000);
      cluster.host(1).start();
      cluster.awaitHealthy(1_500);
    }
  }

  @Seeds
  void aWriteThatWaitsBehindAnotherCountsOnlyOnceItIsSynced(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 1, 4 << 20);
    cluster.commit(1, 300, 30_000);
    cluster.host(1).drive().setLatencyMicros(4_000);
    cluster.startLoad(1, 40_000);
    for (int round = 0; round < 12; round++) {
      cluster.world.runFor(20 + cluster.world.random().nextInt(40));
      if (round % 2 == 0) {
        cluster.host(1).drive().refuseNextWriteIn(SegmentFile.FOLDER);
        cluster.world.runFor(100 + cluster.world.random().nextInt(60));
      }
      cluster.reboot(1, _ -> {});
      cluster.awaitHealthy(1_500);
    }
  }

  @Test
  void theNextFileIsThereBeforeTheLogComesToIt() {
    Cluster cluster = Cluster.ofOneGroup(1, 1, WAL_BYTES);
    cluster.commit(1, 30, 5_000);
    cluster.world.runFor(100);
    int newest = Objects.requireNonNull(wal(cluster, 1).ring().newest()).file().number();
    assertThat(cluster.host(1).drive().fileSizes())
        .containsEntry("wal/" + (newest - 1), wal(cluster, 1).ring().segmentBytes())
        .containsEntry("wal/" + (newest + 1), 0);
  }

  @Seeds
  void aFailedSyncStopsTheNode(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 1, WAL_BYTES);
    cluster.host(1).drive().failNextSync();
    cluster.offer(1, 5_000);
    cluster.await("it stops", () -> !cluster.host(1).isUp(), 100);
    assertThat(cluster.history(1).size()).isZero();
    cluster.host(1).start();
    cluster.commit(1, 5, 100);
  }

  @Seeds
  void aFileWhoseClearingFailedToSyncIsNoSegmentAgainAfterAPowerCut(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 1, 128 << 10);
    cluster.commit(1, 40, 1_000);
    for (int round = 0; round < 24; round++) {
      cluster.host(1).drive().failNextSync();
      cluster.offer(1, 1_000);
      cluster.await("it stops", () -> !cluster.host(1).isUp(), 1_000);
      cluster.host(1).start();
      // A ring on a full disk passes over its spares.
      cluster.consensus(1).limitWal(128 << 10);
      for (int i = cluster.world.random().nextInt(4, 12); i > 0; i--) {
        cluster.commit(1, 1, 1_000);
      }
      cluster.host(1).powerLoss();
      assertThat(gapsOf(cluster.host(1).drive())).isEmpty();
      cluster.host(1).start();
      cluster.commit(1, 1, 1_000);
    }
  }

  private static List<LogScan.Gap> gapsOf(Drive drive) {
    try {
      LogScan scan = new LogScan(drive, SegmentFile.FOLDER);
      scan.closeFiles();
      return scan.gaps();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Seeds
  void aSpareThatReadsAsClearedAtAStartStaysSoThroughAPowerCut(long seed) throws IOException {
    Cluster cluster = Cluster.ofOneGroup(seed, 1, 128 << 10);
    cluster.commit(1, 5, 100);
    cluster.host(1).crash();
    Drive drive = cluster.host(1).drive();
    DiskFile spare = drive.open(SegmentFile.FOLDER + "/99");
    byte[] old = new byte[(int) drive.open(SegmentFile.FOLDER + "/1").size()];
    Arrays.fill(old, 0, BatchHeader.BLOCK_BYTES, (byte) 1);
    spare.write(0, ByteBuffer.wrap(old));
    drive.syncAll();
    spare.write(0, ByteBuffer.allocate(BatchHeader.BLOCK_BYTES));
    drive.failNextSync();
    assertThatThrownBy(spare::sync).isInstanceOf(IOException.class);

    cluster.host(1).start();
    cluster.host(1).powerLoss();

    assertThat(drive.list(SegmentFile.FOLDER)).contains("99");
    ByteBuffer first = ByteBuffer.allocate(BatchHeader.BLOCK_BYTES);
    drive.open(SegmentFile.FOLDER + "/99").read(0, first);
    assertThat(first.array()).containsOnly(0);
  }

  @Seeds
  void damageInTheMiddleForfeitsTheVoteUntilALeaderRefillsTheLog(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.host(3).crash();
    cluster.commit(1, 40, 100);
    cluster.host(1).crash();
    damageEntry(cluster, 2, cluster.history(1).last() - 4 * seed);
    cluster.restart(2, _ -> {});
    cluster.host(3).start();
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 0, 5_000)).isFalse();
    assertThat(cluster.replica(2).trouble()).contains("lacks entries");
    cluster.host(1).start();
    cluster.awaitHealthy(2_000);
  }

  @Test
  void aSoleVoterWithADamagedLogWaitsForAnOperator() {
    Cluster cluster = Cluster.ofOneGroup(1, 1, WAL_BYTES);
    cluster.commit(1, 10, 100);
    damageEntry(cluster, 1, cluster.history(1).last() - 5);
    cluster.restart(1, _ -> {});
    assertThat(cluster.world.runUntil(() -> cluster.leader(1) != 0, 5_000)).isFalse();
    assertThat(cluster.replica(1).trouble()).contains("may be gone");
  }

  @Seeds
  void aDamagedReplicaMakesNobodyWaitForANodeThatHasLeft(long seed) {
    Cluster cluster = new Cluster(seed, 4, WAL_BYTES);
    cluster.found(1, List.of(1, 2, 3));
    cluster.commit(1, 40, 100);
    cluster.awaitHealthy(2_000);
    damageEntry(cluster, 3, cluster.history(1).last() - 20);
    cluster.host(3).crash();
    cluster.aim(1, List.of(2, 3, 4), 0);
    cluster.await("1 has left", () -> cluster.replica(4).voters().equals(List.of(2, 3, 4)), 5_000);
    cluster.tidy(1);
    cluster.commit(1, 5, 100);

    boolean[] refills = {false};
    cluster
        .world
        .network()
        .tap((_, to, sent) -> refills[0] || to != 3 || sent instanceof ConsensusMessage.Urgent);
    cluster.host(3).start();
    cluster.world.runFor(1_000);
    cluster.reboot(2, _ -> {});
    cluster.reboot(4, _ -> {});
    refills[0] = true;

    cluster.awaitHealthy(5_000);
  }

  @Seeds
  void aDamagedEntryIsNeverSentToAFollower(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.host(3).crash();
    cluster.commit(1, 40, 100);
    cluster.world.runFor(1_000);
    damageEntry(cluster, 1, cluster.history(1).last() - 4 * seed);
    cluster.host(3).start();
    cluster.awaitHealthy(2_000);
    assertThat(cluster.host(1).isUp()).isTrue();
  }

  @Test
  void aNewerFormatStopsTheNodeAndIsLeftAlone() throws IOException {
    Cluster cluster = Cluster.ofOneGroup(1, 1, WAL_BYTES);
    cluster.commit(1, 10, 100);
    cluster.host(1).crash();
    Drive drive = cluster.host(1).drive();
    DiskFile file = drive.open("wal/5");
    ByteBuffer header = ByteBuffer.allocate(BatchHeader.BYTES);
    file.read(0, header);
    header.putInt(8, 2).putInt(0, Checksums.ofRest(header, 0, BatchHeader.BYTES));
    file.write(0, header.flip());
    int before = digestOfFiles(drive);
    assertThatThrownBy(cluster.host(1)::start).hasMessageContaining("wal/5 has format version 2");
    assertThat(digestOfFiles(drive)).isEqualTo(before);
  }

  @Seeds
  void aFullDiskLeavesTheLogWorkingOnTheSegmentsThatItHas(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    for (int node : cluster.nodes()) {
      Drive drive = cluster.host(node).drive();
      // The test's machine stores its few bytes without needing more room than it has.
      cluster.machine(node, 1).checkpointWanted(cluster.replica(node).applied().index());
      cluster.world.runFor(20);
      drive.setCapacityBytes(drive.usedBytes() + seed * 25_000 + 100);
    }
    cluster.commit(1, 1_000, 5_000);
    assertThat(cluster.consensus(1).walBytes()).isLessThan(WAL_BYTES * 7 / 8);
    cluster.host(1).drive().setCapacityBytes(Long.MAX_VALUE);
    cluster.commit(1, 1_000, 5_000);
    assertThat(cluster.consensus(1).walBytes()).isBetween(WAL_BYTES * 7 / 8, WAL_BYTES);
  }

  @Seeds
  void aStartReadsBackOnlyAsFarAsTheOldestCheckpoint(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 1, WAL_BYTES);
    cluster.commit(1, 150, 5_000);
    long checkpoint = cluster.replica(1).applied().index();
    cluster.machine(1, 1).checkpointWanted(checkpoint);
    cluster.world.runFor(200);
    cluster.machine(1, 1).checkpointing = false;
    cluster.commit(1, 20, 5_000);
    long reach = store(cluster, 1).log().base();
    cluster.reboot(1, _ -> {});
    assertThat(store(cluster, 1).log().base())
        .isGreaterThan(reach + 20)
        .isLessThanOrEqualTo(checkpoint);
    cluster.awaitHealthy(2_000);
  }

  @Seeds
  void aGroupThatCannotCommitPinsNothingAndLosesNothing(long seed) {
    Cluster cluster = new Cluster(seed, 3, WAL_BYTES);
    cluster.found(1, List.of(1, 2, 3));
    cluster.found(2, List.of(1));
    cluster.world.network().partition(List.of(1), List.of(2, 3));
    cluster.host(3).crash();
    for (int i = 0; i < 5; i++) {
      cluster.offer(1, 5_000);
    }
    cluster.commit(2, 500, 5_000);
    cluster.restart(1, _ -> {});
    cluster.commit(2, 500, 5_000);
    cluster.restart(1, _ -> {});
    cluster.world.network().heal();
    // Node 3 answers node 1's poll, but cannot help node 2 to lead.
    cluster.world.network().cut(2, 3);
    cluster.host(3).start();
    cluster.await("its tail commits", () -> cluster.history(1).size() == 5, 3_000);
  }

  /** Where it starts late in a segment, it fits in three only once it is packed anew. */
  @Seeds
  void aTailOfAnEarlierTermCommitsThroughAFollowerWhoseLogHasShrunk(long seed) {
    commitOldTailThroughSmallestLog(seed, 71);
  }

  @Test
  @ExpectedToFail(value = "tail-outgrows-shrunken-log", withExceptions = AssertionError.class)
  void soDoesOneThatIsLargerThanThatLog() {
    commitOldTailThroughSmallestLog(1, 100);
  }

  @Test
  void aLeaderWithALargeLogTakesNoMoreThanFitsInTheSmallest() {
    Cluster cluster = Cluster.ofOneGroup(1, 3, 128 << 20);
    cluster.consensus(2).limitWal(cluster.consensus(2).walBytesMin());
    cluster.host(3).crash();
    cluster.world.network().cut(1, 2);
    int entries = 0;
    for (; cluster.replica(1).canPropose() && !cluster.replica(1).isCongested(); entries++) {
      cluster.proposeAtOnce(1, 1, 1, 250_000);
      cluster.world.runFor(4);
    }
    cluster.world.runFor(5_000);
    cluster.world.network().heal();
    cluster.world.runFor(5_000);

    assertThat(cluster.history(1).size()).isEqualTo(entries).isGreaterThan(10);
  }

  private static void commitOldTailThroughSmallestLog(long seed, int entries) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.consensus(2).limitWal(cluster.consensus(2).walBytesMin());
    cluster.host(3).crash();
    cluster.proposeAtOnce(1, 1, 1, 20_000);
    cluster.world.runFor(250);
    int committed = cluster.history(1).size();
    cluster.world.network().cut(1, 2);
    cluster.proposeAtOnce(1, 1, entries, 5_000);
    cluster.world.runFor(5_000);
    cluster.world.network().heal();

    cluster.await("it commits", () -> cluster.history(1).size() == committed + entries, 10_000);
  }

  @Seeds
  void aFollowerCatchesUpFromTheLogUntilItsSegmentsAreReused(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    long leftAt = cluster.replica(3).applied().index();
    cluster.host(3).crash();
    cluster.commit(1, 150, 3_500);
    assertThat(store(cluster, 1).checkpointed()).isGreaterThan(leftAt);
    cluster.host(3).start();
    cluster.awaitHealthy(1_000);
    assertThat(cluster.machine(3, 1).catchUps).isZero();
    cluster.host(3).crash();
    cluster.commit(1, 500, 3_500);
    cluster.host(3).start();
    cluster.awaitHealthy(1_000);
    assertThat(cluster.machine(3, 1).catchUps).isOne();
  }

  @Seeds
  void aFollowerThatCannotWriteHoldsLittleInMemoryAndStillVotes(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    cluster.machine(3, 1).checkpointing = false;
    cluster.commit(1, 210, 3_500);
    cluster.world.runFor(200);
    cluster.commit(1, 40, 3_500);
    GroupStore store = store(cluster, 3);
    assertThat(store.durable()).isLessThan(cluster.history(1).last());
    assertThat(store.log().bytesBetween(store.durable(), store.log().last()))
        .isLessThan(WAL_BYTES / 4);
    cluster.host(1).crash();
    cluster.await("node 2 is elected", () -> cluster.consensus(2).leadsAny(), 5_000);
  }

  @Test
  void aRemovedGroupStaysRemoved() {
    Cluster cluster = new Cluster(1, 2, WAL_BYTES);
    cluster.found(1, List.of(1));
    cluster.commit(1, 10, 100);
    cluster.aim(1, List.of(2), 0);
    cluster.awaitHealthy(3_000);
    cluster.tidy(1);
    cluster.world.runFor(50);
    cluster.reboot(1, _ -> {});
    assertThat(cluster.consensus(1).groupsOnDisk()).isEmpty();
  }

  private static int digestOfFiles(Drive drive) throws IOException {
    int digest = 0;
    for (Map.Entry<String, Integer> file : drive.fileSizes().entrySet()) {
      ByteBuffer bytes = ByteBuffer.allocate(file.getValue());
      drive.open(file.getKey()).read(0, bytes);
      digest = Objects.hash(digest, file.getKey(), Arrays.hashCode(bytes.array()));
    }
    return digest;
  }
}
