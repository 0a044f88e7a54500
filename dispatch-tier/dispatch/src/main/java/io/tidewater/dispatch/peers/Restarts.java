package io.tidewater.dispatch.peers;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Restarted;
import io.tidewater.protocol.message.WorkerReply;

/** Tells idle workers, by way of their other dispatcher, that this one has restarted. */
public final class Restarts {
  /** By now the kernel's probes have shown every worker that its old connection is dead. */
  private static final long NOTICED = 10 * Nanos.SECOND;

  private final int self;
  private final Network network;
  private final Catalog catalog;

  public Restarts(int self, Network network, Catalog catalog) {
    this.self = self;
    this.network = network;
    this.catalog = catalog;
  }

  public void tick(long now) {
    if (now >= NOTICED) {
      return;
    }
    for (JobQueue queue : catalog.queues()) {
      if (!queue.restartTold() && !queue.types().isEmpty()) {
        queue.markRestartTold();
        queue.peers().firstTwo().stream()
            .filter(node -> node != self)
            .forEach(node -> network.send(node, new Restarted(queue.name())));
      }
    }
  }

  public void receive(int from, Restarted restarted) {
    JobQueue queue = catalog.find(restarted.queue());
    if (queue != null) {
      queue.pools().values().stream()
          .flatMap(pool -> pool.takers().stream())
          .map(taker -> taker.worker())
          .distinct()
          .forEach(worker -> worker.link().send(new WorkerReply.Recheck(0, from)));
    }
  }
}
