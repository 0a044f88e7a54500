package io.tidewater.log.store.cold;

import io.tidewater.log.store.entry.RunningTally;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.Cut;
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
import java.util.OptionalLong;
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

  /** What some lanes hold against their queue's quota. */
  private record Bytes(long all, long aboveCut) {
    static final Bytes ZERO = new Bytes(0, 0);
  }

  /**
   * One checkpoint's changes. Its background task has the only use of it until {@link #publish}.
   */
  public final class Step {
    private final Map<Integer, Rows.Lane> before = new TreeMap<>();
    private final Map<TypeName, Integer> numbers = new HashMap<>();
    private final Map<Integer, RunningTally> changes = new HashMap<>();
    private final Map<Integer, RunningTally> changesAboveCut = new HashMap<>();
    private final List<Change> changed = new ArrayList<>();
    private final List<String> queuesToSum = List.copyOf(unsummed);
    private final Map<String, Bytes> sums = new HashMap<>();
    private final List<Rows.Lane> reloaded = new ArrayList<>();
    private final boolean reloads = fitsAgain();
    private final int firstNew;
    private @Nullable Cut nextCut;
    private int nextNumber;
    private Tally totalAfter = total;

    private Step(int nextNumber, @Nullable Cut nextCut) {
      this.nextCut = nextCut;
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

    /** For a job that {@link #count} has counted, or counts too. */
    public void countBySide(
        long sequence,
        boolean isAboveCut,
        int lane,
        int length,
        @Nullable Status status,
        int sign) {
      if (nextCut == null || sequence >= nextCut.countedBelow()) {
        return;
      }
      if (isAboveCut) {
        changes.computeIfAbsent(lane, _ -> new RunningTally());
        changesAboveCut.computeIfAbsent(lane, _ -> new RunningTally()).add(status, length, sign);
      } else if (status != null && status.isSalvaged()) {
        nextCut = nextCut.plusSalvaged(sign);
      }
    }

    private Cut.@Nullable Part partAfter(Rows.Lane old) {
      if (nextCut == null) {
        return null;
      }
      Tally change = changesAboveCut.getOrDefault(old.number(), new RunningTally()).tally();
      return new Cut.Part(nextCut.id(), old.above(nextCut).plus(change));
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
        Rows.Lane lane =
            new Rows.Lane(old.number(), old.name(), old.tally().plus(change), partAfter(old));
        boolean stays = !reloads && !lane.tally().isEmpty();
        changed.add(new Change(old, lane, stays ? byNumber.get(lane.number()) : null));
        rows.put(lane, old.number() >= firstNew, into);
        totalAfter = totalAfter.plus(change);
      }
      into.add(rows.put(LaneRows.Stamp.of(shard, totalAfter)));
      if (!Objects.equals(cut, nextCut)) {
        into.add(rows.putCut(nextCut));
      }
      if (reloads) {
        rows.forEach(reloaded::add);
      }
      if (!queuesToSum.isEmpty()) {
        queuesToSum.forEach(queue -> sums.put(queue, Bytes.ZERO));
        rows.forEach(lane -> addBytes(sums, lane, nextCut, 1));
      }
    }

    /** Follows the index's write. The cache may then be too large until {@link #trim}. */
    public void publish() {
      bytesMax = budget.shareBytes();
      moveCut(nextCut);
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
  private final Map<String, Bytes> bytesByQueue = new HashMap<>();

  /** Those of them whose lanes on disk have yet to be added up. */
  private final Set<String> unsummed = new LinkedHashSet<>();

  private @Nullable List<Rows.Lane> listed;
  private Tally total = Tally.ZERO;
  private @Nullable Cut cut;
  private Tally totalAboveCut = Tally.ZERO;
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
    cut = rows.readCut();
    rows.forEach(lane -> {
      totalAboveCut = totalAboveCut.plus(lane.above(cut));
      countIn(lane, 1);
      total = total.plus(lane.tally());
      cache(lane);
      trim();
    });
    rows.rebuildUnless(LaneRows.Stamp.of(shard, total));
  }

  public Step nextStep(int nextNumber, @Nullable Cut nextCut) {
    return new Step(nextNumber, nextCut);
  }

  public @Nullable Cut cut() {
    return cut;
  }

  public Tally totalBelowCut() {
    return total.minus(totalAboveCut);
  }

  private void moveCut(@Nullable Cut next) {
    if (cut != null && (next == null || next.id() != cut.id())) {
      totalAboveCut = Tally.ZERO;
      bytesByQueue.replaceAll((_, bytes) -> new Bytes(bytes.all(), 0));
    }
    cut = next;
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

  /**
   * Of a queue's jobs, or of those below the cut. Where memory lacks some lanes, it is unknown from
   * the first call until the next checkpoint.
   */
  public OptionalLong bytesOf(String queue, boolean onlyBelowCut) {
    if (!bytesByQueue.containsKey(queue)) {
      Map<String, Bytes> one = new HashMap<>(Map.of(queue, Bytes.ZERO));
      byNumber.values().forEach(cached -> addBytes(one, cached.lane, cut, 1));
      bytesByQueue.putAll(one);
      if (!isWhole()) {
        unsummed.add(queue);
      }
    }
    Bytes bytes = Objects.requireNonNull(bytesByQueue.get(queue));
    return unsummed.contains(queue)
        ? OptionalLong.empty()
        : OptionalLong.of(bytes.all() - (onlyBelowCut ? bytes.aboveCut() : 0));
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
    if (cut != null) {
      totalAboveCut =
          totalAboveCut.plus(change.after().above(cut)).minus(change.before().above(cut));
    }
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
      addBytes(bytesByQueue, change.before(), cut, -1);
      addBytes(bytesByQueue, change.after(), cut, 1);
    }
  }

  private void countIn(Rows.Lane lane, int sign) {
    if (!lane.tally().isEmpty()) {
      count += sign;
      nameBytes += (long) sign * lane.name().sizeBytes();
      addBytes(bytesByQueue, lane, cut, sign);
    }
  }

  private static void addBytes(
      Map<String, Bytes> byQueue, Rows.Lane lane, @Nullable Cut cut, int sign) {
    byQueue.computeIfPresent(
        lane.name().queue(),
        (_, bytes) ->
            new Bytes(
                bytes.all() + sign * lane.tally().jobBytes(),
                bytes.aboveCut() + sign * lane.above(cut).jobBytes()));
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
