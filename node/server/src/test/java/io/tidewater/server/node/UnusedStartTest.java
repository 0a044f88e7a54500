package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.world.Host;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slow rate's start is logged before it is used, and it may then never be. */
final class UnusedStartTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @BeforeEach
  void anHourlyJobWaitsForASlotAndIsCancelled() {
    Rules rules = new Rules(cluster);
    rules.putLimit("db", new Limit(0, 1));
    rules.setPolicy("import", Policy.EMPTY.withLimit("db"));
    rules.setPolicy("report", Policy.EMPTY.withLimit("db").withRate(1 / 3_600.0));
    cluster.enqueue("import", "import", 1);
    LeaseToken running = pollFor(10_000).getFirst();
    cluster.enqueue("first", "report", 1);
    assertThat(pollFor(3_000)).isEmpty();
    cluster.cancel(SmallCluster.QUEUE, "first");
    cluster.tellDispatcher(Outcome.of(running, Outcome.Action.COMPLETE));
  }

  @Test
  void theNextJobStartsThoughTheQueueHasBeenIdle() {
    cluster.world.runFor(90_000);
    cluster.enqueue("second", "report", 1);
    assertThat(pollFor(10_000)).hasSize(1);
  }

  @Test
  @ExpectedToFail(value = "slow-rate-counts-unused-start", withExceptions = AssertionError.class)
  void andThoughTheNodesHaveRestarted() {
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();
    cluster.enqueue("second", "report", 1);
    assertThat(pollFor(20_000)).hasSize(1);
  }

  private List<LeaseToken> pollFor(long millis) {
    long endMillis = cluster.world.nowMillis() + millis;
    List<LeaseToken> leases = List.of();
    while (leases.isEmpty() && cluster.world.nowMillis() < endMillis) {
      leases = cluster.lease(60_000);
    }
    return leases;
  }
}
