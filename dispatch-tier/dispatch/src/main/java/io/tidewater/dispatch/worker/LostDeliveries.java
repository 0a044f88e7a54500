package io.tidewater.dispatch.worker;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Releases the jobs that went down with a connection, once their worker has said how far it got. A
 * tick looks at every lease once, however many workers have come back.
 */
final class LostDeliveries {
  private record Loss(JobQueue queue, long lastLeaseId) {}

  private final Catalog catalog;
  private final Leases leases;
  private final Takers takers;
  private final LostNumbers numbers = new LostNumbers();
  private Long2ObjectHashMap<Loss> byTaker = new Long2ObjectHashMap<>();

  LostDeliveries(Catalog catalog, Leases leases, Takers takers) {
    this.catalog = catalog;
    this.leases = leases;
    this.takers = takers;
  }

  void note(WorkerRequest.Lost notice) {
    numbers.add(notice.number(), notice.queue());
    JobQueue queue = catalog.find(notice.queue());
    if (queue != null) {
      byTaker.put(notice.number(), new Loss(queue, notice.lastLeaseId()));
    }
  }

  /**
   * Turns away a request that comes after its own notice, as nobody would get its jobs. A client
   * that has drawn the same number by chance asks again under a new one.
   */
  boolean turnsAway(Link link, long number, String queue) {
    boolean isLate = numbers.contains(number, queue);
    if (isLate) {
      link.send(new Refusal.Redirect(number, 0, 0));
    }
    return isLate;
  }

  void tick(long now) {
    if (byTaker.isEmpty()) {
      return;
    }
    // This side may not have noticed yet that the connection has gone.
    List<Taker> ghosts =
        byTaker.values().stream()
            .map(Loss::queue)
            .distinct()
            .flatMap(queue -> queue.pools().values().stream())
            .flatMap(pool -> pool.takers().stream())
            .filter(taker -> isLost(taker.id(), taker.pool().queue(), Long.MAX_VALUE))
            .toList();
    ghosts.forEach(taker -> takers.end(taker, now));
    leases.releaseIf(
        lease -> isLost(lease.sentTo().id(), lease.type().queue(), lease.token().leaseId()), now);
    byTaker = new Long2ObjectHashMap<>();
  }

  private boolean isLost(long taker, JobQueue queue, long leaseId) {
    Loss loss = byTaker.get(taker);
    return loss != null && loss.queue().equals(queue) && leaseId > loss.lastLeaseId();
  }
}
