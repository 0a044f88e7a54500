package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Whole nodes in simulated time. */
class ManyShardsTest {
  private static final int FIRST_CLIENT = 1_001;

  private final World world = new World(1);

  @Test
  void aBacklogSpreadThinlyOverManyShardsClearsAsFastAsWorkersTakeIt() {
    form(300);
    world.network().setLatencyMicros(10_000);
    Traffic traffic = new Traffic(world, FIRST_CLIENT, List.of("1"), 1, 50);
    world.runFor(2_000);
    traffic.stallFor(2_000);
    world.runFor(4_000);

    traffic.waitMillis.clear();
    world.runFor(1_000);

    assertThat(Traffic.percentile(traffic.waitMillis, 0.99)).isLessThan(200);
  }

  @Test
  void nodesRestOnlyWhileThereAreNoJobs() {
    List<Node> nodes = form(5);
    Traffic traffic = new Traffic(world, FIRST_CLIENT, List.of("1"));
    world.runFor(1_000);
    assertThat(nodes).noneMatch(Node::isAtRest);

    traffic.stopProducing();

    world.await("all rest", () -> nodes.stream().allMatch(Node::isAtRest), 20_000);
  }

  @Test
  void aCrowdOfShardsWaitsForASwampedDispatcherAndIsThenSpreadOverTwo() {
    Node first = form(300).getFirst();
    int dispatcher = first.topology().dispatchersOf("default", 0).getFirst();
    Set<Integer> asked = new TreeSet<>();
    world
        .network()
        .tap((_, to, message) -> {
          if (message instanceof RelayMessage.Open) {
            asked.add(to);
          }
          return true;
        });
    Host<?> swamped = Objects.requireNonNull(world.host(dispatcher));
    Traffic withoutWorkers = new Traffic(world, FIRST_CLIENT, List.of("1"), 1, 0);
    swamped.pause();
    world.runFor(1_200);
    assertThat(asked).containsExactly(dispatcher);

    swamped.resume();
    withoutWorkers.stopProducing();

    world.await("the queue widens", () -> first.topology().widthOf("default") == 2, 10_000);
  }

  @Test
  void aProducerWithFewConnectionsGoesThroughNodesThatEachReachFewLeaders() {
    form(64);
    Map<Integer, Set<Integer>> reached = new TreeMap<>();
    world
        .network()
        .tap((from, to, message) -> {
          if (message instanceof RouteMessage.Ask) {
            reached.computeIfAbsent(from, _ -> new TreeSet<>()).add(to);
          }
          return true;
        });
    Traffic traffic = new Traffic(world, FIRST_CLIENT, List.of("1"), 1, 0);
    traffic.limitConnections(32);
    world.runFor(1_000);

    assertThat(traffic.dials).isLessThan(12);
    assertThat(reached).hasSize(8).allSatisfy((_, leaders) -> assertThat(leaders).hasSize(8));

    int entrance = reached.keySet().stream().max(Integer::compare).orElseThrow();
    Objects.requireNonNull(world.host(entrance)).pause();
    world.runFor(3_000);
    traffic.stopProducing();
    world.runFor(100);

    assertThat(traffic.enqueueMillis).hasSize(traffic.sent());
    assertThat(Traffic.percentile(traffic.enqueueMillis, 1)).isLessThan(2_000);
  }

  private List<Node> form(int count) {
    return LargeCluster.form(world, count, 6 << 20).stream()
        .map(host -> host.program().node())
        .toList();
  }
}
