package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.LimitMessage;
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
}
