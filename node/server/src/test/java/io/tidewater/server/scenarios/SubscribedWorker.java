package io.tidewater.server.scenarios;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.world.Connection;
import java.util.ArrayList;
import java.util.List;

/**
 * A worker that checks no job before it starts it. A poll would wait for a cut-off node's start
 * leases to end, and so could not show whether they end in time.
 */
public final class SubscribedWorker {
  private static final long WAIT_MILLIS = 50;

  private final SmallCluster cluster;
  private final List<Delivery> delivered = new ArrayList<>();
  private final Connection connection;

  public SubscribedWorker(SmallCluster cluster, int node) {
    this.cluster = cluster;
    connection =
        cluster
            .host(node)
            .connect(reply -> {
              if (reply instanceof WorkerReply.Deliveries deliveries) {
                delivered.addAll(deliveries.jobs());
              }
            });
    offer(0);
  }

  /** What the node starts at once in one free slot. */
  public List<Delivery> take() {
    delivered.clear();
    offer(1);
    offer(0);
    return List.copyOf(delivered);
  }

  private void offer(int slots) {
    connection.send(
        new WorkerRequest.Subscribe(1, SmallCluster.QUEUE, List.of(), slots, 0, List.of()));
    cluster.world.runFor(WAIT_MILLIS);
  }
}
