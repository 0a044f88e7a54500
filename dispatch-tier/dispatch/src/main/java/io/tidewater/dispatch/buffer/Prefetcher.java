package io.tidewater.dispatch.buffer;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lane;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Session;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Pull;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Shares the buffer among types: pulls jobs ahead of their turn, and evicts those in the way. */
public final class Prefetcher {
  /** Jobs that fell due more recently than this are a retry or a hiccup, not a backlog. */
  private static final long RECENT_MILLIS = 1_000;

  private static final long UNBLOCK_EVERY = 50 * Nanos.MILLI;

  /** Unblocking visits every lane in line, and among very many it would take the whole thread. */
  private static final long UNBLOCK_GAP_PER_LANE = UNBLOCK_EVERY / 4_096;

  /** Pulls of small jobs take little memory, but each is work that a shard must keep in line. */
  private static final int OPEN_PULLS_MAX = 8_192;

  /** A shard takes up one message's pulls in one go, while its enqueues wait. */
  private static final int PULLS_PER_FLUSH_MAX = 512;

  private static final long STALE_AFTER = 100 * Nanos.MILLI;

  /** Open pulls or unsent jobs may be stuck, and others must still start within their second. */
  private static final long CLEARS_FOR = 400 * Nanos.MILLI;

  private final Clock clock;
  private final Memory memory;
  private final Catalog catalog;

  /**
   * Lanes that want a pull. The urgent go first, and have a quarter of the buffer to themselves.
   */
  private final SequencedSet<Lane> urgent = new LinkedHashSet<>();

  /** Urgent too, but each needs a small pull from every shard, so none waits among large ones. */
  private final SequencedSet<Lane> thin = new LinkedHashSet<>();

  private final SequencedSet<Lane> ordinary = new LinkedHashSet<>();

  /** A burst of one tenant's fresh jobs would keep the other tenants' in the log. */
  private final SequencedSet<Lane> overfull = new LinkedHashSet<>();

  /** Lanes whose next pull waits for a shard with older jobs, which time alone can end. */
  private final SequencedSet<Lane> deferred = new LinkedHashSet<>();

  private long unblockedAt = Nanos.NEVER;
  private int openPulls;
  private int pullsInFlush;

  /** A worker is idle for its next job, which needs most of the buffer. Others wait. */
  private @Nullable Lane clearingFor;

  public Prefetcher(Clock clock, Memory memory, Catalog catalog) {
    this.clock = clock;
    this.memory = memory;
    this.catalog = catalog;
  }

  /** Follows any change that may make the type want a pull. */
  public void consider(JobType type, long now) {
    if (type.hasPriorities()) {
      type.lanes().forEach(lane -> consider(lane, now));
    } else {
      consider(type.lane(Priority.NORMAL), now);
    }
  }

  private void consider(Lane lane, long now) {
    if (lane.backlog().hasTenants() && isOverfull(lane, now)) {
      overfull.add(lane);
    }
    if (wantsPull(lane) && !isInLine(lane) && !defers(lane, now)) {
      (!isUrgent(lane, now) ? ordinary : lane.backlog().isThin() ? thin : urgent).add(lane);
    }
  }

  private boolean defers(Lane lane, long now) {
    boolean defers = lane.backlog().defersPull(clock.wallMillis(), now);
    if (defers) {
      deferred.add(lane);
    }
    return defers;
  }

  private static boolean isOverfull(Lane lane, long now) {
    return lane.buffered() > 2 * lane.backlog().windowJobs()
        && lane.isDeep()
        && !lane.backlog().isEmpty()
        && lane.isBehind(now);
  }

  private boolean isInLine(Lane lane) {
    return thin.contains(lane) || urgent.contains(lane) || ordinary.contains(lane);
  }

  /** Follows a change in the type's policy or pools. */
  public void reconsider(JobType type, long now) {
    if (type.isServed()) {
      if (type.tenant() == null && catalog.hasLimitedTenants(type.queue())) {
        type.allJobs().stream()
            .filter(job -> catalog.isMisplaced(job.relayed().job(), type))
            .forEach(this::giveBack);
      }
      consider(type, now);
    } else {
      evictDownTo(type, 0);
      for (BufferedJob job = type.firstSuspect(); job != null; job = type.firstSuspect()) {
        giveBack(job);
      }
    }
  }

  public void tick(long now) {
    for (int left = deferred.size(); left > 0; left--) {
      consider(deferred.removeFirst(), now);
    }
  }

