package io.tidewater.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cause of a type that no dispatcher in the statistics knows. */
class TypeSummaryTest {
  private static final long NOW = 1_000_000;
  private static final ClusterMap.Shard SHARD =
      new ClusterMap.Shard(1, 0, Long.MAX_VALUE, List.of(1, 2), 1);
  private static final Topology TWO_NODES =
      new Topology(
          Records.with(
              ClusterMap.class,
              Records.with(ClusterMap.class, ClusterMap.NONE, "shards", List.of(SHARD)),
              "members",
              List.of(
                  new ClusterMap.Member(1, "a:1", "", "", true, true),
                  new ClusterMap.Member(2, "b:1", "", "", true, true))));

  @Test
  void oneNodesFiguresDoNotShowThatWorkersAreMissing() {
    ClusterStats stats = waitingFor(100, List.of());
    assertThat(TypeSummary.of(stats).getFirst().cause()).isEqualTo(Cause.NONE);
    assertThat(causeIn(stats)).isEqualTo(Cause.NO_WORKERS);
  }

  @Test
  void aSilentNodeHidesTheCauseOnlyIfItDispatchesTheQueue() {
    int dispatcher = TWO_NODES.dispatchersOf("q", 0).getFirst();

    assertThat(causeIn(waitingFor(100, List.of(dispatcher)))).isEqualTo(Cause.UNKNOWN);
    assertThat(causeIn(waitingFor(60_000, List.of(dispatcher)))).isEqualTo(Cause.UNKNOWN);
    assertThat(causeIn(waitingFor(60_000, List.of(3 - dispatcher)))).isEqualTo(Cause.NO_WORKERS);
  }

  @Test
  void aBacklogIsNotSaidToBeCatchingUpWhileAShardChangesItsLeader() {
    var idle = new NodeStats.DispatchType(new TypeName("q", "t"), 0, 0, 0, 0, Cause.NONE);
    ClusterStats whole =
        Records.with(
            ClusterStats.class, waitingFor(60_000, List.of()), "dispatchTypes", List.of(idle));

    assertThat(causeIn(whole)).isEqualTo(Cause.NONE);
    assertThat(causeIn(Records.with(ClusterStats.class, whole, "shardsMissing", List.of(1))))
        .isEqualTo(Cause.UNKNOWN);
  }

  @Test
  void aTypeWhoseJobsHaveOnlyDiedIsFailing() {
    var name = new TypeName("q", "t");
    var idle = new NodeStats.DispatchType(name, 0, 0, 0, 0, Cause.NONE);
    var died = new LogType(name, 0, 0, 3, 0, 0, 3, 0, 3, 0);
    var mixed = new LogType(name, 0, 0, 3, 0, 0, 4, 1, 3, 0);
    assertThat(new TypeSummary(died, idle, false).cause()).isEqualTo(Cause.FAILING);
    assertThat(new TypeSummary(mixed, idle, false).cause()).isEqualTo(Cause.NONE);
  }

  @Test
  void soIsOneWhoseJobsAllAwaitARetry() {
    var name = new TypeName("q", "t");
    var idle = new NodeStats.DispatchType(name, 0, 0, 0, 0, Cause.NONE);
    var retried = new LogType(name, 10, 10, 0, 0, 0, 10, 0, 40, 0);

    assertThat(new TypeSummary(retried, idle, false).cause()).isEqualTo(Cause.FAILING);
  }

  private static Cause causeIn(ClusterStats stats) {
    return TypeSummary.of(stats, TWO_NODES).getFirst().cause();
  }

  private static ClusterStats waitingFor(long millis, List<Integer> silent) {
    var node =
        new NodeStats(
            1,
            true,
            0,
            0,
            0,
            0,
            NodeStats.Space.NONE,
            NOW,
            0,
            0,
            null,
            List.of(),
            List.of(),
            List.of());
    var type = new LogType(new TypeName("q", "t"), 3, 0, 0, 0, NOW - millis, 0, 0, 0, 0);
    return new ClusterStats(
        List.of(node), silent, List.of(), 3, 0, List.of(type), List.of(), null, null);
  }
}
