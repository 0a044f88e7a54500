package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.Collections;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LargeClusterTest implements ClientCore.EnqueueListener {
  private static final int NODES = 1_000;
  private static final int CONNECTIONS = 256;

  private final FakeCluster cluster = new FakeCluster();
  private int saved;
  private int connectionsSeen;

  LargeClusterTest() {
    cluster.grow(NODES);
    cluster.publish(NODES, Map.of());
    cluster.core.limitConnections(CONNECTIONS);
    cluster.core.limitLeaders(NODES);
  }

  @Override
  public void saved(String id, EnqueueResult result) {
    saved++;
  }

  @Override
  public void failed(String id, Failure failure) {
    throw failure;
  }

  @Test
  void aBurstForEveryShardStaysWithinTheBoundOnConnections() {
    IntStream.range(0, 5_000).forEach(i -> enqueue("job-" + i));
    IntStream.range(0, 30).forEach(i -> serve());
    assertThat(saved).isEqualTo(5_000);
    assertThat(connectionsSeen).isEqualTo(CONNECTIONS);
  }

  @Test
  void generatedIdsKeepToTheConnectionsThatAreOpen() {
    for (int i = 0; i < 5_000; i++) {
      enqueue("");
      serve();
    }
    assertThat(saved).isGreaterThan(4_990);
    assertThat(cluster.dials).isLessThan(CONNECTIONS + 20);
  }

  private void enqueue(String id) {
    cluster.core.enqueue(new NewJob(id, "q", "t", 0, 0, Map.of(), new byte[0]), this);
  }

  private void serve() {
    cluster.run(1);
    connectionsSeen = Math.max(connectionsSeen, cluster.links.size());
    for (Arrival<ShardRequest.Enqueue> arrival : cluster.take(ShardRequest.Enqueue.class)) {
      ShardRequest.Enqueue request = arrival.message();
      arrival.answer(
          new ShardReply.Enqueued(
              request.requestId(),
              Collections.nCopies(request.jobs().size(), EnqueueResult.SAVED)));
    }
  }
}
