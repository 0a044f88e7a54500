package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.SubscribedWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dispatcher's lease on starting jobs prevents, and what it may cost. */
class StartLeaseTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private int dispatcher;
  private int standby;

  @BeforeEach
  void settle() {
    cluster.world.runFor(3_000);
    List<Integer> ranked = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1);
    dispatcher = ranked.get(0);
    standby = ranked.get(1);
  }

  @ParameterizedTest(name = "it led the shard: {0}")
  @ValueSource(booleans = {false, true})
  void aDispatcherBehindResetsStartsNoJobThatTheStandbyHasLeased(boolean leads) {
    buffer(idLedByDispatcher(leads, 0));
    var worker = new SubscribedWorker(cluster, dispatcher);
    others().forEach(node -> cluster.world.network().reset(dispatcher, node));

    LeaseToken lease = poll(standby, 8_000).getFirst().lease();

    assertThat(worker.take()).isEmpty();
    assertThat(poll(dispatcher, 0)).isEmpty();
    assertThat(cluster.tellDispatcher(new Outcome(lease, Action.EXTEND, "", 60_000)))
        .isEqualTo(Outcome.Status.OK);
  }

  @ParameterizedTest(name = "it led the shard: {0}")
  @ValueSource(booleans = {false, true})
  void aKilledDispatchersJobMovesInAboutASecond(boolean leads) {
    buffer(idLedByDispatcher(leads, 0));
    long killedAtMillis = cluster.world.nowMillis();
    cluster.host(dispatcher).crash();

    assertThat(poll(standby, 8_000)).hasSize(1);
    assertThat(cluster.world.nowMillis() - killedAtMillis).isLessThan(leads ? 1_100 : 900);
  }

  @ParameterizedTest(name = "it led the shard: {0}")
  @ValueSource(booleans = {false, true})
  void aNewJobDoesNotWaitForThat(boolean leads) {
    buffer(idLedByDispatcher(leads, 0));
    String fresh = idLedByDispatcher(leads, 1);
    long killedAtMillis = cluster.world.nowMillis();
    cluster.host(dispatcher).crash();
    assertThat(poll(standby, 300)).isEmpty();
    cluster.enqueue(fresh);

    assertThat(poll(standby, 8_000)).extracting(got -> got.job().id()).containsExactly(fresh);
    assertThat(cluster.world.nowMillis() - killedAtMillis).isLessThan(500);
  }

  @Test
  void norDoesOneThatIsTheFirstToNeedTheStandby() {
    cluster.enqueue(idLedByDispatcher(true, 0));
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Action.COMPLETE));
    String fresh = idLedByDispatcher(true, 1);
    long killedAtMillis = cluster.world.nowMillis();
    cluster.host(dispatcher).crash();
    assertThat(poll(standby, 300)).isEmpty();
    cluster.enqueue(fresh);

    assertThat(poll(standby, 8_000)).extracting(got -> got.job().id()).containsExactly(fresh);
    assertThat(cluster.world.nowMillis() - killedAtMillis).isLessThan(500);
  }

  @Test
  void aJobThatWaitsAtAnIdleDispatcherCostsNoCommitAndStartsAtOnce() {
    buffer(idLedByDispatcher(false, 0));
    cluster.world.runFor(3_000);
    long syncs = logSyncs();
    cluster.world.runFor(5_000);

    assertThat(logSyncs()).isEqualTo(syncs);
    assertThat(poll(dispatcher, 0)).hasSize(1);
  }

  @Test
  void jobsStartWhileEveryCommitIsStalled() {
    buffer(idLedByDispatcher(false, 0));
    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(60_000_000));
    String id = idLedByDispatcher(false, 1);
    List<Message> replies = new ArrayList<>();
    cluster
        .host(shardOf(id).preferredLeader())
        .connect(replies::add)
        .send(new ShardRequest.Cancel(1, shardOf(id).id(), SmallCluster.QUEUE, id));
    cluster.world.runFor(1_500);

    assertThat(replies).isEmpty();
    assertThat(poll(dispatcher, 0)).hasSize(1);
  }

  @Test
  void aDispatcherThatHearsItsShardTooLateLosesItsQueueButNotItsRunningJob() {
    cluster.enqueue(idLedByDispatcher(false, 0));
    assertThat(cluster.lease(60_000)).hasSize(1);
    String waiting = idLedByDispatcher(false, 1);
    buffer(waiting);
    for (long lagMillis = 100; lagMillis <= 1_000; lagMillis += 100) {
      for (int node : others()) {
        cluster.world.network().setLagMillis(node, dispatcher, lagMillis);
      }
      cluster.world.runFor(200);
    }

    assertThat(poll(standby, 3_000)).extracting(got -> got.job().id()).containsExactly(waiting);
    assertThat(poll(standby, 3_000)).isEmpty();
  }

  private long logSyncs() {
    return cluster.hosts.stream().mapToLong(host -> host.drive().logSyncs()).sum();
  }

  private List<Integer> others() {
    return IntStream.rangeClosed(1, 3).filter(node -> node != dispatcher).boxed().toList();
  }

  private void buffer(String id) {
    cluster.enqueue(id);
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Action.RELEASE));
    cluster.world.runFor(200);
  }

  /** All that it gives for one answer to {@code leads} are of one shard. */
  private String idLedByDispatcher(boolean leads, int nth) {
    List<String> ids =
        IntStream.range(0, 100)
            .mapToObj(i -> "job" + i)
            .filter(id -> (shardOf(id).preferredLeader() == dispatcher) == leads)
            .toList();
    return ids.stream().filter(id -> shardOf(id).equals(shardOf(ids.getFirst()))).toList().get(nth);
  }

  private ClusterMap.Shard shardOf(String id) {
    return Objects.requireNonNull(cluster.node(standby).topology().shardOf(JobKey.hashOf(id)));
  }

  private List<Delivery> poll(int node, int waitMillis) {
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, waitMillis, 60_000);
    return cluster.ask(node, poll) instanceof WorkerReply.Deliveries got ? got.jobs() : List.of();
  }
}
