package io.tidewater.server.scenarios.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.SubscribedWorker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job that waits at a dispatcher is removed at its shard, or gets another payload. */
class RemovedJobTest {
  enum Removal {
    CANCEL,
    PURGE,
    LATE_COMPLETION,
    REPLACEMENT
  }

  private final SmallCluster cluster = new SmallCluster(1);
  private int dispatcher;
  private SubscribedWorker worker;

  @BeforeEach
  void settle() {
    cluster.world.runFor(3_000);
    dispatcher = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    worker = new SubscribedWorker(cluster, dispatcher);
  }

  @ParameterizedTest(name = "{0}, with the shard's leader cut off too: {1}")
  @CsvSource({
    "CANCEL,false",
    "CANCEL,true",
    "PURGE,false",
    "PURGE,true",
    "LATE_COMPLETION,false",
    "LATE_COMPLETION,true",
    "REPLACEMENT,false",
    "REPLACEMENT,true"
  })
  void aDispatcherThatIsCutOffDoesNotStartItOnceThatIsConfirmed(Removal removal, boolean leads) {
    String id = idLedByDispatcher(leads);
    Request request = bufferAndPrepare(removal, id);
    List<Integer> others = cutOffDispatcher();
    Message reply = cluster.ask(others.getFirst(), request);
    for (int tries = 1; reply instanceof Refusal; tries++) {
      assertThat(tries).isLessThanOrEqualTo(100);
      cluster.world.runFor(20);
      reply = cluster.ask(others.get(tries % 2), request);
    }

    assertTookEffect(reply);
    assertNoJobAt(dispatcher);
  }

  /** The control: a cut alone does not empty a poll, until the dispatcher gives up on the shard. */
  @ParameterizedTest(name = "with the shard's leader cut off too: {0}")
  @ValueSource(booleans = {false, true})
  void itDoesStartOneThatNobodyHasRemoved(boolean leads) {
    String id = idLedByDispatcher(leads);
    cluster.enqueue(id);
    releaseIntoBuffer(id);
    cutOffDispatcher();
    cluster.world.runFor(100);

    assertThat(poll(dispatcher)).extracting(got -> got.job().id()).containsExactly(id);
  }

  @ParameterizedTest
  @EnumSource(names = {"LATE_COMPLETION", "REPLACEMENT"})
  void norOnceARepeatIsConfirmed(Removal removal) {
    String id = idLedByDispatcher(false);
    Request request = bufferAndPrepare(removal, id);
    int leader = shardOf(id).preferredLeader();
    cutOffDispatcher();
    cluster.host(leader).connect(_ -> {}).send(request);
    cluster.world.runFor(20);

    assertTookEffect(cluster.ask(leader, request));
    assertNoJobAt(dispatcher);
  }

  @ParameterizedTest(name = "a new payload: {0}")
  @ValueSource(booleans = {false, true})
  void norOnceALaterRequestHasFoundItGone(boolean enqueues) {
    String id = idLedByDispatcher(false);
    Request cancel = bufferAndPrepare(Removal.CANCEL, id);
    int leader = shardOf(id).preferredLeader();
    cutOffDispatcher();
    cluster.host(leader).connect(_ -> {}).send(cancel);
    cluster.world.runFor(20);
    var lookUp =
        new ShardRequest.Lookup(1, shardOf(id).id(), List.of(SmallCluster.QUEUE), id, false);

    assertThat(cluster.ask(leader, enqueues ? delayedReplacementOf(id) : lookUp))
        .isNotInstanceOf(Refusal.class);
    assertNoJobAt(dispatcher);
  }

  @Test
  void norDoesOneThatHearsItsShardFourSecondsLate() {
    assertThat(pollAfterPurgeBehindLag(4_000)).isEmpty();
  }

  @Test
  void norOneThatHearsItOnlyALittleLate() {
    assertThat(pollAfterPurgeBehindLag(50)).isEmpty();
  }

