package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ways in which a lack of room could stop a cluster, and those in which it still does. */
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
  void itDoesIfThatReplicaOnlyHadToTakeTheJobsInFlight() {
    cluster.world.runFor(1_000);
    cluster.host(3).drive().setCapacityBytes(cluster.host(3).drive().usedBytes());
    cluster.enqueueBacklog("a", 300);
    cluster.world.runFor(2_000);
    cluster.host(2).crash();
    for (int i = 0; i < 100; i++) {
      var job = new NewJob("b" + i, "q", "t", 0, 0, Map.of(), new byte[5_000]);
      cluster
          .host(1)
          .connect(_ -> {})
          .send(new ShardRequest.Enqueue(1, 1, 100 + i, 1, new long[] {1}, List.of(job)));
    }
    cluster.world.runFor(5_000);
    for (int i = 0; i < 300; i++) {
      cancelPromptly(cluster, "a" + i);
    }
  }

  @Test
  void alsoIfTheThirdAnswersButGetsNoEntries() {
    cluster.world.runFor(1_000);
    cluster.host(3).drive().setCapacityBytes(cluster.host(3).drive().usedBytes());
    cluster.enqueueBacklog("a", 300);
    cluster
        .world
        .network()
        .tap((_, to, message) -> to != 2 || message.traffic() != Message.Traffic.REPLICATION);

    sendAtOnce(cluster, 100, 1);
    cluster.world.runFor(5_000);

    IntStream.range(0, 300).forEach(i -> cancelPromptly(cluster, "a" + i));
  }

  @ParameterizedTest(name = "{1} requests of {2} jobs to a leader with a quota of {0}")
  @CsvSource({"4000000, 1, 50", "40000000, 100, 1"})
  void aNewLeaderCommitsItsTailThroughAShrunkenLog(long leadersQuotaBytes, int requests, int jobs) {
    cluster.quotaBytes = leadersQuotaBytes;
    cluster.host(1).crash();
    cluster.host(1).start();
    cluster.lead(1);
    cluster.host(3).drive().setCapacityBytes(cluster.host(3).drive().usedBytes());
    cluster.enqueue("a");
    cluster.world.runFor(1_000);
    cluster.host(2).crash();
    cluster.world.network().cut(1, 3);

    sendAtOnce(cluster, requests, jobs);
    cluster.world.runFor(5_000);
    cluster.world.network().heal();

    cluster.cancel("a");
  }

  private static void sendAtOnce(LogCluster cluster, int requests, int jobsEach) {
    long[] serials = LongStream.rangeClosed(1, jobsEach).toArray();
    for (int i = 0; i < requests; i++) {
      String prefix = "b" + i + "-";
      List<NewJob> jobs =
          Arrays.stream(serials)
              .mapToObj(
                  serial -> new NewJob(prefix + serial, "q", "t", 0, 0, Map.of(), new byte[5_000]))
              .toList();
      cluster
          .host(1)
          .connect(_ -> {})
          .send(new ShardRequest.Enqueue(1, 1, 100 + i, 1, serials, jobs));
    }
  }

  @Test
  void aBacklogOfSmallSpillsDrainsThoughTheInodesRunOut() {
    LogCluster lone = new LogCluster(1, 12_000_000, List.of(1));
    lone.startSplit();
    lone.world.runFor(5_000);
    Drive drive = lone.host(1).drive();
    drive.setFilesMax(drive.fileSizes().size() + 20);
    int saved = 0;
    for (; lone.enqueue("a" + saved) == EnqueueResult.Status.SAVED; saved++) {
      lone.enqueue(new NewJob("brief", "q", "t", 0, 0, Map.of(), new byte[5_000]));
      lone.cancel("brief");
    }

    // Each takes an entry of the log, as a renewal would, and frees no file.
    IntStream.range(0, 1_000).forEach(_ -> lone.lookUp("a0"));
    IntStream.range(0, saved).boxed().toList().reversed().forEach(i -> lone.cancel("a" + i));
    assertThat(lone.unfinishedOn(1)).isZero();
  }

  private static void cancelPromptly(LogCluster cluster, String id) {
    List<Message> replies = new ArrayList<>();
    cluster.host(1).connect(replies::add).send(new ShardRequest.Cancel(1, 1, "q", id));
    assertThat(cluster.world.runUntil(() -> !replies.isEmpty(), 20_000))
        .as("%s is cancelled", id)
        .isTrue();
  }

  @Test
  void aNodeGrowsNoFurtherPastALoweredQuota() {
    cluster.enqueueAtOnce("a", 2_500);
    cluster.world.runFor(200);
    cluster.host(2).crash();
    long bytes = cluster.host(2).drive().usedBytes();
    cluster.quotaBytes = QUOTA_BYTES / 2;
    cluster.host(2).start();
    assertThat(cluster.host(2).drive().usedBytes()).isLessThanOrEqualTo(bytes);
    for (int i = 0; i < 500; i++) {
      cluster.cancel("a" + i);
      assertThat(cluster.host(2).drive().usedBytes()).isLessThanOrEqualTo(bytes);
    }
  }

  @Test
  void norWithALogFullOfJobs() {
    assertThat(growthPastALoweredQuota(Long.MAX_VALUE)).isZero();
  }

  /** As above 16 GB, where both quotas give the largest log. */
  @Test
  @ExpectedToFail(value = "smaller-quota-stops-draining", withExceptions = AssertionError.class)
  void norIfThatLogKeepsItsSize() {
    assertThat(growthPastALoweredQuota(LogTier.walBytesFor(QUOTA_BYTES))).isZero();
  }

  private static long growthPastALoweredQuota(long walBytesMax) {
    LogCluster lone = new LogCluster(1, QUOTA_BYTES, List.of(1));
    lone.host(1).crash();
    lone.walBytesMax = walBytesMax;
    lone.memoryBytes = 16_000_000;
    lone.quotaBytes = 4 * QUOTA_BYTES;
    lone.host(1).start();
    lone.enqueueAtOnce("a", 6_000);
    lone.host(1).crash();
    Drive drive = lone.host(1).drive();
    long heldBytes = drive.usedBytes();
    assertThat(heldBytes).isGreaterThan(QUOTA_BYTES);
    lone.quotaBytes = QUOTA_BYTES;
    lone.host(1).start();
    long growthBytes = 0;
    for (int i = 0; i < 800; i++) {
      lone.cancel("a" + 3 * i);
      growthBytes = Math.max(growthBytes, drive.usedBytes() - heldBytes);
    }
    return growthBytes;
  }

  @Test
  @ExpectedToFail(value = "full-disk-fills-memory", withExceptions = AssertionError.class)
  void aLeaderWhoseMemoryFailuresHaveFilledStillTakesCancels() {
    LogCluster lone = new LogCluster(1, 96_000_000, List.of(1));
    lone.enqueueBacklog("a", 3_000);
    lone.world.runFor(5_000);
    lone.host(1).drive().setCapacityBytes(0);
    for (int first = 0; first < 3_000; first += 100) {
      lone.failAtOnce(
          IntStream.range(first, first + 100).mapToObj(i -> "a" + i).toList(), "e".repeat(2_000));
      cancelPromptly(lone, "a" + first);
    }
  }
}
