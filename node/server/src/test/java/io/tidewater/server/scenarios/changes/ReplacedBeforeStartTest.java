package io.tidewater.server.scenarios.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Outcome.Status;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A payload that is replaced while its worker holds it unstarted, as for a bulk call. */
class ReplacedBeforeStartTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  @ExpectedToFail(
      value = "bulk-call-starts-replaced-payload",
      withExceptions = AssertionError.class)
  void itFailsItsCheckAndTheNewOneRunsOnceItIsGivenBack() {
    assertThatOnlyTheNewPayloadStarts();
  }

  @Test
  @ExpectedToFail(
      value = "bulk-call-starts-replaced-payload",
      withExceptions = AssertionError.class)
  void soDoesOneUnderALimit() {
    new Rules(cluster).setPolicy(TypeName.ANY, Policy.EMPTY.withConcurrency(1));
    assertThatOnlyTheNewPayloadStarts();
  }

  private void assertThatOnlyTheNewPayloadStarts() {
    LeaseToken lease = leaseAndReplace();

    assertThat(report(checkOf(lease))).isEqualTo(Status.STALE);

    assertThat(report(Outcome.givingBack(lease))).isEqualTo(Status.OK);
    Delivery next = cluster.deliveries(List.of(), 1, 60_000).getFirst();
    assertThat(next.lease().attempt()).isOne();
    assertThat(next.lease().version()).isNotEqualTo(lease.version());
    assertThat(report(checkOf(next.lease()))).isEqualTo(Status.OK);
  }

  @Test
  void aLateCopyOfACheckLeavesARunningJobItsLease() {
    LeaseToken lease = leaseAndReplace();

    report(checkOf(lease));

    assertThat(report(Outcome.of(lease, Action.EXTEND))).isEqualTo(Status.OK);
    assertThat(cluster.lease(60_000)).isEmpty();
  }

  @Test
  void aCheckAndTheNextRenewalAgreeOnWhetherTheLeaseIsStale() {
    LeaseToken lease = leaseAndReplace();

    Status checked = report(checkOf(lease));

    assertThat(report(Outcome.of(lease, Action.EXTEND))).isEqualTo(checked);
  }

  private LeaseToken leaseAndReplace() {
    var job = new NewJob("doc", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
    cluster.enqueue(job.withOptions(0, true));
    LeaseToken lease = cluster.lease(60_000).getFirst();
    assertThat(report(checkOf(lease))).isEqualTo(Status.OK);
    cluster.enqueue(job.withOptions(0, true));
    return lease;
  }

  private static Outcome checkOf(LeaseToken lease) {
    return new Outcome(lease, Action.EXTEND, "", 60_000, /* precedesStart= */ true);
  }

  /** As a client does. */
  private Status report(Outcome outcome) {
    Status status = cluster.tellDispatcher(outcome);
    return status == Status.ELSEWHERE ? cluster.tellShard(outcome) : status;
  }
}
