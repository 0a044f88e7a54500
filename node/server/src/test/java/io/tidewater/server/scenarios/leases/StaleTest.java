package io.tidewater.server.scenarios.leases;

import static io.tidewater.protocol.Outcome.Action.EXTEND;
import static io.tidewater.protocol.Outcome.Action.FAIL;
import static io.tidewater.protocol.Outcome.Action.RELEASE;
import static io.tidewater.protocol.Outcome.Status.OK;
import static io.tidewater.protocol.Outcome.Status.STALE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClockSteps;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard tells a worker that cannot reach its dispatcher. */
class StaleTest {
  private final SmallCluster cluster = new SmallCluster(1);

  private LeaseToken leaseOne(long leaseMillis) {
    cluster.enqueue("job");
    return cluster.lease(leaseMillis).getFirst();
  }

  @Test
  void aLeaseThatIsNotYetRecordedCanBeExtended() {
    LeaseToken lease = leaseOne(2_000);
    assertThat(cluster.tellShard(new Outcome(lease, EXTEND, "", 60_000))).isEqualTo(OK);
    assertThat(cluster.lease(2_000)).isEmpty();
    assertThat(cluster.tellDispatcher(Outcome.of(lease, EXTEND))).isEqualTo(OK);
  }

  @Test
  void anotherClustersLeaseCompletesNoJobThatHasItsKey() {
    SmallCluster lost = new SmallCluster(2);
    lost.enqueue("job");
    LeaseToken foreign = lost.lease(60_000).getFirst();
    cluster.enqueue("job");

    assertThat(cluster.tellShard(Outcome.of(foreign, Outcome.Action.COMPLETE))).isEqualTo(STALE);
    assertThat(cluster.lease(60_000)).extracting(LeaseToken::key).containsExactly(foreign.key());
  }

  private static LeaseToken unmarked(LeaseToken lease) {
    return new LeaseToken(lease.key(), lease.attempt(), lease.dispatcher(), lease.leaseId());
  }

