package io.tidewater.log.lead.order;

import io.tidewater.log.lead.Policies;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.lines.Line;
import io.tidewater.log.store.lines.LineTable;
import io.tidewater.log.store.lines.Place;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Front}s of a shard's lines, and which of them {@link KeyTurns} must look at. Hot jobs
 * count as the store's memory. What has been read of cold ones has a budget.
 */
public final class Fronts {
  private static final int BYTES_PER_ITEM = 256;
  private static final int ITEMS_KEPT_MIN = 16;
  private final ShardStore store;
  private final Supplier<Policies> policies;
  private final Map<Line, Front> byLine = new LinkedHashMap<>();

  /** Those that have been read, with their sizes then. The one used longest ago comes first. */
  private final LinkedHashMap<Front, Integer> cached = new LinkedHashMap<>(16, 0.75f, true);

  private final SequencedSet<Line> unsettled = new LinkedHashSet<>();

  /** Each follows the head that has left a strict line, of which memory has nothing. */
  private final ArrayDeque<Place> vacated = new ArrayDeque<>();

  private long turnsShared;
  private long cachedItems;
  private long coldBelow;
  private boolean hasOverflowed;

  public Fronts(ShardStore store, Supplier<Policies> policies) {
    this.store = store;
    this.policies = policies;
  }

  /** For when the shard begins to serve, with no job on its way. */
  public void open() {
    coldBelow = store.durable().coldBelow();
    turnsShared |= store.notes().turnsShared();
    if (store.hot().keyedCount() > 0) {
      store
          .hot()
          .forEach(job -> {
            if (job.isInLine()) {
              of(Line.of(job)).put(job);
            }
          });
    }
  }

  Front of(Line line) {
    forgetSpilled();
    Front front = byLine.computeIfAbsent(line, Front::new);
    if (front.wasRead()) {
      var _ = cached.get(front);
    }
    return front;
  }

  @Nullable Front existing(Line line) {
    forgetSpilled();
    return byLine.get(line);
  }

  /** Jobs from this number on are in their fronts. */
  long coldBelow() {
    forgetSpilled();
    return coldBelow;
  }

  private void forgetSpilled() {
    if (coldBelow < store.durable().coldBelow()) {
      coldBelow = store.durable().coldBelow();
      byLine
          .values()
          .removeIf(front -> {
            front.forgetSpilled(coldBelow);
            return front.isIdle();
          });
    }
  }

  /** The tables that may have jobs which the front lacks. */
  List<LineTable> unread(Front front) {
    if (front.readBelow() >= coldBelow()) {
      return List.of();
    }
    List<LineTable> tables =
        store.lines().filters().view().tablesWith(front.line(), front.readBelow(), coldBelow);
    if (tables.isEmpty() && !front.isBeingRead()) {
      front.skipTo(coldBelow);
    }
    return tables;
  }

  boolean isWhole(Front front) {
    return unread(front).isEmpty();
  }

  /** The line's first jobs, with none left out. */
  Collection<JobRef> firstOf(Front front) {
    return isWhole(front) ? front.jobs() : front.jobsRead();
  }

  int concurrencyOf(Line line) {
    return policies.get().keyConcurrency(line);
  }

  /** The concurrency, for one who is about to give turns by it. */
  int useConcurrencyOf(Line line) {
    int turns = concurrencyOf(line);
    turnsShared |= turns > 1 ? bitOf(line) : 0;
    return turns;
  }

  /** See {@link Note.TurnsShared}. It must be logged no later than those turns. */
  public long turnsShared() {
    return turnsShared;
  }

  /** Whether only the line's first job can have a turn, whatever has happened before. */
  boolean isStrict(Line line) {
    return (turnsShared & bitOf(line)) == 0 && concurrencyOf(line) == 1;
  }

  private static long bitOf(Line line) {
    return 1L << (line.queue() % Long.SIZE);
  }

