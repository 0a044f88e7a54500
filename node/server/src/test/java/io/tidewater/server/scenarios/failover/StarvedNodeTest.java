package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Pacing;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two teams of small nodes, of which one node loses most of its CPU to neighbours. */
class StarvedNodeTest {
  /** Slower nodes need fewer jobs to be as busy. */
  private static final double SLOWDOWN = 4;

  private final World world = new World(Long.getLong("seed", 1));

  @Test
  void itsWorkGoesElsewhereEvenWhileAZoneIsCutOff() {
    List<Host<SmallNode>> nodes =
        IntStream.rangeClosed(1, 6).mapToObj(id -> world.addHost(id, this::start)).toList();
    LargeCluster.found(world, nodes, SmallNode::node);
    var traffic = new Traffic(world, 100, List.of("1", "2", "4"), 20, 8, 6, 120);
    traffic.setRate(1_800);
    world.runFor(6_000);
    nodes.forEach(node -> node.setEventCostMicros(SmallNode.EVENT_MICROS));
    nodes.forEach(node -> node.setSlowdown(SLOWDOWN));
    List<Integer> others = new ArrayList<>(List.of(1, 2, 4, 5));
    traffic.clients.forEach(client -> others.add(client.id()));
    world.network().partition(List.of(3, 6), others);
    nodes.getFirst().setSlowdown(3 * SLOWDOWN);

    world.runFor(14_000);
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThan(3_000);
    traffic.waitMillis.clear();
    world.runFor(3_000);
    assertThat(traffic.waitMillis).hasSizeGreaterThan(5_000);
    assertThat(Traffic.percentile(traffic.waitMillis, 0.99)).isLessThan(50);
    assertThat(traffic.reruns).isZero();
  }

  private SmallNode start(Platform machine) throws IOException {
    int id = machine.self();
    Pacing usual = Pacing.DEFAULT;
    var dispatcherOnEachNode =
        new Pacing(
            usual.downMillis(),
            usual.massOutageMillis(),
            usual.calmMillis(),
            usual.shardBytesMax(),
            usual.splits(),
            new QueueLoad(100, 10, 40),
            usual.shardsMin(),
            usual.shardsPerNode(),
            usual.circles());
    var settings =
        new NodeSettings(
            id,
            "" + id,
            "",
            "zone" + id % 3,
            true,
            true,
            List.of("1"),
            400 << 20,
            32 << 20,
            32 << 20,
            dispatcherOnEachNode,
            /* holdsFormat= */ false);
    return new SmallNode(
        Objects.requireNonNull(world.host(id)),
        HostedNode.with(settings, machine),
        /* startsCold= */ false);
  }
}
