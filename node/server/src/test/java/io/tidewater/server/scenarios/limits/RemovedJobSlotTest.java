package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A running job is removed, and its type gets a concurrency only afterwards. */
final class RemovedJobSlotTest {
  private static final long HOUR = 3_600_000;

  @Test
  void aJobThatIsPurgedInItsFirstSecondKeepsItsSlot() {
    SmallCluster cluster = runningAJob();
    cluster.purgeShardOf("running");

    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  @Test
  void soDoesOneThatIsCancelled() {
    SmallCluster cluster = runningAJob();
    cluster.cancel(SmallCluster.QUEUE, "running");

    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  @Test
  void soDoesOneWhoseLeaseIsOnRecord() {
    SmallCluster cluster = runningAJob();
    cluster.world.runFor(1_500);
    cluster.purgeShardOf("running");

    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  @Test
  void soDoesOneWhoseLeaderDiesBeforeItsDispatcherAnswers() {
    SmallCluster cluster = cluster();
    LeaseToken lease = runAJobAwayFromItsLeader(cluster);
    ClusterMap.Shard shard = shardOf(cluster, lease);
    var leader = cluster.host(shard.replicas().getFirst());
    cluster.host(lease.dispatcher()).pause();
    leader.connect(_ -> {}).send(SmallCluster.purgeOf(shard.id(), shard.lastHash()));
    cluster.world.runFor(50);
    leader.crash();
    cluster.host(lease.dispatcher()).resume();
    leader.start();
    cluster.awaitReady();
    cluster.world.runFor(2_000);

    assertThat(cluster.tellShard(Outcome.of(lease, Action.EXTEND))).isEqualTo(Outcome.Status.STALE);
    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  @Test
  void theSlotIsFreeOnceItsRunIsReported() {
    SmallCluster cluster = cluster();
    cluster.enqueue("running");
    LeaseToken lease = cluster.lease(HOUR).getFirst();
    cluster.purgeShardOf("running");
    cluster.world.runFor(100);
    cluster.tellShard(Outcome.of(lease, Action.COMPLETE));

    assertThat(startsUnderALimitOfOne(cluster)).hasSize(1);
  }

  private static SmallCluster runningAJob() {
    SmallCluster cluster = cluster();
    cluster.enqueue("running");
    assertThat(cluster.lease(HOUR)).hasSize(1);
    return cluster;
  }

  private static LeaseToken runAJobAwayFromItsLeader(SmallCluster cluster) {
    for (int i = 0; i < 20; i++) {
      cluster.enqueue("running " + i);
      LeaseToken lease = cluster.lease(HOUR).getFirst();
      if (lease.dispatcher() != shardOf(cluster, lease).replicas().getFirst()) {
        return lease;
      }
      cluster.tellDispatcher(Outcome.of(lease, Action.COMPLETE));
    }
    throw new AssertionError("every job was dispatched by its leader");
  }

  private static ClusterMap.Shard shardOf(SmallCluster cluster, LeaseToken lease) {
    return Objects.requireNonNull(cluster.node(1).topology().shardOf(lease.key().hash()));
  }

  private static SmallCluster cluster() {
    return new SmallCluster(1, 3, machine -> HostedNode.in("", 400 << 20, machine));
  }

  /** A limited job starts once its lease has been extended. */
  private static List<LeaseToken> startsUnderALimitOfOne(SmallCluster cluster) {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    cluster.enqueue("next");
    return cluster.lease(HOUR).stream()
        .filter(
            next -> cluster.tellDispatcher(Outcome.of(next, Action.EXTEND)) == Outcome.Status.OK)
        .toList();
  }
}
