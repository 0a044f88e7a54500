package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Outcome;
import io.tidewater.server.scenarios.SmallCluster;
import org.junit.jupiter.api.Test;

/** Like the clients' workers, this one renews a lease again once its last renewal is answered. */
final class SlowRenewalTest {
  private static final long LEASE_MILLIS = 200;

  @Test
  void aWorkerKeepsItsLeaseWhileCommitsAreQuickerThanThat() {
    assertThat(secondRenewalAfterDisksTake(20_000)).isEqualTo(Outcome.Status.OK);
  }

  @Test
  void alsoWhileTheyAreSlower() {
    assertThat(secondRenewalAfterDisksTake(250_000)).isEqualTo(Outcome.Status.OK);
  }

  @Test
  void andWhileTheyTakeSeveralLeases() {
    assertThat(secondRenewalAfterDisksTake(700_000)).isEqualTo(Outcome.Status.OK);
  }

  private static Outcome.Status secondRenewalAfterDisksTake(long micros) {
    var cluster = new SmallCluster(1);
    cluster.enqueue("job");
    var renewal =
        new Outcome(
            cluster.lease(LEASE_MILLIS).getFirst(), Outcome.Action.EXTEND, "", LEASE_MILLIS);
    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(micros));
    if (cluster.tellDispatcher(renewal) != Outcome.Status.OK) {
      throw new IllegalStateException("the first renewal was refused");
    }
    cluster.world.runFor(LEASE_MILLIS / 3);
    return cluster.tellDispatcher(renewal);
  }
}
