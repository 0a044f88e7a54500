package io.tidewater.relay;

import io.tidewater.log.store.LaneReads;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Census;
import io.tidewater.platform.Component;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that wait in one shard, by queue and type. A lane costs nothing until it changes.
 *
 * <p>Lanes with resident jobs count as the store's memory, which spilling frees. The others have a
 * budget, and past it the shard <em>overflows</em>: the lanes that changed longest ago are
 * forgotten. Their due jobs are found again when a dispatcher pulls or lists them, and their
 * delayed ones by {@link ColdAlarms}.
 */
final class Lanes {
  /** A lane with its entries in sets, and a queue of its own. */
  private static final int BYTES_PER_LANE = 850;

  /** Spreads out the work of a change that concerns every lane. */
  private static final int REVIEWS_PER_FLUSH = 1_024;

  private static final int LANES_PER_RESCAN_STEP_MIN = 64;

  /** They take about ten milliseconds to make. */
  private static final int LANES_PER_RESCAN_STEP_MAX = 8_192;

  private static final int QUEUES_KEPT_MIN = 256;
  private static final long TIDY_MILLIS = 5_000;

  private final ShardStore store;
  private final Clock clock;
  private final Sessions sessions;
  private final LongSupplier budgetBytes;
  private final Peeks peeks;
  private final TenantLanes tenants;
  private final LaneAlarms alarms = new LaneAlarms();
  private final ColdAlarms coldAlarms;
  private final Rescan rescan;
  private final Map<String, QueueLanes> queues = new LinkedHashMap<>();

  /** A short cut that reads no characters. It is never iterated. */
  private final IdentityHashMap<TypeName, Lane> byHotName = new IdentityHashMap<>();

  /** It may also have lanes that no longer {@linkplain Lane#awaitsReview await a review}. */
  private final ArrayDeque<Lane> changed = new ArrayDeque<>();

  private final Consumer<Lane> onChange = changed::add;

  /** The one that changed longest ago comes first. */
  private final SequencedSet<Lane> forgettable = new LinkedHashSet<>();

  /**
   * Old backlogs whose dispatcher has yet to be told. A new round names them only as fast as it
   * answers, since all at once could stall it for so long that the round would end again.
   */
  private final SequencedSet<Lane> unannounced = new LinkedHashSet<>();

  private int announcementsLeft;
  private long made;
  private long forgettableBytes;
  private boolean overflowing;
  private int tidyAtQueues = QUEUES_KEPT_MIN;
  private long tidyAtMillis;

  Lanes(
      ShardStore store,
      Clock clock,
      Sessions sessions,
      Peeks peeks,
      TenantLanes tenants,
      LongSupplier budgetBytes) {
    this.tenants = tenants;
    this.store = store;
    this.clock = clock;
    this.sessions = sessions;
    this.peeks = peeks;
    this.budgetBytes = budgetBytes;
    coldAlarms = new ColdAlarms(new LaneReads(store), (name, at) -> lane(name).rewindTimed(at));
    rescan = new Rescan(store, this);
  }

  QueueLanes queue(String name) {
    QueueLanes queue = queues.get(name);
    if (queue == null) {
      queue = new QueueLanes(this, sessions, name);
      queues.put(name, queue);
    }
    return queue;
  }

  @Nullable QueueLanes existingQueue(String name) {
    return queues.get(name);
  }

  Lane lane(TypeName name) {
    return queue(name.queue()).lane(name);
  }

  @Nullable Lane existingLane(TypeName name) {
    QueueLanes queue = queues.get(name.queue());
    return queue == null ? null : queue.existingLane(name);
  }

  /** Like {@link #existingLane}, for the name that a lane's hot jobs share. */
  @Nullable Lane existingLaneOfHot(TypeName name) {
    Lane lane = byHotName.get(name);
    if (lane == null) {
      lane = existingLane(name);
      if (lane != null) {
        byHotName.remove(lane.swapHotName(name));
        byHotName.put(name, lane);
      }
    }
    return lane;
  }

  Lane newLane(QueueLanes queue, TypeName name) {
    Lane lane = new Lane(queue, name, store, onChange);
    if (lane.isOfTenant()) {
      tenants.add(lane);
    } else if (overflowing) {
      lane.markPartial();
    }
    made++;
    lane.changed();
    return lane;
  }

  /** How many lanes there have ever been. */
  long made() {
    return made;
  }

  /** For a resident job that no dispatcher has. */
  void add(JobRef job) {
    if (job.isInLane()) {
      enter(job, tenants.nameOf(job)).add(job);
    }
  }

