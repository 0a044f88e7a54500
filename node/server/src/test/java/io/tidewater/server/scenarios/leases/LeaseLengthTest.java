package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An extension that names no length, of a lease whose own is not the policy's. */
class LeaseLengthTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @ParameterizedTest(name = "{0} ms")
  @ValueSource(longs = {12_000, 600_000})
  void itGivesTheLeasesOwnLengthAfterItsDispatcherHasDied(long leaseMillis) {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withLease(20_000L));
    cluster.enqueue("job");
    LeaseToken lease = cluster.lease(leaseMillis).getFirst();
    cluster.world.runFor(1_500);
    cluster.host(lease.dispatcher()).crash();

    for (int renewals = 0; renewals < 2; renewals++) {
      cluster.world.runFor(4_000);
      assertThat(cluster.tellShard(Outcome.of(lease, Outcome.Action.EXTEND)))
          .isEqualTo(Outcome.Status.OK);
      long leftMillis =
          cluster.lookUp("job").getFirst().atMillis()
              - cluster.node(lease.dispatcher() % 3 + 1).timeMillis();
      assertThat(leftMillis).isBetween(leaseMillis - 500, leaseMillis + 500);
    }
  }
}
