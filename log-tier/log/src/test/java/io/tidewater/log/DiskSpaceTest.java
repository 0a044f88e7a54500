package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidewater.consensus.Consensus;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskSpaceTest {
  private static final long QUOTA_BYTES = 4_000_000;
  private static final String LONG_ERROR = "e".repeat(Limits.ERROR_CHARS_MAX);

  private final LogCluster cluster = new LogCluster(1, QUOTA_BYTES);

  @Test
  void aBacklogDrainsThoughAnotherProgramTakesEveryByteThatIsFreed() {
    cluster.enqueueAtOnce("a", 1_500);
    cluster.hosts.forEach(host -> cluster.keepFull(host.drive()));
    // The jobs in the log go last, so each lap of outcomes must first spill them.
    IntStream.range(0, 1_500).forEach(i -> cluster.cancel("a" + i));
    cluster.world.runFor(3_000);
    for (int id = 1; id <= 3; id++) {
      assertThat(cluster.unfinishedOn(id)).isZero();
      assertThat(cluster.spilledBytesOn(id)).isZero();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aFullFollowerKeepsRoomToDrainWhileOthersTakeNewJobs(long seed) {
    LogCluster cluster = new LogCluster(seed, QUOTA_BYTES);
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

  @Test
  void aStretchBetweenJobsThatStayIsFreedWithoutARewrite() throws IOException {
    cluster.enqueueAtOnce("a", 1_500);
    cluster.world.runFor(2_000);
    Drive drive = cluster.host(2).drive();
    List<String> files = drive.list("spill");
    IntStream.range(0, 1_500).filter(i -> i % 100 < 35).forEach(i -> cluster.cancel("a" + i));
    cluster.world.runFor(2_000);
    long holeBytes =
        drive.fileSizes().values().stream().mapToLong(size -> size).sum()
            + drive.index().diskBytes()
            - drive.usedBytes();
    assertThat(drive.list("spill")).containsAll(files);
    assertThat(holeBytes).isGreaterThan(cluster.spilledBytesOn(2) / 10);

    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    for (int millis : new int[] {0, 5_000}) {
      cluster.world.runFor(millis);
      assertThat(cluster.host(2).program().log.diskBytes())
          .isCloseTo(drive.usedBytes(), withinPercentage(2));
    }
  }

  @ParameterizedTest(name = "with holes: {0}")
  @ValueSource(booleans = {true, false})
  void jobsThatStayDoNotPinTheirFiles(boolean punches) {
    Drive drive = cluster.host(2).drive();
    if (!punches) {
      drive.refusePunches();
    }
    cluster.enqueueAtOnce("a", 1_500);
    cluster.world.runFor(2_000);
    long spilledBytes = cluster.spilledBytesOn(2);
    IntStream.range(0, 1_500).filter(i -> i % 50 != 0).forEach(i -> cluster.cancel("a" + i));
    cluster.world.runFor(15_000);
    assertThat(cluster.spilledBytesOn(2)).isLessThan(spilledBytes / 20);

    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(2);
    for (int i = 0; i < 1_500; i += 50) {
      assertThat(cluster.lookUp("a" + i).getFirst().job().payload())
          .isEqualTo(LogCluster.payloadOf("a" + i));
    }
  }

  @Test
  void aBurstOfLongErrorsIsRecordedWhole() {
    cluster.enqueueAtOnce("a", 200);
    cluster.failAtOnce(idsOf("a", 200), LONG_ERROR);
    assertThat(cluster.lookUp("a199").getFirst().lastError()).isEqualTo(LONG_ERROR);
  }

  @ParameterizedTest(name = "on a file system of {0} bytes")
  @ValueSource(longs = {2 * QUOTA_BYTES, 3_500_000, 3_200_000, 3_000_000, 2_200_000})
  void everyJobOfAFullNodeCanFail(long fileSystemBytes) {
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(fileSystemBytes));
    List<String> ids = new ArrayList<>();
    for (int part = 0; cluster.enqueue("probe" + part) == EnqueueResult.Status.SAVED; part++) {
      cluster.enqueueAtOnce(part + "-", 50);
      idsOf(part + "-", 50).stream().filter(id -> !cluster.lookUp(id).isEmpty()).forEach(ids::add);
    }
    cluster.failAtOnce(ids, LONG_ERROR);
    cluster.world.runFor(3_000);
    assertThat(cluster.lookUp(ids.getLast()).getFirst().attempts()).isEqualTo(1);
    assertThat(cluster.host(2).drive().peakBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
    ids.forEach(cluster::cancel);
    cluster.world.runFor(3_000);
    assertThat(cluster.enqueue("again")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @Test
  void everyJobCanFailThoughAnotherProgramHasTakenTheLastByte() {
    LogCluster small = new LogCluster(1, QUOTA_BYTES / 3);
    small.failAtOnce(fillWithEmptyJobsAndTakeTheRest(small), "it failed");
  }

  @Test
  void everyJobCanFailAgainAndAgainThoughTheIndexKeepsOldRows() {
    LogCluster small = new LogCluster(1, QUOTA_BYTES / 3);
    List<String> ids = fillWithEmptyJobsAndTakeTheRest(small);
    small.hosts.forEach(host -> host.drive().index().keepOldRows(20_000));
    for (int attempt = 1; attempt <= 4; attempt++) {
      for (int from = 0; from < ids.size(); from += 50) {
        small.failAtOnce(ids.subList(from, Math.min(from + 50, ids.size())), "", attempt);
        small.world.runFor(100);
      }
    }
    assertDrains(small, ids, 4);
  }

  @Test
  void failuresThatOutrunCheckpointsMakeNoneThatIsTooLargeForTheDisk() {
    LogCluster small = new LogCluster(1, QUOTA_BYTES / 3);
    small.memoryBytes = 100 * LogNode.MEMORY_BYTES;
    small.hosts.forEach(Host::crash);
    small.hosts.forEach(Host::start);
    List<String> ids = fillWithEmptyJobsAndTakeTheRest(small);
    small.hosts.forEach(host -> host.drive().setMaintenanceQueueMillis(100));
    for (int attempt = 1; attempt <= 4; attempt++) {
      small.failAtOnce(ids, "", attempt);
    }
    assertDrains(small, ids, 4);
  }

  @Test
  void jobsWithStatusesStillFinishWhileTheIndexTakesNoWrite() {
    LogCluster small = new LogCluster(1, QUOTA_BYTES / 3);
    List<String> ids = fillWithEmptyJobsAndTakeTheRest(small);
    small.failAtOnce(ids, "");
    small.world.runFor(4_000);
    small.hosts.forEach(host -> host.drive().setCapacityBytes(0));
    byte[] cursor = {};
    for (int step = 0; step < 4; step++) {
      cursor = small.purge("t", cursor).cursor();
      small.world.runFor(3_000);
    }
    assertThat(small.unfinishedOn(2)).isEqualTo(ids.size() - 400);
  }

  private static void assertDrains(LogCluster full, List<String> ids, int attempts) {
    assertThat(full.lookUp(ids.getLast()).getFirst().attempts()).isEqualTo(attempts);
    ids.forEach(full::cancel);
    full.world.runFor(5_000);
    for (int id = 1; id <= 3; id++) {
      assertThat(full.spilledBytesOn(id)).isZero();
    }
  }

  private static List<String> fillWithEmptyJobsAndTakeTheRest(LogCluster small) {
    List<String> ids = new ArrayList<>();
    while (small.enqueue(new NewJob("a" + ids.size(), "q", "t", 0, 0, Map.of(), new byte[0]))
        == EnqueueResult.Status.SAVED) {
      ids.add("a" + ids.size());
    }
    small.world.runFor(2_000);
    small.hosts.forEach(host -> host.drive().setCapacityBytes(host.drive().usedBytes()));
    return ids;
  }

  @ParameterizedTest(name = "to {0} bytes")
  @ValueSource(longs = {1_200_000, 1_600_000, 2_000_000})
  void aBacklogDrainsAfterTheQuotaIsLowered(long quotaBytes) {
    cluster.enqueueAtOnce("a", 2_500);
    restartWith(quotaBytes);
    assertThat(cluster.enqueue("early")).isEqualTo(EnqueueResult.Status.QUOTA_EXHAUSTED);
    idsOf("a", 2_500).forEach(cluster::cancel);
    cluster.world.runFor(3_000);
    assertThat(cluster.unfinishedOn(2)).isZero();
    assertThat(cluster.enqueue("again")).isEqualTo(EnqueueResult.Status.SAVED);
    cluster.enqueueAtOnce("later", 300);
    assertThat(cluster.host(2).drive().usedBytes()).isLessThanOrEqualTo(quotaBytes);
  }

  @ParameterizedTest(name = "from {0} bytes")
  @ValueSource(longs = {8_000_000, 96_000_000})
  void aBacklogOverALoweredQuotaDrainsThoughAnotherProgramTakesEveryByte(long formerBytes) {
    restartWith(formerBytes);
    cluster.enqueueBacklog("a", 4_000);
    restartWith(2_000_000);
    cluster.hosts.forEach(host -> cluster.keepFull(host.drive()));
    idsOf("a", 4_000).forEach(cluster::cancel);
    cluster.world.runFor(3_000);
    assertThat(cluster.unfinishedOn(2)).isZero();
  }

  @Test
  void enqueuesResumeAfterTheQuotaIsLoweredThoughAFewJobsStayInEveryFile() {
    long quotaBytes = QUOTA_BYTES / 2;
    cluster.hosts.forEach(host -> host.drive().refusePunches());
    List<String> ids = fill();
    restartWith(quotaBytes);
    IntStream.range(0, ids.size())
        .filter(i -> i % 10 != 0)
        .forEach(i -> cluster.cancel(ids.get(i)));
    cluster.world.runFor(15_000);
    assertThat(cluster.enqueue("again")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(cluster.host(2).drive().usedBytes()).isLessThanOrEqualTo(quotaBytes);
  }

  @ParameterizedTest(name = "to {0} bytes")
  @ValueSource(longs = {3_000_000, 6_000_000, 16_000_000})
  void aBacklogDrainsAfterTheQuotaIsChangedOnAFullFileSystem(long quotaBytes) {
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(2_200_000));
    List<String> ids = fill();
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(host.drive().usedBytes()));
    restartWith(quotaBytes);
    ids.forEach(cluster::cancel);
    cluster.world.runFor(3_000);
    assertThat(cluster.unfinishedOn(2)).isZero();
  }

  @Test
  void onASmallFileSystemJobsAreRefusedOnlyOnceTheLogIsAtItsLeast() {
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(QUOTA_BYTES * 3 / 8));
    for (int i = 0; cluster.enqueue("a" + i) == EnqueueResult.Status.SAVED; i++) {
      cluster.world.runFor(1);
    }
    Consensus consensus = cluster.host(1).program().consensus;
    assertThat(consensus.walBytes()).isEqualTo(consensus.walBytesMin());
  }

  @Test
  void theLogKeepsItsFilesWhenAnotherProgramFillsTheDisk() {
    LogCluster large = new LogCluster(1, 8 * QUOTA_BYTES);
    large.enqueueBacklog("a", 12_000);
    large.world.runFor(3_000);
    long logBytes = large.host(1).program().consensus.walBytes();
    large.hosts.forEach(host -> large.keepFull(host.drive()));
    large.world.runFor(3_000);
    assertThat(large.enqueue("more")).isEqualTo(EnqueueResult.Status.QUOTA_EXHAUSTED);
    assertThat(large.host(1).program().consensus.walBytes()).isEqualTo(logBytes);
  }

  /** Returns the jobs that were saved. */
  private List<String> fill() {
    List<String> ids = new ArrayList<>();
    for (int part = 0; cluster.enqueue("probe" + part) == EnqueueResult.Status.SAVED; part++) {
      ids.add("probe" + part);
      cluster.enqueueAtOnce(part + "-", 50);
      idsOf(part + "-", 50).stream().filter(id -> !cluster.lookUp(id).isEmpty()).forEach(ids::add);
    }
    return ids;
  }

  private void restartWith(long quotaBytes) {
    cluster.quotaBytes = quotaBytes;
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
  }

  private static List<String> idsOf(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }
}
