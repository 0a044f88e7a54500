package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManyLeasesTest {
  private static final long LEASE_MILLIS = 120_000;

  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);

  @Test
  void aPollerMayHoldMoreJobsThanFitInTheDispatcherAndEachLeaseStillHolds() {
    var traffic = new Traffic(cluster.world, 100, List.of("1"), 1, 0);
    traffic.setRate(5_000);
    cluster.world.runFor(8_000);
    traffic.stopProducing();
    cluster.world.runFor(1_000);

    List<LeaseToken> held = receiveAll();
    assertThat(held).hasSize(traffic.sent());
    assertThat(held.stream().map(LeaseToken::key).distinct().count()).isEqualTo(held.size());
    cluster.enqueue("other");
    assertThat(cluster.lease(3_600_000)).hasSize(1);

    Outcome done = Outcome.of(held.getFirst(), Outcome.Action.COMPLETE);
    assertThat(cluster.tellDispatcher(done)).isEqualTo(Outcome.Status.ELSEWHERE);
    assertThat(cluster.tellShard(done)).isEqualTo(Outcome.Status.OK);
    cluster.world.runFor(LEASE_MILLIS);
    List<LeaseToken> again = receiveAll();
    assertThat(again).hasSize(held.size() - 1);
    assertThat(again).allMatch(lease -> lease.attempt() == 2);
  }

  private List<LeaseToken> receiveAll() {
    var poll =
        new WorkerRequest.Poll(1, "default", List.of(), 1_000, 3_000, LEASE_MILLIS, true, 0, null);
    List<LeaseToken> leases = new ArrayList<>();
    List<Delivery> jobs;
    do {
      jobs = ((WorkerReply.Deliveries) cluster.ask(1, poll)).jobs();
      jobs.forEach(job -> leases.add(job.lease()));
    } while (!jobs.isEmpty());
    return leases;
  }
}
