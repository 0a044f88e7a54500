package io.tidewater.relay;

import io.tidewater.log.life.JobState;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.StoreReads.Stretch;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.resend.SortedLongs;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Waiting;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where one type's undispatched jobs of one priority wait in one shard. Resident jobs are listed.
 * Cold ones are only cursors into the index, so a lane's memory does not grow with its backlog.
 */
final class Lane {
  /** A smaller error in its age is not worth a message. */
  static final long AGE_ERROR_MILLIS_MAX = 1_000;

  private static final long NOT_YOUNG = Long.MAX_VALUE;

  private final QueueLanes queue;
  private final TypeName name;
  private final ShardStore store;

  /** {@link Tenants#NONE} unless it is one of the {@link TenantLanes}. */
  private final long tenant;

  /** In a tenant's lane: no cold job with a status has been handed over from here on. */
  private Position timedTo = Position.START;

  private final Consumer<Lane> onChange;
  private final SortedLongs residentPlain = new SortedLongs();
  private final TreeSet<JobRef> residentDelayed = new TreeSet<>(JobRef.BY_DUE_TIME);

  /** Leases too, which may become retries. */
  private final TreeSet<JobRef> residentRetries = new TreeSet<>(JobRef.BY_DUE_TIME);

  private final Cursor coldPlain = new Cursor();
  private final Cursor coldTimed = new Cursor();

  /** Runs ahead of the timed cursor, past the delayed jobs that a dispatcher does not want yet. */
  private final Cursor coldRetries = new Cursor();

  /** Null until it is known to have a job with a tenant. */
  private @Nullable TurnState turns;

  /** Whether the read in progress began ahead of the timed cursor. */
  private boolean readsAhead;

  /** The read in progress, which is the first, and those that wait for it. */
  private final ArrayDeque<Runnable> reads = new ArrayDeque<>(1);

  /** Fresh jobs stay in the log. */
  private boolean held;

  /** While it {@link #isYoung}, none of its jobs fell due before this. */
  private long youngSinceMillis = NOT_YOUNG;

  /** It is not young again until it has been emptied, or a new round has begun. */
  private boolean leftToPulls;

  /** The dispatcher has been told that jobs wait here. */
  private boolean announced;

  /** The oldest due time that the dispatcher was last told; 0 if that was not known. */
  private long toldDueAtMillis;

  /** Jobs that have come back to their places since its last review. */
  private int returned;

  /** As of its last review. */
  private boolean due;

  private boolean awaitsReview;

  /** Pulls that have chosen their jobs, and have yet to be answered. */
  private int loading;

  /** The cursors may be past cold jobs that an earlier lane of this type knew of. */
  private boolean partial;

  /** When the job at the plain cursor fell due, or 0 if that is not known. */
  private long coldPlainDueAtMillis;

  /** Its next cold jobs are being brought into the page cache. */
  private boolean fetching;

  /** The last cold job that was brought there for this lane alone. */
  private long fetchedThrough;

  private long readAtMillis = Long.MIN_VALUE;
  private @Nullable TypeName hotName;

  Lane(QueueLanes queue, TypeName name, ShardStore store, Consumer<Lane> onChange) {
    this.queue = queue;
    this.name = name;
    tenant = Tenants.numberOf(name.tenant());
    this.store = store;
    this.onChange = onChange;
  }

  /** Notes the instance of its name under which {@link Lanes} files it, and returns the last. */
  @Nullable TypeName swapHotName(@Nullable TypeName instance) {
    TypeName last = hotName;
    hotName = instance;
    return last;
  }

  QueueLanes queue() {
    return queue;
  }

  TypeName name() {
    return name;
  }

  long tenant() {
    return tenant;
  }

  boolean isOfTenant() {
    return tenant != Tenants.NONE;
  }

  void add(JobRef job) {
    noteTenantOf(job);
    if (turns != null) {
      turns.residents().add(job);
    }
    if (job.status() == null) {
      residentPlain.add(job.sequence());
    } else if (residentLike(job).add(job) && job.isBackInPlace()) {
      returned++;
    }
    if (!announced || job.status() != null || residentPlain.first() == job.sequence()) {
      changed();
    }
  }

  void remove(JobRef job) {
    if (take(job) && (residentPlain.isEmpty() || job.status() != null)) {
      changed();
    }
  }

  /** Like {@link #remove}, within a read. */
  boolean take(JobRef job) {
    if (turns != null) {
      boolean was = turns.residents().remove(job);
      if (job.status() == null) {
        dropTakenPlain(turns.residents());
        return was;
      }
    }
    return job.status() == null
        ? residentPlain.remove(job.sequence())
        : residentLike(job).remove(job);
  }

