package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a shard's new leader does about jobs that the last one handed to a dispatcher. */
class InheritedJobsTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private boolean successorOpened;
  private boolean inherited;

  @Test
  void aJobAtADispatcherThatItsWorkersHaveLeftIsOfferedElsewhereAtOnce() {
    cluster.start(4);
    cluster.start(5);
    cluster.awaitReady();
    cluster.world.runFor(10_000);
    Topology topology = cluster.node(1).topology();
    int dispatcher = topology.dispatchersOf(SmallCluster.QUEUE, 0).getFirst();
    List<Integer> needed =
        List.of(1, dispatcher, topology.dispatchersOf(SmallCluster.QUEUE, 0).get(1));
    String id =
        IntStream.range(0, 100)
            .mapToObj(number -> "job" + number)
            .filter(any -> !needed.contains(leaderOf(any, topology)))
            .findFirst()
            .orElseThrow();
    int leader = leaderOf(id, topology);
    // The first job opens the session, so that the second goes straight to the dispatcher.
    cluster.enqueue(id);
    cluster.tellDispatcher(Outcome.of(cluster.lease(60_000).getFirst(), Outcome.Action.COMPLETE));
    cluster.enqueue(id);
    cluster.world.runFor(20);
    cluster.host(leader).crash();
    cluster.ask(1, new ControlRequest.SetDuty(1, dispatcher, ClusterMap.Duty.DRAINING));
    // The old dispatcher answers last, so that the new leader never feeds it.
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          if (message instanceof RelayMessage.Opened opened) {
            successorOpened |= from != dispatcher;
            inherited |= !opened.held().isEmpty();
          }
          return successorOpened || to != dispatcher || !(message instanceof RelayMessage.Open);
        });
    cluster.world.await("a new leader hears of the job", () -> inherited, 5_000);
    long heardAt = cluster.host(1).wallMillis();
    assertThat(cluster.lease(60_000)).hasSize(1);
    assertThat(cluster.host(1).wallMillis() - heardAt).isLessThan(200);
  }

  @Test
  void aStoppingDispatcherThatHasSaidFarewellOpensNoRound() {
    cluster.enqueue("job");
    int dispatcher = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 0).getFirst();
    cluster.host(dispatcher).execute(life -> life.node().beginStop());
    cluster.world.await("it may stop", cluster.node(dispatcher)::mayStop, 3_000);
    cluster
        .world
        .network()
        .tap((from, _, message) -> {
          successorOpened |= from == dispatcher && message instanceof RelayMessage.Opened;
          return true;
        });

    var late = new RelayMessage.Open(1, 99L << 32, (99L << 32) + 1);
    cluster.host(dispatcher).execute(life -> life.node().receive(dispatcher % 3 + 1, late));
    cluster.world.runFor(50);

    assertThat(successorOpened).isFalse();
  }

  private static int leaderOf(String id, Topology topology) {
    return Objects.requireNonNull(topology.shardOf(JobKey.hashOf(id))).preferredLeader();
  }
}
