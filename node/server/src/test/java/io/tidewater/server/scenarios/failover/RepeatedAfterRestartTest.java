package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The network repeats a passed-on request, and the copy arrives after its leader has restarted. */
class RepeatedAfterRestartTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final ClusterMap.Shard shard =
      Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf("job")));
  private final int leader = shard.preferredLeader();
  private final int entrance = leader % 3 + 1;
  private final List<Message> replies = new ArrayList<>();
  private final List<Message> asks = new ArrayList<>();
  private final Link link = cluster.host(entrance).connect(replies::add);

  RepeatedAfterRestartTest() {
    cluster.enqueue("job");
    link.send(new Routing.PassOn());
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(message instanceof RouteMessage.Ask) || asks.add(message));
  }

  @Test
  void anEnqueueThatWasADuplicateMakesNoJob() {
    var job = new NewJob("job", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[1]);
    Message reply =
        passOn(new ShardRequest.Enqueue(7, shard.id(), 42, 1, new long[] {1}, List.of(job)));
    assertThat(((ShardReply.Enqueued) reply).results().getFirst().status())
        .isEqualTo(Status.DUPLICATE);
    List<Message> copies = List.copyOf(asks);
    purge();

    restartLeaderAndDeliver(copies);

    assertThat(cluster.enqueue("job")).isEqualTo(Status.SAVED);
  }

  @Test
  void aPurgeSparesALaterJob() {
    purge();
    assertThat(cluster.enqueue("job")).isEqualTo(Status.SAVED);

    restartLeaderAndDeliver(List.copyOf(asks));

    assertThat(cluster.enqueue("job")).isEqualTo(Status.DUPLICATE);
  }

  private void purge() {
    var all = new Selection("", "", 0, Long.MAX_VALUE, List.of());
    Message reply =
        passOn(
            new ShardRequest.Sweep(
                8, shard.id(), Operation.PURGE, all, false, 10, new byte[0], shard.lastHash()));
    assertThat(((ShardReply.Page) reply).count()).isEqualTo(1);
  }

  private Message passOn(ShardRequest request) {
    link.send(request);
    cluster.world.await("a reply", () -> !replies.isEmpty(), 1_000);
    return replies.removeFirst();
  }

  private void restartLeaderAndDeliver(List<Message> copies) {
    cluster.host(leader).crash();
    cluster.host(leader).start();
    cluster.awaitReady();
    cluster.world.await(
        "the node leads again",
        () ->
            cluster.node(leader).stats(false).replicas().stream()
                .anyMatch(replica -> replica.shard() == shard.id() && replica.leading()),
        60_000);
    copies.forEach(copy -> cluster.host(leader).execute(node -> node.receive(entrance, copy)));
    cluster.world.runFor(100);
  }
}
