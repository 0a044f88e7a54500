package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnrecordedLeaseTest {
  @Test
  void aLimitedJobIsNotChargedIfItsLeaseRunsOutBeforeItMayStart() {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    cluster.enqueue("job");
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(message instanceof LimitMessage.HorizonWanted));
    LeaseToken lease = cluster.lease(200).getFirst();

    Outcome record = new Outcome(lease, Outcome.Action.EXTEND, "", 200, /* precedesStart= */ true);
    assertThat(cluster.tellDispatcher(record)).isNotEqualTo(Outcome.Status.OK);
    cluster.world.runFor(3_000);

    assertThat(cluster.lookUp("job")).extracting(JobView::attempts).containsExactly(0);
  }

  @Test
  void norIsAJobOfItsPollThatRunsOutWithIt() {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    assertThat(cluster.lease(200)).isEmpty();
    cluster.enqueue("limited");
    cluster.enqueue("free", "b", 100);
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(message instanceof LimitMessage.HorizonWanted));
    List<LeaseToken> leases = List.of();
    // The first polls come before the permit.
    for (int tries = 0; leases.size() < 2 && tries < 10; tries++) {
      leases.forEach(lease -> cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.RELEASE)));
      cluster.world.runFor(20);
      leases = cluster.lease(List.of(), 2, 200);
    }
    assertThat(leases).hasSize(2);

    LeaseToken limited =
        leases.stream().filter(lease -> lease.epoch() != null).findAny().orElseThrow();
    Outcome record =
        new Outcome(limited, Outcome.Action.EXTEND, "", 199, /* precedesStart= */ true);
    assertThat(cluster.tellDispatcher(record)).isNotEqualTo(Outcome.Status.OK);
    cluster.world.runFor(3_000);

    assertThat(cluster.lookUp("free")).extracting(JobView::attempts).containsExactly(0);
  }
}
