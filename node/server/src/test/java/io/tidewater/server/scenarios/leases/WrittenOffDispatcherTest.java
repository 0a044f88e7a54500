package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Objects;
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
    cluster.enqueue(
        IntStream.range(0, 100)
            .mapToObj(i -> "job" + i)
            .filter(id -> (leaderOf(id) == dispatcher) == leads)
            .findFirst()
            .orElseThrow());
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Action.RELEASE));
    cluster.world.runFor(200);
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
