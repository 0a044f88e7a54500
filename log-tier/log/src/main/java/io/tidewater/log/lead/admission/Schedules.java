package io.tidewater.log.lead.admission;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.cron.Ticks;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes.Range;
import io.tidewater.log.store.entry.Changes.Ticked;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the jobs of schedules. Each tick has an ID, and so a shard. That shard's leader adds the
 * job and notes the tick in one log entry, so it happens once whoever leads, and however late.
 */
public final class Schedules {
  /**
   * Bounds what one step costs the thread, where many are due at once or after an outage. The most
   * schedules at the shortest interval have 200 in a step's time.
   */
  private static final int TICKS_PER_STEP = 512;

  /** Room for jobs is checked only between steps. */
  private static final int PAYLOAD_BYTES_PER_STEP = 1 << 20;

  /** A tick that has not been looked at. */
  private record Next(String name, Scheduled scheduled, Ticks ticks, long atMillis) {
    Next following() {
      return new Next(name, scheduled, ticks, ticks.after(atMillis));
    }

    ScopedId jobId() {
      return ScopedId.of(scheduled.schedule().job().queue(), Schedule.jobIdOf(name, atMillis));
    }
  }

  private final Group group;
  private final StoreReads reads;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final Supplier<Policies> policies;
  private final Clock clock;
  private final Admission admission;
  private final PriorityQueue<Next> upcoming =
      new PriorityQueue<>(Comparator.comparingLong(Next::atMillis).thenComparing(Next::name));
  private ClusterMap map = ClusterMap.NONE;
  private boolean reading;

  public Schedules(
      Group group,
      StoreReads reads,
      Proposals proposals,
      HashRange hashRange,
      Supplier<Policies> policies,
      Clock clock,
      Admission admission) {
    this.group = group;
    this.reads = reads;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.policies = policies;
    this.clock = clock;
    this.admission = admission;
  }

  public void tick() {
    if (reading) {
      return;
    }
    follow(policies.get().topology().map());
    long now = clock.wallMillis();
    if (upcoming.isEmpty() || upcoming.element().atMillis() > now || !mayMakeJobs()) {
      return;
    }
    List<Next> own = new ArrayList<>();
    long bytes = 0;
    for (int left = TICKS_PER_STEP;
        left > 0 && bytes < PAYLOAD_BYTES_PER_STEP && upcoming.element().atMillis() <= now;
        left--) {
      Next due = upcoming.remove();
      upcoming.add(due.following());
      if (hashRange.serves(due.jobId().hash())) {
        own.add(due);
        bytes += due.scheduled().schedule().job().payload().length;
      }
    }
    if (!own.isEmpty()) {
      reading = true;
      reads.findIds(
          own.stream().map(Next::jobId).toList(),
          proposals.latestLetters(),
          withId -> make(own, withId));
    }
  }

  /** A split's child takes over the notes, which must not pass a tick that is now its own. */
  private boolean mayMakeJobs() {
    return !hashRange.awaitsHeir()
        && proposals.hasRoomForJobs()
        && group.majorityRoom() == Room.AVAILABLE;
  }

  private void make(List<Next> ticks, IdMatches withId) {
    reading = false;
    if (hashRange.awaitsHeir()) {
      upcoming.clear();
      map = ClusterMap.NONE;
      return;
    }
    // A schedule's deletion may have been confirmed during the read.
    follow(policies.get().topology().map());
    // One copy serves the step, since an entry is encoded before the next one gets a tick.
    Map<String, Long> last = new TreeMap<>(lastTicks());
    last.keySet().retainAll(map.defined().schedules().keySet());
    Ticked before = ticked();
    Long inDoubtThrough = before == null ? null : before.inDoubtThroughMillis();
    for (Next tick : ticks) {
      ScopedId id = tick.jobId();
      if (hashRange.serves(id.hash())
          && tick.scheduled().equals(map.defined().schedules().get(tick.name()))) {
        NewJob job = tick.scheduled().schedule().job().withId(id.id());
        long sequence = proposals.nextSequence();
        boolean inDoubt = inDoubtThrough != null && tick.atMillis() <= inDoubtThrough;
        admission.admitScheduled(job, tick.atMillis(), inDoubt, id, withId);
        if (proposals.nextSequence() > sequence) {
          // Also for a job that has no expiry, as a policy may yet give it one.
          proposals.countExpiryFrom(id, tick.atMillis() + job.delayMillis());
        }
        last.put(tick.name(), tick.atMillis());
        proposals.setRange(range().with(new Ticked(map.version(), last, inDoubtThrough)));
      }
    }
  }

  private void follow(ClusterMap latest) {
    Map<String, Scheduled> schedules = latest.defined().schedules();
    boolean same = latest.version() == map.version() || schedules.equals(map.defined().schedules());
    map = latest;
    if (same) {
      return;
    }
    Map<String, Next> known = new HashMap<>();
    upcoming.forEach(next -> known.put(next.name(), next));
    upcoming.clear();
    schedules.forEach((name, scheduled) -> {
      Next next = known.get(name);
      if (next == null || !next.scheduled().equals(scheduled)) {
        long from = Math.max(scheduled.sinceMillis(), lastTicks().getOrDefault(name, 0L));
        next = new Next(name, scheduled, Ticks.of(scheduled), from).following();
      }
      upcoming.add(next);
    });
  }

  private Map<String, Long> lastTicks() {
    Ticked ticked = ticked();
    return ticked == null ? Map.of() : ticked.lastMillis();
  }

  private @Nullable Ticked ticked() {
    return range().ticked();
  }

  private Range range() {
    return Objects.requireNonNull(proposals.range());
  }
}
