package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A request that one node passes on to another. */
class RoutedCallsTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final ClusterMap.Shard shard =
      Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf("job")));
  private final int entrance = shard.preferredLeader() % 3 + 1;
  private final List<Message> replies = new ArrayList<>();
  private final Link link = cluster.host(entrance).connect(replies::add);

  RoutedCallsTest() {
    cluster.enqueue("job");
    link.send(new Routing.PassOn());
  }

  @Test
  void aCancellationThatTheNetworkRepeatsSparesALaterJobOfTheSameId() {
    List<Message> asks = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(message instanceof RouteMessage.Ask) || asks.add(message));
    assertThat(cancel())
        .isInstanceOfSatisfying(ShardReply.Page.class, page -> assertThat(page.jobs()).hasSize(1));
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.SAVED);

    cluster
        .host(shard.preferredLeader())
        .execute(leader -> leader.receive(entrance, asks.getFirst()));
    cluster.world.runFor(100);

    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void theClientIsToldToTryAgainWhenAnAnswerIsLost() {
    cluster.world.network().tap((_, _, message) -> !(message instanceof RouteMessage.Answer));

    assertThat(cancel())
        .isInstanceOfSatisfying(
            Refusal.Redirect.class, redirect -> assertThat(redirect.leader()).isEqualTo(entrance));
  }

  @Test
  void anAnswerToAnEarlierLifeOfTheNodeReachesNoClient() {
    List<Message> answers = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) -> !(message instanceof RouteMessage.Answer && answers.add(message)));
    cancel();
    cluster.host(entrance).crash();
    cluster.host(entrance).start();
    cluster.awaitReady();
    replies.clear();
    Link next = cluster.host(entrance).connect(replies::add);
    next.send(new Routing.PassOn());
    next.send(new ShardRequest.Lookup(1, shard.id(), List.of(), "other", true));
    cluster.world.runFor(50);

    cluster
        .host(entrance)
        .execute(node -> node.receive(shard.preferredLeader(), answers.getFirst()));

    cluster.world.await("a reply", () -> !replies.isEmpty(), 1_000);
    assertThat(replies.getFirst()).isInstanceOf(Refusal.Redirect.class);
  }

  private Message cancel() {
    link.send(new ShardRequest.Cancel(1, shard.id(), SmallCluster.QUEUE, "job"));
    cluster.world.await("a reply", () -> !replies.isEmpty(), 1_000);
    return replies.getFirst();
  }
}
