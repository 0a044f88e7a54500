package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowCommitRateTest {
  @Test
  void aBacklogDrainsAtNearlyItsRate() {
    checkTheRateIsReached(1_000);
  }

  @Test
  @ExpectedToFail(value = "slow-commits-lower-a-rate", withExceptions = AssertionError.class)
  void alsoWhereCommitsAreSlow() {
    checkTheRateIsReached(150_000);
  }

  private static void checkTheRateIsReached(long diskMicros) {
    SmallCluster cluster = new SmallCluster(1);
    var change = new PolicyChange(Policy.EMPTY.withRate(50.0), List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName("default", "type0"), change));
    var traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, 64);
    cluster.world.runFor(2_000);
    traffic.stopProducing();
    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(diskMicros));
    cluster.world.runFor(5_000);

    int before = traffic.startMillis.size();
    cluster.world.runFor(10_000);

    assertThat(traffic.startMillis.size() - before).isBetween(450, 500);
  }
}