  /** Turns take jobs from all over the list, which is quick to shorten only at its ends. */
  private void dropTakenPlain(ResidentTurns residents) {
    while (!residentPlain.isEmpty() && !residents.hasPlain(store.resident(residentPlain.first()))) {
      residentPlain.remove(residentPlain.first());
    }
  }

  private void noteTenantOf(JobRef job) {
    if (turns == null && job.tenantIfAny() != null && !isOfTenant()) {
      turns();
      // Its dispatcher must hear that, in case it has a long line of the other jobs.
      announced = false;
    }
  }

  boolean hasTenants() {
    return turns != null;
  }

  /** From the first call on, it has tenants. */
  TurnState turns() {
    if (turns == null) {
      ResidentTurns residents = new ResidentTurns();
      residentPlain.forEach(
          sequence -> residents.add(Objects.requireNonNull(store.resident(sequence))));
      residentDelayed.forEach(residents::add);
      residentRetries.forEach(residents::add);
      turns = new TurnState(residents);
    }
    return turns;
  }

  /** No plain cold job waits before this. */
  Position coldPlainFrom() {
    return coldPlain.from();
  }

  Position coldTimedFrom() {
    return coldTimed.from();
  }

  /** For a job with a status: whether it waits for its first attempt. */
  static boolean isDelayed(JobRef job) {
    return job.state() instanceof JobState.Waiting waiting && waiting.past().attempts() == 0;
  }

  private Set<JobRef> residentLike(JobRef job) {
    return isDelayed(job) ? residentDelayed : residentRetries;
  }

  @Nullable JobRef firstResidentPlain() {
    return residentPlain.isEmpty()
        ? null
        : Objects.requireNonNull(store.resident(residentPlain.first()));
  }

  @Nullable JobRef firstResidentPlainFrom(long sequence) {
    long found = residentPlain.firstFrom(sequence);
    while (found != Long.MAX_VALUE
        && turns != null
        && !turns.residents().hasPlain(store.resident(found))) {
      residentPlain.remove(found);
      found = residentPlain.firstFrom(found);
    }
    return found == Long.MAX_VALUE ? null : store.resident(found);
  }

  @Nullable JobRef firstResidentDue(long nowMillis) {
    JobRef timed = earlierOf(firstResidentDelayed(), firstResidentRetry());
    return earlierOf(firstResidentPlain(), timed != null && timed.isDue(nowMillis) ? timed : null);
  }

  private static @Nullable JobRef earlierOf(@Nullable JobRef one, @Nullable JobRef other) {
    return one == null || (other != null && JobRef.BY_DUE_TIME.compare(other, one) < 0)
        ? other
        : one;
  }

  @Nullable JobRef lastResidentPlain() {
    while (turns != null
        && !residentPlain.isEmpty()
        && !turns.residents().hasPlain(store.resident(residentPlain.last()))) {
      residentPlain.remove(residentPlain.last());
    }
    return residentPlain.isEmpty() ? null : store.resident(residentPlain.last());
  }

  @Nullable JobRef firstResidentDelayed() {
    return residentDelayed.isEmpty() ? null : residentDelayed.first();
  }

  @Nullable JobRef firstResidentRetry() {
    return residentRetries.isEmpty() ? null : residentRetries.first();
  }

  private long firstResidentTimedAtMillis() {
    return Math.min(
        residentDelayed.isEmpty() ? Long.MAX_VALUE : residentDelayed.first().dueAtMillis(),
        residentRetries.isEmpty() ? Long.MAX_VALUE : residentRetries.first().dueAtMillis());
  }

  /** The job waits, and only the index describes it. */
  void addCold(JobRef job) {
    noteTenantOf(job);
    take(job);
    Position position = Position.of(job);
    if (turns != null) {
      turns.addCold(job);
    }
    if (job.status() == null && position.compareTo(coldPlain.from()) < 0) {
      coldPlainDueAtMillis = job.atMillis();
    }
    (job.status() == null ? coldPlain : coldTimed).rewind(position);
    timedTo = job.status() == null ? timedTo : timedTo.max(position.next());
    if (job.status() != null && !isDelayed(job)) {
      coldRetries.rewind(position);
    }
    changed();
  }

  /** Enqueues wait while a spill does this for thousands of lanes, so it touches little. */
  void turnColdThrough(long lastSequence) {
    if (residentPlain.isEmpty() || residentPlain.first() > lastSequence) {
      return;
    }
    Position first = Position.of(null, residentPlain.first());
    if (turns == null && first.compareTo(coldPlain.from()) >= 0) {
      // Older cold jobs wait, so the lane stays as due and as old as it was.
      coldPlain.rewind(first);
    } else {
      addCold(Objects.requireNonNull(firstResidentPlain()));
    }
    residentPlain.removeThrough(lastSequence);
    if (turns != null) {
      turns.rewindPlain(first);
      turns.residents().removePlainThrough(lastSequence);
      dropTakenPlain(turns.residents());
    } else if (residentPlain.isEmpty()) {
      changed();
    }
  }

