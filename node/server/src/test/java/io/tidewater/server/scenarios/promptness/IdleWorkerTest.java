package io.tidewater.server.scenarios.promptness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IdleWorkerTest {
  @Test
  void itGetsAJobWithinASecondThoughItHasNotNoticedItsDispatchersPowerCut() {
    SmallCluster cluster = new SmallCluster(1);
    var traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"));
    traffic.setRate(0);
    cluster.world.runFor(5_000);
    var dispatcher =
        cluster.host(cluster.node(1).topology().dispatchersOf("default", 0).getFirst());
    dispatcher.connections().forEach(Connection::breakUnnoticed);
    dispatcher.powerLoss();
    cluster.world.runFor(1_000);
    dispatcher.start();
    cluster.awaitReady();
    // Other queues' jobs make the shards turn back to it.
    for (int i = 0; i < 30; i++) {
      cluster.enqueue(new NewJob("job" + i, "queue" + i, "a", 0, 0, Map.of(), new byte[1]));
    }
    cluster.world.runFor(2_500);

    traffic.waitMillis.clear();
    traffic.setRate(10);
    cluster.world.runFor(3_000);

    assertThat(traffic.waitMillis).hasSizeGreaterThan(25).allMatch(millis -> millis < 1_000);
  }
}
