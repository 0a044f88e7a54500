package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitCountsTest {
  private static final int JOBS = 30_000;

  private final LogCluster cluster = new LogCluster(1, 256_000_000, List.of(1));

  /** Returns as the map lists the child, which a look-up of one of its jobs waits for. */
  private void split() {
    cluster.enqueueAtOnce("j", JOBS);
    cluster.startSplit();
    cluster.world.await(
        "the child", () -> !cluster.host(1).program().log.finishedSplits().isEmpty(), 600_000);
    cluster.lookUp(
        IntStream.range(0, JOBS)
            .mapToObj(i -> "j" + i)
            .filter(id -> JobKey.hashOf(id) > Long.MAX_VALUE / 2)
            .findFirst()
            .orElseThrow());
  }

  @Test
  void eachJobIsCountedOnceAsASplitEnds() {
    split();

    assertThat(cluster.unfinishedOn(1)).isEqualTo(JOBS);
  }

  @Test
  void totalsThatThenWaitForAHungDiskSaySo() {
    split();
    LogTier log = cluster.host(1).program().log;
    cluster.host(1).drive().setLatencyMicros(3_000_000);
    cluster.world.runFor(2_000);
    assertThat(log.replicas()).anyMatch(replica -> replica.countsLag() != null);

    cluster.host(1).drive().setLatencyMicros(100);
    cluster.world.runFor(60_000);
    assertThat(log.replicas()).allMatch(replica -> replica.countsLag() == null);
  }

  @Test
  void theySaySoUntilTheyLeaveOutAJobThatEndedJustBeforeItHung() {
    split();
    cluster.cancel(
        IntStream.range(0, JOBS)
            .mapToObj(i -> "j" + i)
            .filter(id -> JobKey.hashOf(id) < Long.MAX_VALUE / 2)
            .findFirst()
            .orElseThrow());
    cluster.host(1).drive().setLatencyMicros(3_000_000);
    cluster.world.runFor(2_000);
    LogTier log = cluster.host(1).program().log;

    for (int step = 0; step < 600; step++) {
      if (step == 100) {
        cluster.host(1).drive().setLatencyMicros(100);
      }
      if (log.replicas().stream().allMatch(replica -> replica.countsLag() == null)) {
        assertThat(cluster.unfinishedOn(1)).as("at step %d", step).isEqualTo(JOBS - 1);
      }
      cluster.world.runFor(100);
    }
    assertThat(log.replicas()).allMatch(replica -> replica.countsLag() == null);
  }

  @Test
  void soIsEachSalvagedDeadLetter() {
    ShardUser source = new ShardUser();
    source.cluster.enqueueAtOnce("j", 60);
    List<JobView> jobs =
        source.sweep(Operation.EXPORT, ShardUser.ALL).stream()
            .map(job -> JobViews.inDoubt(job, Host.EPOCH_MILLIS))
            .toList();
    ShardUser user = new ShardUser(new LogCluster(1, 64_000_000));
    user.enqueue("once the shard is open", "");
    jobs.subList(0, 40).forEach(user::salvage);
    user.cluster.enqueueBacklog("push", 3_000);
    jobs.subList(40, 60).forEach(user::salvage);
    LogTier log = user.cluster.host(1).program().log;
    assertThat(log.replicas().getFirst().salvagedCount()).isEqualTo(60);

    user.cluster.startSplit();
    user.cluster.world.await("the child", () -> !log.finishedSplits().isEmpty(), 60_000);

    assertThat(log.replicas().stream().mapToLong(NodeStats.Replica::dead).sum()).isEqualTo(60);
    assertThat(log.replicas().stream().mapToLong(NodeStats.Replica::salvagedCount).sum())
        .isEqualTo(60);
  }

  @Test
  void eachJobIsCountedOnceSoonAfter() {
    split();
    cluster.world.runFor(5_000);

    assertThat(cluster.unfinishedOn(1)).isEqualTo(JOBS);
  }
}
