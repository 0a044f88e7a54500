package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow rate charges only the starts that its jobs have made. */
final class UnusedStartTest {
  private static final Policy HOURLY = Policy.EMPTY.withRate(1 / 3_600.0);

  private final SmallCluster cluster = new SmallCluster(1);
  private final Rules rules = new Rules(cluster);

  @Test
  void theNextJobStartsThoughTheQueueHasBeenIdle() {
    anHourlyJobWaitsForASlotAndIsCancelled();
    cluster.world.runFor(90_000);
    cluster.enqueue("second", "report", 1);
    assertThat(startWithin(10_000)).hasSize(1);
  }

  @Test
  void andThoughTheNodesHaveRestarted() {
    anHourlyJobWaitsForASlotAndIsCancelled();
    restart();
    cluster.enqueue("second", "report", 1);
    assertThat(startWithin(20_000)).hasSize(1);
  }

  @Test
  void aJobThatStillWaitedAtTheRestartStartsOnceAndNoOtherFollows() {
    LeaseToken running = anHourlyJobWaitsForASlot();
    cluster.enqueue("second", "report", 1);
    restart();
    cluster.tellShard(Outcome.of(running, Outcome.Action.COMPLETE));
    List<LeaseToken> started = startWithin(20_000);
    assertThat(started).hasSize(1);

    cluster.tellDispatcher(Outcome.of(started.getFirst(), Outcome.Action.COMPLETE));
    assertThat(startWithin(5_000)).isEmpty();
    restart();
    assertThat(startWithin(20_000)).isEmpty();
  }

