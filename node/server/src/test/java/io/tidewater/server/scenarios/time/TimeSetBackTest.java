package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.ClockSteps;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import org.junit.jupiter.api.Test;

/**
 * An operator accepts clocks that are behind. {@code ClockStepTest} has the jobs that meet that.
 */
class TimeSetBackTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  void aJobThatIsSavedAfterwardsAgesAndRuns() {
    setTimeBack();
    enqueueTwoOfOneKey();
    cluster.world.runFor(10_000);

    assertThat(oldestAgeMillis()).isGreaterThan(9_000);
    assertThat(runAll()).isEqualTo(2);
  }

  private void enqueueTwoOfOneKey() {
    cluster.enqueue(new OrderedId("key", "first").toString());
    cluster.enqueue(new OrderedId("key", "second").toString());
  }

  private void setTimeBack() {
    cluster.hosts.forEach(host -> host.jumpWallClock(-3_600_000));
    cluster.world.runFor(3_000);
    new Rules(cluster).closeFor(ClockSteps.NAME);
    assertThat(cluster.ask(1, new ControlRequest.AcceptClocks(1, false)))
        .isInstanceOf(ControlReply.Done.class);
    new Rules(cluster).closeFor(null);
    cluster.world.runFor(2_000);
  }

  private int runAll() {
    int ran = 0;
    for (int turn = 0; turn < 5; turn++) {
      for (var lease : cluster.lease(30_000)) {
        cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE));
        ran++;
      }
      cluster.world.runFor(1_000);
    }
    return ran;
  }

  private long oldestAgeMillis() {
    ClusterStats stats =
        ((ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true))).stats();
    return TypeSummary.of(stats).getFirst().oldestAgeMillis(stats.timeMillis());
  }
}