  void rewind(boolean plain, boolean timed) {
    coldPlain.rewind(plain ? Position.START : Position.END);
    if (turns != null && plain) {
      turns.rewindPlain(Position.START);
    }
    rewindTimed(timed ? Position.START : Position.END);
  }

  /** Plain cold jobs of an unknown age may wait from here on. */
  void rewindPlain(Position to) {
    if (to.compareTo(coldPlain.from()) < 0) {
      coldPlainDueAtMillis = 0;
    }
    coldPlain.rewind(to);
    changed();
  }

  void rewindTimed(Position to) {
    coldTimed.rewind(to);
    coldRetries.rewind(to);
    if (turns != null) {
      turns.forgetTimed();
    }
    changed();
  }

  /** A tenant's lane never is, as it is for the common lane to find jobs. */
  void markPartial() {
    partial = !isOfTenant();
  }

  boolean isPartial() {
    return partial;
  }

  /** Makes sure that the next read misses no cold job. */
  void complete() {
    if (partial) {
      partial = false;
      rewind(true, true);
    }
  }

  /** Starts a read now, or when those before it have called {@link #endRead}. */
  void awaitTurn(Runnable read) {
    reads.add(read);
    changed();
    if (reads.size() == 1) {
      read.run();
    }
  }

  /** Reads on from the cursors. The callback must call {@link #advanceTo}. */
  void scan(
      StoreReads disk,
      int count,
      boolean timedAlways,
      boolean retriesOnly,
      long nowMillis,
      BiConsumer<Stretch, Stretch> done) {
    Invariant.check(!reads.isEmpty(), "a lane is read only in its turn", name);
    readAtMillis = nowMillis;
    Position timedFrom = coldTimed.beginRead();
    Position retriesFrom = coldRetries.beginRead();
    readsAhead = retriesOnly && retriesFrom.compareTo(timedFrom) > 0;
    var scan =
        new StoreReads.Scan(
            coldPlain.beginRead(), readsAhead ? retriesFrom : timedFrom, count, timedAlways);
    if (isOfTenant()) {
      disk.scanTenant(name.forTenant(null), tenant, scan, timedTo, done);
    } else {
      disk.scan(name, scan, done);
    }
  }

  /**
   * Ends a read for retries only, and returns how far the timed cursor may follow it.
   *
   * @param firstPassed the place of the first delayed job that it passed over
   */
  Position advanceRetriesTo(Position next, Position firstPassed) {
    coldRetries.endRead(next);
    return readsAhead ? coldTimed.from() : next.min(firstPassed);
  }

  /** {@code nextPlain} is the job at the plain cursor, or the one before it. */
  void advanceTo(Position plain, Position timed, @Nullable JobRef nextPlain) {
    coldPlain.endRead(plain);
    coldTimed.endRead(timed);
    if (nextPlain != null) {
      coldPlainDueAtMillis = nextPlain.atMillis();
    }
  }

  /** How many of its next cold jobs can be loaded without a read of the disk for each. */
  int countFetched(List<JobRef> jobs) {
    return store.sharedScan().countReady(jobs, fetchedThrough);
  }

  /** The jobs are its next cold ones, and {@code areLast} if no more follow them. */
  void fetch(List<JobRef> jobs, boolean areLast, Runnable done) {
    if (!fetching) {
      fetching = true;
      store.sharedScan().await(jobs, areLast, through -> endFetchLater(through, done));
    }
  }

  /** One pass over a spill ends the fetches of thousands of lanes. */
  private void endFetchLater(long through, Runnable done) {
    store
        .storage()
        .platform()
        .background()
        .later(() -> {
          fetching = false;
          fetchedThrough = through;
          done.run();
        });
  }

  boolean isFetching() {
    return fetching;
  }

  void endRead() {
    reads.remove();
    changed();
    Runnable next = reads.peek();
    if (next != null) {
      // A read may end within its call, so one that started the next would deepen the stack.
      store.storage().platform().background().later(next);
    }
  }

  boolean isBeingRead() {
    return !reads.isEmpty();
  }

  /** By the monotonic clock. */
  long readAtMillis() {
    return readAtMillis;
  }

  /** When a job may next be due: 0 for now, {@link Long#MAX_VALUE} for never. */
  long nextDueAtMillis() {
    return residentPlain.isEmpty() && coldPlain.isAtEnd() ? nextTimedAtMillis() : 0;
  }

  boolean mayHaveColdDue(long nowMillis) {
    return !coldPlain.isAtEnd() || coldTimed.from().atMillis() <= nowMillis;
  }

  /**
   * Whether its resident jobs are for the {@link JobStream}, as of its last review: it is not held,
   * and has no old backlog that they would pass. A lane that was young when it began to wait stays
   * so, however long it takes to find a dispatcher and credit.
   */
  boolean isYoung() {
    return youngSinceMillis != NOT_YOUNG && !held && !leftToPulls;
  }

