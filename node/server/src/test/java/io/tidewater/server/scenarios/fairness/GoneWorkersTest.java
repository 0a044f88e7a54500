package io.tidewater.server.scenarios.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A deploy replaces a backlog's slow workers with quick ones, which list another type too. */
class GoneWorkersTest {
  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);

  @Test
  void aTypesRunTimeIsThatOfItsPresentWorkers() {
    cluster.enqueueAtOnce(
        IntStream.range(0, 500)
            .mapToObj(
                n -> new NewJob("j" + n, SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]))
            .toList());
    work(List.of("a"), 10, 3_000);
    assertThat(meanRunMillis()).isGreaterThan(2_000);

    work(List.of("a", "b"), 100, 100);
    assertThat(meanRunMillis()).isBetween(50L, 500L);

    cluster.world.runFor(10_000);
    assertThat(meanRunMillis()).as("while they rest").isBetween(50L, 500L);
  }

  private void work(List<String> types, int jobs, int millisEach) {
    for (int i = 0; i < jobs; i++) {
      Delivery job = cluster.deliveries(types, 1, 30_000).getFirst();
      cluster.world.runFor(millisEach);
      cluster.tellDispatcher(Outcome.of(job.lease(), Outcome.Action.COMPLETE));
    }
  }

  private long meanRunMillis() {
    var reply = (ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true));
    return reply.stats().dispatchTypes().stream()
            .filter(type -> type.name().type().equals("a"))
            .findFirst()
            .orElseThrow()
            .meanRunMicros()
        / 1_000;
  }
}