  @ParameterizedTest(name = "restart: {0}")
  @ValueSource(booleans = {false, true})
  void aJobThatIsGivenBackUnstartedUsesNoStart(boolean restarts) {
    rules.setPolicy("report", HOURLY);
    cluster.enqueue("first", "report", 1);
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.world.runFor(500);
    cluster.cancel(SmallCluster.QUEUE, "first");
    cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.RELEASE));
    cluster.world.runFor(90_000);
    if (restarts) {
      restart();
    }
    cluster.enqueue("second", "report", 1);
    assertThat(startWithin(20_000)).hasSize(1);
  }

  @Test
  void norDoesOneThatWasOnRecordTooLateForItsPoll() {
    rules.setPolicy("report", HOURLY);
    cluster.enqueue("first", "report", 1);
    LeaseToken lease = startWithin(10_000).getFirst();
    cluster.world.runFor(2_000);
    cluster.tellDispatcher(new Outcome(lease, Outcome.Action.RELEASE, "", Outcome.BY_POLICY, true));
    assertThat(startWithin(10_000)).hasSize(1);
  }

  @Test
  void norDoesOneWhoseRecordACutLinkHeldUp() {
    aCutLinkKeepsAnHourlyJobsLeaseOffTheRecord();
    assertThat(startWithin(20_000)).hasSize(1);
  }

  @Test
  void aJobThatIsReleasedAfterItsStartHasUsedIt() {
    rules.setPolicy("report", HOURLY);
    cluster.enqueue("first", "report", 1);

    cluster.tellDispatcher(Outcome.of(startWithin(10_000).getFirst(), Outcome.Action.RELEASE));

    assertThat(startWithin(10_000)).isEmpty();
  }

  @Test
  void soHasOneWhoseLeaseRanOutWhileItWasBeingRecorded() {
    rules.setPolicy("report", HOURLY);
    cluster.enqueue("first0", "report", 1);
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.world.runFor(100);
    Host<?> leader =
        cluster.host(
            Objects.requireNonNull(cluster.node(1).topology().shardOf(lease.key().hash()))
                .preferredLeader());
    var check = new Outcome(lease, Outcome.Action.EXTEND, "", 10, true);
    List<Message> replies = new ArrayList<>();

    leader.pause();
    cluster
        .host(lease.dispatcher())
        .connect(replies::add)
        .send(new WorkerRequest.Report(1, List.of(check)));
    cluster.world.runFor(100);
    leader.resume();
    cluster.world.await("the check is answered", () -> !replies.isEmpty(), 10_000);

    assertThat(((WorkerReply.Settled) replies.getFirst()).results())
        .containsExactly(Outcome.Status.OK);
    cluster.enqueue("second", "report", 1);
    assertThat(startWithin(10_000)).isEmpty();
  }

  @Test
  void aShardAllowsNoStartThatTheDispatcherWouldTakeForUnused() {
    rules.setPolicy("report", HOURLY);
    cluster.enqueue("first0", "report", 1);
    LeaseToken lease = cluster.lease(60_000).getFirst();
    int leader =
        Objects.requireNonNull(cluster.node(1).topology().shardOf(lease.key().hash()))
            .preferredLeader();
    var network = cluster.world.network();
    network.tap((_, _, message) -> {
      if (message instanceof RelayMessage.Feed feed && !feed.verdicts().isEmpty()) {
        network.cut(leader, lease.dispatcher());
        return false;
      }
      return true;
    });

    assertThat(cluster.tellDispatcher(recording(lease))).isEqualTo(Outcome.Status.UNKNOWN);
    assertThat(cluster.tellShard(recording(lease))).isEqualTo(Outcome.Status.UNKNOWN);
  }

  @Test
  void thatJobStartsOnceTheRateIsRaised() {
    aCutLinkKeepsAnHourlyJobsLeaseOffTheRecord();
    rules.setPolicy("report", Policy.EMPTY.withRate(0.5));
    assertThat(startWithin(20_000)).hasSize(1);
  }

  private void aCutLinkKeepsAnHourlyJobsLeaseOffTheRecord() {
    rules.setPolicy("report", HOURLY);
    cluster.enqueue("first0", "report", 1);
    LeaseToken lease = cluster.lease(60_000).getFirst();
    int leader =
        Objects.requireNonNull(cluster.node(1).topology().shardOf(lease.key().hash()))
            .preferredLeader();
    assertThat(leader).isNotEqualTo(lease.dispatcher());
    cluster.world.network().cut(leader, lease.dispatcher());
    assertThat(cluster.tellDispatcher(recording(lease))).isEqualTo(Outcome.Status.UNKNOWN);
    assertThat(cluster.tellShard(recording(lease))).isEqualTo(Outcome.Status.STALE);
    cluster.world.runFor(6_000);
    cluster.world.network().heal();
    cluster.world.runFor(40_000);
  }

  @Test
  void aJobStartsThoughLoggingItsStartTakesOverASecond() {
    rules.setPolicy("report", HOURLY);
    long[] heldUntil = {0};
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (!(message instanceof LimitMessage.StartsLogged logged)
              || logged.last().getFirst().claim() == 0) {
            return true;
          }
          long now = cluster.world.nowMillis();
          heldUntil[0] = heldUntil[0] == 0 ? now + 1_200 : heldUntil[0];
          return now >= heldUntil[0];
        });
    cluster.enqueue("first", "report", 1);
    assertThat(cluster.tellDispatcher(recording(cluster.lease(60_000).getFirst())))
        .isEqualTo(Outcome.Status.OK);
  }

  @Test
  void noJobStartsUntilItsStartIsLoggedAndTheNextIssuerKnowsThatNoneDid() {
    rules.setPolicy("report", HOURLY);
    boolean[] losesAnswers = {true};
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(losesAnswers[0]
                && message instanceof LimitMessage.StartsLogged logged
                && logged.last().getFirst().claim() != 0));
    cluster.enqueue("first", "report", 1);
    assertThat(startWithin(5_000)).isEmpty();

    Topology topology = cluster.node(1).topology();
    int issuer =
        Objects.requireNonNull(topology.shardOf(JobKey.hashOf(SmallCluster.QUEUE)))
            .preferredLeader();
    assertThat(issuer).isNotEqualTo(topology.dispatchersOf(SmallCluster.QUEUE, 1).getFirst());
    cluster.host(issuer).crash();
    losesAnswers[0] = false;
    assertThat(startWithin(20_000)).hasSize(1);
  }

  @Test
  void aRestartHoldsBackOnlyThoseOfManyTypesThatHaveStartedAJob() {
    int types = 600;
    rules.setPolicy(TypeName.ANY, HOURLY);
    for (int type = 0; type < types; type++) {
      cluster.enqueue("first" + type, "type" + type, 1);
    }
    for (int left = types; left > 0; ) {
      List<LeaseToken> leases = cluster.lease(List.of(), types, 60_000);
      assertThat(leases).isNotEmpty();
      assertThat(report(leases, UnusedStartTest::recording)).containsOnly(Outcome.Status.OK);
      report(leases, lease -> Outcome.of(lease, Outcome.Action.COMPLETE));
      left -= leases.size();
    }
    restart();
    for (int type = 0; type < types; type++) {
      cluster.enqueue("second" + type, "type" + type, 1);
    }
    cluster.enqueue("new", "new", 1);

    assertThat(startWithin(20_000))
        .map(any -> any.key().hash())
        .containsExactly(JobKey.hashOf("new"));
    assertThat(startWithin(5_000)).isEmpty();
  }

  private List<Outcome.Status> report(
      List<LeaseToken> leases, Function<LeaseToken, Outcome> outcome) {
    var report = new WorkerRequest.Report(1, leases.stream().map(outcome).toList());
    return ((WorkerReply.Settled) cluster.ask(leases.getFirst().dispatcher(), report)).results();
  }

  private void anHourlyJobWaitsForASlotAndIsCancelled() {
    LeaseToken running = anHourlyJobWaitsForASlot();
    cluster.cancel(SmallCluster.QUEUE, "first");
    cluster.tellDispatcher(Outcome.of(running, Outcome.Action.COMPLETE));
  }

  /** Returns the lease that has the slot. */
  private LeaseToken anHourlyJobWaitsForASlot() {
    rules.putLimit("db", new Limit(0, 1));
    rules.setPolicy("import", Policy.EMPTY.withLimit("db"));
    rules.setPolicy("report", HOURLY.withLimit("db"));
    cluster.enqueue("import", "import", 1);
    LeaseToken running = startWithin(10_000).getFirst();
    cluster.enqueue("first", "report", 1);
    assertThat(startWithin(3_000)).isEmpty();
    return running;
  }

  private void restart() {
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
  }

  /** As a worker does, it starts a job only once its lease is on record. */
  private List<LeaseToken> startWithin(long millis) {
    long endMillis = cluster.world.nowMillis() + millis;
    List<LeaseToken> leases = List.of();
    while (leases.isEmpty() && cluster.world.nowMillis() < endMillis) {
      leases =
          cluster.lease(60_000).stream()
              .filter(lease -> cluster.tellDispatcher(recording(lease)) == Outcome.Status.OK)
              .toList();
    }
    return leases;
  }

  private static Outcome recording(LeaseToken lease) {
    return new Outcome(lease, Outcome.Action.EXTEND, "", 60_000, true);
  }
}
