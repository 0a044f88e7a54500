package io.tidewater.server.scenarios.promptness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events after which jobs were once seen to wait for seconds beside idle workers. */
class LongWaitsTest {
  private static final String QUEUE = "default";
  private static final List<String> SEEDS = List.of("1", "2", "3");

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aDrainedDispatcherStandsInWhenTheOnlyOtherOneCrashes(long seed) {
    var cluster = new SmallCluster(seed);
    var traffic = trafficOf(cluster);
    for (int node = 1; node <= 2; node++) {
      assertThat(cluster.ask(3, new ControlRequest.SetDuty(1, node, ClusterMap.Duty.DRAINING)))
          .isInstanceOf(ControlReply.Done.class);
    }
    cluster.world.runFor(10_000);

    cluster.host(3).crash();
    cluster.world.runFor(5_000);

    assertServed(cluster, traffic, 2_000);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void serviceReturnsAfterAPowerCutToEveryNodeAndDoesNotStallAgain(long seed) {
    var cluster = new SmallCluster(seed);
    var traffic = trafficOf(cluster);
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.world.runFor(2_000);
    cluster.hosts.forEach(host -> host.start());
    cluster.world.runFor(3_000);

    assertServed(cluster, traffic, 20_000);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void jobsRunSoonAfterAQueuesTwoDispatchersOfFiveAreIsolated(long seed) {
    var cluster = new SmallCluster(seed, 5, HostedNode::on);
    var traffic = trafficOf(cluster);
    for (int node : cluster.node(1).topology().peersOf(QUEUE)) {
      var others = IntStream.rangeClosed(1, 5).filter(id -> id != node).boxed().toList();
      cluster.world.network().partition(List.of(node), others);
    }
    cluster.world.runFor(10_000);

    assertThat(traffic.waitMillis).allMatch(millis -> millis < 2_000);
    assertServed(cluster, traffic, 2_000);
  }

  @Test
  void delayedJobsStartOnTimeWhileAMassOfOthersFallsDue() {
    var cluster = new SmallCluster(1);
    var traffic = new Traffic(cluster.world, 100, SEEDS, 20, 32);
    traffic.runMillis = 30;
    traffic.setRate(100);
    long dueAt = cluster.world.nowMillis() + 30_000;
    for (int i = 0; i < 4_000; i++) {
      enqueueDue(cluster, dueAt, i, "reminder" + i % 40, 3_000);
      if (i % 10 == 0) {
        enqueueDue(cluster, dueAt - 500 + i / 4, -i - 1, "snoozed" + i / 10 % 100, 500);
      }
    }
    cluster.world.runFor(dueAt + 3_000 - cluster.world.nowMillis());

    assertThat(traffic.longestWaitByType)
        .hasSize(160)
        .allSatisfy((type, millis) -> {
          if (!type.startsWith("reminder")) {
            assertThat(millis).as(type).isLessThan(1_000);
          }
        });
  }

  private static void enqueueDue(
      SmallCluster cluster, long dueAt, int number, String type, int bytes) {
    long delay = dueAt - cluster.world.nowMillis();
    cluster.enqueue(
        new NewJob(dueAt + "/due" + number, QUEUE, type, delay, 0, Map.of(), new byte[bytes]));
  }

  private static Traffic trafficOf(SmallCluster cluster) {
    var traffic = new Traffic(cluster.world, 100, SEEDS);
    traffic.resendsAfterTimeouts = true;
    traffic.setRate(100);
    cluster.world.runFor(3_000);
    return traffic;
  }

  private static void assertServed(SmallCluster cluster, Traffic traffic, int forMillis) {
    traffic.waitMillis.clear();
    cluster.world.runFor(forMillis);
    assertThat(traffic.waitMillis)
        .hasSizeGreaterThan(forMillis / 11)
        .allMatch(millis -> millis < 1_000);
  }
}