  /** The lag grows gradually, so the dispatcher never meets a silence. */
  private List<Delivery> pollAfterPurgeBehindLag(long lagMillisMax) {
    String id = idLedByDispatcher(false);
    Request purge = bufferAndPrepare(Removal.PURGE, id);
    long sinceMillis = cluster.world.nowMillis();
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          boolean lags = to == dispatcher && from != to;
          if (lags) {
            cluster.world.afterMillis(
                Math.min((cluster.world.nowMillis() - sinceMillis) / 2, lagMillisMax),
                () -> cluster.host(to).execute(node -> node.receive(from, message)));
          }
          return !lags;
        });
    cluster.world.runFor(8_000);
    silenceDispatcher();

    assertTookEffect(cluster.ask(shardOf(id).preferredLeader(), purge));
    return poll(dispatcher);
  }

  /** Leaves the removal committed and unanswered. */
  private void removeBehindCut(Removal removal, String id) {
    Request request = bufferAndPrepare(removal, id);
    cutOffDispatcher();
    tellLeaderOf(id, request);
  }

  private void tellLeaderOf(String id, Request request) {
    cluster.host(shardOf(id).preferredLeader()).connect(_ -> {}).send(request);
    cluster.world.runFor(20);
  }

  private static NewJob delayed(String id) {
    return new NewJob(id, SmallCluster.QUEUE, "a", 3_600_000, 0, Map.of(), new byte[1]);
  }

  private Request enqueueOf(NewJob job) {
    return new ShardRequest.Enqueue(1, shardOf(job.id()).id(), 78, 1, new long[] {1}, List.of(job));
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "PURGE"})
  void norOnceAPlainEnqueueHasTakenItsId(Removal removal) {
    String id = idLedByDispatcher(false);
    removeBehindCut(removal, id);

    assertThat(cluster.ask(shardOf(id).preferredLeader(), enqueueOf(delayed(id))))
        .isNotInstanceOf(Refusal.class);
    assertNoJobAt(dispatcher);
  }

  @Test
  void norOnceALookUpHasShownTheJobThatTookItsId() {
    String id = idLedByDispatcher(false);
    removeBehindCut(Removal.CANCEL, id);
    tellLeaderOf(id, enqueueOf(delayed(id)));

    assertThat(cluster.lookUp(id))
        .extracting(JobView::state)
        .containsExactly(JobView.State.DELAYED);
    assertNoJobAt(dispatcher);
  }

  @Test
  void norOnceTheNextLeaderHasGivenItsIdAway() {
    growToFiveNodes();
    String id = idIn(shard -> !shard.replicas().contains(dispatcher));
    Request cancel = bufferAndPrepare(Removal.CANCEL, id);
    cluster.hosts.forEach(host -> cluster.world.network().cut(host.id(), dispatcher));
    tellLeaderOf(id, cancel);
    cluster.host(shardOf(id).preferredLeader()).crash();

    assertThat(cluster.enqueue(delayed(id))).isEqualTo(EnqueueResult.Status.SAVED);
    assertNoJobAt(dispatcher);
  }

  @Test
  void theEnqueueOfAnotherIdDoesNotWaitForThat() {
    String id = idLedByDispatcher(false);
    removeBehindCut(Removal.CANCEL, id);
    String other =
        IntStream.range(0, 100)
            .mapToObj(i -> "other" + i)
            .filter(each -> shardOf(each).equals(shardOf(id)))
            .findFirst()
            .orElseThrow();
    long askedMillis = cluster.world.nowMillis();

    assertThat(cluster.ask(shardOf(id).preferredLeader(), enqueueOf(delayed(other))))
        .isNotInstanceOf(Refusal.class);
    assertThat(cluster.world.nowMillis() - askedMillis).isLessThan(100);
  }

  @ParameterizedTest(name = "{0}, told to the shard: {1}")
  @CsvSource({
    "FAIL_PERMANENTLY,false",
    "FAIL_PERMANENTLY,true",
    "FAIL,false",
    "RELEASE,false",
    "RELEASE,true"
  })
  void norOnceTheStandbysRunHasPutItOff(Outcome.Action action, boolean atShard) {
    var outcome = new Outcome(leaseAtStandby(), action, "", 3_600_000);

    Outcome.Status first = atShard ? cluster.tellShard(outcome) : cluster.tellDispatcher(outcome);
    assertThat(first == Outcome.Status.UNKNOWN ? cluster.tellShard(outcome, true) : first)
        .isEqualTo(Outcome.Status.OK);
    assertNoJobAt(dispatcher);
  }

  @Test
  void norOnceAnUnrecordedLeaseOfALostDispatcherIsConfirmedAsComplete() {
    String id = idLedByDispatcher(false);
    cluster.enqueue(id);
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.host(dispatcher).crash();
    cluster.host(dispatcher).start();
    cluster.awaitReady();
    cluster.world.runFor(5_000);
    releaseIntoBuffer(id);
    cutOffDispatcher();

    assertTookEffect(cluster.ask(shardOf(id).preferredLeader(), completionOf(id, lease)));
    assertNoJobAt(dispatcher);
  }

  @Test
  void norOnceTheRunThatTheStandbyGaveItIsConfirmedAsComplete() {
    LeaseToken lease = leaseAtStandby();

    assertThat(cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.COMPLETE)))
        .isEqualTo(Outcome.Status.OK);
    assertNoJobAt(dispatcher);
  }

  @Test
  void norOnceThatRunIsRecordedAndItsShardConfirmsIt() {
    LeaseToken lease = leaseAtStandby();
    cluster.tellDispatcher(new Outcome(lease, Outcome.Action.EXTEND, "", 60_000));

    assertThat(cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE)))
        .isEqualTo(Outcome.Status.OK);
    assertNoJobAt(dispatcher);
  }

  @Test
  void norIfItsShardLosesItsLeaderJustAfterGivingUpOnTheDispatcher() {
    growToFiveNodes();
    List<Integer> ranked = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1);
    String id =
        idIn(shard ->
            !shard.replicas().contains(dispatcher) && shard.preferredLeader() != ranked.get(1));
    cluster.enqueue(id);
    releaseIntoBuffer(id);
    silenceDispatcher();
    for (int tries = 0;
        cluster.lookUp(id).getFirst().state() == JobView.State.DISPATCHED;
        tries++) {
      assertThat(tries).isLessThan(500);
      cluster.world.runFor(10);
    }
    cluster.hosts.forEach(host -> cluster.world.network().cutOneWay(host.id(), dispatcher));
    cluster.host(shardOf(id).preferredLeader()).crash();

    cluster.cancel(SmallCluster.QUEUE, id);

    assertNoJobAt(dispatcher);
  }

  private void growToFiveNodes() {
    worker.leave();
    IntStream.rangeClosed(4, 5).forEach(cluster::start);
    cluster.world.runFor(27_000);
    settle();
  }

  private void silenceDispatcher() {
    cluster.hosts.forEach(host -> cluster.world.network().cutOneWay(dispatcher, host.id()));
  }

  /** The first dispatcher has the job too. It hears the shard until that gives up on it. */
  private LeaseToken leaseAtStandby() {
    String id = idLedByDispatcher(false);
    cluster.enqueue(id);
    releaseIntoBuffer(id);
    silenceDispatcher();
    int standby = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).get(1);
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, 8_000, 60_000);
    return ((WorkerReply.Deliveries) cluster.ask(standby, poll)).jobs().getFirst().lease();
  }

  @ParameterizedTest
  @EnumSource
  void withNoFaultItIsConfirmedWithoutWaitingForATimeout(Removal removal) {
    String id = idLedByDispatcher(false);
    Request request = bufferAndPrepare(removal, id);
    long askedMillis = cluster.world.nowMillis();

    assertTookEffect(cluster.ask(shardOf(id).preferredLeader(), request));
    assertThat(cluster.world.nowMillis() - askedMillis).isLessThan(100);
  }

  /** Returns the other nodes. */
  private List<Integer> cutOffDispatcher() {
    List<Integer> others =
        IntStream.rangeClosed(1, 3).filter(n -> n != dispatcher).boxed().toList();
    cluster.world.network().partition(List.of(dispatcher), others);
    return others;
  }

  private static void assertTookEffect(Message reply) {
    switch (reply) {
      case WorkerReply.Settled settled ->
          assertThat(settled.results()).containsExactly(Outcome.Status.OK);
      case ShardReply.Enqueued enqueued ->
          assertThat(enqueued.results())
              .containsExactly(EnqueueResult.duplicateOf(SmallCluster.QUEUE, "a"));
      case ShardReply.Page page -> assertThat(page.count()).isOne();
      default -> throw new AssertionError("no success: " + reply);
    }
  }

  private void assertNoJobAt(int node) {
    assertThat(poll(node)).isEmpty();
  }

  private List<Delivery> poll(int node) {
    List<Delivery> started = worker.take();
    if (!started.isEmpty()) {
      return started;
    }
    Message reply =
        cluster.ask(node, new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, 0, 0));
    return reply instanceof WorkerReply.Deliveries got ? got.jobs() : List.of();
  }

  private Request bufferAndPrepare(Removal removal, String id) {
    cluster.enqueue(id);
    LeaseToken lease = releaseIntoBuffer(id);
    return switch (removal) {
      case CANCEL -> new ShardRequest.Cancel(1, shardOf(id).id(), SmallCluster.QUEUE, id);
      case PURGE -> SmallCluster.purgeOf(shardOf(id).id(), shardOf(id).lastHash());
      case LATE_COMPLETION -> completionOf(id, lease);
      case REPLACEMENT -> delayedReplacementOf(id);
    };
  }

  private Request delayedReplacementOf(String id) {
    return enqueueOf(delayed(id).withOptions(0, true));
  }

  private LeaseToken releaseIntoBuffer(String id) {
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.RELEASE));
    cluster.world.runFor(200);
    assertThat(cluster.lookUp(id).getFirst().state()).isEqualTo(JobView.State.DISPATCHED);
    return lease;
  }

  private Request completionOf(String id, LeaseToken lease) {
    return new ShardRequest.Settle(
        1, shardOf(id).id(), false, List.of(Outcome.of(lease, Outcome.Action.COMPLETE)));
  }

  private String idLedByDispatcher(boolean leads) {
    return idIn(shard -> (shard.preferredLeader() == dispatcher) == leads);
  }

  private String idIn(Predicate<ClusterMap.Shard> shards) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "job" + i)
        .filter(id -> shards.test(shardOf(id)))
        .findFirst()
        .orElseThrow();
  }

  private ClusterMap.Shard shardOf(String id) {
    return Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)));
  }
}
