package io.tidewater.log;

import static io.tidewater.log.Disasters.QUOTA_BYTES;
import static io.tidewater.log.Disasters.acceptRisk;
import static io.tidewater.log.Disasters.cluster;
import static io.tidewater.log.Disasters.garbleIn;
import static io.tidewater.log.Disasters.hasSetAside;
import static io.tidewater.log.Disasters.loseIndex;
import static io.tidewater.log.Disasters.textOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.Seals;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Index;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SalvageTest {
  /** What a look-up must show again. A job's key does change. */
  private record Seen(String payload, long enqueuedAt, int attempts, long at, String error) {
    Seen asLetter() {
      return new Seen(payload, enqueuedAt, attempts, 0, "salvaged");
    }
  }

  private final Map<String, List<Seen>> expected = new TreeMap<>();

  private static List<Seen> lookUp(LogCluster cluster, String id) {
    return cluster.lookUp(id).stream().map(SalvageTest::seen).toList();
  }

  private static Seen seen(JobView view) {
    Seen seen =
        new Seen(
            new String(view.job().payload(), StandardCharsets.UTF_8),
            view.job().enqueuedAtMillis(),
            view.attempts(),
            view.atMillis(),
            view.lastError());
    return view.cause() == JobView.Cause.SALVAGED ? seen.asLetter() : seen;
  }

  private void expectLettersFor(String idPattern) {
    expected.replaceAll(
        (id, seen) -> id.matches(idPattern) ? seen.stream().map(Seen::asLetter).toList() : seen);
  }

  /** Waiting, delayed, failed, replaced and cancelled jobs, and IDs that are used twice. */
  private void load(LogCluster cluster, String prefix, int count) {
    List<String> ids = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    ids.forEach(cluster::enqueue);
    cluster.failAtOnce(ids.subList(0, 10), "it failed");
    ids.subList(10, 40).forEach(cluster::cancel);
    ids.subList(10, 20).forEach(cluster::enqueue);
    for (String id : ids.subList(5, 15)) {
      String type = cluster.lookUp(id).getFirst().job().type();
      cluster.enqueue(
          new NewJob(id, "q", type, 0, 0, Map.of(), new byte[] {'2'}).withOptions(0, true));
    }
    ids.forEach(id -> expected.put(id, lookUp(cluster, id)));
  }

  private void checkWhole(LogCluster cluster) {
    cluster.world.runUntil(() -> troubles(cluster).isEmpty(), 60_000);
    assertThat(troubles(cluster)).isEmpty();
    cluster.world.runFor(100);
    assertThat(cluster.hosts).noneMatch(Disasters::hasSetAside);
    expected.forEach((id, seen) -> assertThat(lookUp(cluster, id)).as(id).isEqualTo(seen));
    cluster.world.runFor(1_000);
    long unfinished =
        expected.values().stream()
            .flatMap(List::stream)
            .filter(seen -> !seen.equals(seen.asLetter()))
            .count();
    cluster.hosts.forEach(
        host -> assertThat(cluster.unfinishedOn(host.id())).isEqualTo(unfinished));
  }

  private static List<String> troubles(LogCluster cluster) {
    return cluster.hosts.stream()
        .map(host -> host.isUp() ? troubleOn(host) : "down")
        .filter(trouble -> !trouble.isEmpty())
        .toList();
  }

  private static String troubleOn(Host<LogNode> host) {
    return host.program().log.replicas().stream()
        .map(NodeStats.Replica::trouble)
        .collect(Collectors.joining());
  }

  private LogCluster withTwoIndexesLostAndTheThirdCopyBehind(long seed, boolean salvages) {
    int count = salvages ? 600 : 45;
    LogCluster cluster = cluster(seed, 1, 2, 3);
    load(cluster, "a", count);
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    load(cluster, "b", count);
    // The third copy still has the first job of this ID.
    cluster.cancel("a41");
    cluster.enqueue("a41");
    expected.put("a41", lookUp(cluster, "a41"));
    if (salvages) {
      expectLettersFor("b.*|a41");
    }
    loseIndex(cluster.host(1));
    loseIndex(cluster.host(2));
    cluster.hosts.forEach(Host::start);
    return cluster;
  }

  @Test
  void keptSegmentsBringBackTheirJobsAndNoneThatHadFinished() {
    LogCluster cluster = cluster(1, 1);
    String prefix = "a-job-of-two-kilobytes-";
    cluster.enqueueBacklog(prefix, 2_000);
    List<String> ids = IntStream.range(0, 2_000).mapToObj(i -> prefix + i).toList();
    // Whole spills empty, in segments that others still need.
    IntStream.range(0, 2_000).filter(i -> i % 200 < 50).forEach(i -> cluster.cancel(ids.get(i)));
    ids.forEach(id -> expected.put(id, lookUp(cluster, id)));
    assertThat(cluster.host(1).drive().list("spill")).anyMatch(name -> name.startsWith("log-"));

    Disasters.loseIndexAndSalvage(cluster);
    expectLettersFor(".*");
    checkWhole(cluster);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void twoShardsThatShareKeptSegmentsAreSalvagedThroughPowerCuts(long seed) {
    LogCluster cluster = cluster(seed, 1);
    Host<LogNode> host = cluster.host(1);
    List<String> ids = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      String prefix = "a-job-of-two-kilobytes-" + part + "-";
      for (int i = 0; i < 500; i++) {
        ids.add(prefix + i);
        cluster.enqueue(prefix + i);
      }
      if (part == 0) {
        load(cluster, "small", 50);
        cluster.startSplit();
      }
    }
    for (int i = 0; i < 200; i++) {
      String id = ids.get(cluster.world.random().nextInt(ids.size()));
      if (i % 4 > 0) {
        cluster.cancel(id);
      } else {
        String type =
            cluster.lookUp(id).stream().map(view -> view.job().type()).findAny().orElse("new");
        cluster.enqueue(
            new NewJob(id, "q", type, 0, 0, Map.of(), new byte[2_000]).withOptions(0, true));
      }
    }
    ids.forEach(id -> expected.put(id, lookUp(cluster, id)));
    assertThat(host.drive().list("spill")).anyMatch(name -> name.startsWith("log-"));

    checkSalvageThroughPowerCuts(cluster, 800);
  }

  private void checkSalvageThroughPowerCuts(LogCluster cluster, int operationsMax) {
    Host<LogNode> host = cluster.host(1);
    loseIndex(host);
    host.start();
    for (int cuts = 0; hasSetAside(host); cuts++) {
      assertThat(cuts).as("the salvage gets on").isLessThan(500);
      host.crashAtDiskOperation(cluster.world.random().nextInt(10, operationsMax), true);
      cluster.world.runFor(1_500);
      if (troubles(cluster).toString().contains("accept-risk")) {
        host.execute(node -> node.groups.keySet().forEach(node.consensus::acceptRisk));
      }
    }
    host.drive().disarm();

    expectLettersFor(".*");
    checkWhole(cluster);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 2));
  }

  @Test
  void anOnlyCopyRunsNoJobThatItHadHandedOverInASplit() throws IOException {
    LogCluster cluster = cluster(1, 1);
    cluster.enqueueBacklog("a-job-of-two-kilobytes-", 1_000);
    List<String> moved =
        IntStream.range(0, 1_000)
            .mapToObj(i -> "a-job-of-two-kilobytes-" + i)
            .filter(id -> JobKey.hashOf(id) >= Long.MAX_VALUE / 2)
            .toList();
    cluster.startSplit();
    cluster.world.runFor(5_000);
    moved.forEach(cluster::complete);

    // The parent no longer knows that it has removed its copies.
    Keys parent = new Keys(1);
    cluster.host(1).crash();
    cluster
        .host(1)
        .drive()
        .index()
        .write(List.of(new Index.DeleteRange(parent.of(Keys.SHARD), parent.after(Keys.ID_BLOB))));
    loseIndex(cluster.host(1));
    cluster.host(1).start();
    cluster.world.runFor(3_000);
    cluster.host(1).execute(node -> node.groups.keySet().forEach(node.consensus::acceptRisk));
    cluster.world.await("the salvage ends", () -> !hasSetAside(cluster.host(1)), 60_000);

    assertThat(moved)
        .flatMap(cluster::lookUp)
        .map(JobView::cause)
        .containsOnly(JobView.Cause.SALVAGED);
  }

  @Test
  void aKeptSegmentWhoseLastBatchHasLostItsHeaderLosesNoJob() throws IOException {
    LogCluster cluster = cluster(1, 1);
    String prefix = "a-job-of-two-kilobytes-";
    cluster.enqueueBacklog(prefix, 2_000);
    IntStream.range(0, 2_000).forEach(i -> expected.put(prefix + i, lookUp(cluster, prefix + i)));
    Host<LogNode> host = cluster.host(1);
    List<String> kept =
        host.drive().list("spill").stream().filter(name -> name.startsWith("log-")).toList();
    assertThat(kept).isNotEmpty();
    for (String name : kept) {
      String text = textOf(host, "spill/" + name);
      if (!host.drive().isLinked("spill/" + name)) {
        String salt = text.substring(28, 36);
        host.drive().garble("spill/" + name, text.lastIndexOf(salt, text.lastIndexOf(prefix)));
      }
    }

    Disasters.loseIndexAndSalvage(cluster);

    expectLettersFor(".*");
    checkWhole(cluster);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void theFilesOfTwoDamagedReplicasAreKeptAndBringBackEveryJobOnce(long seed) {
    LogCluster cluster = withTwoIndexesLostAndTheThirdCopyBehind(seed, /* salvages= */ true);

    cluster.world.runFor(20_000);
    assertThat(cluster.hosts.subList(0, 2)).allMatch(Disasters::hasSetAside);
    assertThat(troubleOn(cluster.host(1))).contains("may be gone", "damaged/1");

    acceptRisk(cluster);

    checkWhole(cluster);
    assertThat(new ShardUser(cluster).sweep(Operation.LIST_DEAD, ShardUser.ALL))
        .map(view -> view.job().id())
        .filteredOn(id -> id.startsWith("a"))
        .containsExactly("a41");
  }

  @Test
  void logsThatReachBackToTheStartNeedNoOperator() {
    checkWhole(withTwoIndexesLostAndTheThirdCopyBehind(1, /* salvages= */ false));
  }

  @Test
  void aHealthyMajorityIsPreferredSoThatNoFinishedJobComesBack() {
    LogCluster cluster = cluster(1, 1, 2, 3);
    load(cluster, "a", 600);
    loseIndex(cluster.host(3));
    for (int i = 100; i < 200; i++) {
      cluster.cancel("a" + i);
      expected.put("a" + i, List.of());
    }

    cluster.host(3).start();
    checkWhole(cluster);
  }

  @Test
  void withEveryIndexLostTheShardStartsEmptyAndIsFilledAgain() {
    LogCluster cluster = cluster(1, 1, 2, 3);
    load(cluster, "a", 600);
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(Disasters::loseIndex);
    expectLettersFor(".*");
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);

    acceptRisk(cluster);
    checkWhole(cluster);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theOnlyCopyIsSalvagedThroughPowerCuts(long seed) {
    LogCluster cluster = cluster(seed, 1);
    load(cluster, "a", 600);

    checkSalvageThroughPowerCuts(cluster, 400);
  }

  @ParameterizedTest(name = "with kept segments: {0}")
  @ValueSource(booleans = {true, false})
  void theOnlyCopyOfAFullNodeIsSalvagedWithinItsQuota(boolean keeps) {
    LogCluster cluster = cluster(1, 1);
    Host<LogNode> host = cluster.host(1);
    if (!keeps) {
      host.drive().refuseLinks();
    }
    for (int part = 0; cluster.enqueue("probe" + part) == EnqueueResult.Status.SAVED; part++) {
      cluster.enqueueBacklog("a-job-of-two-kilobytes-" + part + "-", 50);
    }
    long unfinished = cluster.unfinishedOn(1);

    Disasters.loseIndexAndSalvage(cluster);
    assertThat(new ShardUser(cluster).redriveSalvaged()).isZero();

    assertThat(troubles(cluster)).isEmpty();
    assertThat(cluster.unfinishedOn(1)).isEqualTo(unfinished);
    assertThat(host.drive().peakBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
  }

  @ParameterizedTest(name = "on a file system of {0} bytes")
  @ValueSource(longs = {2 * QUOTA_BYTES, QUOTA_BYTES / 2})
  void aFullNodeWhoseIndexIsLostAgainAndAgainStartsAndKeepsToItsQuota(long fileSystemBytes) {
    LogCluster cluster = cluster(1, 1, 2, 3);
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(fileSystemBytes));
    for (int part = 0; cluster.enqueue("probe" + part) == EnqueueResult.Status.SAVED; part++) {
      cluster.enqueueBacklog("a-job-of-two-kilobytes-" + part + "-", 50);
    }
    long unfinished = cluster.unfinishedOn(1);
    Host<LogNode> host = cluster.host(3);
    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 3));

    for (int times = 0; times < 5; times++) {
      loseIndex(host);
      host.start();
      cluster.world.runFor(500);
      assertThat(host.isUp()).isTrue();
      assertThat(host.program().log.diskBytes())
          .isCloseTo(host.drive().usedBytes(), withinPercentage(5));
    }
    cluster.world.network().heal();
    cluster.world.await("it catches up", () -> cluster.unfinishedOn(3) == unfinished, 60_000);

    assertThat(hasSetAside(host)).isFalse();
    assertThat(host.drive().peakBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
  }

  @Test
  void aNodeDoesNotRefuseJobsForOldFilesThatItHasJustDeleted() throws IOException {
    LogCluster cluster = cluster(1, 1, 2, 3);
    Host<LogNode> host = cluster.host(3);
    cluster.enqueueBacklog("a-job-of-two-kilobytes-", 500);
    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 3));
    loseIndex(host);
    host.drive().setCapacityBytes(QUOTA_BYTES / 2);
    host.start();
    cluster.world.runFor(500);
    host.crash();
    int leftBytes = (int) (QUOTA_BYTES / 2 - host.drive().usedBytes());
    host.drive().open("damaged/1/more").write(0, ByteBuffer.allocate(leftBytes * 9 / 10));
    host.start();
    cluster.world.runFor(500);
    assertThat(host.program().log.roomBytes()).isZero();

    cluster.world.network().heal();
    cluster.world.await("the old files go", () -> !hasSetAside(host), 3_000);
    cluster.world.runFor(20);

    assertThat(cluster.world.runUntil(() -> host.program().log.roomBytes() == 0, 1_000)).isFalse();
  }

  /** Node 2 has too small a disk for most jobs, and node 3 has no room beside its old files. */
  private LogCluster withAReplicaSetAsideThatTheShardNeeds(boolean keeps) {
    LogCluster cluster = cluster(1, 1, 2, 3);
    if (!keeps) {
      cluster.hosts.forEach(host -> host.drive().refuseLinks());
    }
    cluster.host(2).drive().setCapacityBytes(QUOTA_BYTES / 4);
    for (int part = 0; cluster.enqueue("probe" + part) == EnqueueResult.Status.SAVED; part++) {
      cluster.enqueueBacklog("a-job-of-two-kilobytes-" + part + "-", 50);
    }
    assertThat(cluster.unfinishedOn(2)).isLessThan(cluster.unfinishedOn(1) / 2);
    loseIndex(cluster.host(3));
    cluster.host(3).start();
    return cluster;
  }

  @ParameterizedTest(name = "with kept segments: {0}")
  @ValueSource(booleans = {true, false})
  void oldFilesMakeWayForAReplicaWithoutWhichItsShardCannotCommit(boolean keeps) {
    LogCluster cluster = withAReplicaSetAsideThatTheShardNeeds(keeps);
    long unfinished = cluster.unfinishedOn(1);

    cluster.world.await("it catches up", () -> cluster.unfinishedOn(3) == unfinished, 60_000);
    assertThat(cluster.lookUp("probe0")).hasSize(1);
    assertThat(cluster.host(3).drive().peakBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
  }

  @ParameterizedTest(name = "{0}% of the way, with kept segments: {1}")
  @CsvSource({"30, true", "50, true", "90, true", "50, false", "90, false"})
  void theLeadersDiskMayBeLostWhileOldFilesMakeWay(int percent, boolean keeps) {
    LogCluster cluster = withAReplicaSetAsideThatTheShardNeeds(keeps);
    long unfinished = cluster.unfinishedOn(1);
    cluster.world.await(
        "it is under way", () -> cluster.unfinishedOn(3) >= unfinished * percent / 100, 60_000);

    cluster.hosts.forEach(Host::powerLoss);
    cluster.host(1).drive().wipe();
    // A salvage needs room for every job.
    cluster.quotaBytes = 2 * QUOTA_BYTES;
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(4 * QUOTA_BYTES));
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    acceptRisk(cluster);

    cluster.world.runUntil(() -> troubles(cluster).isEmpty(), 120_000);
    cluster.world.runFor(1_000);
    assertThat(troubles(cluster)).isEmpty();
    assertThat(cluster.jobsOn(1)).isEqualTo(unfinished);
  }

  @Test
  void theBallastMakesWayWhereOldFilesLeaveNoRoomToBeginReplacingThem() throws IOException {
    LogCluster cluster = cluster(1, 1, 2, 3);
    Host<LogNode> host = cluster.host(3);
    cluster.host(2).drive().setCapacityBytes(QUOTA_BYTES / 4);
    for (int part = 0; cluster.enqueue("probe" + part) == EnqueueResult.Status.SAVED; part++) {
      cluster.enqueueBacklog("a-job-of-two-kilobytes-" + part + "-", 50);
    }
    long unfinished = cluster.unfinishedOn(1);
    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 3));
    loseIndex(host);
    host.start();
    cluster.world.runFor(1_000);
    host.crash();
    // As if the old replica had used the reserve, as one that is needed or catching up may.
    int leftBytes = (int) (QUOTA_BYTES - host.drive().usedBytes());
    host.drive().open("damaged/1/more").write(0, ByteBuffer.allocate(leftBytes * 9 / 10));
    cluster.world.network().heal();

    host.start();
    cluster.world.await("it catches up", () -> cluster.unfinishedOn(3) == unfinished, 60_000);

    assertThat(host.drive().peakBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
  }

  @Test
  void anIndexThatCannotBeReadAtAllLosesNoJobAndRunsNone() {
    LogCluster cluster = cluster(1, 1);
    load(cluster, "a", 600);
    cluster.host(1).drive().index().damage();
    cluster.world.await("it is noticed", () -> hasSetAside(cluster.host(1)), 5_000);

    Disasters.salvage(cluster);

    Map<String, List<Seen>> found =
        new ShardUser(cluster)
            .sweep(Operation.LIST_DEAD, ShardUser.ALL).stream()
                .collect(
                    Collectors.groupingBy(
                        view -> view.job().id(),
                        Collectors.mapping(SalvageTest::seen, Collectors.toList())));
    expected.forEach((id, before) ->
        assertThat(found.getOrDefault(id, List.of()).stream().map(Seen::enqueuedAt))
            .containsAll(before.stream().map(Seen::enqueuedAt).toList()));
    assertThat(cluster.unfinishedOn(1)).isZero();
  }

  @ParameterizedTest(name = "while it runs: {0}")
  @ValueSource(booleans = {false, true})
  void wideDamageInTheOnlyLogCostsTheJobThatItHitOnceTheRiskIsAccepted(boolean running)
      throws IOException {
    LogCluster cluster = cluster(1, 1);
    cluster.enqueueAtOnce("a", 20);
    cluster.enqueueAtOnce("b", 20);
    IntStream.range(0, 20).forEach(i -> expected.put("b" + i, lookUp(cluster, "b" + i)));
    IntStream.range(0, 20).forEach(i -> expected.put("a" + i, lookUp(cluster, "a" + i)));
    Host<LogNode> host = cluster.host(1);
    host.crash();
    if (running) {
      host.mayStopOn(failure -> failure instanceof UncheckedIOException);
      host.start();
    }
    garbleInLog(host, "|a7|a7|");
    if (!running) {
      host.start();
    }
    cluster.world.runFor(5_000);
    assertThat(troubleOn(host)).contains("may be gone");

    acceptRisk(cluster);
    expected.put("a7", List.of());
    expectLettersFor(".*");
    checkWhole(cluster);
  }

  @Test
  void aFullOnlyCopyWithNoHardLinksKeepsItsDamagedLogWithinItsQuota() throws IOException {
    LogCluster cluster = cluster(1, 1);
    Host<LogNode> host = cluster.host(1);
    host.drive().refuseLinks();
    int saved = 0;
    while (cluster.enqueue("a-job-of-two-kilobytes-" + saved) == EnqueueResult.Status.SAVED) {
      saved++;
    }
    host.crash();
    garbleInLog(host, "-" + (saved - 1) + "|");
    // As if the replica had used the reserve.
    cluster.quotaBytes = host.drive().peakBytes();

    host.start();
    cluster.world.runFor(5_000);

    assertThat(host.drive().peakBytes()).isLessThanOrEqualTo(cluster.quotaBytes);
    assertThat(troubleOn(host)).contains("may be gone");
    host.crash();
    cluster.quotaBytes = QUOTA_BYTES;
    host.start();
    cluster.world.runFor(3_000);
    acceptRisk(cluster);
    cluster.world.await("the salvage ends", () -> !hasSetAside(host), 120_000);
    assertThat(cluster.jobsOn(1)).isEqualTo(saved - 1);
  }

  @Test
  void aShardThatFailedToFormBringsBackNoFinishedJobOfAnother() throws IOException {
    LogCluster cluster = cluster(1, 1, 2, 3);
    cluster.enqueueAtOnce("a", 20);
    cluster.failToFormAShard();
    for (int i = 0; i < 20; i++) {
      cluster.cancel("a" + i);
      expected.put("a" + i, List.of());
    }
    Host<LogNode> host = cluster.host(1);
    host.crash();
    garbleInLog(host, "|a7|a7|");
    host.drive().setAside(new DamagedIndexException("one block failed its checksum"), QUOTA_BYTES);
    host.start();
    cluster.world.runFor(3_000);

    checkWhole(cluster);
  }

  private static void garbleInLog(Host<LogNode> host, String text) throws IOException {
    garbleIn("wal", host, text);
  }

  @Test
  void aDiskThatTurnsUpAfterItsLossWasAcceptedGivesItsJobsBack() {
    LogCluster cluster = cluster(1, 1, 2, 3);
    load(cluster, "a", 100);
    cluster.host(3).crash();
    load(cluster, "b", 600);
    cluster.host(1).crash();
    cluster.host(2).crash();
    var kept = cluster.host(1).drive().snapshot();
    cluster.host(1).drive().wipe();
    cluster.host(2).drive().wipe();
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    acceptRisk(cluster);
    load(cluster, "c", 100);
    assertThat(cluster.lookUp("b100")).isEmpty();

    cluster.host(1).crash();
    cluster.host(1).drive().rollBackTo(kept);
    cluster.host(1).start();
    cluster.world.await("it sets its replica aside", () -> hasSetAside(cluster.host(1)), 10_000);
    expectLettersFor("b.*");
    checkWhole(cluster);
  }

  @ParameterizedTest(name = "after a restart: {0}")
  @ValueSource(booleans = {false, true})
  void aDiskThatTurnsUpRunsNoJobThatHasFinishedSinceTheLoss(boolean restarts) {
    LogCluster cluster = cluster(1, 1, 2, 3);
    load(cluster, "a", 100);
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    load(cluster, "b", 600);
    cluster.hosts.forEach(Host::crash);
    var kept = cluster.host(1).drive().snapshot();
    cluster.host(1).drive().wipe();
    cluster.host(2).drive().wipe();
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    acceptRisk(cluster);
    for (int i = 50; i < 100; i++) {
      cluster.complete("a" + i);
      expectLettersFor("a" + i);
    }
    load(cluster, "c", 600);

    List<Host<LogNode>> stopped = restarts ? cluster.hosts : List.of(cluster.host(1));
    stopped.forEach(Host::crash);
    cluster.host(1).drive().rollBackTo(kept);
    stopped.forEach(Host::start);
    cluster.world.await("it sets its replica aside", () -> hasSetAside(cluster.host(1)), 10_000);
    expectLettersFor("b.*");
    checkWhole(cluster);
  }

  /** Returns a copy of a lost disk, on which the job is whole. */
  private Drive.Snapshot acceptLossWithDamaged(LogCluster cluster, String id, boolean behind)
      throws IOException {
    cluster.hosts.forEach(host -> host.drive().refuseLinks());
    load(cluster, "a", 600);
    cluster.enqueueBacklog("a-job-of-two-kilobytes-", 600);
    IntStream.range(0, 600)
        .mapToObj(i -> "a-job-of-two-kilobytes-" + i)
        .forEach(each -> expected.put(each, lookUp(cluster, each)));
    cluster.world.runFor(2_000);
    if (behind) {
      cluster.host(3).crash();
      load(cluster, "b", 100);
      expectLettersFor("b.*");
    }
    cluster.hosts.forEach(Host::crash);
    Drive.Snapshot lost = cluster.host(1).drive().snapshot();
    cluster.host(1).drive().wipe();
    cluster.host(2).drive().wipe();
    garbleIn("spill", cluster.host(3), (id + "|").repeat(3));
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    acceptRisk(cluster);
    cluster.world.runFor(5_000);
    return lost;
  }

  @Test
  void aDamagedJobOfTheOnlySurvivorHoldsUpNoOther() throws IOException {
    LogCluster cluster = cluster(1, 1, 2, 3);
    acceptLossWithDamaged(cluster, "a300", false);

    assertThat(cluster.enqueue("later")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(lookUp(cluster, "a300").getFirst().error()).startsWith("damaged");
    expected.remove("a300");
    expected.forEach((id, seen) -> assertThat(lookUp(cluster, id)).as(id).isEqualTo(seen));
  }

  @ParameterizedTest(name = "which was behind: {0}")
  @ValueSource(booleans = {false, true})
  void aDiskThatTurnsUpBringsBackTheJobThatWasDamagedOnTheSurvivor(boolean behind)
      throws IOException {
    LogCluster cluster = cluster(1, 1, 2, 3);
    Drive.Snapshot lost = acceptLossWithDamaged(cluster, "a300", behind);

    cluster.host(1).crash();
    cluster.host(1).drive().rollBackTo(lost);
    cluster.host(1).start();
    cluster.world.runFor(20_000);
    checkWhole(cluster);
  }

  @Test
  void norDoesADiskThatWasAwayThroughTwoLosses() {
    LogCluster cluster = cluster(1, 1, 2, 3);
    load(cluster, "a", 100);
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    load(cluster, "b", 600);
    cluster.hosts.forEach(Host::crash);
    var kept = cluster.host(1).drive().snapshot();
    for (int loss = 0; loss < 2; loss++) {
      cluster.hosts.forEach(Host::crash);
      cluster.host(1).drive().wipe();
      cluster.host(2).drive().wipe();
      cluster.hosts.forEach(Host::start);
      cluster.world.runFor(3_000);
      acceptRisk(cluster);
      for (int i = 50 + 25 * loss; i < 75 + 25 * loss; i++) {
        cluster.complete("a" + i);
        expectLettersFor("a" + i);
      }
      load(cluster, "c" + loss, 600);
      cluster.world.runFor(1_000);
    }

    cluster.host(1).crash();
    cluster.host(1).drive().rollBackTo(kept);
    cluster.host(1).start();
    cluster.world.await("it sets its replica aside", () -> hasSetAside(cluster.host(1)), 10_000);
    expectLettersFor("b.*");
    checkWhole(cluster);
  }

  @Test
  void norDoesADiskThatTurnsUpWithJobsThatTheSurvivorLacks() {
    LogCluster cluster = cluster(1, 1, 2, 3);
    load(cluster, "a", 100);
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    load(cluster, "b", 100);
    cluster.hosts.forEach(Host::crash);
    var kept = cluster.host(1).drive().snapshot();
    cluster.host(1).drive().wipe();
    cluster.host(2).drive().wipe();
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    acceptRisk(cluster);
    cluster.complete("a50");

    cluster.host(1).crash();
    cluster.host(1).drive().rollBackTo(kept);
    cluster.host(1).start();
    cluster.world.runFor(20_000);
    assertThat(cluster.lookUp("a50"))
        .singleElement()
        .returns(JobView.Cause.SALVAGED, JobView::cause);
  }

  @Test
  void aFinishedJobDoesNotRunAgainThoughEveryRecordOfItsEndIsLost() {
    LogCluster cluster = cluster(1, 1);
    cluster.enqueueBacklog("a-job-of-two-kilobytes-", 1_000);
    cluster.complete("a-job-of-two-kilobytes-50");
    cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    cluster.host(1).drive().index().damage();
    Disasters.loseIndexAndSalvage(cluster);

    assertThat(cluster.lookUp("a-job-of-two-kilobytes-50"))
        .map(JobView::cause)
        .containsExactly(JobView.Cause.SALVAGED);
  }

  @Test
  void aFullNodeWithPeersMovesItsDamagedLogAsideAndDeletesNoneOfIt() throws IOException {
    LogCluster cluster = cluster(1, 1, 2, 3);
    load(cluster, "a", 600);
    cluster.world.runFor(4_000);
    load(cluster, "b", 45);
    cluster.enqueueAtOnce("c", 20);
    IntStream.range(0, 20).forEach(i -> expected.put("c" + i, lookUp(cluster, "c" + i)));
    cluster.world.runFor(200);
    Host<LogNode> host = cluster.host(3);
    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 3));
    host.crash();
    garbleInLog(host, "|c7|c7|");
    host.drive().refuseLinks();
    host.drive().setCapacityBytes(host.drive().usedBytes());
    host.start();
    cluster.world.runFor(1_000);
    assertThat(host.isUp()).isTrue();
    assertThat(host.drive().list("damaged/1/wal")).isNotEmpty();

    cluster.world.network().heal();
    host.drive().setCapacityBytes(QUOTA_BYTES);
    checkWhole(cluster);
  }

  @ParameterizedTest(name = "the old index can be read: {0}")
  @ValueSource(booleans = {true, false})
  void recordsWithNoSealBehindDamageAreMarkedUnlessTheIndexKnowsThem(boolean readable)
      throws IOException {
    LogCluster cluster = cluster(1, 1);
    Host<LogNode> host = cluster.host(1);
    host.drive().refuseLinks();
    saveWithNoSeals(cluster, 6_000);
    cluster.world.runFor(2_000);
    host.crash();
    int at = textOf(host, "spill/1-1").indexOf("a7|a7|");
    host.drive().open("spill/1-1").write(at - 100, ByteBuffer.allocate(100));
    if (!readable) {
      host.drive().index().damage();
    }
    Disasters.loseIndexAndSalvage(cluster);

    Predicate<JobView> isMarked = letter -> letter.lastError().contains("beside damage");
    assertThat(cluster.lookUp("a5")).singleElement().returns(false, isMarked::test);
    assertThat(cluster.lookUp("a8")).singleElement().returns(!readable, isMarked::test);
  }

  @Test
  void withEveryLogDamagedWhatHappenedAfterTheDamageStands() throws IOException {
    LogCluster cluster = cluster(1, 1, 2, 3);
    cluster.enqueueAtOnce("a", 20);
    cluster.enqueueAtOnce("b", 20);
    cluster.cancel("a0");
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(Host::crash);
    for (Host<LogNode> host : cluster.hosts) {
      garbleInLog(host, "|b7|b7|");
    }
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    acceptRisk(cluster);
    cluster.world.runFor(5_000);
    assertThat(cluster.lookUp("a0")).as("a job that was cancelled").isEmpty();
  }

  /** As a shard holds them that was founded before cluster format 4. */
  private static void saveWithNoSeals(LogCluster cluster, int count) {
    cluster.lookUp("once it is open");
    long seal = Seals.draw(cluster.world.random(), /* fromTheStart= */ false);
    for (int i = 0; i < count; i++) {
      long now = cluster.world.nowMillis();
      ByteBuf record = Unpooled.buffer();
      var job = new Job("a" + i, "q", "type", now, now, Map.of(), LogCluster.payloadOf("a" + i));
      JobRecords.append(record, i + 1L, null, job);
      long next = i + 2L;
      cluster
          .host(1)
          .execute(node -> {
            ShardLeader leader = Objects.requireNonNull(node.leader);
            Changes.Range range = Objects.requireNonNull(leader.store().range()).withSeal(seal);
            var changes = new Changes(List.of(), new long[0], List.of(), List.of(), range, next);
            leader.proposeImport(List.of(ByteBufUtil.getBytes(record)), changes, () -> {});
          });
      cluster.world.runFor(3);
    }
  }
}
