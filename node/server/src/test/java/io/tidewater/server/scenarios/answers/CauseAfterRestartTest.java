package io.tidewater.server.scenarios.answers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.History;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import java.util.List;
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
