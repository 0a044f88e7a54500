package io.tidewater.server.scenarios.answers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.History;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CauseAfterRestartTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  void aLeaseFromBeforeTheRestartShowsNeitherThatItsWorkerLivesNorThatItIsGone() {
    cluster.enqueue("held");
    cluster.enqueue("waiting");
    assertThat(cluster.lease(600_000)).hasSize(1);
    cluster.world.runFor(3_000);
    assertThat(causes()).containsOnly(Cause.WORKERS_BUSY);

    restartAll();
    assertThat(causes()).as("after the restart").containsOnly(Cause.WORKERS_SILENT);
  }

  @Test
  void aSlowTypeIsStillSlowUntilItIsMended() {
    Traffic traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, 16);
    traffic.resendsAfterTimeouts = true;
    traffic.runMillis = 10;
    cluster.world.runFor(5_000);
    traffic.runMillis = 1_000;
    cluster.world.runFor(35_000);
    assertThat(causes()).containsOnly(Cause.SLOW_HANDLERS);

    restartAll();
    assertThat(causes()).as("after the restart").containsOnly(Cause.SLOW_HANDLERS);
    cluster.world.runFor(20_000);
    History past =
        ((ControlReply.Past) cluster.ask(1, new ControlRequest.GetHistory(1, 0))).history();
    assertThat(past.episodes().getLast().causes().getLast())
        .extracting(History.Spell::cause, History.Spell::lastAtMillis)
        .containsExactly(Cause.SLOW_HANDLERS, past.endMillis());

    traffic.runMillis = 100;
    cluster.world.runFor(15_000);
    assertThat(causes()).containsOnly(Cause.WORKERS_BUSY);
  }

  @Test
  void aDispatcherThatKeepsNoHistoryNeverCallsItsSlowTypeBusy() {
    String queue = "default";
    for (int id = 4; dispatcherOf(queue).isEmpty(); id++) {
      cluster.start(id);
      cluster.world.runFor(15_000);
    }
    Traffic traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, 16);
    traffic.resendsAfterTimeouts = true;
    traffic.runMillis = 10;
    cluster.world.runFor(5_000);
    traffic.runMillis = 1_000;
    cluster.world.runFor(35_000);
    assertThat(dispatcherOf(queue)).isPresent();

    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    List<Cause> seen = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      cluster.world.runFor(100);
      seen.addAll(causes());
    }

    assertThat(seen)
        .contains(Cause.UNKNOWN)
        .doesNotContain(Cause.WORKERS_BUSY)
        .endsWith(Cause.SLOW_HANDLERS);
  }

  /** Empty if it is one of the history's keepers. */
  private Optional<Integer> dispatcherOf(String queue) {
    Topology topology = cluster.node(1).topology();
    return Optional.of(topology.dispatchersOf(queue, 0).getFirst())
        .filter(node -> !topology.map().controlNodes().contains(node));
  }

  private void restartAll() {
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(15_000);
  }

  private List<Cause> causes() {
    var reply = (ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true));
    return reply.stats().dispatchTypes().stream().map(DispatchType::cause).toList();
  }
}
