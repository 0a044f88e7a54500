package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rate of one a second, whose issuer's shard goes back to a node that has restarted. */
final class HandedBackRateTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final ClusterMap.Shard home =
      Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(SmallCluster.QUEUE)));

  @BeforeEach
  void restartTheIssuer() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withRate(1.0));
    cluster.host(home.preferredLeader()).crash();
    cluster.world.runFor(2_000);
    cluster.host(home.preferredLeader()).start();
  }

  @Test
  void aJobStartsAtOnceIfNoneHasForTwoSeconds() {
    cluster.world.runFor(2_500);
    long first = run("first");
    long back = awaitHandBack();
    assertThat(back - first).isBetween(2_000L, 4_000L);

    assertThat(run("second") - back).isLessThan(500);
  }

  @Test
  void aStartJustBeforeTheHandBackStillCounts() {
    cluster.world.runFor(4_700);
    long first = run("first");
    assertThat(awaitHandBack() - first).isBetween(50L, 700L);

    assertThat(run("second") - first).isGreaterThanOrEqualTo(1_000);
  }

  /** Returns when it started. */
  private long run(String id) {
    cluster.enqueue(id);
    var completion = Outcome.of(cluster.lease(0).getFirst(), Outcome.Action.COMPLETE);
    long startMillis = cluster.world.nowMillis();
    cluster.tellDispatcher(completion);
    return startMillis;
  }

  private long awaitHandBack() {
    var probe =
        new ShardRequest.Lookup(
            1, home.id(), List.of(SmallCluster.QUEUE), SmallCluster.QUEUE, true, true, null);
    long deadline = cluster.world.nowMillis() + 10_000;
    while (!(cluster.ask(home.preferredLeader(), probe) instanceof ShardReply.Page)) {
      assertThat(cluster.world.nowMillis()).isLessThan(deadline);
      cluster.world.runFor(10);
    }
    return cluster.world.nowMillis();
  }
}
