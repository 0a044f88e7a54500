package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

  @Test
  void andWhileItsAnswerWaitsForAnotherShard() {
    var cluster = new SmallCluster(1);
    IntStream.range(0, 12).forEach(job -> cluster.enqueue("job" + job));
    cluster.world.runFor(100);
    List<LeaseToken> leases = new ArrayList<>();
    for (int poll = 0; poll < 12 && leases.size() < 12; poll++) {
      leases.addAll(cluster.lease(List.of(), 12, LEASE_MILLIS));
    }
    List<Outcome> renewals =
        leases.stream()
            .map(lease -> new Outcome(lease, Outcome.Action.EXTEND, "", LEASE_MILLIS))
            .toList();
    int dispatcher = renewals.getFirst().lease().dispatcher();
    var report = new WorkerRequest.Report(1, renewals);
    Host<?> slowLeader = cluster.host(dispatcher % 3 + 1);
    slowLeader.pause();
    cluster.world.afterMillis(LEASE_MILLIS + 50, slowLeader::resume);
    long askedAtMillis = cluster.world.nowMillis();
    cluster.ask(dispatcher, report);
    assertThat(cluster.world.nowMillis() - askedAtMillis).isGreaterThan(LEASE_MILLIS);

    var second = (WorkerReply.Settled) cluster.ask(dispatcher, report);

    assertThat(second.results()).hasSize(12).containsOnly(Outcome.Status.OK);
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
