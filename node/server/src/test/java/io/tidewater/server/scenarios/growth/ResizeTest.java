package io.tidewater.server.scenarios.growth;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.CannotServeException;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Request;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Work takes no simulated time, so the delays seen here are those that the protocols cause. */
class ResizeTest {
  private final List<Host<HostedNode>> nodes = new ArrayList<>();
  private World world = new World(0);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void growingToTwelveNodesAndBackRunsEachJobOnceAndPromptly(long seed) {
    world = new World(seed);
    IntStream.rangeClosed(1, 3).forEach(this::start);
    ask(new ControlRequest.Init(1, 3, 3));
    await(map -> map.coversAllHashes());
    Traffic traffic = new Traffic(world, 100, List.of("1"));

    IntStream.rangeClosed(4, 12).forEach(this::start);
    await(map -> map.shards().size() == 12);
    world.runFor(1_000);
    for (int node = 2; node <= 10; node++) {
      ask(new ControlRequest.SetDuty(1, node, ClusterMap.Duty.REMOVING));
      world.runFor(world.random().nextInt(200));
    }
    await(map -> map.members().size() == 3);
    world.runFor(1_000);
    traffic.stopProducing();
    world.runFor(1_000);

    System.out.printf("seed %d, %s%n", seed, traffic.summary());
    assertThat(traffic.enqueueMillis).hasSize(traffic.sent());
    assertThat(traffic.unstarted).isEmpty();
    assertThat(traffic.waitMillis).as("runs").hasSize(traffic.sent());
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.99)).isLessThanOrEqualTo(50);
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThanOrEqualTo(1_000);
  }

  private void start(int id) {
    Host<HostedNode> host = world.addHost(id, HostedNode::on);
    host.mayStopOn(CannotServeException.class::isInstance);
    nodes.add(host);
    host.start();
  }

  private void ask(Request request) {
    List<Message> replies = new ArrayList<>();
    nodes.getFirst().connect(replies::add).send(request);
    world.await("node 1 replies", () -> !replies.isEmpty(), 5_000);
    assertThat(replies.getFirst()).isInstanceOf(ControlReply.Done.class);
  }

  private void await(Predicate<ClusterMap> condition) {
    for (int waited = 0;
        !condition.test(nodes.getFirst().program().node().topology().map());
        waited += 100) {
      assertThat(waited).as("ms until the map changes").isLessThan(60_000);
      world.runFor(100);
    }
  }
}
