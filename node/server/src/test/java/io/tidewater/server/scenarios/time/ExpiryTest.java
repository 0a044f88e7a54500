package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lease that costs no attempt leaves a job's deadline where it was. */
class ExpiryTest {
  private static final long EXPIRY_MILLIS = 10_000;
  private static final long LONG_LEASE_MILLIS = 60_000;

  private final SmallCluster cluster = new SmallCluster(1);
  private long deadline;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatIsReleasedAfterItsDeadlineNeverStarts(boolean restarts) {
    enqueue(1);
    LeaseToken lease = leaseOne();
    if (restarts) {
      cluster.world.runFor(2_000);
      cluster.hosts.forEach(Host::crash);
      cluster.hosts.forEach(Host::start);
      cluster.awaitReady();
    }
    runUntil(deadline + 100);
    assertThat(cluster.tellShard(Outcome.of(lease, Action.RELEASE))).isEqualTo(Outcome.Status.OK);

    assertAllExpired(1);
  }

  @Test
  void aJobThatIsReleasedInTimeRunsAgainUntilItsFirstDeadline() {
    enqueue(1);
    for (int i = 0; i < 3; i++) {
      LeaseToken lease = leaseOne();
      cluster.world.runFor(2_500);
      cluster.tellDispatcher(Outcome.of(lease, Action.RELEASE));
    }
    runUntil(deadline + 100);

    assertAllExpired(1);
  }

  /** After two losses they are suspects, which wait apart from other jobs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void jobsWhoseLeasesWereLostTogetherKeepTheirDeadline(int losses) {
    enqueue(2);
    for (int i = 0; i < losses; i++) {
      assertThat(cluster.lease(List.of(), 2, 4_200)).hasSize(2);
      cluster.world.runFor(4_500);
    }
    runUntil(deadline + 100);

    assertAllExpired(2);
  }

  /** Such a job starts only once its lease is on record, which a failover can put off. */
  @Test
  void aLimitedJobWhoseLeaseComesToBeRecordedTooLateNeverStarts() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    enqueue(1);
    runUntil(deadline - 400);
    LeaseToken lease = leaseOne();
    runUntil(deadline + 300);

