package io.tidewater.server.scenarios;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.world.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A worker that checks no job before it starts it. It stays subscribed with its one slot filled: a
 * newcomer would wait for a cut-off node's start leases to end, and so could not show whether they
 * end in time.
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

  public void leave() {
    connection.send(new WorkerRequest.Subscribe(1, SmallCluster.QUEUE, List.of(), 0, 0, List.of()));
  }

  private void offer(int freeSlots) {
    connection.send(
        new WorkerRequest.Subscribe(
            1,
            SmallCluster.QUEUE,
            List.of(),
            1,
            0,
            List.of(),
            null,
            null,
            null,
            new WorkerRequest.LongJobs(Map.of("elsewhere", 1), 1 - freeSlots),
            null));
    cluster.world.runFor(WAIT_MILLIS);
  }
}
