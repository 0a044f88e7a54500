package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job waits at a dispatcher that its shard no longer hears, and so goes to the standby too. */
class WrittenOffDispatcherTest {
  private static final long HOUR_MILLIS = 3_600_000;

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
  void oneThatStillHearsStartsNoJobWhoseLeaseIsRecorded(boolean leads) {
    bufferBehindOneWayCut(leads);

    confirm(leaseAtStandby(), Action.EXTEND);

    assertThat(poll(dispatcher, 0)).isEmpty();
  }

  @Test
  void norDoesOneThatHasJustStoppedHearing() {
    bufferAndMissWriteOff();

    confirm(leaseAtStandby(), Action.EXTEND);

    assertThat(poll(dispatcher, 0)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPLETE", "FAIL", "FAIL_PERMANENTLY", "RELEASE"})
  void anOutcomeThatHoldsTheJobBackWaitsEvenForThatOne(Action action) {
    bufferAndMissWriteOff();

    confirm(leaseAtStandby(), action);

    assertThat(poll(dispatcher, 0)).isEmpty();
  }

  /** A worker sends no other renewal meanwhile, so a wait would cost it a short lease. */
  @Test
  void anExtensionAtTheStandbyDoesNotWaitForADeadOne() {
    buffer(false);
    cluster.host(dispatcher).crash();
    LeaseToken lease = leaseAtStandby();
    long askedMillis = cluster.world.nowMillis();

    confirm(lease, Action.EXTEND);

    assertThat(cluster.world.nowMillis() - askedMillis).isLessThan(100);
  }

  /** The dispatcher's report of the start is at the shard, where it waits for a horizon. */
  @Test
  void aStartThatTheShardHasCalledStaleIsNotRecordedAfterAll() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    String id = idWhoseShardIsLed(/* byDispatcher= */ false);
    cluster.enqueue(id);
    var withholdsHorizon = new AtomicBoolean(true);
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(withholdsHorizon.get() && message instanceof LimitMessage.HorizonGranted));
    LeaseToken lease = cluster.lease(30_000).getFirst();
    var start = new Outcome(lease, Action.EXTEND, "", 30_000, /* precedesStart= */ true);
    cluster.host(dispatcher).connect(_ -> {}).send(new WorkerRequest.Report(1, List.of(start)));
    cluster.world.runFor(20);
    cluster.host(dispatcher).crash();
    assertThat(cluster.tellShard(start)).isEqualTo(Outcome.Status.STALE);

    withholdsHorizon.set(false);
    cluster.world.runFor(2_000);

    assertThat(cluster.tellShard(start)).isEqualTo(Outcome.Status.STALE);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL", "RELEASE"})
  void aJobThatTheShardHasPutOffShowsAsDelayedAtOnce(Action action) {
    String id = idWhoseShardIsLed(/* byDispatcher= */ false);
    cluster.enqueue(id);
    LeaseToken lease = cluster.lease(60_000).getFirst();
    confirm(lease, Action.EXTEND);
    cluster.host(dispatcher).crash();

    assertThat(cluster.tellShard(new Outcome(lease, action, "", HOUR_MILLIS)))
        .isEqualTo(Outcome.Status.OK);

    assertThat(cluster.lookUp(id))
        .extracting(JobView::state)
        .containsExactly(JobView.State.DELAYED);
  }

  private void bufferAndMissWriteOff() {
    bufferBehindOneWayCut(false);
    cluster.world.runFor(900);
    cluster.hosts.forEach(host -> cluster.world.network().cutOneWay(host.id(), dispatcher));
  }

  private void bufferBehindOneWayCut(boolean leads) {
    buffer(leads);
    cluster.hosts.forEach(host -> cluster.world.network().cutOneWay(dispatcher, host.id()));
  }

  private void buffer(boolean leads) {
    cluster.enqueue(idWhoseShardIsLed(leads));
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Action.RELEASE));
    cluster.world.runFor(200);
  }

  private String idWhoseShardIsLed(boolean byDispatcher) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "job" + i)
        .filter(id -> (leaderOf(id) == dispatcher) == byDispatcher)
        .findFirst()
        .orElseThrow();
  }

  private int leaderOf(String id) {
    return Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)))
        .preferredLeader();
  }

  private LeaseToken leaseAtStandby() {
    return poll(standby, 8_000).getFirst().lease();
  }

  private void confirm(LeaseToken lease, Action action) {
    long millis = action == Action.COMPLETE ? Outcome.BY_POLICY : HOUR_MILLIS;
    assertThat(cluster.tellDispatcher(new Outcome(lease, action, "", millis)))
        .isEqualTo(Outcome.Status.OK);
  }

  private List<Delivery> poll(int node, int waitMillis) {
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, waitMillis, 60_000);
    return cluster.ask(node, poll) instanceof WorkerReply.Deliveries got ? got.jobs() : List.of();
  }
}
