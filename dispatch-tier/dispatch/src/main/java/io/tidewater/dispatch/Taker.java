package io.tidewater.dispatch;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A subscription or a waiting poll: slots that a worker offers to one pool. */
final class Taker {
  static final int BYTES = 256;

  /** A subscription takes this many jobs in a row, and then another has its turn. */
  static final int TURN_JOBS = 64;

  /** From this rate a turn is too brief for anyone to see the load as uneven. */
  private static final long BRISK_STARTS_PER_SECOND = 5_000;

  final Worker worker;
  final long id;
  final Pool pool;
  final long admittedAt;

  /** Zero leaves it to each type's policy. */
  long leaseMillis;

  /** Null for one that is not listed. */
  @Nullable WorkerTag tag;

  /** Null but for a poll that has a tag. */
  @Nullable Poller poller;

  int slots;
  int busy;
  boolean ended;
  boolean visibilityTimeouts;

  private boolean lostBatch;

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

  /** Whether one of those counts against a limit on concurrency for as long as it is unreported. */
  boolean hasLimitedJob;

  private int jobsInTurn;
  private int offeredSlots;

  Taker(Worker worker, long id, Pool pool, long serial, long now) {
    admittedAt = now;
    this.worker = worker;
    this.id = id;
    this.pool = pool;
    this.serial = serial;
  }

  static int bytesWith(@Nullable WorkerTag tag) {
    return BYTES + (tag == null ? 0 : tag.bytes());
  }

  void countLease(Lease lease, int change) {
    worker.countLeases(change);
    if (poller != null) {
      poller.count(lease, change);
    }
  }

  void identify(@Nullable WorkerTag newTag, @Nullable Poller owner) {
    tag = newTag;
    poller = owner;
    if (owner != null) {
      owner.waits(this);
    }
  }

  void take(WorkerRequest.Subscribe request) {
    slots = request.slots();
    leaseMillis = request.leaseMillis();
  }

  void take(WorkerRequest.Poll request, long waitEndsAt, long waitEndsAtLatest) {
    slots = request.max();
    leaseMillis = request.leaseMillis();
    visibilityTimeouts = request.visibilityTimeouts();
    deadline = waitEndsAt;
    deadlineMax = waitEndsAtLatest;
  }

  void waitUntil(long time) {
    deadline = time;
  }

  /** Gives a poll fewer jobs than it asked for. */
  void limitTo(int jobs) {
    slots = jobs;
  }

  void markSlowJob() {
    hasSlowJob = true;
  }

  /** Notes that one of a poll's leases is expiring, and tells whether others were lost with it. */
  boolean losesInCompany() {
    lostBatch |= busy > 1;
    return lostBatch;
  }

  void fillSlot() {
    busy++;
  }

  void freeSlot() {
    busy--;
  }

  void end() {
    if (poller != null) {
      poller.ended(this);
    }
    ended = true;
    refresh();
  }

  /** Returns how many jobs it has been given in this flush. */
  int addToOutbox(Delivery job, int bytes, boolean limited) {
    if (outbox == null) {
      outbox = new ArrayList<>(4);
      jobsInTurn = jobsInTurn < TURN_JOBS ? jobsInTurn : 0;
    }
    outbox.add(job);
    outboxBytes += bytes;
    hasLimitedJob |= limited;
    jobsInTurn++;
    return outbox.size();
  }

  void clearOutbox() {
    outbox = null;
    outboxBytes = 0;
    hasLimitedJob = false;
  }

  /** Tells the pool of a change in its free slots. It loses no place in line. */
  void refresh() {
    int free =
        ended || !worker.takesJobs() || (poller != null && !poller.takesJobs())
            ? 0
            : Math.max(0, (worker.health.isFaulty() ? 1 : slots) - busy);
    if (free > 0 && offeredSlots == 0) {
      pool.list(this, worker.isDoubtful());
    } else if (free == 0 && offeredSlots > 0) {
      pool.unlist(this);
    }
    if (free > offeredSlots && 4 * free >= 3 * slots && keepsItsTurn()) {
      pool.listFirst(this);
    }
    pool.countFreeSlots(free - offeredSlots);
    offeredSlots = free;
  }

  /** Refilling a worker that has just emptied lets its confirmations share the delivery's write. */
  private boolean keepsItsTurn() {
    return jobsInTurn > 0
        && jobsInTurn < TURN_JOBS
        && pool.queue.startsPerSecond >= BRISK_STARTS_PER_SECOND
        && !worker.isDoubtful();
  }

  /** Likewise, but goes to the back. */
  void requeue() {
    if (offeredSlots > 0) {
      pool.unlist(this);
      pool.countFreeSlots(-offeredSlots);
      offeredSlots = 0;
    }
    refresh();
  }
}
