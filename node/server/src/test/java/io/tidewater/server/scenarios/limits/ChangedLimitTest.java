package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits that are set, lifted and lowered while jobs run. */
final class ChangedLimitTest {
  private static final Policy ONE_AT_A_TIME = Policy.EMPTY.withConcurrency(1);

  /** Node 4 is the only dispatcher, and leads no shard. */
  private final SmallCluster cluster =
      new SmallCluster(
          1,
          3,
          machine ->
              HostedNode.in("", 400 << 20, machine.self() < 4, machine.self() == 4, machine));

  private final Rules rules = new Rules(cluster);

  @BeforeEach
  void theDispatcherJoins() {
    cluster.start(4);
    cluster.world.runFor(10_000);
  }

  @Test
  void aRateThatIsLoweredDuringAFailoverGoesOnAtOnce() {
    Topology topology = cluster.node(1).topology();
    var home = Objects.requireNonNull(topology.shardOf(JobKey.hashOf(SmallCluster.QUEUE)));
    rules.setPolicy("a", Policy.EMPTY.withRate(5_000.0));
    cluster.enqueue("first");
    start();
    cluster.host(home.preferredLeader()).crash();
    boolean[] succeeded = {false};
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          succeeded[0] |=
              message instanceof LimitMessage.PermitsGranted granted && !granted.counting();
          return true;
        });
    int dispatcher = topology.dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, 3_000, 0);
    cluster.enqueue("second");
    cluster.host(dispatcher).connect(_ -> {}).send(poll);
    cluster.world.await("the next issuer answers", () -> succeeded[0], 3_000);
    rules.setPolicy("a", Policy.EMPTY.withRate(2.0));
    cluster.enqueue("third");

    assertThat(cluster.lease(0)).hasSize(1);
  }

  @Test
  void aRateThatJoinsAConcurrencyWaitsForNoEarlierIssuer() {
    rules.setPolicy("a", ONE_AT_A_TIME);
    cluster.enqueue("first");
    cluster.tellDispatcher(Outcome.of(start(20_000), Outcome.Action.COMPLETE));
    // This makes the issuer count again, and so meet the horizon that it raised itself.
    rules.setPolicy("b", ONE_AT_A_TIME);
    cluster.world.runFor(3_000);
    rules.setPolicy("a", ONE_AT_A_TIME.withRate(1.0));
    cluster.enqueue("second");

    long before = cluster.world.nowMillis();
    assertThat(cluster.lease(0)).hasSize(1);
    assertThat(cluster.world.nowMillis() - before).isLessThan(500);
  }

  @Test
  void aConcurrencyThatIsSetAgainCountsTheJobsThatStartedMeanwhile() {
    rules.setPolicy("a", ONE_AT_A_TIME);
    cluster.enqueue("first");
    cluster.tellDispatcher(Outcome.of(start(), Outcome.Action.COMPLETE));
    cluster.world.runFor(3_000);
    var lift = new PolicyChange(Policy.EMPTY, List.of(PolicyChange.Field.CONCURRENCY));
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, "a"), lift));
    cluster.world.runFor(1_000);
    cluster.enqueue("running");
    LeaseToken running = start();
    cluster.host(running.dispatcher()).crash();
    cluster.host(running.dispatcher()).start();
    cluster.world.runFor(5_000);
    rules.setPolicy("a", ONE_AT_A_TIME);

    assertNextWaitsFor(running);
  }

  @ParameterizedTest(name = "purged: {0}")
  @ValueSource(booleans = {false, true})
  void aFirstConcurrencyCountsAJobThatWasRemovedWhileItRan(boolean purged) {
    cluster.enqueue("running");
    LeaseToken running = start();
    if (purged) {
      cluster.purgeShardOf("running");
    } else {
      cluster.cancel(SmallCluster.QUEUE, "running");
    }
    rules.setPolicy("a", ONE_AT_A_TIME);

    assertNextWaitsFor(running);
  }

  @Test
  void aConcurrencyThatIsSetAgainCountsAJobThatWasCancelledMeanwhile() {
    assertNextWaitsFor(cancelWhileLiftedUnseen(500));
  }

  @Test
  void soDoesOneThatIsSetAgainAtOnce() {
    assertNextWaitsFor(cancelWhileLiftedUnseen(20));
  }

  @Test
  void aFirstConcurrencyCountsARunWhoseJobWasCompletedByALostLease() {
    assertNextWaitsFor(completeByLostLease(1_500));
  }

  @Test
  void itDoesSoInThatRunsFirstSecondToo() {
    assertNextWaitsFor(completeByLostLease(0));
  }

  @Test
  void aRunThatItsOwnWorkerCompletesAtTheShardLeavesNoSlotFilled() {
    cluster.enqueue("done");
    cluster.tellShard(Outcome.of(cluster.lease(60_000).getFirst(), Outcome.Action.COMPLETE));
    rules.setPolicy("a", ONE_AT_A_TIME);
    cluster.enqueue("next");

    assertThat(cluster.lease(0)).hasSize(1);
  }

  @Test
  void aLeaseThatANewCountVoidsUsesNoStart() {
    rules.setPolicy("a", ONE_AT_A_TIME.withRate(1.0));
    cluster.enqueue("job");
    LeaseToken voided = cluster.lease(60_000).getFirst();
    var other = new TypeName(SmallCluster.QUEUE, "b");
    var recounts =
        new ControlRequest.ChangePolicy(1, other, new PolicyChange(ONE_AT_A_TIME, List.of()));
    cluster.hosts.forEach(host -> cluster.ask(host.id(), recounts));
    cluster.world.runFor(300);
    assertThat(cluster.tellDispatcher(Outcome.of(voided, Outcome.Action.EXTEND)))
        .isNotEqualTo(Outcome.Status.OK);
    long before = cluster.world.nowMillis();

    assertThat(cluster.lease(0)).hasSize(1);
    assertThat(cluster.world.nowMillis() - before).isLessThan(300);
  }

  /** No request reaches the issuer while the limit is lifted. */
  private LeaseToken cancelWhileLiftedUnseen(long thenWaitMillis) {
    rules.setPolicy("a", ONE_AT_A_TIME);
    cluster.enqueue("first");
    cluster.tellDispatcher(Outcome.of(start(), Outcome.Action.COMPLETE));
    boolean[] lifted = {true};
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(lifted[0] && message instanceof LimitMessage.PermitsWanted));
    changeAtOnce(new PolicyChange(Policy.EMPTY, List.of(PolicyChange.Field.CONCURRENCY)), false);
    cluster.enqueue("running");
    LeaseToken running = cluster.lease(60_000).getFirst();
    cluster.cancel(SmallCluster.QUEUE, "running");
    cluster.world.runFor(thenWaitMillis);
    changeAtOnce(new PolicyChange(ONE_AT_A_TIME, List.of()), true);
    lifted[0] = false;
    cluster.world.runFor(1_000);
    return running;
  }

  private void changeAtOnce(PolicyChange change, boolean limits) {
    var request = new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, "a"), change);
    cluster.hosts.forEach(host -> cluster.ask(host.id(), request));
    cluster.world.await(
        "every node has the change",
        () ->
            cluster.hosts.stream()
                .map(host -> cluster.node(host.id()).topology())
                .allMatch(known -> known.hasConcurrencyLimit(SmallCluster.QUEUE, "a") == limits),
        3_000);
  }

  /** The job's first lease is lost with its dispatcher, unrecorded. Returns its second. */
  private LeaseToken completeByLostLease(long afterMillis) {
    cluster.enqueue("running");
    LeaseToken lost = cluster.lease(60_000).getFirst();
    cluster.host(lost.dispatcher()).crash();
    cluster.host(lost.dispatcher()).start();
    cluster.world.runFor(5_000);
    LeaseToken running = cluster.lease(60_000).getFirst();
    cluster.world.runFor(afterMillis);
    cluster.tellShard(Outcome.of(lost, Outcome.Action.COMPLETE));
    cluster.world.runFor(20);
    rules.setPolicy("a", ONE_AT_A_TIME);
    return running;
  }

  private void assertNextWaitsFor(LeaseToken running) {
    cluster.enqueue("next");
    assertThat(cluster.lease(0)).isEmpty();
    cluster.tellShard(Outcome.of(running, Outcome.Action.COMPLETE));
    assertThat(cluster.lease(0)).hasSize(1);
  }

  private LeaseToken start() {
    return start(60_000);
  }

  private LeaseToken start(long leaseMillis) {
    LeaseToken lease = cluster.lease(leaseMillis).getFirst();
    assertThat(cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.EXTEND)))
        .isEqualTo(Outcome.Status.OK);
    return lease;
  }
}