  public void pull(long now) {
    pullsInFlush = 0;
    if (clearingFor != null) {
      if (now - unblockedAt < CLEARS_FOR
          && needsClearing(clearingFor, now)
          && !clearFor(clearingFor, now)) {
        return;
      }
      clearingFor = null;
      unblockedAt = now;
    }
    if (pullFor(thin, memory.bufferBytesMax(), now)
        && pullFor(urgent, memory.bufferBytesMax(), now)
        && pullFor(ordinary, memory.bufferBytesMax() * 3 / 4, now)) {
      memory.awaitPull(0);
      return;
    }
    long inLine = (long) thin.size() + urgent.size() + ordinary.size();
    if (now - unblockedAt >= Math.max(UNBLOCK_EVERY, inLine * UNBLOCK_GAP_PER_LANE)) {
      unblockedAt = now;
      unblock(now);
    }
  }

  /**
   * Decides, once the scheduler has had its pick, whether a shard is to keep a type's next jobs,
   * and to take this one back.
   */
  public void limitFresh(BufferedJob job, long now) {
    Lane lane = job.lane();
    if (lane.backlog().wouldBePassedBy(job.relayed().dueAtMillis(), clock.wallMillis())
        && job.equals(job.session().jobs().get(job.key().sequence()))) {
      evict(job);
      return;
    }
    int window = lane.backlog().windowJobs();
    // Holding starts short of the limit, as a job that has to be evicted is sent twice.
    boolean full = memory.bytesOf(Use.BUFFER) > memory.bufferBytesMax() * 3 / 4;
    if ((lane.buffered() > window && lane.isBehind(now) && !isCatchingUp(lane, now))
        || (full && !isUnsuspected(lane.type(), now))) {
      hold(job.session(), lane);
    }
  }

  /**
   * Whether the lane is behind only as a failover or a pause would leave a healthy type. Held, it
   * would have to catch up by small pulls, among those of the slow types.
   */
  private boolean isCatchingUp(Lane lane, long now) {
    return lane.oldestDueAtMillis() > clock.wallMillis() - RelayMessage.OLD_MILLIS
        && memory.bytesOf(Use.BUFFER) <= memory.bufferBytesMax() / 2
        && isUnsuspected(lane.type(), now);
  }

