package io.tidewater.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage.FinishedFetched;
import io.tidewater.log.copy.LogMessage.PageRequest;
import io.tidewater.log.store.index.Keys;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * More records than the log holds, or than their budget. The reference model has the rules for a
 * few.
 */
class FinishedJobsTest {
  private static final long QUOTA_BYTES = 32_000_000;
  private static final long HOUR = 3_600_000;

  private final LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
  private long restored;

  FinishedJobsTest() {
    keepFor(HOUR);
  }

  @Test
  void aReplicaThatCatchesUpAndTheChildOfItsSplitHaveThemAllAfterAPowerCut() {
    cluster.host(3).crash();
    finish("job", 1_500, 1_500);
    // These take the log past all that the replica has missed.
    keepFor(0);
    finish("unkept", 4_000, 0);
    cluster.host(3).start();
    cluster.lead(3);
    cluster.startSplit();
    cluster.world.runFor(10_000);
    assertThat(kept("job", 1_500)).hasSize(1_500);
    cluster.world.runFor(10_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(3);

    assertThat(kept("job", 1_500)).hasSize(1_500);
    assertThat(kept("unkept", 100)).isEmpty();
    assertThat(statsOn(3).records()).as("the parent has let go of the child's").isEqualTo(1_500);
  }

  @Test
  void pastTheBudgetTheOldestGoAndAreCounted() {
    finish("job", 1_000, 10_000);
    cluster.world.runFor(10_000);

    List<Integer> kept = kept("job", 1_000);
    assertThat(kept)
        .hasSizeBetween(300, 450)
        .isEqualTo(IntStream.range(1_000 - kept.size(), 1_000).boxed().toList());
    assertThat(statsOn(1).dropped()).isEqualTo(1_000 - kept.size());
    assertThat(statsOn(1).bytes()).isLessThanOrEqualTo(QUOTA_BYTES / 8);
  }

  @Test
  void olderOnesFromAMergeGoBeforeTheClustersOwn() {
    cluster.world.runFor(10_000);
    for (int i = 0; i < 800; i++) {
      if (i % 20 == 0) {
        cluster.enqueue("own" + i / 20);
        complete("own" + i / 20, 100);
      }
      restore("old" + i, i);
    }
    cluster.world.runFor(10_000);

    List<Integer> merged = kept("old", 800);
    assertThat(kept("own", 40)).hasSize(40);
    assertThat(merged)
        .hasSizeBetween(300, 450)
        .isEqualTo(IntStream.range(800 - merged.size(), 800).boxed().toList());
    assertThat(statsOn(1).dropped()).isEqualTo(800 - merged.size());
    assertThat(statsOn(1).bytes()).isLessThanOrEqualTo(QUOTA_BYTES / 8);
  }

  @Test
  void alsoIfTheyComeFasterThanTheyAreDropped() {
    // Each write is then large.
    cluster.memoryBytes = 1L << 30;
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(1);
    cluster.world.runFor(10_000);
    for (int i = 0; i < 40; i++) {
      cluster.enqueue("own" + i);
      complete("own" + i, 100);
    }
    cluster.host(2).drive().setLatencyMicros(20_000);
    cluster.closeFor(ShardUser.BACKUP);
    for (long next = 1; next <= 2_000; ) {
      long[] serials = LongStream.range(next, next + 50).toArray();
      // A backup has one shard after another, so its times start again and again.
      List<JobView> records =
          LongStream.of(serials)
              .mapToObj(i -> recordOf("old" + i, i % 200 * 10 + i / 200, HOUR))
              .toList();
      var request = new ShardRequest.Restore(next, 1, 9, next, serials, records, ShardUser.BACKUP);
      next += ((ShardReply.Page) cluster.ask("", _ -> request)).count();
    }
    cluster.closeFor(null);
    cluster.world.runFor(10_000);

    for (int node = 1; node <= 2; node++) {
      cluster.lead(node);
      assertThat(kept("own", 40)).hasSize(40);
      assertThat(statsOn(node).bytes()).isLessThanOrEqualTo(QUOTA_BYTES / 8);
    }
  }

  @Test
  void aRestoredOneThatWasDroppedStillHidesTheOlderJobThoughThePeersRestart() {
    cluster.world.runFor(10_000);
    // This one stays, so those behind it go out of turn.
    restore("newest", 9_000);
    restore("report", 1);
    cluster.enqueueBacklog("an-earlier-job-that-takes-the-log-past-the-result-", 1_200);
    cluster.world.runFor(5_000);
    cluster.host(3).crash();
    restore("report", 2);
    IntStream.range(10, 610).forEach(i -> restore(recordOf("other" + i, i, 60_000)));
    cluster.world.runFor(70_000);
    assertThat(resultOf("report")).isEmpty();
    for (int node : List.of(1, 2)) {
      cluster.host(node).crash();
      cluster.host(node).start();
      cluster.world.runFor(5_000);
    }

    cluster.host(3).start();
    cluster.lead(3);

    assertThat(resultOf("report")).isEmpty();
    assertThat(resultOf("newest")).isEqualTo("newest");
  }

  @ParameterizedTest(name = "after a restart: {0}")
  @ValueSource(booleans = {false, true})
  void aMergeShowsNoOlderJobInPlaceOfOneThatWasDropped(boolean restarts) {
    cluster.world.runFor(10_000);
    finish("job", 500, 10_000);
    keepFor(20_000);
    finish("brief", 150, 10_000);
    cluster.world.runFor(40_000);
    assertThat(resultOf("job0")).isEmpty();
    if (restarts) {
      cluster.hosts.forEach(Host::crash);
      cluster.hosts.forEach(Host::start);
      cluster.lead(1);
    }

    restore("job0", 1);

    assertThat(resultOf("job0")).isEmpty();
  }

  private JobView recordOf(String id, long atMillis, long leftMillis) {
    return JobView.finished(
        new JobKey(JobKey.hashOf(id), 0),
        Job.of(ShardUser.job(id, "", 0), 0, 0),
        JobView.State.COMPLETED,
        1,
        atMillis,
        "",
        new JobView.End(
            cluster.host(1).wallMillis() + leftMillis,
            null,
            (id + " ".repeat(10_000)).getBytes(UTF_8)));
  }

  private void restore(String id, long atMillis) {
    restore(recordOf(id, atMillis, HOUR));
  }

  private void restore(JobView record) {
    long[] serial = {++restored};
    cluster.closeFor(ShardUser.BACKUP);
    cluster.ask(
        record.job().id(),
        shard ->
            new ShardRequest.Restore(
                serial[0], shard, 9, serial[0], serial, List.of(record), ShardUser.BACKUP));
    cluster.closeFor(null);
  }

  @Test
  void theyTakeNoRoomFromJobsAndAFullQueueStillKeepsSome() {
    int without = fill(new LogCluster(1, QUOTA_BYTES));
    finish("job", 1_000, 10_000);

    assertThat(fill(cluster)).isGreaterThanOrEqualTo(without * 99 / 100);
    assertThat(cluster.host(1).drive().usedBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
    complete("filler0", 100);
    cluster.world.runFor(10_000);
    assertThat(kept("filler", 1)).hasSize(1);
  }

  @Test
  void aLongKeptRecordOutlastsAFloodOfBriefOnesAndThenAllLeaveTheDisk() {
    for (int round = 0; round < 10; round++) {
      keepFor(600_000);
      finish("long" + round + "-", 1, 10);
      keepFor(5_000);
      finish("brief" + round + "-", 150, 10_000);
      cluster.world.runFor(10_000);
    }

    assertThat(kept("long0-", 1)).hasSize(1);
    cluster.world.runFor(610_000);
    assertThat(statsOn(1)).isEqualTo(new NodeStats.Finished(0, 0, 0));
    assertThat(cluster.host(1).drive().index().rowCount()).isOne();
  }

  @Test
  void jobsFinishOnDisksThatAnotherProgramKeepsFull() {
    cluster.enqueueBacklog("job", 2_000);
    cluster.world.runFor(5_000);
    cluster.hosts.forEach(host -> cluster.keepFull(host.drive()));

    IntStream.range(0, 2_000).forEach(i -> complete("job" + i, 10_000));

    assertThat(cluster.unfinishedOn(1)).isZero();
    assertThat(statsOn(1).dropped()).isPositive();
  }

  @Test
  void aTableThatIsDamagedOnEveryNodeIsMendedFromTheOthersParts() {
    finishAndStore();
    List.of(1, 2, 3).forEach(node -> damageTables(node, 5_000 * node));

    for (int node : List.of(1, 2, 3)) {
      cluster.lead(node);
      assertThat(kept("job", 100)).hasSize(100);
      assertThat(statsOn(node).dropped()).isZero();
    }
  }

  @Test
  void theScrubMendsATableThatNobodyReads() {
    finishAndStore();
    for (int node : List.of(3, 2, 1)) {
      damageTables(node, 5_000);
      cluster.world.runFor(20_000);
    }
    assertThat(kept("job", 100)).hasSize(100);
  }

  @Test
  void aRecordThatIsDamagedEverywhereIsCountedAndShowsNoEarlierOneOfItsId() {
    cluster.enqueue("job4");
    complete("job4", 0);
    finishAndStore();
    List.of(1, 2, 3).forEach(node -> damageTables(node, 4_800));

    // One record of each table is hit.
    List<Integer> kept = kept("job", 100);
    assertThat(kept).hasSizeGreaterThan(90).doesNotContain(4);
    assertThat(statsOn(1).dropped()).isEqualTo(100 - kept.size());
    cluster.host(3).crash();
    cluster.host(3).drive().wipe();
    cluster.host(3).start();
    cluster.lead(3);
    assertThat(kept("job", 100)).isEqualTo(kept);
  }

  @Test
  void aReplicaThatMissedARecordWhichDamageThenRuinedShowsNoEarlierOneOfItsId() {
    cluster.enqueue("job4");
    complete("job4", 0);
    cluster.enqueueBacklog("an-earlier-job-that-takes-the-log-past-the-result-", 1_200);
    cluster.world.runFor(5_000);
    cluster.host(3).crash();
    finishAndStore();
    List.of(1, 2).forEach(node -> damageTables(node, 4_800));
    List<Integer> kept = kept("job", 100);
    assertThat(kept).hasSizeGreaterThan(90).doesNotContain(4);

    cluster.host(3).start();
    cluster.lead(3);

    assertThat(kept("job", 100)).isEqualTo(kept);
  }

  @Test
  void norDoesOneWhoseSourceMeetsTheDamageAfterItHasSentTheEarlierRecord() {
    cluster.host(3).crash();
    finish("report", 1, 0);
    finish("between", 300, 0);
    cluster.enqueueBacklog("an-earlier-job-that-takes-the-log-past-the-result-", 1_200);
    finish("report", 1, 60_000);
    finish("after", 10, 0);
    cluster.enqueueBacklog("a-job-that-takes-the-log-past-the-results-", 1_200);
    cluster.world.runFor(5_000);
    AtomicBoolean isDamaged = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap((_, _, sent) -> {
          if (sent instanceof PageRequest request
              && request.finishedBelow() != null
              && !isDamaged.getAndSet(true)) {
            // Only the second report reaches so far.
            List.of(1, 2).forEach(node -> damageTables(node, 40_000));
          }
          return true;
        });

    cluster.host(3).start();
    cluster.lead(3);

    assertThat(isDamaged).isTrue();
    assertThat(kept("report", 1)).isEmpty();
    assertThat(kept("after", 10)).hasSize(10);
  }

  @Test
  void aMendKeepsThemThoughThePeersStillHaveManyThatHaveExpired() {
    cluster.host(1).crash();
    for (int i = 0; i < 20; i++) {
      keepFor(60_000);
      finish("brief" + i + "-", 6, 0);
      keepFor(HOUR);
      cluster.enqueue("job" + i);
      complete("job" + i, 4_000);
    }
    cluster.enqueueBacklog("a-job-that-takes-the-log-past-the-results-", 1_200);
    cluster.world.runFor(60_000);
    cluster.host(1).start();
    cluster.lead(1);
    cluster.enqueueBacklog("another-job-that-takes-the-log-past-them-", 1_200);
    cluster.world.runFor(5_000);

    damageTables(1, 5_000);
    cluster.world.runFor(20_000);

    assertThat(kept("job", 20)).hasSize(20);
  }

  @Test
  void aNodeThatMeetsDamageWhileItsPeersAreDownMendsItOnceTheyAreBack() {
    finishAndStore();
    List.of(2, 3).forEach(node -> cluster.host(node).crash());
    damageTables(1, 5_000);
    cluster.world.runFor(20_000);

    List.of(2, 3).forEach(node -> cluster.host(node).start());
    cluster.lead(1);

    assertThat(kept("job", 100)).hasSize(100);
    assertThat(statsOn(1).dropped()).isZero();
  }

  @Test
  void aSplitWaitsForTheOnlyWholeCopy() {
    finishAndStore();
    AtomicBoolean answers = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap((from, _, sent) -> answers.get() || from != 3 || !(sent instanceof FinishedFetched));
    List.of(1, 2).forEach(node -> damageTables(node, 5_000));
    cluster.startSplit();
    cluster.world.runFor(20_000);
    IntStream.range(0, 10).forEach(i -> cluster.enqueue("meanwhile" + i));

    answers.set(true);
    cluster.world.runFor(30_000);

    assertThat(cluster.host(1).program().log.finishedSplits()).containsExactly(2);
    assertThat(kept("job", 100)).hasSize(100);
  }

  @ParameterizedTest(name = "down during the split: {0}")
  @ValueSource(booleans = {false, true})
  void aTableIsMendedThoughItsPeersHaveShedAChildsRecords(boolean down) {
    finishAndStore();
    cluster.startSplit();
    if (down) {
      cluster.host(3).crash();
    }
    AtomicBoolean answers = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap((_, _, sent) -> answers.get() || !(sent instanceof FinishedFetched));
    damageTables(3, 5_000);
    damageTables(3, 6_000);
    damageTables(3, 7_000);
    cluster.world.runFor(10_000);
    cluster.finishSplit();
    cluster.world.runFor(10_000);
    answers.set(true);
    if (down) {
      cluster.host(3).start();
    }
    cluster.lead(3);

    assertThat(kept("job", 100)).hasSize(100);
    assertThat(statsOn(3).dropped()).isZero();
  }

  @Test
  void soDoesABackup() {
    finishAndStore();
    AtomicBoolean answers = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap((from, _, sent) -> answers.get() || from != 3 || !(sent instanceof FinishedFetched));
    List.of(1, 2).forEach(node -> damageTables(node, 5_000));
    cluster.world.afterMillis(20_000, () -> answers.set(true));

    List<ShardReply.Page> pages = backUp();

    assertThat(pages.stream().mapToInt(page -> page.jobs().size()).sum()).isEqualTo(100);
    assertThat(leftOutOf(pages)).isZero();
  }

  @Test
  void aBackupSaysHowManyNoReplicaCanSupply() {
    finishAndStore();
    List.of(1, 2, 3).forEach(node -> damageTables(node, 5_000));

    List<ShardReply.Page> pages = backUp();

    int copied = pages.stream().mapToInt(page -> page.jobs().size()).sum();
    assertThat(leftOutOf(pages)).isEqualTo(100 - copied).isPositive();
  }

  private List<ShardReply.Page> backUp() {
    var all = new Selection("", "", 0, Long.MAX_VALUE, List.of());
    List<ShardReply.Page> pages = new ArrayList<>();
    do {
      byte[] cursor = pages.isEmpty() ? new byte[0] : pages.getLast().cursor();
      var step =
          new ShardRequest.Sweep(
              1, 1, Operation.EXPORT_FINISHED, all, false, 100, cursor, Long.MAX_VALUE);
      pages.add((ShardReply.Page) cluster.ask("", _ -> step));
    } while (pages.getLast().cursor().length > 0);
    return pages;
  }

  private static int leftOutOf(List<ShardReply.Page> pages) {
    return pages.stream().mapToInt(page -> Objects.requireNonNullElse(page.skipped(), 0)).sum();
  }

  @Test
  void aMendGoesOnPastAPeerThatDroppedThemAndHasRestarted() {
    finishAndStore();
    dropAllOn(2);
    List.of(2, 3).forEach(node -> cluster.host(node).crash());
    cluster.host(2).start();
    damageTables(1, 5_000);
    cluster.world.runFor(20_000);

    cluster.host(3).start();
    cluster.lead(1);
    cluster.world.runFor(20_000);

    assertThat(kept("job", 100)).hasSize(100);
  }

  @Test
  void ifEveryPeerHasTheLossIsCountedAndShowsNoEarlierRecord() {
    cluster.enqueue("job4");
    complete("job4", 0);
    finishAndStore();
    for (int node : List.of(2, 3)) {
      dropAllOn(node);
      cluster.host(node).crash();
      cluster.host(node).start();
      cluster.world.runFor(3_000);
    }
    damageTables(1, 4_800);

    List<Integer> kept = kept("job", 100);
    assertThat(kept).hasSizeGreaterThan(90).doesNotContain(4);
    assertThat(statsOn(1).dropped()).isEqualTo(100 - kept.size());
  }

  @Test
  void thoseThatComeBackAfterAFailoverAreTheLastOfTheirIdsAndWithinTheirTime() {
    finishAndStore();
    dropAllOn(1);
    cluster.lead(1);
    assertThat(kept("job", 100)).isEmpty();
    keepFor(0);
    finish("job", 10, 0);

    cluster.lead(2);

    assertThat(kept("job", 100)).isEqualTo(IntStream.range(10, 100).boxed().toList());
    cluster.world.runFor(HOUR);
    assertThat(kept("job", 100)).isEmpty();
  }

  @Test
  void theOldestGoFirstWhateverTheirQueue() {
    Policy keeps = Policy.EMPTY.withKeepFinished(HOUR);
    cluster.setPolicies(Map.of(new TypeName("q", "*"), keeps, new TypeName("quiet", "*"), keeps));
    cluster.enqueue(new NewJob("lone", "quiet", "type", 0, 0, Map.of(), new byte[1]));
    complete("lone", 0);
    assertThat(resultOf("lone")).isEqualTo("lone");

    finish("job", 600, 10_000);
    cluster.world.runFor(10_000);

    assertThat(resultOf("lone")).isEmpty();
    assertThat(kept("job", 600)).contains(599);
  }

  /** Another program fills the disk for a while. */
  private void dropAllOn(int node) {
    Drive drive = cluster.host(node).drive();
    drive.setCapacityBytes(drive.usedBytes());
    cluster.world.runFor(5_000);
    drive.setCapacityBytes(Long.MAX_VALUE / 2);
    cluster.world.runFor(5_000);
    assertThat(statsOn(node).records()).isZero();
  }

  private void finishAndStore() {
    finish("job", 100, 1_000);
    cluster.enqueueBacklog("a-job-that-takes-the-log-past-the-results-", 1_200);
    cluster.world.runFor(5_000);
  }

  private void damageTables(int node, int position) {
    Keys keys = new Keys(1);
    cluster
        .host(node)
        .drive()
        .index()
        .damageBlobs(keys.of(Keys.FINISHED_BLOB), keys.after(Keys.FINISHED_BLOB), position);
  }

  private static int fill(LogCluster target) {
    byte[] payload = new byte[10_000];
    int saved = 0;
    while (target.enqueue(new NewJob("filler" + saved, "q", "type", 0, 0, Map.of(), payload))
        == EnqueueResult.Status.SAVED) {
      saved++;
    }
    return saved;
  }

  private void keepFor(long millis) {
    cluster.setPolicies(Map.of(new TypeName("q", "*"), Policy.EMPTY.withKeepFinished(millis)));
  }

  private void finish(String prefix, int count, int resultBytes) {
    for (int i = 0; i < count; i++) {
      cluster.enqueue(prefix + i);
      complete(prefix + i, resultBytes);
    }
  }

  private void complete(String id, int resultBytes) {
    var lease =
        new LeaseToken(cluster.lookUp(id).getFirst().key(), 1, 1, 1, 0, null, null, cluster.mark());
    Outcome done =
        Outcome.of(lease, Outcome.Action.COMPLETE)
            .withResult((id + " ".repeat(resultBytes)).getBytes(UTF_8));
    cluster.ask(id, shard -> new ShardRequest.Settle(1, shard, false, List.of(done)));
  }

  /** The numbers of those that a look-up shows with their own results. */
  private List<Integer> kept(String prefix, int count) {
    return IntStream.range(0, count)
        .filter(i -> (prefix + i).equals(resultOf(prefix + i)))
        .boxed()
        .toList();
  }

  private String resultOf(String id) {
    var page =
        (ShardReply.Page)
            cluster.ask(
                id, shard -> new ShardRequest.Lookup(1, shard, List.of(), id, true, true, null));
    return page.jobs().stream()
        .map(view -> Objects.requireNonNull(Objects.requireNonNull(view.end()).result()))
        .map(bytes -> new String(bytes, UTF_8).strip())
        .findAny()
        .orElse("");
  }

  private NodeStats.Finished statsOn(int node) {
    return NodeStats.Finished.sum(cluster.host(node).program().log.replicas().stream());
  }
}
