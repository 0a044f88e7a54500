package io.tidewater.dispatch.buffer;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Session;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.RelayMessage.Pull;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** Shares the buffer among types: pulls jobs ahead of their turn, and evicts those in the way. */
public final class Prefetcher {
  /** Jobs that fell due more recently than this are a retry or a hiccup, not a backlog. */
  private static final long RECENT_MILLIS = 1_000;

  private static final long UNBLOCK_EVERY = 50 * Nanos.MILLI;
  private static final long STALE_AFTER = 100 * Nanos.MILLI;

  private final Clock clock;
  private final Memory memory;
  private final Catalog catalog;

  /**
   * Types that want a pull. The urgent go first, and have a quarter of the buffer to themselves.
   */
  private final SequencedSet<JobType> urgent = new LinkedHashSet<>();

  /** Urgent too, but each needs a small pull from every shard, so none waits among large ones. */
  private final SequencedSet<JobType> thin = new LinkedHashSet<>();

  private final SequencedSet<JobType> ordinary = new LinkedHashSet<>();
  private long unblockedAt = Nanos.NEVER;

  public Prefetcher(Clock clock, Memory memory, Catalog catalog) {
    this.clock = clock;
    this.memory = memory;
    this.catalog = catalog;
  }

  /** Follows any change that may make the type want a pull. */
  public void consider(JobType type, long now) {
    if (wantsPull(type) && !isInLine(type)) {
      (!isUrgent(type, now) ? ordinary : type.backlog().isThin() ? thin : urgent).add(type);
    }
  }

  private boolean isInLine(JobType type) {
    return thin.contains(type) || urgent.contains(type) || ordinary.contains(type);
  }

  /** Follows a change in the type's policy or pools. */
  public void reconsider(JobType type, long now) {
    if (type.isServed()) {
      consider(type, now);
    } else {
      evictDownTo(type, 0);
      for (BufferedJob job = type.firstSuspect(); job != null; job = type.firstSuspect()) {
        giveBack(job);
      }
    }
  }

  public void pull(long now) {
    if (pullFor(thin, memory.bufferBytesMax(), now)
        && pullFor(urgent, memory.bufferBytesMax(), now)
        && pullFor(ordinary, memory.bufferBytesMax() * 3 / 4, now)) {
      return;
    }
    if (now - unblockedAt >= UNBLOCK_EVERY) {
      unblockedAt = now;
      unblock(now);
    }
  }

  /**
   * Decides, once the scheduler has had its pick, whether a shard is to keep a type's next jobs.
   */
  public void limitFresh(Session session, JobType type, long now) {
    int window = type.backlog().windowJobs();
    // Holding starts short of the limit, as a job that has to be evicted is sent twice.
    boolean full = memory.bytesOf(Use.BUFFER) > memory.bufferBytesMax() * 3 / 4;
    if ((type.buffered() > window && type.isBehind(now)) || (full && !isUnsuspected(type, now))) {
      hold(session, type);
    }
  }

  /** Fresh jobs may overfill the buffer. It evicts extra, so that it is seldom needed. */
  public void trim(long now) {
    long excess = memory.bytesOf(Use.BUFFER) - memory.bufferBytesMax();
    if (excess > 0) {
      evict(excess + memory.bufferBytesMax() / 16, now, true, now);
    }
  }

  /** Evicts jobs if that is what it takes to have these bytes free. */
  public void makeRoom(long bytes, long now) {
    long lacking = bytes - (memory.limitBytes() - memory.usedBytes());
    if (lacking > 0) {
      evict(lacking + memory.limitBytes() / 32, now, true, now);
    }
  }

  /** Forgets a buffered job without telling its shard. */
  public void discard(BufferedJob job) {
    job.type().remove(job);
    job.session().jobs().remove(job.key().sequence());
    memory.free(Use.BUFFER, job.weightBytes());
  }

  public void giveBack(BufferedJob job) {
    discard(job);
    job.session().giveBack(job.key().sequence());
  }

  /** Returns false if some type has to wait for memory. */
  private boolean pullFor(SequencedSet<JobType> types, long bufferBytesMax, long now) {
    while (!types.isEmpty()) {
      JobType type = types.getFirst();
      if (wantsPull(type)) {
        Pull pull =
            type.backlog()
                .nextPull(type.fullName(), type.queue().usualJobBytes(), memory.bufferBytesMax());
        boolean outsize = pull.bytesMax() > bufferBytesMax;
        if (pull.bytesMax() > (outsize ? memory.roomBytes() : roomBytes(bufferBytesMax))) {
          if (outsize) {
            // It may have to wait for long leases to end. Smaller jobs need not.
            types.addLast(type);
          }
          return false;
        }
        memory.take(Use.BUFFER, pull.bytesMax());
        Session session = catalog.sessionAt(type.backlog().open(pull));
        session.pull(pull);
        // Where pulls are all that a type waits for, its fresh jobs had better not join them.
        if (type.backlog().held() && !isStarved(type, now)) {
          session.hold(type.fullName());
        }
        type.queue().countOpenPulls(1);
      }
      types.removeFirst();
      consider(type, now);
    }
    return true;
  }

