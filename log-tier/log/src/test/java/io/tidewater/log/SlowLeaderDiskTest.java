package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowLeaderDiskTest {
  private static final long QUOTA_BYTES = 24_000_000;
  private static final String PREFIX = "a-job-of-three-kilobytes-";

  private static LogCluster ledByNodeOne(long seed) {
    LogCluster cluster = new LogCluster(seed, QUOTA_BYTES);
    cluster.lead(1);
    cluster.enqueue("first");
    return cluster;
  }

  @Test
  void anEnqueueDoesNotWaitForTheLeadersOwnDisk() {
    LogCluster cluster = ledByNodeOne(1);
    cluster.host(1).drive().setLatencyMicros(20_000_000);
    long start = cluster.world.nowMillis();
    assertThat(cluster.enqueue("a")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(cluster.enqueue("a")).isEqualTo(EnqueueResult.Status.DUPLICATE);
    assertThat(cluster.world.nowMillis() - start).isLessThan(50);
  }

  @Test
  void theOnlySurvivorsJobsStillWaitOnceTheRiskIsAccepted() {
    assertThat(firstJobAfterOnlyTheLeaderSurvives(300)).isEqualTo(JobView.State.WAITING);
  }

  @Test
  @ExpectedToFail(value = "lagging-survivor-is-salvaged", withExceptions = AssertionError.class)
  void soTheyDoThoughItsDiskLagged() {
    // The crash must follow a checkpoint that is ahead of the log, and not every lag gives one.
    assertThat(List.of(20_000, 50_000, 100_000, 200_000))
        .map(SlowLeaderDiskTest::firstJobAfterOnlyTheLeaderSurvives)
        .containsOnly(JobView.State.WAITING);
  }

  private static JobView.State firstJobAfterOnlyTheLeaderSurvives(int diskMicros) {
    LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
    cluster.lead(1);
    cluster.enqueue("first");
    cluster.world.runFor(1_000);
    cluster.host(1).drive().setLatencyMicros(diskMicros);
    cluster.enqueueAtOnce(PREFIX, 1_500);
    cluster.world.runFor(500);
    return firstJobAfterTheOtherDisksAreLost(cluster);
  }

  @Test
  void theyStillWaitIfACheckpointFellDueWhileItsLogWasStalled() {
    LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
    cluster.enqueue("first");
    cluster.enqueueBacklog(PREFIX, 1_000);
    cluster.world.runFor(5_000);
    cluster.cancel(PREFIX + 0);
    cluster.host(1).drive().setLatencyMicros(200_000_000);
    cluster.enqueue("last");
    cluster.host(1).drive().setLatencyMicros(300);
    cluster.world.runFor(4_000);
    assertThat(firstJobAfterTheOtherDisksAreLost(cluster)).isEqualTo(JobView.State.WAITING);
  }

  private static JobView.State firstJobAfterTheOtherDisksAreLost(LogCluster cluster) {
    cluster.hosts.forEach(Host::crash);
    cluster.host(1).drive().setLatencyMicros(300);
    cluster.hosts.subList(1, 3).forEach(host -> host.drive().wipe());
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
    cluster.world.runFor(20_000);
    return cluster.lookUp("first").getFirst().state();
  }

  /** The log is so small that it fills, and checkpoints must go on ahead of it. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aLeaderThatRunsAheadOfItsDiskEndsWithAWholeCopyOfItsOwn(long seed) {
    LogCluster cluster = ledByNodeOne(seed);
    cluster.world.network().tap((_, _, message) -> !(message instanceof LogMessage.Fetch));
    cluster.host(1).drive().setLatencyMicros(5_000 * seed);
    cluster.enqueueAtOnce(PREFIX, 1_500);
    if (seed % 2 == 0) {
      cluster.hosts.forEach(Host::powerLoss);
      cluster.hosts.forEach(Host::start);
    }
    cluster.host(1).drive().setLatencyMicros(300);
    cluster.lead(1);
    for (int i = 0; i < 1_500; i++) {
      assertThat(cluster.lookUp(PREFIX + i).getFirst().job().payload())
          .isEqualTo(LogCluster.payloadOf(PREFIX + i));
    }
    assertThat(cluster.host(1).program().log.replicas()).allMatch(each -> each.trouble().isEmpty());
  }
}
