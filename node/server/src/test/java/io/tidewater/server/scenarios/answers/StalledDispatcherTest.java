package io.tidewater.server.scenarios.answers;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.gateway.json.TypeSummary;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A queue's dispatcher stalls while its only poller is full, as on a starved machine. */
class StalledDispatcherTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final List<TypeSummary> readings = new ArrayList<>();

  @ParameterizedTest(name = "for {0} ms, {1} ms into the job")
  @CsvSource({"700,0", "1500,0", "3000,0", "700,2000", "1500,2000", "3000,2000"})
  void theTypeIsNeverSaidToBeCatchingUpNorToLackWorkersWhileItsJobRuns(
      int stallMillis, int ranMillis) {
    IntStream.range(0, 50).forEach(job -> cluster.enqueue("job" + job));
    cluster.world.runFor(6_000);
    assertThat(cluster.lease(List.of(), 1, 30_000)).hasSize(1);
    cluster.world.runFor(ranMillis);
    int dispatcher = cluster.node(1).topology().dispatchersOf(QUEUE, 0).getFirst();
    int asked = dispatcher % 3 + 1;

    cluster.host(dispatcher).pause();
    cluster.world.afterMillis(stallMillis, cluster.host(dispatcher)::resume);
    long endMillis = cluster.world.nowMillis() + stallMillis + 1_000;
    while (cluster.world.nowMillis() < endMillis) {
      readAt(asked);
      cluster.world.runFor(20);
    }

    assertThat(readings)
        .extracting(TypeSummary::cause)
        .contains(Cause.UNKNOWN)
        .doesNotContain(Cause.NONE);
    // A long stall ends a lease that was not yet on record, and with it all trace of the poller.
    assertThat(readings).noneMatch(type -> type.cause() == Cause.NO_WORKERS && type.running() > 0);
  }

  private void readAt(int node) {
    var reply = (ControlReply.Stats) cluster.ask(node, new ControlRequest.GetStats(1, true, true));
    readings.addAll(TypeSummary.of(reply.stats(), cluster.node(node).topology()));
  }
}
