package io.tidewater.dispatch;

import io.tidewater.protocol.message.WorkerReply.Delivery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A subscription or a waiting poll: slots that a worker offers to one pool. */
final class Taker {
  static final int BYTES = 208;

  final Worker worker;
  final long id;
  final Pool pool;
  final long openedAt;

  /** Zero leaves it to each type's policy. */
  long leaseMillis;

  int slots;
  int busy;
  boolean ended;

  /** Whether a poll has been given a job that may take long. */
  boolean hasSlowJob;

  /** When a poll's wait ends, and how far that may be put off for jobs that are on their way. */
  long deadline;

  long deadlineMax;

  /** Breaks ties between deadlines. */
  final long serial;

  /** Jobs given to it in this flush. */
  @Nullable List<Delivery> outbox;

  int outboxBytes;
  private int offeredSlots;

  Taker(Worker worker, long id, Pool pool, long serial, long now) {
    this.openedAt = now;
    this.worker = worker;
    this.id = id;
    this.pool = pool;
    this.serial = serial;
  }

  /** Tells the pool of a change in its free slots. It keeps its place in line. */
  void refresh() {
    int free = ended || !worker.takesJobs() ? 0 : Math.max(0, slots - busy);
    if (free > 0 && offeredSlots == 0) {
      pool.list(this, worker.isDoubtful());
    } else if (free == 0 && offeredSlots > 0) {
      pool.unlist(this);
    }
    pool.freeSlots += free - offeredSlots;
    offeredSlots = free;
  }

  /** Likewise, but goes to the back. */
  void requeue() {
    if (offeredSlots > 0) {
      pool.unlist(this);
      pool.freeSlots -= offeredSlots;
      offeredSlots = 0;
    }
    refresh();
  }
}
