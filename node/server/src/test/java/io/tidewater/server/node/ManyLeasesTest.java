package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ManyLeasesTest {
  private static final long LEASE_MILLIS = 120_000;

  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);

  @Test
  void aPollerMayHoldMoreJobsThanFitInTheDispatcherAndEachLeaseStillHolds() {
    Traffic traffic = saveMany();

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

  @Test
  void manyLeasesLeaveRoomForALargeJobOfAnotherQueue() {
    assertRoomIsLeftForALargeJob();
  }

  @Test
  @ExpectedToFail(value = "limited-leases-fill-dispatcher", withExceptions = AssertionError.class)
  void soDoThoseUnderAConcurrency() {
    var limit = new PolicyChange(Policy.EMPTY.withConcurrency(100_000), List.of());
    cluster.ask(
        1, new ControlRequest.ChangePolicy(1, new TypeName("default", TypeName.ANY), limit));
    assertRoomIsLeftForALargeJob();
  }

  private void assertRoomIsLeftForALargeJob() {
    saveMany();
    receiveAll();

    cluster.enqueue("other", "a", 1 << 20);
    assertThat(cluster.lease(LEASE_MILLIS)).hasSize(1);
  }

  private Traffic saveMany() {
    var traffic = new Traffic(cluster.world, 100, List.of("1"), 1, 0);
    traffic.setRate(5_000);
    cluster.world.runFor(8_000);
    traffic.stopProducing();
    cluster.world.runFor(1_000);
    return traffic;
  }

  private List<LeaseToken> receiveAll() {
    var poll =
        new WorkerRequest.Poll(1, "default", List.of(), 1_000, 3_000, LEASE_MILLIS, true, 0, null);
    List<LeaseToken> leases = new ArrayList<>();
    List<Delivery> jobs;
    do {
      jobs = ((WorkerReply.Deliveries) cluster.ask(1, poll)).jobs();
      jobs.forEach(job -> leases.add(job.lease()));
      recordLimited(jobs);
    } while (!jobs.isEmpty());
    return leases;
  }

  /** As a client does before it starts them. */
  private void recordLimited(List<Delivery> jobs) {
    List<Outcome> extensions =
        jobs.stream()
            .map(Delivery::lease)
            .filter(lease -> lease.epoch() != null)
            .map(lease -> Outcome.of(lease, Outcome.Action.EXTEND))
            .toList();
    if (!extensions.isEmpty()) {
      cluster.ask(1, new WorkerRequest.Report(1, extensions));
    }
  }
}
