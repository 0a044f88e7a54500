package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new leader records no limited job's start until the queue's leases have been counted again. */
final class ReturnedStartTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  void aStartThatANewLeaderRefusesDoesNotCountAgainstTheRate() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withRate(1.0).withConcurrency(1));
    cluster.enqueue("first");
    LeaseToken first = cluster.lease(0).getFirst();
    assertThat(start(first)).isEqualTo(Outcome.Status.OK);
    cluster.tellDispatcher(Outcome.of(first, Outcome.Action.COMPLETE));
    String id =
        IntStream.range(0, 100)
            .mapToObj(i -> "job" + i)
            .filter(any -> leaderOf(any) != first.dispatcher())
            .filter(any -> leaderOf(any) != leaderOf(SmallCluster.QUEUE))
            .findFirst()
            .orElseThrow();
    cluster.enqueue(id);
    cluster.host(leaderOf(id)).crash();
    cluster.world.runFor(2_500);

    long polledMillis = cluster.world.nowMillis();
    assertThat(start(cluster.lease(0).getFirst())).isEqualTo(Outcome.Status.ELSEWHERE);
    assertThat(start(cluster.lease(0).getFirst())).isEqualTo(Outcome.Status.OK);

    assertThat(cluster.world.nowMillis() - polledMillis).isLessThan(500);
  }

  private Outcome.Status start(LeaseToken lease) {
    return cluster.tellDispatcher(
        new Outcome(lease, Outcome.Action.EXTEND, "", 5_000, /* precedesStart= */ true));
  }

  private int leaderOf(String id) {
    return Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)))
        .preferredLeader();
  }
}
