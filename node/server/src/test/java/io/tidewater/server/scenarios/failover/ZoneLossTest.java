package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whole nodes in simulated time. Runs 30; {@code -Dnodes=1000} needs a large heap. */
class ZoneLossTest {
  private static final int NODES = Integer.getInteger("nodes", 30);
  private static final int ZONES = 3;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void losingTheDispatchersZoneUnderLoadLosesNoJob(long seed) {
    World world = new World(seed);
    List<Host<HostedNode>> nodes =
        IntStream.rangeClosed(1, NODES)
            .mapToObj(id ->
                world.addHost(id, machine -> HostedNode.in("zone" + id % ZONES, 6 << 20, machine)))
            .toList();
    nodes.forEach(Host::start);
    nodes.getFirst().connect(_ -> {}).send(new ControlRequest.Init(1, 3, NODES));
    Node first = nodes.getFirst().program().node();
    while (!first.topology().map().coversAllHashes()) {
      assertThat(world.nowMillis()).as("ms to form").isLessThan(120_000);
      world.runFor(100);
    }
    long formedMillis = world.nowMillis();
    Traffic traffic = new Traffic(world, NODES + 1, List.of("1", "2", "3"));
    world.runFor(3_000);
    String before = traffic.summary();
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThanOrEqualTo(1_000);

    int lost = first.topology().dispatchersOf("default", 0).getFirst() % ZONES;
    nodes.stream().filter(node -> node.id() % ZONES == lost).forEach(Host::powerLoss);
    world.runFor(8_000);
    traffic.stopProducing();
    world.runFor(4_000);

    System.out.printf(
        "seed %d, %d nodes formed in %d ms%n  before the loss, %s%n  in all, %s%n",
        seed, NODES, formedMillis, before, traffic.summary());
    assertThat(traffic.enqueueMillis).hasSize(traffic.sent());
    assertThat(traffic.unstarted.keySet()).isEmpty();
    List<Message> replies = new ArrayList<>();
    nodes.get(lost).connect(replies::add).send(new ControlRequest.GetStats(1, true, false));
    world.await("a survivor reports", () -> !replies.isEmpty(), 5_000);
    var stats = (ControlReply.Stats) replies.getFirst();
    assertThat(stats.stats().shardsMissing()).isEmpty();
    assertThat(stats.stats().unfinished()).isZero();
  }
}
