package io.tidewater.server.scenarios.time;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A hypervisor freezes the dispatcher's machine with its clocks, and a poll waits for it. */
class PausedDispatcherTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final int dispatcher = cluster.node(1).topology().dispatchersOf(QUEUE, 1).getFirst();
  private final List<Integer> peers =
      IntStream.rangeClosed(1, 3).filter(node -> node != dispatcher).boxed().toList();
  private final List<Message> replies = new ArrayList<>();

  @Test
  void theLeaseThatItGrantsAsItWakesLastsItsLength() {
    pauseBeforeAPoll();
    cluster.world.runFor(700);
    assertThat(wake()).containsExactly("job");
    cluster.world.runFor(6_700);

    assertThat(cluster.lease(0)).as("within the poll's 3 s").isEmpty();
  }

  @Test
  void itStartsNoJobThatWasCancelledMeanwhile() {
    pauseBeforeAPoll();
    cancelElsewhere();

    assertThat(wake()).isEmpty();
  }

  @Test
  void evenIfThePollReachesItBeforeAnyPeerDoes() {
    pauseBeforeAPoll();
    cluster.world.network().partition(List.of(dispatcher), peers);
    cancelElsewhere();

    assertThat(wake()).isEmpty();
  }

  @Test
  void norForAWorkerThatConnectsAsItWakes() {
    pauseBefore(new WorkerRequest.Subscribe(1, QUEUE, List.of(), 1, 10_000, List.of()));
    cluster.world.network().partition(List.of(dispatcher), peers);
    cancelElsewhere();

    cluster.host(dispatcher).resume();
    cluster.world.runFor(2_000);

    assertThat(replies).noneMatch(WorkerReply.Deliveries.class::isInstance);
  }

  private void cancelElsewhere() {
    cluster.world.runFor(4_000);
    var shard = Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf("job")));
    var cancel = new ShardRequest.Cancel(1, shard.id(), QUEUE, "job");
    if (peers.stream().noneMatch(node -> cluster.ask(node, cancel) instanceof ShardReply.Page)) {
      throw new IllegalStateException("the cancel was not confirmed");
    }
    cluster.world.runFor(2_000);
  }

  private void pauseBeforeAPoll() {
    pauseBefore(new WorkerRequest.Poll(1, QUEUE, List.of(), 1, 3_000, 10_000));
  }

  private void pauseBefore(WorkerRequest request) {
    // A dispatcher fetches jobs ahead only for a queue that has had a worker.
    cluster.enqueue("first");
    assertThat(cluster.lease(600_000)).hasSize(1);
    cluster.enqueue("job");
    var link = cluster.host(dispatcher).connect(replies::add);
    cluster.world.runFor(300);
    cluster.host(dispatcher).pauseWithClocks();
    link.send(request);
  }

  private List<String> wake() {
    cluster.host(dispatcher).resume();
    cluster.world.await("the reply", () -> !replies.isEmpty(), 10_000);
    return replies.getFirst() instanceof WorkerReply.Deliveries given
        ? given.jobs().stream().map(each -> each.job().id()).toList()
        : List.of();
  }
}