    assertThat(cluster.tellShard(Outcome.of(lease, Action.EXTEND))).isNotEqualTo(Outcome.Status.OK);
    assertAllExpired(1);
  }

  @ParameterizedTest(name = "its dispatcher is lost: {0}")
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseDeliveryWasHeldUp(boolean restarts) {
    enqueue(1);
    LeaseToken lease = cluster.lease(600_000).getFirst();
    runUntil(deadline + 600);
    if (restarts) {
      cluster.hosts.forEach(Host::crash);
      cluster.hosts.forEach(Host::start);
      cluster.world.runFor(5_000);
    }

    assertThat(cluster.tellShard(new Outcome(lease, Action.EXTEND, "", 600_000, true)))
        .isNotEqualTo(Outcome.Status.OK);
    assertAllExpired(1);
  }

  @Test
  void aJobThatItsWorkerHadBegunRunsAgainThoughItsDeadlineHasPassed() {
    enqueue(2);
    List<LeaseToken> leases = cluster.lease(List.of(), 2, 2_000);
    leases.forEach(
        lease -> cluster.tellDispatcher(new Outcome(lease, Action.EXTEND, "", EXPIRY_MILLIS)));
    runUntil(deadline + 2_000);

    leaseOne();
  }

  @Test
  void soDoesOneThatIsGivenBackAfterARenewalAtItsShard() {
    enqueue(1);
    LeaseToken lease = leaseOne();
    cluster.world.runFor(2_000);
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
    cluster.tellShard(Outcome.of(lease, Action.EXTEND));
    runUntil(deadline + 100);
    cluster.tellShard(Outcome.of(lease, Action.RELEASE));
    cluster.world.runFor(2_000);

    assertThat(leaseOne().attempt()).isEqualTo(1);
  }

  @Test
  void aJobThatGoesBackUnseenExpiresThoughItsStartWasTold() {
    enqueue(1);
    LeaseToken lease = leaseOne();
    cluster.tellDispatcher(Outcome.of(lease, Action.EXTEND));
    cluster.tellDispatcher(Outcome.givingBack(lease));
    runUntil(deadline + 100);

    assertAllExpired(1);
  }

  @Test
  void alsoIfItGoesBackToItsShardAfterARestart() {
    enqueue(1);
    LeaseToken lease = leaseOne();
    cluster.tellDispatcher(Outcome.of(lease, Action.EXTEND));
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    runUntil(deadline + 100);
    assertThat(cluster.tellShard(Outcome.givingBack(lease))).isEqualTo(Outcome.Status.OK);

    assertAllExpired(1);
  }

  @Test
  void butNotIfItWasBegunUnderAnEarlierLease() {
    enqueue(1);
    LeaseToken first = leaseOne();
    cluster.tellDispatcher(Outcome.of(first, Action.EXTEND));
    cluster.tellDispatcher(Outcome.of(first, Action.RELEASE));
    LeaseToken second = leaseOne();
    cluster.tellDispatcher(Outcome.of(second, Action.EXTEND));
    cluster.tellDispatcher(Outcome.givingBack(second));
    runUntil(deadline + 2_000);

    assertThat(leaseOne().attempt()).isEqualTo(1);
  }

  @Test
  void aBegunJobWhoseLeaseRunsOutWithNoDispatcherRunsAgain() {
    enqueue(1);
    cluster.tellDispatcher(new Outcome(leaseOne(), Action.EXTEND, "", EXPIRY_MILLIS));
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    runUntil(deadline + 2_000);

    assertThat(leaseOne().attempt()).isEqualTo(1);
  }

  @Test
  void theExtensionThatRecordsALimitedLeaseIsNoSignOfAStart() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    enqueue(1);
    LeaseToken lease = leaseOne();
    cluster.tellDispatcher(Outcome.of(lease, Action.EXTEND));
    runUntil(deadline + 100);
    cluster.tellDispatcher(Outcome.of(lease, Action.RELEASE));

    assertAllExpired(1);
  }

  @Test
  void norIsARepeatOfIt() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    enqueue(1);
    LeaseToken lease = leaseOne();
    var recording = new Outcome(lease, Action.EXTEND, "", Outcome.BY_POLICY, true);
    cluster.tellDispatcher(recording);
    cluster.tellDispatcher(recording);
    cluster.host(lease.dispatcher()).crash();
    assertThat(cluster.tellShard(recording, true)).isEqualTo(Outcome.Status.OK);
    runUntil(deadline + 100);
    cluster.tellShard(Outcome.of(lease, Action.RELEASE));

    assertAllExpired(1);
  }

  @Test
  void aNewerPayloadExpiresThoughTheOlderWasBegun() {
    enqueue(1);
    LeaseToken lease = leaseOne();
    cluster.tellDispatcher(Outcome.of(lease, Action.EXTEND));
    cluster.enqueue(
        new NewJob(
            "job-0", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1], 0, 0, true, null));
    cluster.tellDispatcher(Outcome.of(lease, Action.EXTEND));
    runUntil(deadline + 1_000);
    cluster.tellDispatcher(Outcome.of(lease, Action.COMPLETE));

    assertAllExpired(1);
  }

  /** Its worker was not told to renew the lease as it began, so only the delivery shows that. */
  @ParameterizedTest(name = "it has run for {0} ms, is lost: {1}, before the expiry is set: {2}")
  @CsvSource({"0,false,true", "0,false,false", "2000,false,true", "0,true,false", "0,true,true"})
  void aJobThatWasHandedOutWithNoExpiryRunsAgainThoughOneIsSet(
      long runMillis, boolean isLost, boolean endsFirst) {
    IntStream.range(0, 2).forEach(i -> cluster.enqueue("job-" + i));
    List<LeaseToken> leases = cluster.lease(List.of(), 2, 4_000);
    assertThat(leases).hasSize(2);
    cluster.world.runFor(runMillis);
    Runnable setExpiry = () -> new Rules(cluster).setPolicy("a", Policy.EMPTY.withExpiry(1L));
    if (!endsFirst) {
      setExpiry.run();
    }
    if (!isLost) {
      leases.forEach(lease -> cluster.tellDispatcher(Outcome.of(lease, Action.RELEASE)));
    }
    cluster.world.runFor(6_000);
    setExpiry.run();

    assertThat(leaseOne().attempt()).isEqualTo(1);
  }

  @Test
  void butNotOneThatItsClientGaveBackUnseen() {
    cluster.enqueue("job-0");
    cluster.tellDispatcher(
        new Outcome(leaseOne(), Action.RELEASE, "", Outcome.BY_POLICY, /* precedesStart= */ true));
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withExpiry(1L));

    assertAllExpired(1);
  }

  @Test
  void norALimitedOneThatWentBackUnseenOnceItsLeaseWasRecorded() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    cluster.enqueue("job-0");
    LeaseToken lease = leaseOne();
    cluster.tellDispatcher(new Outcome(lease, Action.EXTEND, "", Outcome.BY_POLICY, true));
    cluster.tellDispatcher(Outcome.givingBack(lease));
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withExpiry(1L));

    assertAllExpired(1);
  }

  @Test
  void aSnoozeStartsTheClockAgain() {
    enqueue(1);
    LeaseToken lease = leaseOne();
    runUntil(deadline + 100);
    cluster.tellDispatcher(new Outcome(lease, Action.RELEASE, "", 1_000));
    cluster.world.runFor(EXPIRY_MILLIS - 1_000);

    assertThat(leaseOne().attempt()).isEqualTo(1);
  }

  private void enqueue(int jobs) {
    var policy = Policy.EMPTY;
    var change =
        new ControlRequest.ChangePolicy(
            1,
            new TypeName(SmallCluster.QUEUE, "a"),
            new PolicyChange(policy.withExpiry(EXPIRY_MILLIS), List.of()));
    IntStream.rangeClosed(1, 3).forEach(node -> cluster.ask(node, change));
    cluster.world.runFor(1_000);
    IntStream.range(0, jobs).forEach(i -> cluster.enqueue("job-" + i));
    deadline = cluster.world.nowMillis() + EXPIRY_MILLIS;
  }

  private LeaseToken leaseOne() {
    List<LeaseToken> leases = cluster.lease(LONG_LEASE_MILLIS);
    assertThat(leases).hasSize(1);
    return leases.getFirst();
  }

  private void runUntil(long millis) {
    cluster.world.runFor(millis - cluster.world.nowMillis());
  }

  private void assertAllExpired(int jobs) {
    assertThat(cluster.lease(LONG_LEASE_MILLIS)).isEmpty();
    for (int i = 0; i < jobs; i++) {
      assertThat(cluster.lookUp("job-" + i))
          .singleElement()
          .returns(JobView.State.DEAD, JobView::state)
          .returns("expired", JobView::lastError);
    }
  }
}
