package io.tidewater.dispatch.state;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A subscription or a waiting poll: slots that a worker offers to one pool. */
public final class Taker {
  static final int BYTES = 256;

  /** A subscription takes this many jobs in a row, and then another has its turn. */
  public static final int TURN_JOBS = 64;

  /** From this rate a turn is too brief for anyone to see the load as uneven. */
  private static final long BRISK_STARTS_PER_SECOND = 5_000;

  /** The end of such a turn costs about ten packets, as the worker checks why its jobs stopped. */
  private static final int BRISK_TURN_JOBS = 256;

  private final Worker worker;
  private final long id;
  private final Pool pool;
  private final long admittedAt;
  private final Chain.Link<Taker> inLine = new Chain.Link<>(this);
  private @Nullable Adoptions adoptions;

  /** Zero leaves it to each type's policy. */
  private long leaseMillis;

  /** Null for one that is not listed. */
  private @Nullable WorkerTag tag;

  /** Null for a subscription. */
  private @Nullable Company poller;

  private int slots;
  private int busy;
  private int failures;
  private boolean mayGetJobs;
  private boolean ended;
  private boolean isCountedElsewhere;
  private boolean visibilityTimeouts;

  /** Crash suspects that it was sent, and that still run. */
  private int suspects;

  /** Whether a poll has been given a job that may take long. */
  private boolean hasSlowJob;

  /** When a poll's wait ends, and how far that may be put off for jobs that are on their way. */
  private long deadline;

  private long deadlineMax;

  /** Breaks ties between deadlines. */
  private final long serial;

  /** Jobs given to it in this flush. */
  private @Nullable List<Delivery> outbox;

  private int outboxBytes;

  /** Whether one of those holds a permit or an order key for as long as it is unreported. */
  private boolean hasLimitedJob;

  private int jobsInTurn;
  private int offeredSlots;

  public Taker(Worker worker, long id, Pool pool, long serial, long now) {
    admittedAt = now;
    this.worker = worker;
    this.id = id;
    this.pool = pool;
    this.serial = serial;
  }

  public Worker worker() {
    return worker;
  }

  public long id() {
    return id;
  }

  public Pool pool() {
    return pool;
  }

  /** Null until it has had any. */
  public @Nullable Adoptions adoptions() {
    return adoptions;
  }

  public Adoptions openAdoptions(Memory memory) {
    adoptions = adoptions == null ? new Adoptions(pool, memory) : adoptions;
    return adoptions;
  }

  public long admittedAt() {
    return admittedAt;
  }

  public long leaseMillis() {
    return leaseMillis;
  }

  public @Nullable WorkerTag tag() {
    return tag;
  }

  /** What its worker is called, or else where it is. */
  public String workerName() {
    if (tag == null) {
      return worker.link().address();
    }
    return !tag.name().isEmpty()
        ? tag.name()
        : tag.address().isEmpty() ? worker.link().address() : tag.address();
  }

  public Company company() {
    return poller != null ? poller : worker.company();
  }

  /** Whether its process has said that it may run other dispatchers' jobs too. */
  public boolean hasOtherSources() {
    if (poller == null) {
      return worker.hasOtherSources();
    }
    Integer queues = tag == null ? null : tag.queues();
    return queues != null && (queues > 1 || pool.queue().peers().wide());
  }

  /** Also true of a poller that has not said, where this type's pollers have been found to. */
  public boolean mayRunOthersBeside(JobType type) {
    return hasOtherSources() || (hidesItsSources() && type.wasLostWithForeignJobs());
  }

  /** Whether only the other dispatchers can tell what else its process runs. */
  public boolean hidesItsSources() {
    return poller != null && tag != null && tag.queues() == null;
  }

  public boolean renewsAsPoller() {
    return poller != null && tag != null && tag.queues() != null;
  }

  public int slots() {
    return slots;
  }

  public int busy() {
    return busy;
  }

  /** Whether its worker counts towards the queue's width at another dispatcher. */
  boolean isCountedElsewhere() {
    return isCountedElsewhere;
  }

  public boolean mayGetJobs() {
    return mayGetJobs;
  }

  public void allowJobs() {
    mayGetJobs = true;
  }

  public boolean ended() {
    return ended;
  }

  public boolean visibilityTimeouts() {
    return visibilityTimeouts;
  }

  public boolean hasSlowJob() {
    return hasSlowJob;
  }

  public long deadline() {
    return deadline;
  }

  public long deadlineMax() {
    return deadlineMax;
  }

  public long serial() {
    return serial;
  }

  public @Nullable List<Delivery> outbox() {
    return outbox;
  }

  public int outboxBytes() {
    return outboxBytes;
  }

  public boolean hasLimitedJob() {
    return hasLimitedJob;
  }

