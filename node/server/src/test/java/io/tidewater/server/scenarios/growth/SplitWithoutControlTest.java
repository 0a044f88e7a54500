package io.tidewater.server.scenarios.growth;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitWithoutControlTest {
  private boolean controlIsDown;

  private void silenceControlGroup(SmallCluster cluster) {
    controlIsDown = true;
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          if (!controlIsDown || !(message instanceof ConsensusMessage batch)) {
            return true;
          }
          List<RaftMessage> others =
              batch.messages().stream()
                  .filter(each -> each.group() != ClusterMap.CONTROL_GROUP)
                  .toList();
          if (others.size() == batch.messages().size()) {
            return true;
          }
          cluster
              .host(to)
              .execute(
                  node -> node.receive(from, new ConsensusMessage.Urgent(others, batch.runs())));
          return false;
        });
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aSplitThatTheControlGroupCannotRecordStopsNoJob(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    Traffic traffic = new Traffic(cluster.world, 100, List.of("1"));
    traffic.setRate(200);
    IntStream.rangeClosed(4, 5).forEach(cluster::start);
    cluster.world.await(
        "a split starts", () -> !cluster.node(1).topology().map().splits().isEmpty(), 10_000);
    silenceControlGroup(cluster);
    cluster.world.runFor(8_000);
    traffic.stopProducing();
    cluster.world.runFor(2_000);

    assertThat(cluster.node(1).topology().map().splits()).isNotEmpty();
    assertThat(traffic.enqueueMillis).hasSize(traffic.sent());
    assertThat(traffic.unstarted).isEmpty();
    assertThat(traffic.waitMillis).as("runs").hasSize(traffic.sent());
    IntStream.range(0, 30).forEach(job -> cluster.enqueue("waiting" + job));
    var reply = cluster.ask(1, new ControlRequest.GetStats(1, true, false));
    ClusterStats stats = ((ControlReply.Stats) reply).stats();
    assertThat(stats.shardsMissing()).isEmpty();
    assertThat(stats.unfinished()).isEqualTo(30);

    controlIsDown = false;
    cluster.world.await(
        "the map has the split", () -> cluster.node(1).topology().map().splits().isEmpty(), 10_000);
    assertThat(IntStream.range(0, 30))
        .allSatisfy(job -> assertThat(cluster.lookUp("waiting" + job)).hasSize(1));
  }
}