  /** For a cold job that no dispatcher has. */
  void addCold(JobRef job) {
    if (job.isInLane()) {
      // One alarm of the common lane serves all tenants' jobs that are not due yet.
      enter(job, job.isDue(clock.wallMillis()) ? tenants.nameOf(job) : job.name()).addCold(job);
    }
  }

  /** A resident job is listed in one lane only, though its tenant's limit may have come or gone. */
  private Lane enter(JobRef job, TypeName name) {
    Lane other = name.tenant() == null ? tenants.existingLaneOf(job) : existingLane(job.name());
    if (other != null) {
      other.remove(job);
    }
    return lane(name);
  }

  /**
   * Returns whether the job, which a read of this lane has come to, is a limited tenant's. It has
   * then gone to that tenant's lane.
   */
  boolean handsOver(Lane from, JobRef job) {
    TypeName name = from.isOfTenant() ? from.name() : tenants.nameOf(job);
    if (from.isOfTenant() || name.tenant() == null) {
      return false;
    }
    if (store.resident(job.sequence()) != null) {
      lane(name).add(job);
    } else {
      lane(name).addCold(job);
    }
    return true;
  }

  TenantLanes tenants() {
    return tenants;
  }

  void remove(@Nullable JobRef resident) {
    Lane lane = resident == null ? null : existingLane(resident.name());
    if (resident != null && lane != null) {
      lane.remove(resident);
    }
    Lane ofTenant = resident == null ? null : tenants.existingLaneOf(resident);
    if (resident != null && ofTenant != null) {
      ofTenant.remove(resident);
    }
  }

  /** Like {@link #rescanCold}, after which the visitor is given every resident job. */
  void rescan(Consumer<JobRef> residents) {
    rescan.beginResident(residents);
    rescanCold();
  }

  void spillingPlain(TypeName name, long lastSequence) {
    rescan.spillingPlain(name, lastSequence);
  }

  /** Makes every cold job be found again, wherever the cursors stand. */
  void rescanCold() {
    overflowing = false;
    rescan.beginCold();
    if (!store.listsAllColdTypes()) {
      forEach(Lane::markPartial);
      coldAlarms.watchFrom(clock.wallMillis());
      overflow();
    }
    stepRescan();
  }

  private void stepRescan() {
    long lanesInBudget = budgetBytes.getAsLong() / BYTES_PER_LANE;
    rescan.step(
        Math.clamp(lanesInBudget / 4, LANES_PER_RESCAN_STEP_MIN, LANES_PER_RESCAN_STEP_MAX));
  }

  /** Whether jobs may wait in types that have no lane, or only a partial one. */
  boolean isOverflowing() {
    return overflowing;
  }

  /** Whether a late tick would delay no job. */
  boolean isAtRest() {
    long nextMillis =
        Math.min(alarms.nextMillis(), overflowing ? coldAlarms.nextMillis() : Long.MAX_VALUE);
    return changed.isEmpty()
        && rescan.isDone()
        && nextMillis > clock.wallMillis() + Component.RESTING_TICK_MILLIS;
  }

  boolean hasDueJobsFor(Session session) {
    return overflowing || queues.values().stream().anyMatch(queue -> queue.hasDueJobsFor(session));
  }

  void forEach(Consumer<Lane> visitor) {
    queues.values().forEach(queue -> queue.lanes().forEach(visitor));
  }

  /** Leaves out the lanes that have been forgotten by their turn. */
  void walk(Census census, Consumer<Lane> visitor) {
    census.walk(
        queues.values(),
        queue ->
            census.walk(
                queue.lanes(),
                lane -> {
                  if (!lane.isForgotten()) {
                    visitor.accept(lane);
                  }
                }));
  }

  void topologyChanged() {
    if (tenants.followMap()) {
      rescanCold();
    }
    queues.values().forEach(QueueLanes::topologyChanged);
  }

  /** Follows a change in the sessions. */
  void reroute() {
    queues.values().forEach(QueueLanes::reroute);
    if (overflowing) {
      sessions.haveAllRelist();
    }
  }

  void tick() {
    long now = clock.wallMillis();
    stepRescan();
    alarms.ring(now);
    if (overflowing) {
      coldAlarms.tick(now);
    }
    if (!sessions.hasUnknownJobs()) {
      peeks.tick(this);
    }
    if (queues.size() >= tidyAtQueues || clock.monotonicMillis() >= tidyAtMillis) {
      tidy();
    }
  }

  private void tidy() {
    if (tenants.hasRoomAgain()) {
      rescanCold();
    }
    queues.values().removeIf(QueueLanes::isUnused);
    tidyAtQueues = Math.max(QUEUES_KEPT_MIN, queues.size() * 5 / 4);
    tidyAtMillis = clock.monotonicMillis() + TIDY_MILLIS;
    if (overflowing && store.listsAllColdTypes() && allFitIn(budgetBytes.getAsLong() / 2)) {
      rescanCold();
    }
  }