  void reviewYouth(long nowMillis) {
    long since = Math.min(youngSinceMillis, nowMillis - RelayMessage.OLD_MILLIS);
    youngSinceMillis =
        due && !held && !leftToPulls && isNoneOlderThan(since, nowMillis) ? since : NOT_YOUNG;
  }

  private boolean isNoneOlderThan(long millis, long nowMillis) {
    JobRef first = firstResidentDue(nowMillis);
    return (coldPlain.isAtEnd() || coldPlainDueAtMillis >= millis)
        && (first == null || first.atMillis() >= millis);
  }

  void leaveToPulls() {
    leftToPulls = true;
    changed();
  }

  long nextTimedAtMillis() {
    return Math.min(coldTimed.from().atMillis(), firstResidentTimedAtMillis());
  }

  /** 0 if no job is due, or if the lane has not been read yet. */
  long oldestDueAtMillis(long nowMillis) {
    long oldest = Long.MAX_VALUE;
    if (!coldPlain.isAtEnd() && coldPlainDueAtMillis > 0) {
      oldest = coldPlainDueAtMillis;
    } else if (!residentPlain.isEmpty()) {
      oldest = Objects.requireNonNull(firstResidentPlain()).atMillis();
    }
    if (coldTimed.from().atMillis() > 0) {
      oldest = Math.min(oldest, coldTimed.from().atMillis());
    }
    oldest = Math.min(oldest, firstResidentTimedAtMillis());
    return oldest <= nowMillis ? oldest : 0;
  }

  /** What the dispatcher is about to be told. */
  Waiting tell(long nowMillis) {
    long known = oldestDueAtMillis(nowMillis);
    long oldest = known == 0 ? nowMillis : known;
    toldDueAtMillis = isUnread() ? 0 : oldest;
    return new Waiting(
        name,
        oldest,
        hasTenants() ? true : null,
        returned > 0 ? returned : null,
        isUnread() ? true : null);
  }

  /** The dispatcher leaves a shard for last if it takes its jobs to be the newest. */
  boolean isOlderThanTold(long nowMillis) {
    if (isUnread()) {
      return toldDueAtMillis > 0;
    }
    long oldest = oldestDueAtMillis(nowMillis);
    return oldest > 0 && oldest < toldDueAtMillis - AGE_ERROR_MILLIS_MAX;
  }

  /** For one that is due. */
  boolean mayBeOld(long nowMillis) {
    return isUnread() || oldestDueAtMillis(nowMillis) < nowMillis - RelayMessage.OLD_MILLIS;
  }

  private boolean isUnread() {
    return partial
        || (!coldPlain.isAtEnd() && coldPlainDueAtMillis == 0)
        || coldTimed.from().equals(Position.START);
  }

  boolean hasReturned() {
    return returned > 0;
  }

  void forgetReturned() {
    returned = 0;
  }

  /** Whether only a read can tell how old it is, or find a lease that has ended. */
  boolean needsPeek(long nowMillis) {
    return (!coldPlain.isAtEnd() && coldPlainDueAtMillis == 0) || nextTimedAtMillis() <= nowMillis;
  }

  boolean isDue() {
    return due;
  }

  /** Returns whether that is news. */
  boolean setDue(boolean isDue) {
    boolean was = due;
    due = isDue;
    return was != isDue;
  }

  void countLoading(int change) {
    loading += change;
    changed();
  }

  boolean isHeld() {
    return held;
  }

  void setHeld(boolean isHeld) {
    held = isHeld;
    // A held type's tenants get their turns from pulls, and the stream would give them none.
    leftToPulls |= isHeld && hasTenants();
    changed();
  }

  boolean isAnnounced() {
    return announced;
  }

  void setAnnounced(boolean isAnnounced) {
    announced = isAnnounced;
    leftToPulls &= isAnnounced;
  }

  /** Whether the index has all that it knows. */
  boolean isForgettable() {
    return residentPlain.isEmpty()
        && residentDelayed.isEmpty()
        && residentRetries.isEmpty()
        && reads.isEmpty()
        && loading == 0
        && !fetching;
  }

  /** Its type may have another lane by now. */
  boolean isForgotten() {
    return !equals(queue.existingLane(name));
  }

  boolean isIdle() {
    return !held && isForgettable() && nextDueAtMillis() == Long.MAX_VALUE;
  }

  void changed() {
    if (!awaitsReview) {
      awaitsReview = true;
      onChange.accept(this);
    }
  }

  boolean awaitsReview() {
    return awaitsReview;
  }

  /** Returns whether it awaited one. */
  boolean takeReview() {
    boolean awaited = awaitsReview;
    awaitsReview = false;
    return awaited;
  }
}