  private static void hold(Session session, JobType type) {
    type.backlog().hold();
    session.hold(type.fullName());
  }

  private static boolean isStarved(JobType type, long now) {
    return type.buffered() == 0 && (hasIdleWorker(type, now) || isUnsuspected(type, now));
  }

  private long roomBytes(long bufferBytesMax) {
    return Math.min(memory.roomBytes(), bufferBytesMax - memory.bytesOf(Use.BUFFER));
  }

  /** A buffer full of jobs that cannot start must not keep out those that could. */
  private void unblock(long now) {
    for (JobType type : List.copyOf(ordinary)) {
      if (hasIdleWorker(type, now) || isUnsuspected(type, now)) {
        ordinary.remove(type);
        urgent.add(type);
      }
    }
    // Where even small pulls find no room, all take turns.
    urgent.addAll(thin);
    thin.clear();
    long neededBytes = 0;
    boolean workersIdle = false;
    for (JobType type : List.copyOf(urgent).reversed()) {
      if (wantsPull(type) && (hasIdleWorker(type, now) || isUnsuspected(type, now))) {
        workersIdle |= hasIdleWorker(type, now);
        urgent.addFirst(type);
        neededBytes +=
            type.backlog()
                .nextPull(type.fullName(), type.queue().usualJobBytes(), memory.bufferBytesMax())
                .bytesMax();
      }
    }
    // Those that a worker is idle for go first of all.
    urgent.reversed().stream()
        .filter(type -> hasIdleWorker(type, now))
        .toList()
        .forEach(urgent::addFirst);
    if (neededBytes > 0) {
      long bytes = Math.min(neededBytes, memory.bufferBytesMax() / 2);
      evict(bytes - roomBytes(memory.bufferBytesMax()), now - STALE_AFTER, workersIdle, now);
      pullFor(urgent, memory.bufferBytesMax(), now);
    }
  }

  /** Evicts jobs that arrived by the given time, from the types whose turn is furthest off. */
  private void evict(long bytes, long arrivedBy, boolean fromAny, long now) {
    if (bytes <= 0) {
      return;
    }
    List<JobType> suspects = new ArrayList<>();
    List<JobType> others = new ArrayList<>();
    catalog.forEachType(type -> {
      BufferedJob oldest = type.oldest();
      if (oldest != null && oldest.arrivedAt() <= arrivedBy) {
        (isUnsuspected(type, now) ? others : suspects).add(type);
      }
    });
    if (!fromAny) {
      // Swapping one deserving type's jobs for another's would only have them read twice.
      others.clear();
    }
    // A type that keeps one job keeps its place in line for a slot.
    long lacking = bytes - evictFrom(suspects, 1, bytes);
    lacking -= evictFrom(others, 1, lacking);
    lacking -= evictFrom(suspects, 0, lacking);
    evictFrom(others, 0, lacking);
  }

  /** Returns the bytes freed. */
  private long evictFrom(List<JobType> types, int keep, long enoughBytes) {
    long freed = 0;
    if (enoughBytes > 0) {
      types.sort(Comparator.comparingLong(type -> type.startedAt()));
      for (JobType type : types) {
        freed += evictDownTo(type, keep, enoughBytes - freed);
      }
    }
    return freed;
  }

  private void evictDownTo(JobType type, int jobs) {
    evictDownTo(type, jobs, Long.MAX_VALUE);
  }

  /** Returns the bytes freed. It stops early once they reach {@code enoughBytes}. */
  private long evictDownTo(JobType type, int jobs, long enoughBytes) {
    long freed = 0;
    for (BufferedJob job = type.newest();
        job != null && type.buffered() > jobs && freed < enoughBytes;
        job = type.newest()) {
      freed += job.weightBytes();
      hold(job.session(), type);
      giveBack(job);
    }
    if (freed > 0) {
      type.backlog().shrink();
      if (wantsPull(type) && !isInLine(type)) {
        ordinary.add(type);
      }
    }
    return freed;
  }

  private static boolean wantsPull(JobType type) {
    return type.backlog().wantsPull() && type.isServed();
  }

  private boolean isUrgent(JobType type, long now) {
    boolean recent = clock.wallMillis() - type.backlog().oldestDueAtMillis() < RECENT_MILLIS;
    return type.buffered() == 0 ? recent || isUnsuspected(type, now) : isUnsuspected(type, now);
  }

  private static boolean isUnsuspected(JobType type, long now) {
    for (Claim claim : type.claims()) {
      if (claim.flow().isFavoured(now)) {
        return type.throttle().isOpen(now);
      }
    }
    return false;
  }

  private static boolean hasIdleWorker(JobType type, long now) {
    for (Claim claim : type.claims()) {
      if (claim.pool().freeSlots() > 0 && !claim.pool().controller().hasWaiters()) {
        return type.buffered() == 0 && type.throttle().isOpen(now);
      }
    }
    return false;
  }
}