  private boolean allFitIn(long bytes) {
    return store.coldTypeCount() * (BYTES_PER_LANE + 2 * Limits.NAME_BYTES_MAX) <= bytes;
  }

  void heardFromDispatcher() {
    announcementsLeft = RelayMessage.BACKLOGS_AT_ONCE;
  }

  /** Streams or announces the lanes that have fallen due, and keeps to the budget. */
  void flush() {
    if (changed.isEmpty() && unannounced.isEmpty()) {
      return;
    }
    long now = clock.wallMillis();
    for (int left = announcementsLeft; left > 0 && !unannounced.isEmpty(); left--) {
      review(unannounced.removeFirst(), now);
    }
    for (int left = REVIEWS_PER_FLUSH; left > 0 && !changed.isEmpty(); left--) {
      Lane lane = changed.remove();
      if (lane.takeReview()) {
        review(lane, now);
      }
    }
    while (forgettableBytes > budgetBytes.getAsLong()) {
      Lane lane = forgettable.getFirst();
      setForgettable(lane, false);
      // Its review may still have something to tell a dispatcher, and will list it here again.
      if (!lane.awaitsReview() && !unannounced.contains(lane)) {
        evict(lane, now);
      }
    }
  }

  private void review(Lane lane, long nowMillis) {
    long dueAt = lane.nextDueAtMillis();
    boolean due = dueAt <= nowMillis;
    Session target = due || lane.isAnnounced() ? lane.queue().target() : null;
    if (lane.setDue(due)) {
      lane.queue().setDue(lane, due);
    }
    lane.reviewYouth(nowMillis);
    boolean streams = target != null && target.stream().offer(lane, nowMillis);
    if (!streams || lane.mayHaveColdDue(nowMillis)) {
      announce(lane, target, nowMillis);
    }
    if (due || dueAt == Long.MAX_VALUE) {
      alarms.cancel(lane);
    } else {
      alarms.set(lane, dueAt);
    }
    peeks.review(lane, due);
    setForgettable(lane, false);
    if (lane.isIdle() || (lane.isOfTenant() && lane.isForgettable() && tenants.givesUp(lane))) {
      forget(lane);
    } else if (!lane.isOfTenant()) {
      setForgettable(lane, lane.isForgettable());
    }
  }

  private void announce(Lane lane, @Nullable Session target, long nowMillis) {
    boolean due = lane.isDue();
    boolean isNews =
        due != lane.isAnnounced()
            || (due && (lane.hasReturned() || lane.isOlderThanTold(nowMillis)));
    if (isNews && target != null && lane.queue().feeds(target)) {
      if (due && !lane.isAnnounced() && lane.mayBeOld(nowMillis) && !takeTurnToAnnounce(lane)) {
        return;
      }
      lane.setAnnounced(due);
      if (due) {
        target.announce(lane.tell(nowMillis));
      } else if (lane.isForgettable() && !lane.isPartial()) {
        target.announceEmptied(lane.name());
      }
    } else if (!due) {
      lane.setAnnounced(false);
    }
    lane.forgetReturned();
  }

  private boolean takeTurnToAnnounce(Lane lane) {
    if (announcementsLeft == 0) {
      unannounced.add(lane);
      return false;
    }
    announcementsLeft--;
    return true;
  }

  private void setForgettable(Lane lane, boolean is) {
    if (is ? forgettable.add(lane) : forgettable.remove(lane)) {
      forgettableBytes += (is ? 1L : -1L) * (BYTES_PER_LANE + lane.name().sizeBytes());
    }
  }

  private void evict(Lane lane, long nowMillis) {
    Invariant.check(
        lane.isForgettable(), "only the index stands in for a forgotten lane", lane.name());
    if (lane.nextTimedAtMillis() != Long.MAX_VALUE) {
      // For a due lane, the next pull or list finds the jobs that are due by now.
      long atMillis = lane.nextTimedAtMillis();
      coldAlarms.watchFrom(lane.isDue() ? Math.max(atMillis, nowMillis) : atMillis);
    }
    if (lane.nextDueAtMillis() != Long.MAX_VALUE) {
      overflow();
    }
    forget(lane);
  }

  private void overflow() {
    if (!overflowing) {
      overflowing = true;
      sessions.haveAllRelist();
    }
  }

  private void forget(Lane lane) {
    alarms.cancel(lane);
    peeks.review(lane, false);
    var _ = lane.takeReview();
    unannounced.remove(lane);
    byHotName.remove(lane.swapHotName(null));
    lane.queue().forget(lane);
    if (lane.isOfTenant()) {
      tenants.remove(lane);
    }
  }
}
