package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Pacing;
import io.tidewater.platform.Platform;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a busy node does for each beat, which must not grow with the cluster. */
class CostOfSizeTest {
  private static final int BEAT_MILLIS = 8;
  private static final int BEATS = 125;
  private static final int JOBS_PER_SECOND_A_NODE = 1_000;

  private final World world = new World(1);

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {6, 12})
  void aNodeSharesItsSyncsAndSendsFewMessagesToItsPeers(int nodes) {
    List<Host<HostedNode>> hosts = form(nodes);
    var traffic = new Traffic(world, 1_000, List.of("1"), 20, 8, 4 * nodes, 200 * nodes);
    traffic.setRate(JOBS_PER_SECOND_A_NODE * nodes);
    world.runFor(2_000);

    Map<String, Integer> messages = new TreeMap<>();
    world
        .network()
        .tap((from, to, message) -> {
          messages.merge(message.getClass().getSimpleName(), from == to ? 0 : 1, Integer::sum);
          return true;
        });
    long syncsBefore = syncsOf(hosts);
    traffic.enqueueMillis.clear();
    world.runFor(BEATS * BEAT_MILLIS);

    double nodeBeats = nodes * BEATS;
    assertThat((syncsOf(hosts) - syncsBefore) / nodeBeats).isBetween(1.0, 1.75);
    assertThat(messages.values().stream().mapToInt(count -> count).sum() / nodeBeats)
        .as("%s", messages)
        .isLessThan(3.5);
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.99)).isLessThan(BEAT_MILLIS + 4);
  }

  private List<Host<HostedNode>> form(int nodes) {
    List<Host<HostedNode>> hosts =
        IntStream.rangeClosed(1, nodes)
            .mapToObj(id -> world.addHost(id, CostOfSizeTest::start))
            .toList();
    hosts.forEach(host -> host.setBeatMicros(BEAT_MILLIS * 1_000));
    LargeCluster.found(world, hosts, HostedNode::node);
    return hosts;
  }

  private static HostedNode start(Platform machine) throws IOException {
    int id = machine.self();
    var settings =
        new NodeSettings(
            id,
            "" + id,
            "",
            "",
            true,
            true,
            List.of("1"),
            400 << 20,
            16 << 20,
            8 << 20,
            Pacing.DEFAULT,
            false);
    return HostedNode.with(settings, machine);
  }

  private static long syncsOf(List<Host<HostedNode>> hosts) {
    return hosts.stream().mapToLong(host -> host.drive().logSyncs()).sum();
  }
}
