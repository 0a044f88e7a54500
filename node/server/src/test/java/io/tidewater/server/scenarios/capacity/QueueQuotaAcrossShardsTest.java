package io.tidewater.server.scenarios.capacity;

import static io.tidewater.protocol.EnqueueResult.Status.QUOTA_EXHAUSTED;
import static io.tidewater.protocol.EnqueueResult.Status.SAVED;
import static io.tidewater.protocol.EnqueueResult.Status.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.quota.QuotaMessage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three nodes with one copy, so that a dead node is a silent shard. */
class QueueQuotaAcrossShardsTest {
  private static final int QUOTA_BYTES = 1_000_000;

  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);
  private final QuotaUser user = new QuotaUser(cluster);
  private final List<Message> sent = new ArrayList<>();

  QueueQuotaAcrossShardsTest() {
    List.of(2, 3).forEach(cluster::start);
    cluster.world.runFor(20_000);
    user.setQuota(QUOTA_BYTES);
    cluster.world.runFor(500);
    cluster.world.network().tap((_, _, each) -> !(each instanceof QuotaMessage) || sent.add(each));
  }

  @Test
  void oneShardCanFillTheWholeQuota() {
    assertThat(fill(on(2), 10_000)).isEqualTo(100);
  }

  @Test
  void aQuotaThatIsLoweredBesideASilentShardStopsNoOther() {
    cluster
        .world
        .network()
        .tap((from, to, each) -> !(each instanceof QuotaMessage) || (from != 3 && to != 3));
    user.setQuota(QUOTA_BYTES / 2);
    user.send(on(2), 100);
    cluster.world.runFor(3_000);
    assertThat(user.answers).containsOnly(SAVED);
  }

  /** One of them is the queue's home. The silent shard has filled as much as it may. */
  @ParameterizedTest(name = "node {0} is silent")
  @ValueSource(ints = {1, 2, 3})
  void whicheverThatIsTheOthersShareWhatIsSurelyFreeThroughTwoCuts(int silent) {
    cluster
        .world
        .network()
        .tap((from, to, each) ->
            !(each instanceof QuotaMessage) || (from != silent && to != silent));
    assertThat(user.enqueue(on(silent), 330_000)).isEqualTo(SAVED);
    for (int quotaBytes : List.of(800_000, 500_000)) {
      user.setQuota(quotaBytes);
      assertThat(user.enqueue(on(silent % 3 + 1), 100)).isEqualTo(SAVED);
    }
    assertThat(user.answers).containsOnly(SAVED);

    for (int i = 0; i < 40; i++) {
      user.send(on(silent).negate(), 10_000);
      cluster.world.runFor(50);
    }
    cluster.world.runFor(3_000);
    assertThat(user.heldBytes()).isBetween(480_000L, 500_000L);
  }

  @ParameterizedTest(name = "only node {0} answers")
  @ValueSource(ints = {1, 2})
  void aSmallCutBesideTwoSilentShardsDoesNotStopTheThird(int heard) {
    checkSmallCutWhereOnlyOneAnswers(heard);
  }

  @Test
  @ExpectedToFail(value = "quota-set-beside-silent-shard", withExceptions = AssertionError.class)
  void norIfThoseAreTheQueuesHomeAndItsDeputy() {
    checkSmallCutWhereOnlyOneAnswers(3);
  }

  private void checkSmallCutWhereOnlyOneAnswers(int heard) {
    cluster
        .world
        .network()
        .tap((from, to, each) -> !(each instanceof QuotaMessage) || (from == heard && to == heard));
    user.setQuota(QUOTA_BYTES * 9 / 10);
    user.send(on(heard), 100);
    cluster.world.runFor(3_000);
    assertThat(user.answers).containsOnly(SAVED);
  }

  /** Nothing then bounds what the silent shard holds. */
  @Test
  @ExpectedToFail(value = "quota-set-beside-silent-shard", withExceptions = AssertionError.class)
  void norDoesAFirstQuota() {
    user.liftQuota();
    cluster.world.runFor(500);
    cluster
        .world
        .network()
        .tap((from, to, each) -> !(each instanceof QuotaMessage) || (from != 3 && to != 3));
    user.setQuota(QUOTA_BYTES);
    user.send(on(2), 100);
    cluster.world.runFor(3_000);
    assertThat(user.answers).containsOnly(SAVED);
  }

  /** To the other shards this looks just like an empty one. */
  @Test
  void norIsItPassedIfTheSilentShardHoldsMore() {
    cluster
        .world
        .network()
        .tap((from, to, each) -> !(each instanceof QuotaMessage) || (from != 3 && to != 3));
    assertThat(user.enqueue(on(3), 20_000)).isEqualTo(SAVED);
    user.setQuota(10_000);
    user.answers.clear();
    user.send(on(2), 100);
    cluster.world.runFor(3_000);
    assertThat(user.answers).doesNotContain(SAVED);
  }

  @Test
  void onlyOneOfManyLargeJobsPassesTheQuota() {
    for (int i = 0; i < 20; i++) {
      user.send(_ -> true, 400_000);
    }
    user.awaitAnswers();

    assertThat(user.heldById).hasSize(3);
    assertThat(user.answers).doesNotContain(UNKNOWN);
  }

  @Test
  void aFloodIsRefusedAndNotHeldUpThoughJobsKeepFinishing() {
    fill(_ -> true, 2_000);
    user.answers.clear();
    for (int millis = 0; millis < 400; millis++) {
      user.cancel(user.heldById.keySet().iterator().next());
      List.of(1, 2, 3).forEach(node -> user.send(on(node), 2_000));
      cluster.world.runFor(1);
    }

    assertThat(user.answers).hasSizeGreaterThan(1_100).containsOnly(SAVED, QUOTA_EXHAUSTED);
  }

  @Test
  void aQuotaThatIsLoweredBelowWhatOneShardHoldsStopsTheOthers() {
    user.enqueue(on(1), 300_000);
    user.setQuota(250_000);

    assertThat(user.enqueue(on(2), 1)).isEqualTo(QUOTA_EXHAUSTED);
  }

  @Test
  void aQueueFarBelowItsQuotaSendsNothingAndNeitherDoesOneThatIsFullAndIdle() {
    for (int i = 0; i < 100; i++) {
      user.enqueue(_ -> true, 2_000);
    }
    drain();
    assertThat(sent).isEmpty();

    fill(_ -> true, 30_000);
    cluster.world.runFor(1_000);
    sent.clear();
    cluster.world.runFor(10_000);
    assertThat(sent).isEmpty();
  }

  @Test
  void statsCallTheQueueFullForAsLongAsItIs() {
    fill(on(2), 30_000);
    cluster.world.runFor(10_000);
    assertThat(cluster.node(1).stats(false).space().fullQueues())
        .containsExactly(SmallCluster.QUEUE);

    user.cancel(user.heldById.keySet().iterator().next());
    cluster.world.runFor(2_000);
    assertThat(cluster.node(1).stats(false).space().fullQueues()).isEmpty();
  }

  @ParameterizedTest(name = "node {0} is dead")
  @ValueSource(ints = {1, 2, 3})
  void besideASilentShardAQueueThatHasDrainedGoesOnUntilTheAnswerIsUnknown(int dead) {
    LongPredicate elsewhere = on(dead % 3 + 1);
    fill(on(dead), 30_000);
    drain();
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.stream().filter(host -> host.id() != dead).forEach(Host::start);
    user.answers.clear();

    for (int i = 0; i < 20; i++) {
      user.enqueue(elsewhere, 10_000);
    }
    assertThat(user.answers).containsOnly(SAVED);

    user.send(elsewhere, 700_000);
    cluster.world.runFor(3_000);
    assertThat(user.answers).containsOnly(SAVED, UNKNOWN);
    assertThat(user.heldById).hasSize(20);

    cluster.host(dead).start();
    user.awaitAnswers();
    assertThat(user.heldById).hasSize(21);
  }

  private LongPredicate on(int node) {
    return hash -> {
      ClusterMap.Shard shard = Objects.requireNonNull(user.topology().shardOf(hash));
      return shard.replicas().contains(node);
    };
  }

  private int fill(LongPredicate hashes, int payloadBytes) {
    while (user.enqueue(hashes, payloadBytes) == SAVED) {
      assertThat(user.heldBytes()).isLessThan(QUOTA_BYTES + payloadBytes + 100);
    }
    return user.heldById.size();
  }

  private void drain() {
    List.copyOf(user.heldById.keySet()).forEach(user::cancel);
    user.awaitAnswers();
    cluster.world.runFor(2_000);
  }
}
