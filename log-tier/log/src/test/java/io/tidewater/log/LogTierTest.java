package io.tidewater.log;

import static io.tidewater.protocol.EnqueueResult.Status.DUPLICATE;
import static io.tidewater.protocol.EnqueueResult.Status.QUOTA_EXHAUSTED;
import static io.tidewater.protocol.EnqueueResult.Status.SAVED;
import static io.tidewater.protocol.EnqueueResult.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.store.Indexes;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.MemoryIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogTierTest {
  private static final long QUOTA_BYTES = 8_000_000;

  private final Set<String> live = new TreeSet<>();
  private final Set<String> finished = new TreeSet<>();

  /**
   * Enqueues several times the write-ahead log, and finishes a scattered share of all that is live.
   */
  private void churn(LogCluster cluster, String prefix, int jobs, double finishedShare) {
    for (int i = 0; i < jobs; i++) {
      assertThat(cluster.enqueue(prefix + i)).isEqualTo(SAVED);
      live.add(prefix + i);
    }
    for (String id : List.copyOf(live)) {
      if (cluster.world.chance(finishedShare)) {
        cluster.cancel(id);
        live.remove(id);
        finished.add(id);
      }
    }
  }

  private void assertHoldsExactlyTheLiveJobs(LogCluster cluster, int node) {
    cluster.lead(node);
    for (String id : live) {
      assertThat(cluster.lookUp(id))
          .singleElement()
          .satisfies(view -> assertThat(view.job().payload()).isEqualTo(LogCluster.payloadOf(id)));
      assertThat(cluster.enqueue(id)).isEqualTo(DUPLICATE);
    }
    finished.forEach(id -> assertThat(cluster.lookUp(id)).isEmpty());
    assertThat(cluster.unfinishedOn(node)).isEqualTo(live.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void spilledJobsSurviveAPowerCutAndAreStillDuplicates(long seed) {
    LogCluster cluster = new LogCluster(seed, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0.4);
    assertThat(cluster.spilledBytesOn(2)).isGreaterThan(500_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    assertHoldsExactlyTheLiveJobs(cluster, 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aReplicaThatTheLogHasLeftBehindCatchesUp(long seed) {
    LogCluster cluster = new LogCluster(seed, QUOTA_BYTES);
    churn(cluster, "a", 1_500, 0.2);
    cluster.host(3).crash();
    churn(cluster, "b", 3_000, 0.5);
    cluster.host(3).start();
    churn(cluster, "c", 300, 0.1);
    assertHoldsExactlyTheLiveJobs(cluster, 3);
  }

  @Test
  void aWipedReplicaIsRefilled() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0.3);
    cluster.host(2).powerLoss();
    cluster.host(2).drive().wipe();
    cluster.host(2).start();
    assertHoldsExactlyTheLiveJobs(cluster, 2);
  }

  @Test
  void damageInEveryReplicasSpillFilesIsMendedFromTheOthers() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0);
    for (Host<LogNode> host : cluster.hosts) {
      List<String> files =
          List.copyOf(host.drive().fileSizes().subMap("spill/", "spill0").keySet());
      host.drive().flipBit(files.get(host.id()), 1_000 * host.id());
    }
    cluster.world.runFor(20_000);
    cluster.host(2).crash();
    cluster.host(2).start();
    cluster.lead(2);
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          assertThat(message).isNotInstanceOf(LogMessage.Fetch.class);
          return true;
        });
    assertHoldsExactlyTheLiveJobs(cluster, 2);
  }

  @Test
  void aRepeatOfAColdJobIsAnsweredWithoutItsRecord() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0);
    cluster.world.network().tap((_, _, message) -> !(message instanceof LogMessage.Fetch));
    Drive drive = cluster.host(1).drive();
    drive.fileSizes().subMap("spill/", "spill0").keySet().forEach(name -> drive.flipBit(name, 40));

    assertThat(live).allMatch(id -> cluster.enqueue(id) == DUPLICATE);
  }

  @Test
  void aRepeatOfADamagedJobWithALongIdMakesNoSecondOne() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a".repeat(48), 400, 0);
    boolean[] mayMend = {false};
    cluster
        .world
        .network()
        .tap((_, _, message) -> mayMend[0] || !(message instanceof LogMessage.Fetch));
    Drive drive = cluster.host(1).drive();
    drive.flipBit(drive.fileSizes().ceilingKey("spill/"), 1_000);
    List<String> inDoubt = live.stream().filter(id -> cluster.enqueue(id) != DUPLICATE).toList();
    assertThat(inDoubt).hasSize(1);
    assertThat(cluster.enqueue(inDoubt.getFirst())).isEqualTo(UNKNOWN);
    mayMend[0] = true;
    cluster.world.runFor(1_000);
    assertHoldsExactlyTheLiveJobs(cluster, 1);
  }

  @Test
  void aJobWhoseOnlyCopyIsDamagedSaysSoAndCanBeCancelled() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES, List.of(1));
    churn(cluster, "a", 3_000, 0);
    Drive drive = cluster.host(1).drive();
    drive.flipBit(drive.fileSizes().ceilingKey("spill/"), 1_000);
    // Until the scrub or a read meets the damage, the index alone answers a repeat.
    cluster.world.runFor(30_000);
    List<String> refused = live.stream().filter(id -> cluster.enqueue(id) != DUPLICATE).toList();
    assertThat(refused).hasSize(1);
    String id = refused.getFirst();
    assertThat(cluster.enqueue(id)).isEqualTo(EnqueueResult.Status.INVALID);
    assertThat(cluster.lookUp(id))
        .singleElement()
        .satisfies(view -> {
          assertThat(view.job().id()).isEqualTo(id);
          assertThat(view.job().payload()).isEmpty();
          assertThat(view.lastError()).startsWith("damaged");
        });

    cluster.cancel(id);

    assertThat(cluster.lookUp(id)).isEmpty();
    assertThat(cluster.enqueue(id)).isEqualTo(SAVED);
    assertHoldsExactlyTheLiveJobs(cluster, 1);
  }

  @Test
  void theScrubFindsDamageInAnIdTableThatNothingElseReads() throws IOException {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0);
    cluster.world.runFor(30_000);
    MemoryIndex index = cluster.host(2).drive().index();
    index.damageEndOf(Indexes.keyOfLastIdBlob(index));

    cluster.world.runFor(30_000);

    assertThat(index.isDamaged()).isTrue();
    assertThat(cluster.host(2).isUp()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void idTablesStayFewAndWholeThroughCrashesAndGoWithTheirJobs(long seed) {
    LogCluster cluster = new LogCluster(seed, QUOTA_BYTES);
    Host<LogNode> host = cluster.host(2);
    for (int round = 0; round < 20; round++) {
      host.crashAtDiskOperation(100 + 37 * round, false);
      churn(cluster, round + "-", 300, 0.05);
      if (!host.isUp()) {
        host.start();
      }
    }
    host.drive().disarm();
    cluster.world.runFor(30_000);
    assertThat(host.drive().fileSizes().subMap("spill/", "spill0")).hasSizeGreaterThan(20);
    assertThat(Indexes.idTablesIn(host.drive().index())).isBetween(1, 12);
    assertHoldsExactlyTheLiveJobs(cluster, 2);
    churn(cluster, "none", 0, 1);
    cluster.world.runFor(10_000);
    assertThat(host.drive().index().rowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 2", "1, 3", "1, 4", "1, 5", "1, 6", "2, 1", "2, 2", "2, 3", "2, 6"})
  void anUpgradeOfTheIndexThatIsCutShortGoesOn(int format, int crashAtWrite) throws IOException {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0.2);
    Host<LogNode> host = cluster.host(2);
    host.crash();
    Indexes.downgrade(host.drive().index(), format);
    host.crashAtDiskOperation(crashAtWrite, true);
    host.start();
    assertThat(host.isUp()).isFalse();
    host.start();
    assertHoldsExactlyTheLiveJobs(cluster, 2);
    churn(cluster, "none", 0, 1);
    cluster.world.runFor(10_000);
    assertThat(host.drive().index().rowCount()).isEqualTo(1);
  }

  @Test
  void anUpgradeOfTheIndexOnAFullDiskUsesTheRoomOfTheOldIds() throws IOException {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0.2);
    Host<LogNode> host = cluster.host(2);
    host.crash();
    Indexes.downgrade(host.drive().index(), 1);
    host.drive().index().addFormatOneIds(60L * live.size());
    host.drive().setCapacityBytes(host.drive().usedBytes() + 4_096);
    host.start();
    cluster.world.runFor(5_000);
    assertThat(host.isUp()).isTrue();
    // A full node leaves leading to the others.
    host.drive().setCapacityBytes(2 * QUOTA_BYTES);
    assertHoldsExactlyTheLiveJobs(cluster, 2);
  }

  @Test
  void aPurgeOfARareTypeTakesNoStepsOverTheOthers() {
    LogCluster cluster = new LogCluster(1, 4 * QUOTA_BYTES);
    for (int part = 0; part < 10; part++) {
      churn(cluster, part + "-", 900, 0);
      cluster.enqueue("rare" + part);
    }
    List<Integer> counts = new ArrayList<>();
    for (byte[] cursor = {}; counts.isEmpty() || cursor.length > 0; ) {
      ShardReply.Page page = cluster.purge("rare", cursor);
      counts.add(page.count());
      cursor = page.cursor();
    }
    assertThat(counts.stream().mapToInt(count -> count).sum()).isEqualTo(10);
    assertThat(counts).hasSizeLessThan(5);
    assertThat(cluster.unfinishedOn(1)).isEqualTo(live.size());
  }

  @Test
  void aJobWhoseDelayHasEndedNoLongerCountsAsDelayed() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 2_000, 0.1);
    assertDelayedAreThoseOf("a", cluster, 1);
    cluster.hosts.forEach(host -> host.jumpWallClock(2 * 3_600_000));
    assertDelayedAreThoseOf("none", cluster, 1);
    churn(cluster, "b", 2_000, 0.3);
    assertDelayedAreThoseOf("b", cluster, 1);
    assertDelayedAreThoseOf("b", cluster, 2);
  }

  private void assertDelayedAreThoseOf(String prefix, LogCluster cluster, int node) {
    cluster.lead(node);
    cluster.world.runFor(3_000);
    assertThat(
            cluster.host(node).program().log.typeStats().stream()
                .mapToLong(NodeStats.LogType::delayed)
                .sum())
        .isEqualTo(
            live.stream().filter(id -> id.startsWith(prefix) && id.hashCode() % 5 == 0).count());
  }

  @Test
  void diskUseFollowsLiveBytes() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 4_000, 0.95);
    cluster.world.runFor(20_000);
    long liveBytes = live.stream().mapToLong(id -> LogCluster.payloadOf(id).length + 50).sum();
    assertThat(cluster.spilledBytesOn(1)).isBetween(liveBytes / 2, liveBytes * 3 / 2);
  }

  @Test
  void aRemovedReplicaCountsAgainstTheQuotaUntilItsFilesAreGone() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0);
    cluster.world.runFor(3_000);
    Host<LogNode> host = cluster.host(3);
    long before = host.program().log.diskBytes();
    long spilledBytes = cluster.spilledBytesOn(3);
    List<Long> meanwhile = new ArrayList<>();
    host.execute(node -> {
      node.log.remove(1);
      meanwhile.add(node.log.diskBytes());
    });
    cluster.world.runFor(1_000);
    assertThat(meanwhile).containsExactly(before);
    assertThat(host.program().log.diskBytes()).isLessThanOrEqualTo(before - spilledBytes);
  }

  @Test
  void aReplicaThatIsRemovedWhileItsCheckpointWaitsForRoomIsErased() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    churn(cluster, "a", 3_000, 0);
    cluster.world.runFor(3_000);
    Host<LogNode> host = cluster.host(3);
    assertThat(cluster.spilledBytesOn(3)).isPositive();
    host.drive().setCapacityBytes(0);
    List.copyOf(live).subList(0, 50).forEach(cluster::cancel);
    cluster.world.runFor(10_000);

    host.execute(node -> node.log.remove(1));
    cluster.world.runFor(1_000);
    host.drive().setCapacityBytes(Long.MAX_VALUE);
    cluster.world.runFor(5_000);

    assertThat(cluster.spilledBytesOn(3)).isZero();
  }

  @Test
  void atQuotaNewJobsAreRefusedAndRepeatsAreNotUntilSomeFinish() {
    LogCluster cluster = new LogCluster(1, 2_000_000);
    cluster.world.checkAlways(
        () -> assertThat(cluster.host(1).drive().usedBytes()).isLessThanOrEqualTo(2_000_000));
    int saved = 0;
    while (saved < 5_000 && cluster.enqueue("a" + saved) == SAVED) {
      live.add("a" + saved++);
    }
    assertThat(cluster.enqueue("one more")).isEqualTo(QUOTA_EXHAUSTED);
    assertThat(cluster.enqueue("a0")).isEqualTo(DUPLICATE);
    churn(cluster, "none", 0, 0.3);
    cluster.world.runFor(1_000);
    churn(cluster, "b", saved / 10, 0);
    assertHoldsExactlyTheLiveJobs(cluster, 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void jobsDrainAfterAnotherProgramHasTakenTheLastByte(long seed) {
    LogCluster cluster = new LogCluster(seed, QUOTA_BYTES);
    // These stay, and so must leave the log for as long as the others' ends are written to it.
    cluster.enqueueAtOnce("stays", 500);
    churn(cluster, "a", 10, 0);
    for (int step = 0; step < 50; step++) {
      cluster.hosts.forEach(host ->
          host.drive().setCapacityBytes(host.drive().usedBytes() + host.drive().usableBytes() / 2));
      cluster.world.runFor(20);
    }
    for (int i = 0; i < 2_000; i++) {
      cluster.cancel("no such job");
    }
    churn(cluster, "none", 0, 1);
    // Any node may lead by now, and its followers hear of the last commit with the next heartbeat.
    cluster.world.runFor(200);
    assertThat(List.of(1, 2, 3)).allMatch(node -> cluster.unfinishedOn(node) == 500);
  }

  @Test
  void aResendMakesNoSecondJobEvenAfterTheFirstFinishedUnderAnotherLeader() {
    LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
    cluster.enqueue("once");
    cluster.cancel("once");
    cluster.lead(2);
    assertThat(cluster.enqueue("once", cluster.lastSerial())).isEqualTo(SAVED);
    assertThat(cluster.lookUp("once")).isEmpty();
    assertThat(cluster.enqueue("once")).isEqualTo(SAVED);
    assertThat(cluster.lookUp("once")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSplitMovesEachJobToExactlyOneShard(long seed) {
    LogCluster cluster = new LogCluster(seed, 2 * QUOTA_BYTES);
    churn(cluster, "a", 4_000, 0.3);
    cluster.startSplit();
    churn(cluster, "b", 30, 0.01);
    cluster.lead(3);
    churn(cluster, "c", 1_500, 0.1);
    cluster.world.runFor(2_000);
    assertThat(cluster.host(3).program().log.replicas())
        .hasSize(2)
        .allMatch(replica -> replica.unfinished() > 1_000);
    assertHoldsExactlyTheLiveJobs(cluster, 2);
  }
}
