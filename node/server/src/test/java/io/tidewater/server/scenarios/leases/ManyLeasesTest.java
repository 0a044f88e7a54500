package io.tidewater.server.scenarios.leases;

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
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
  void soDoThoseUnderAConcurrency() {
    setConcurrency(100_000);
    assertRoomIsLeftForALargeJob();
  }

  @Test
  void aConcurrencyCountsTheLeasesThatDoNotFitInTheDispatcher() {
    setConcurrency(35_000);
    saveMany();
    List<LeaseToken> held = receiveAll();
    assertThat(held).hasSize(35_000);

    for (LeaseToken lease : held.subList(0, 10)) {
      Outcome longer = new Outcome(lease, Outcome.Action.EXTEND, "", 10 * LEASE_MILLIS);
      assertThat(cluster.tellDispatcher(longer)).isEqualTo(Outcome.Status.ELSEWHERE);
      assertThat(cluster.tellShard(longer)).isEqualTo(Outcome.Status.OK);
    }
    held.subList(10, 110)
        .forEach(lease -> cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE)));
    assertThat(receiveAll()).hasSize(100);

    cluster.world.runFor(LEASE_MILLIS + 1_000);
    assertThat(receiveAll()).hasSize(35_000 - 10);
  }

  private void setConcurrency(int most) {
    var limit = new PolicyChange(Policy.EMPTY.withConcurrency(most), List.of());
    cluster.ask(
        1, new ControlRequest.ChangePolicy(1, new TypeName("default", TypeName.ANY), limit));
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
      leases.addAll(start(jobs.stream().map(Delivery::lease).toList()));
    } while (!jobs.isEmpty());
    return leases;
  }

  /** As with a client, a limited job starts only if its lease is recorded. */
  private List<LeaseToken> start(List<LeaseToken> leases) {
    if (leases.stream().allMatch(lease -> lease.epoch() == null)) {
      return leases;
    }
    List<Outcome> extensions =
        leases.stream().map(lease -> Outcome.of(lease, Outcome.Action.EXTEND)).toList();
    var settled = (WorkerReply.Settled) cluster.ask(1, new WorkerRequest.Report(1, extensions));
    return IntStream.range(0, leases.size())
        .filter(i -> settled.results().get(i) == Outcome.Status.OK)
        .mapToObj(leases::get)
        .toList();
  }
}
