package io.tidewater.log.store.cold;

import io.tidewater.log.store.entry.RunningTally;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.log.store.index.NameBudget;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Index;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The types that have cold jobs, as of the last checkpoint. The index has them all. Memory has as
 * many as its budget holds, those that changed last, and the totals of all.
 *
 * <p>A checkpoint's background task reads the cache, so it changes only between checkpoints. Other
 * background tasks must not read it.
 */
public final class ColdLanes {
  /** A cached lane's objects and map entries. */
  private static final int BYTES_PER_LANE = 296;

  /** A checkpoint finds it in the background, so that publishing new counts takes no look-up. */
  private static final class Cached {
    Rows.Lane lane;

    Cached(Rows.Lane lane) {
      this.lane = lane;
    }
  }

  /** {@code cached} is set if the lane stays in the cache. */
  private record Change(Rows.Lane before, Rows.Lane after, @Nullable Cached cached) {}

  /**
   * One checkpoint's changes. Its background task has the only use of it until {@link #publish}.
   */
  public final class Step {
    private final Map<Integer, Rows.Lane> before = new TreeMap<>();
    private final Map<TypeName, Integer> numbers = new HashMap<>();
    private final Map<Integer, RunningTally> changes = new HashMap<>();
    private final List<Change> changed = new ArrayList<>();
    private final List<String> queuesToSum = List.copyOf(unsummed);
    private final Map<String, Long> sums = new HashMap<>();
    private final List<Rows.Lane> reloaded = new ArrayList<>();
    private final boolean reloads = fitsAgain();
    private final int firstNew;
    private int nextNumber;
    private Tally totalAfter = total;

    private Step(int nextNumber) {
      firstNew = nextNumber;
      this.nextNumber = nextNumber;
    }

    /** Makes the lane if there is none. */
    public int numberOf(TypeName name) throws IOException {
      Rows.Lane lane = cached(name);
      Integer number = lane != null ? Integer.valueOf(lane.number()) : numbers.get(name);
      if (number != null) {
        return number;
      }
      lane = isWhole() ? null : rows.read(name);
      lane = lane != null ? lane : new Rows.Lane(nextNumber++, name, Tally.ZERO);
      numbers.put(name, lane.number());
      before.put(lane.number(), lane);
      return lane.number();
    }

    public void count(int lane, int length, @Nullable Status status, int sign) {
      changes.computeIfAbsent(lane, _ -> new RunningTally()).add(status, length, sign);
    }

    public int nextNumber() {
      return nextNumber;
    }

    /** Follows all counting. */
    public void write(Rows.Shard shard, List<Index.Change> into) throws IOException {
      for (int number : changes.keySet()) {
        if (!before.containsKey(number)) {
          Rows.Lane cached = cached(number);
          before.put(number, cached != null ? cached : Objects.requireNonNull(rows.read(number)));
        }
      }
      for (Rows.Lane old : before.values()) {
        Tally change = changes.getOrDefault(old.number(), new RunningTally()).tally();
        Rows.Lane lane = new Rows.Lane(old.number(), old.name(), old.tally().plus(change));
        boolean stays = !reloads && !lane.tally().isEmpty();
        changed.add(new Change(old, lane, stays ? byNumber.get(lane.number()) : null));
        rows.put(lane, old.number() >= firstNew, into);
        totalAfter = totalAfter.plus(change);
      }
      into.add(rows.put(LaneRows.Stamp.of(shard, totalAfter)));
      if (reloads) {
        rows.forEach(reloaded::add);
      }
      if (!queuesToSum.isEmpty()) {
        queuesToSum.forEach(queue -> sums.put(queue, 0L));
        rows.forEach(lane -> addBytes(sums, lane, 1));
      }
    }

    /** Follows the index's write. The cache may then be too large until {@link #trim}. */
    public void publish() {
      bytesMax = budget.shareBytes();
      reloaded.forEach(ColdLanes.this::cache);
      bytesByQueue.putAll(sums);
      queuesToSum.forEach(unsummed::remove);
      changed.forEach(ColdLanes.this::apply);
      total = totalAfter;
      listed = changed.isEmpty() && !reloads ? listed : null;
    }
  }

  private final LaneRows rows;
  private final NameBudget budget;

  /** Once half of the budget is used, the one that changed last comes last. */
  private final SequencedMap<Integer, Cached> byNumber = new LinkedHashMap<>();

  private final Map<TypeName, Cached> byName = new HashMap<>();

  /** Only for the queues that {@link #bytesOf} has been asked about. */
  private final Map<String, Long> bytesByQueue = new HashMap<>();

  /** Those of them whose lanes on disk have yet to be added up. */
  private final Set<String> unsummed = new LinkedHashSet<>();

  private @Nullable List<Rows.Lane> listed;
  private Tally total = Tally.ZERO;
  private long count;
  private long nameBytes;
  private long cachedBytes;

  /** The budget as of the last step, so that a read can tell whether lanes may leave meanwhile. */
  private long bytesMax;

  public ColdLanes(LaneRows rows, NameBudget budget) {
    this.rows = rows;
    this.budget = budget;
  }