  /** Fresh jobs may overfill the buffer. It evicts extra, so that it is seldom needed. */
  public void trim(long now) {
    while (!overfull.isEmpty()) {
      Lane lane = overfull.removeFirst();
      while (lane.buffered() > lane.backlog().windowJobs() && lane.isDeep()) {
        evict(Objects.requireNonNull(lane.newest()));
      }
      consider(lane, now);
    }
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

  /** Follows a probe of the newest job, so that the next is of one that is newest by then. */
  public void returnScouts(Lane lane) {
    lane.scouts().forEach(this::evict);
  }

  /** The pull has been answered, or its round has ended. */
  public void closed(Pull pull) {
    openPulls--;
    memory.free(Use.BUFFER, pull.bytesMax());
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
  private boolean pullFor(SequencedSet<Lane> lanes, long bufferBytesMax, long now) {
    while (!lanes.isEmpty() && openPulls < OPEN_PULLS_MAX && pullsInFlush < PULLS_PER_FLUSH_MAX) {
      Lane lane = lanes.getFirst();
      if (wantsPull(lane) && !defers(lane, now)) {
        Pull pull = lane.nextPull(memory.bufferBytesMax());
        boolean outsize = pull.bytesMax() > bufferBytesMax;
        if (pull.bytesMax() > (outsize ? memory.roomBytes() : roomBytes(bufferBytesMax))) {
          if (outsize) {
            // It may have to wait for long leases to end. Smaller jobs need not.
            lanes.addLast(lane);
          }
          return false;
        }
        send(lane, pull, now);
      }
      lanes.removeFirst();
      consider(lane, now);
    }
    return true;
  }

  private void send(Lane lane, Pull wanted, long now) {
    Pull pull = isBystander(lane.type(), now) ? wanted.ofHealthyType() : wanted;
    memory.take(Use.BUFFER, pull.bytesMax());
    openPulls++;
    pullsInFlush++;
    Session session = catalog.sessionAt(lane.backlog().open(pull));
    session.pull(pull);
    if (lane.backlog().held() && staysHeld(lane, now)) {
      session.hold(lane.name());
    }
    lane.type().queue().countOpenPulls(1);
  }

  private boolean staysHeld(Lane lane, long now) {
    // Where pulls are all that a type waits for, its fresh jobs had better not join them.
    boolean awaitsOnlyPulls = isStarved(lane, now) && !lane.backlog().isFetchedEarly();
    return !awaitsOnlyPulls && (lane.backlog().hasTenants() || !isCatchingUp(lane, now));
  }

  private boolean needsClearing(Lane lane, long now) {
    if (!wantsPull(lane) || !hasIdleWorker(lane, now)) {
      return false;
    }
    long bytes = lane.nextPull(memory.bufferBytesMax()).bytesMax();
    return bytes > memory.bufferBytesMax() / 2
        && bytes <= memory.roomBytes() + memory.bytesOf(Use.BUFFER) + memory.bytesOf(Use.UNSENT);
  }

  /** Returns whether it then had the room, and has pulled. */
  private boolean clearFor(Lane lane, long now) {
    long bytes = lane.nextPull(memory.bufferBytesMax()).bytesMax();
    evict(bytes - memory.roomBytes(), now, true, now);
    Pull pull = lane.nextPull(memory.bufferBytesMax());
    boolean fits = pull.bytesMax() <= memory.roomBytes();
    if (fits) {
      send(lane, pull, now);
    }
    return fits;
  }

  private static void hold(Session session, Lane lane) {
    lane.backlog().hold();
    session.hold(lane.name());
  }

  private static boolean isStarved(Lane lane, long now) {
    return lane.buffered() == 0
        && lane.type().throttle().isOpen(now)
        && (hasIdleWorker(lane, now) || isUnsuspected(lane.type(), now));
  }

  private long roomBytes(long bufferBytesMax) {
    return Math.min(memory.roomBytes(), bufferBytesMax - memory.bytesOf(Use.BUFFER));
  }

  /** A buffer full of jobs that cannot start must not keep out those that could. */
  private void unblock(long now) {
    for (Lane lane : List.copyOf(ordinary)) {
      if (hasIdleWorker(lane, now) || isUnsuspected(lane.type(), now)) {
        ordinary.remove(lane);
        urgent.add(lane);
      }
    }
    // Where even small pulls find no room, all take turns.
    urgent.addAll(thin);
    thin.clear();
    long neededBytes = 0;
    boolean workersIdle = false;
    for (Lane lane : List.copyOf(urgent).reversed()) {
      if (wantsPull(lane) && (hasIdleWorker(lane, now) || isUnsuspected(lane.type(), now))) {
        workersIdle |= hasIdleWorker(lane, now);
        urgent.addFirst(lane);
        neededBytes += lane.nextPull(memory.bufferBytesMax()).bytesMax();
      }
    }
    // Those that a worker is idle for go first of all.
    urgent.reversed().stream()
        .filter(lane -> hasIdleWorker(lane, now))
        .toList()
        .forEach(urgent::addFirst);
    if (neededBytes > 0) {
      long bytes = Math.min(neededBytes, memory.bufferBytesMax() / 2);
      evict(bytes - roomBytes(memory.bufferBytesMax()), now - STALE_AFTER, workersIdle, now);
      pullFor(urgent, memory.bufferBytesMax(), now);
    }
    memory.awaitPull(
        urgent.stream()
            .filter(lane -> wantsPull(lane) && hasIdleWorker(lane, now))
            .mapToLong(lane -> lane.nextPull(memory.bufferBytesMax()).bytesMax())
            .filter(bytes -> bytes <= memory.largestPullBytes())
            .max()
            .orElse(0));
    clearingFor =
        urgent.stream()
            .filter(lane -> needsClearing(lane, now))
            .min(Comparator.comparingLong(lane -> lane.type().startedAt()))
            .orElse(null);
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
      if (oldest != null && oldest.arrivedAt() <= arrivedBy && !awaitsPermit(oldest, now)) {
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

  /** Only a job that is here asks for one, and it would take long to make room for this again. */
  private boolean awaitsPermit(BufferedJob job, long now) {
    return job.weightBytes() > memory.bufferBytesMax() / 2
        && now - job.arrivedAt() < CLEARS_FOR
        && job.type().throttle().isLimited()
        && job.type().needsOnlyAPermit(now);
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
      evict(job);
    }
    for (Lane lane : freed > 0 ? type.lanes() : List.<Lane>of()) {
      lane.backlog().shrink();
      if (wantsPull(lane) && !isInLine(lane)) {
        ordinary.add(lane);
      }
    }
    return freed;
  }

  public void evict(BufferedJob job) {
    hold(job.session(), job.lane());
    giveBack(job);
  }

  private static boolean wantsPull(Lane lane) {
    return lane.backlog().wantsPull() && lane.type().isServed();
  }

  private boolean isUrgent(Lane lane, long now) {
    boolean recent = clock.wallMillis() - lane.backlog().oldestDueAtMillis() < RECENT_MILLIS;
    return lane.buffered() == 0
        ? recent || isUnsuspected(lane.type(), now)
        : isUnsuspected(lane.type(), now);
  }

  private static boolean isUnsuspected(JobType type, long now) {
    for (Claim claim : type.claims()) {
      if (claim.flow().isFavoured(now)) {
        return type.throttle().isOpen(now);
      }
    }
    return false;
  }

  private static boolean isBystander(JobType type, long now) {
    for (Claim claim : type.claims()) {
      if (claim.pool().controller().isBystander(claim.flow(), now)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasIdleWorker(Lane lane, long now) {
    for (Claim claim : lane.type().claims()) {
      if (claim.pool().freeSlots() > 0 && !claim.pool().controller().hasWaiters()) {
        return lane.buffered() == 0 && lane.type().throttle().mayOpen(now);
      }
    }
    return false;
  }
}
