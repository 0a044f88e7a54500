package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A dispatcher that is slow costs time, and one that is gone is soon replaced. */
class SlowNodeTest {
  private static final int JOBS = 12;

  private final SmallCluster cluster = new SmallCluster(1);
  private final List<LeaseToken> leases = new ArrayList<>();
  private int relayedAgain;

  @BeforeEach
  void leaseJobsOfEveryShard() {
    cluster.world.runFor(1_000);
    IntStream.range(0, JOBS).forEach(i -> cluster.enqueue("job" + i));
    IntStream.range(0, JOBS).forEach(_ -> leases.addAll(cluster.lease(60_000)));
    cluster
        .world
        .network()
        .tap((_, to, message) -> {
          if (message instanceof RelayMessage.Feed feed && to != dispatcher().id()) {
            relayedAgain += feed.waiting().size();
          }
          return true;
        });
  }

  private Host<HostedNode> dispatcher() {
    return cluster.host(leases.getFirst().dispatcher());
  }

  private void assertEveryLeaseHolds() {
    cluster.world.runFor(500);
    assertThat(leases)
        .hasSize(JOBS)
        .extracting(lease -> cluster.tellShard(Outcome.of(lease, Outcome.Action.EXTEND)))
        .containsOnly(Outcome.Status.OK);
  }

  @Test
  void aNodeThatStandsStillForMostOfASecondKeepsItsLeases() {
    dispatcher().pause();
    cluster.world.runFor(900);
    dispatcher().resume();
    assertEveryLeaseHolds();
  }

  @Test
  void aDispatcherThatFallsSecondsBehindOnALiveNodeKeepsItsLeases() {
    long untilMillis = cluster.world.nowMillis() + 3_000;
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            !(message instanceof RelayMessage.ToRelay) || cluster.world.nowMillis() > untilMillis);
    cluster.world.runFor(3_000);
    assertEveryLeaseHolds();
  }

  @Test
  void everyShardOffersADeafNodesJobsElsewhereWithinTheBudget() {
    cluster.hosts.forEach(
        other -> cluster.world.network().cutOneWay(other.id(), dispatcher().id()));
    cluster.world.await("all three shards have moved on", () -> relayedAgain >= 3, 1_450);
  }

  @Test
  void everyShardOffersAPausedNodesJobsElsewhereWithinTheBudget() {
    dispatcher().pause();
    cluster.world.await("all three shards have moved on", () -> relayedAgain >= 3, 1_300);
  }
}