  /** Blocks. */
  public void recover(Rows.Shard shard) throws IOException {
    bytesMax = budget.shareBytes();
    rows.forEach(lane -> {
      countIn(lane, 1);
      total = total.plus(lane.tally());
      cache(lane);
      trim();
    });
    rows.rebuildUnless(LaneRows.Stamp.of(shard, total));
  }

  public Step nextStep(int nextNumber) {
    return new Step(nextNumber);
  }

  /** Whether a checkpoint has work here, though no lane has changed. */
  public boolean wantsStep() {
    return !unsummed.isEmpty() || fitsAgain();
  }

  private boolean fitsAgain() {
    return !isWhole() && allBytes() <= budget.shareBytes() * 3 / 4;
  }

  /** Follows a step, once the reads that began before it have ended. */
  public void trim() {
    while (cachedBytes > bytesMax) {
      uncache(byNumber.firstEntry().getValue().lane);
      listed = null;
    }
  }

  /** Whether memory has every lane. */
  public boolean isWhole() {
    return byNumber.size() == count;
  }

  /** Null if there is no such lane, or memory lacks it. */
  public Rows.@Nullable Lane cached(int number) {
    return laneOf(byNumber.get(number));
  }

  public Rows.@Nullable Lane cached(TypeName name) {
    return laneOf(byName.get(name));
  }

  private static Rows.@Nullable Lane laneOf(@Nullable Cached cached) {
    return cached == null ? null : cached.lane;
  }

  /** Any thread may keep the list. */
  public List<Rows.Lane> cached() {
    listed =
        listed != null ? listed : byNumber.values().stream().map(cached -> cached.lane).toList();
    return listed;
  }

  int cachedCount() {
    return byNumber.size();
  }

  Tally total() {
    return total;
  }

  /** Cached or not. */
  public long count() {
    return count;
  }

  private long allBytes() {
    return count * BYTES_PER_LANE + nameBytes;
  }

  public long diskBytes() {
    return LaneRows.bytesFor(count, nameBytes);
  }

  /** Of a queue's jobs. Lanes that memory lacks count from the next checkpoint on. */
  public long bytesOf(String queue) {
    if (bytesByQueue.putIfAbsent(queue, 0L) == null) {
      Map<String, Long> one = new HashMap<>(Map.of(queue, 0L));
      byNumber.values().forEach(cached -> addBytes(one, cached.lane, 1));
      bytesByQueue.putAll(one);
      if (!isWhole()) {
        unsummed.add(queue);
      }
    }
    return Objects.requireNonNull(bytesByQueue.get(queue));
  }

  /** For one read that is about to begin. */
  public Names names() {
    return new Names(!isWhole() || cachedBytes > bytesMax);
  }

  /**
   * Names the lanes that one read meets. It reads them too, if the cache may lack them by its end.
   */
  public final class Names {
    private final boolean reads;
    private final Map<Integer, TypeName> read = new HashMap<>();

    private Names(boolean reads) {
      this.reads = reads;
    }

    /** Blocks. */
    public void read(Collection<Rows.Stored> jobs) throws IOException {
      for (Rows.Stored job : reads ? jobs : List.<Rows.Stored>of()) {
        read(job.slot().lane());
      }
    }

    /** Blocks. */
    public void read(int number) throws IOException {
      Rows.Lane lane = reads && !read.containsKey(number) ? rows.read(number) : null;
      if (lane != null) {
        read.put(number, lane.name());
      }
    }

    /** In the read's callback. Null only if the lane's jobs have finished. */
    public @Nullable TypeName of(int number) {
      Rows.Lane lane = cached(number);
      return lane != null ? lane.name() : read.get(number);
    }
  }

  /** Thousands change in each checkpoint of a backlog, and nearly all only in their counts. */
  private void apply(Change change) {
    Cached cached = change.cached();
    if (cached == null) {
      countIn(change.before(), -1);
      countIn(change.after(), 1);
      cache(change.after());
      return;
    }
    cached.lane = change.after();
    if (cachedBytes > bytesMax / 2) {
      byNumber.putLast(cached.lane.number(), cached);
    }
    if (!bytesByQueue.isEmpty()) {
      addBytes(bytesByQueue, change.before(), -1);
      addBytes(bytesByQueue, change.after(), 1);
    }
  }

  private void countIn(Rows.Lane lane, int sign) {
    if (!lane.tally().isEmpty()) {
      count += sign;
      nameBytes += (long) sign * lane.name().sizeBytes();
      addBytes(bytesByQueue, lane, sign);
    }
  }

  private static void addBytes(Map<String, Long> byQueue, Rows.Lane lane, int sign) {
    byQueue.computeIfPresent(
        lane.name().queue(), (_, bytes) -> bytes + sign * lane.tally().jobBytes());
  }

  private void cache(Rows.Lane lane) {
    uncache(lane);
    if (!lane.tally().isEmpty()) {
      Cached cached = new Cached(lane);
      byNumber.put(lane.number(), cached);
      byName.put(lane.name(), cached);
      cachedBytes += BYTES_PER_LANE + lane.name().sizeBytes();
    }
  }

  private void uncache(Rows.Lane lane) {
    if (byNumber.remove(lane.number()) != null) {
      byName.remove(lane.name());
      cachedBytes -= BYTES_PER_LANE + lane.name().sizeBytes();
    }
  }
}
