package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Status;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lease whose job may not start, as it has expired meanwhile. */
class RefusedStartTest {
  @Test
  void itStaysStale() {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy(TypeName.ANY, Policy.EMPTY.withConcurrency(1).withExpiry(1_000L));
    cluster.enqueue("job");
    LeaseToken lease = cluster.lease(30_000).getFirst();
    var start = new Outcome(lease, Outcome.Action.EXTEND, "", 30_000, /* precedesStart= */ true);
    cluster.tellDispatcher(start);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.world.runFor(2_000);
    cluster.hosts.forEach(Host::start);

    Status recorded = cluster.tellShard(start, true);
    Status released = cluster.tellShard(Outcome.givingBack(lease), true);

    assertThat(List.of(recorded, released)).containsOnly(Status.STALE);
  }
}