  /**
   * Whether a job that is about to join the line has its turn at once. Where only the disk can
   * tell, it has not, and no enqueue waits for that read.
   */
  public boolean letsThrough(Line line) {
    Front front = of(line);
    if (front.jobs().size() >= useConcurrencyOf(line)) {
      return false;
    }
    if (!isWhole(front) || front.jobs().stream().anyMatch(JobRef::isBlocked)) {
      unsettle(line);
      return false;
    }
    return true;
  }

  /** A keyed job has been added, or has a new state. */
  public void changed(JobRef job) {
    if (!job.isInLine()) {
      return;
    }
    Line line = Line.of(job);
    if (needsNoFront(job, line)) {
      return;
    }
    Front front = of(line);
    if (job.sequence() >= coldBelow || job.sequence() < front.readBelow()) {
      JobRef before = front.put(job);
      // Since the concurrency was lowered, an earlier job may be waiting for this run to end.
      if (before != null && before.fillsSlot() && !job.fillsSlot()) {
        unsettle(front.line());
      }
    } else if (!job.isBlocked()) {
      unsettle(front.line());
    }
    release(front);
  }

  private boolean needsNoFront(JobRef job, Line line) {
    return job.sequence() < coldBelow() && isStrict(line) && !byLine.containsKey(line);
  }

  /** The job is as it was in its line, since only that tells whether it had a turn to pass on. */
  public void left(JobRef job) {
    Line line = Line.of(job);
    if (needsNoFront(job, line)) {
      if (!job.isBlocked() && hasRoomToNote()) {
        vacated.add(new Place(line, job.sequence() + 1));
      }
      return;
    }
    Front front = of(line);
    front.remove(job);
    if (!job.isBlocked() && !(front.jobs().isEmpty() && isWhole(front))) {
      unsettle(front.line());
    }
    release(front);
  }

  void unsettle(Line line) {
    if (hasRoomToNote()) {
      unsettled.add(line);
    }
  }

  /** Past a bound it only notes that every line must be looked at, as a purge may end millions. */
  private boolean hasRoomToNote() {
    boolean has = unsettled.size() + vacated.size() < itemsMax() + store.hot().keyedCount();
    hasOverflowed |= !has;
    return has;
  }

  Queue<Place> vacated() {
    return vacated;
  }

  /** For a walk, which paces itself. */
  void lookAt(Line line) {
    unsettled.add(line);
  }

  void lookAtHotLines() {
    byLine.values().stream()
        .filter(front -> front.jobs().stream().anyMatch(JobRef::isBlocked))
        .forEach(front -> unsettled.add(front.line()));
  }

  boolean takeOverflow() {
    boolean had = hasOverflowed;
    hasOverflowed = false;
    return had;
  }

  boolean areSettled() {
    return unsettled.isEmpty();
  }

  @Nullable Line nextUnsettled() {
    return unsettled.isEmpty() ? null : unsettled.removeFirst();
  }

  void wasRead(Front front) {
    int items = 1 + front.jobsRead().size();
    Integer before = cached.put(front, items);
    cachedItems += items - (before == null ? 0 : before);
  }

  /** Follows each use of a front that may have left it empty. */
  void release(Front front) {
    if (front.isIdle()) {
      byLine.remove(front.line(), front);
    }
  }

  /** Keeps to the budget. Those who waited for a read must have had their turn. */
  void trim() {
    forgetSpilled();
    for (int left = cached.size(); left > 0 && cachedItems > itemsMax(); left--) {
      Front front = cached.firstEntry().getKey();
      if (front.isBeingRead()) {
        var _ = cached.get(front);
      } else {
        cachedItems -= Objects.requireNonNull(cached.remove(front));
        front.forgetCold(coldBelow);
        release(front);
      }
    }
  }

  private long itemsMax() {
    return Math.max(ITEMS_KEPT_MIN, store.storage().fileBytesMax() / 4 / BYTES_PER_ITEM);
  }
}