  public static int bytesWith(@Nullable WorkerTag tag) {
    return BYTES + (tag == null ? 0 : tag.bytes());
  }

  public void addLease(Lease lease) {
    worker.company().add(lease, lease.atWorker());
    if (poller != null) {
      poller.add(lease, lease.atPoller());
    }
  }

  public void removeLease(Lease lease) {
    worker.company().remove(lease, lease.atWorker());
    if (poller != null) {
      poller.remove(lease, lease.atPoller());
    }
  }

  /** Its place among those of its pool that have free slots. */
  Chain.Link<Taker> inLine() {
    return inLine;
  }

  public void identify(@Nullable WorkerTag newTag, @Nullable Company owner) {
    tag = newTag;
    poller = owner;
    if (owner != null) {
      owner.countPolls(1);
    }
  }

  public void take(WorkerRequest.Subscribe request) {
    if (Boolean.TRUE.equals(request.hasOtherSources())) {
      worker.noteOtherSources();
    }
    slots = request.slots() - (request.foreign() == null ? 0 : request.foreign().slotsFilled());
    leaseMillis = request.leaseMillis();
    isCountedElsewhere = request.isCountedElsewhere() != null;
  }

  public void take(WorkerRequest.Poll request, long waitEndsAt, long waitEndsAtLatest) {
    slots = request.max();
    leaseMillis = request.leaseMillis();
    visibilityTimeouts = request.visibilityTimeouts();
    deadline = waitEndsAt;
    deadlineMax = waitEndsAtLatest;
  }

  public void waitUntil(long time) {
    deadline = time;
  }

  /** Gives a poll fewer jobs than it asked for. */
  public void limitTo(int jobs) {
    slots = jobs;
  }

  public void markSlowJob() {
    hasSlowJob = true;
  }

  /** Returns the change in the slots that suspects hold, where a whole poll is one. */
  int countSuspects(int change) {
    int before = Math.min(suspects, 1);
    suspects += change;
    return pool.key().polled() ? Math.min(suspects, 1) - before : change;
  }

  public boolean offersSlots() {
    return offeredSlots > 0;
  }

  public void fillSlot() {
    busy++;
  }

  public void freeSlot() {
    busy--;
    Invariant.check(busy >= 0, "a slot is freed once", pool.queue().name());
  }

  public void countFailure() {
    failures++;
    pool.countFailure();
  }

  /**
   * Its failures, less those of the rest of its pool. It may wrap, so only a change in it tells.
   */
  int failureLead() {
    return failures - othersFailures();
  }

  int othersFailures() {
    return pool.failures() - failures;
  }

  public void end() {
    if (poller != null && !ended) {
      poller.countPolls(-1);
    }
    ended = true;
    refresh();
  }

  /** Returns how many jobs it has been given in this flush. */
  public int addToOutbox(Delivery job, int bytes, boolean limited) {
    if (outbox == null) {
      outbox = new ArrayList<>(4);
      jobsInTurn = jobsInTurn < BRISK_TURN_JOBS ? jobsInTurn : 0;
    }
    outbox.add(job);
    outboxBytes += bytes;
    hasLimitedJob |= limited;
    jobsInTurn++;
    return outbox.size();
  }

  public void clearOutbox() {
    outbox = null;
    outboxBytes = 0;
    hasLimitedJob = false;
  }

  int freeSlots() {
    return ended || !mayGetJobs || !worker.takesJobs()
        ? 0
        : Math.max(0, (worker.health().isFaulty() ? 1 : slots) - busy);
  }

  /** Tells the pool of a change in its free slots. It loses no place in line. */
  public void refresh() {
    int free = freeSlots();
    if (free > 0 && offeredSlots == 0) {
      pool.list(this, worker.isDoubtful());
    } else if (free == 0 && offeredSlots > 0) {
      pool.unlist(this);
    }
    pool.countFreeSlots(free - offeredSlots);
    offeredSlots = free;
  }

  /** Refilling an empty worker now lets the confirmation of its report share the write. */
  public void confirmed() {
    if (offeredSlots > 0 && 4 * offeredSlots >= 3 * slots && keepsItsTurn()) {
      pool.listFirst(this);
    }
  }

  private boolean keepsItsTurn() {
    return jobsInTurn > 0
        && jobsInTurn < BRISK_TURN_JOBS
        && pool.queue().startsPerSecondInAll() >= BRISK_STARTS_PER_SECOND
        && !worker.isDoubtful();
  }

  /** Likewise, but goes to the back. */
  public void requeue() {
    if (offeredSlots > 0) {
      pool.unlist(this);
      pool.countFreeSlots(-offeredSlots);
      offeredSlots = 0;
    }
    refresh();
  }
}