  @ParameterizedTest(name = "the job is leased: {0}")
  @ValueSource(booleans = {false, true})
  void norDoesOneFromBeforeLeasesWereMarked(boolean leased) {
    SmallCluster lost = new SmallCluster(2);
    lost.enqueue("job");
    LeaseToken foreign = unmarked(lost.lease(60_000).getFirst());
    cluster.enqueue("job");
    if (leased) {
      cluster.lease(60_000);
    }

    assertThat(cluster.tellShard(Outcome.of(foreign, Outcome.Action.COMPLETE))).isEqualTo(STALE);
    assertThat(cluster.lookUp("job")).extracting(JobView::key).containsExactly(foreign.key());
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(longs = {0, 3_000, 30_000})
  void anUnmarkedLeaseThatItsDispatcherOrTheLogKnowsCompletesItsJob(long millis) {
    LeaseToken lease = leaseOne(20_000);
    if (millis > 0) {
      cluster.world.runFor(millis);
      cluster.host(lease.dispatcher()).crash();
    }

    assertThat(cluster.tellShard(Outcome.of(unmarked(lease), Outcome.Action.COMPLETE)))
        .isEqualTo(OK);
    assertThat(cluster.lookUp("job")).isEmpty();
  }

  @Test
  void aClientThatDropsTheClustersMarkKeepsItsLease() {
    LeaseToken lease = leaseOne(60_000);
    LeaseToken bare = unmarked(lease);
    assertThat(cluster.tellDispatcher(Outcome.of(bare, EXTEND))).isEqualTo(OK);
    assertThat(cluster.tellShard(Outcome.of(bare, RELEASE))).isEqualTo(OK);
  }

  @Test
  void aLeaseThatIsNotYetRecordedCanFail() {
    LeaseToken lease = leaseOne(60_000);
    assertThat(cluster.tellShard(new Outcome(lease, FAIL, "it broke", 0))).isEqualTo(OK);
    assertThat(cluster.lease(60_000).getFirst().attempt()).isEqualTo(2);
  }

  @Test
  void aReleasedLeaseIsStaleAndLeavesTheNextOneAlone() {
    LeaseToken first = leaseOne(60_000);
    assertThat(cluster.tellShard(Outcome.of(first, RELEASE))).isEqualTo(OK);
    LeaseToken second = cluster.lease(60_000).getFirst();
    assertThat(cluster.tellShard(Outcome.of(first, FAIL))).isEqualTo(STALE);
    assertThat(cluster.tellDispatcher(Outcome.of(second, EXTEND))).isEqualTo(OK);
  }

  @Test
  void aResentFailureLeavesTheNextLeaseAlone() {
    var failure = new Outcome(leaseOne(60_000), FAIL, "", 0);
    assertThat(cluster.tellDispatcher(failure)).isEqualTo(OK);
    LeaseToken next = cluster.lease(60_000).getFirst();

    assertThat(cluster.tellShard(failure, true)).isEqualTo(OK);

    assertThat(cluster.lease(60_000)).isEmpty();
    assertThat(cluster.tellDispatcher(Outcome.of(next, EXTEND))).isEqualTo(OK);
  }

  @Test
  void aResentReleaseIsConfirmedThoughTheJobHasSinceFinished() {
    Outcome release = Outcome.of(leaseOne(60_000), RELEASE);
    assertThat(cluster.tellDispatcher(release)).isEqualTo(OK);
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Outcome.Action.COMPLETE));
    assertThat(cluster.tellShard(release, true)).isEqualTo(OK);
    assertThat(cluster.tellShard(release, false)).isEqualTo(STALE);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL", "RELEASE"})
  void aResendIsConfirmedByLaterLeadersAndLives(Outcome.Action action) {
    Outcome ending = new Outcome(leaseOne(60_000), action, "", 0);
    assertThat(cluster.tellDispatcher(ending)).isEqualTo(OK);
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Outcome.Action.COMPLETE));

    for (var host : cluster.hosts) {
      host.crash();
      assertThat(cluster.tellShard(ending, true)).isEqualTo(OK);
      host.start();
      cluster.awaitReady();
      cluster.world.runFor(10_000);
    }
    assertThat(cluster.tellShard(Outcome.of(ending.lease(), Outcome.Action.FAIL_PERMANENTLY), true))
        .isEqualTo(STALE);
  }

  @Test
  void aLeaseIsWholeThoughItsNextJudgesClockIsAhead() {
    cluster.hosts.forEach(host -> host.jumpWallClock(-100));
    LeaseToken lease = leaseOne(5_000);
    long sentMillis = cluster.world.nowMillis();
    assertThat(cluster.tellDispatcher(Outcome.of(lease, EXTEND))).isEqualTo(OK);

    cluster.hosts.forEach(host -> host.jumpWallClock(200));
    cluster.host(lease.dispatcher()).crash();
    cluster.world.runFor(sentMillis + 4_900 - cluster.world.nowMillis());

    assertThat(cluster.tellShard(Outcome.of(lease, EXTEND))).isEqualTo(OK);
  }

  @Test
  void anUnrecordedLeaseIsStaleOnceItsDispatcherIsWrittenOff() {
    LeaseToken lease = leaseOne(60_000);
    cluster.host(lease.dispatcher()).crash();
    assertThat(cluster.tellShard(Outcome.of(lease, EXTEND))).isEqualTo(STALE);
  }

  @Test
  void aLeaseThatEndedStaysStaleWhenClocksGoBack() {
    LeaseToken lease = leaseOne(60_000);
    int survivor = lease.dispatcher() % 3 + 1;
    cluster.world.runFor(1_500);
    cluster.host(lease.dispatcher()).crash();
    cluster.world.runFor(2_000);
    assertThat(cluster.tellShard(Outcome.of(lease, EXTEND))).isEqualTo(OK);
    // With no dispatcher to feed, the relay does not look for leases that have ended.
    cluster.world.network().tap((_, _, message) -> !(message instanceof RelayMessage));
    cluster.world.runFor(2_000);
    cluster.world.runFor(61_000);
    assertThat(cluster.tellShard(Outcome.of(lease, EXTEND))).isEqualTo(STALE);
    long endedByMillis = cluster.node(survivor).timeMillis();
    cluster.hosts.forEach(host -> host.jumpWallClock(-300_000));
    cluster.world.runFor(2_000);
    new Rules(cluster).closeFor(ClockSteps.NAME);
    cluster.ask(survivor, new ControlRequest.AcceptClocks(1, false));
    new Rules(cluster).closeFor(null);
    cluster.world.runFor(60_000);
    assertThat(cluster.node(survivor).timeMillis()).isLessThan(endedByMillis - 100_000);
    assertThat(cluster.tellShard(Outcome.of(lease, EXTEND))).isEqualTo(STALE);
  }
}
