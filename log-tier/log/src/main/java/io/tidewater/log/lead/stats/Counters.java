package io.tidewater.log.lead.stats;

import io.tidewater.log.store.entry.TypeTable;
import io.tidewater.platform.Census;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * What has happened to each type under this leader. A type that has been idle is forgotten, and
 * sooner where types are too many.
 */
public final class Counters {
  private static final long FORGET_MILLIS = 600_000;
  private static final int BYTES_PER_TYPE = 492;
  private static final int INSTANCES_PER_TYPE = 3;

  private static final int TYPES_MIN = 1_024;

  public static final class Counts extends TypeTable.Row {
    long enqueued;
    long completed;
    long failed;
    long removed;

    /** Some of the removed. */
    long agedOut;

    private long touchedInTick;
    private boolean isTouched;
    private long usesNoticed;

    // As the last census saw them.
    private long enqueuedBefore;
    private long completedBefore;
    private long failedBefore;

    private Counts(TypeName name) {
      super(name);
    }

    private void markSeen() {
      enqueuedBefore = enqueued;
      completedBefore = completed;
      failedBefore = failed;
    }

    public void countEnqueued() {
      enqueued++;
    }

    public void countCompleted() {
      completed++;
    }

    public void countFailed() {
      failed++;
    }

    public void countAgedOut() {
      agedOut++;
    }

    public void countRemoved() {
      removed++;
    }
  }

  private final TypeTable<Counts> byType = new TypeTable<>(Counts::new);

  /** A short cut that reads no characters. It is never iterated. */
  private IdentityHashMap<TypeName, Counts> byInstance = new IdentityHashMap<>();

  /** Since uses were last noticed. Each heartbeat does that, so it must not look at every type. */
  private final List<Counts> touched = new ArrayList<>();

  private long ticks;
  private long forgotInTick;
  private long forgotAtMillis;
  private long tickedAtMillis;
  private long censusAtMillis;

  /** Has what no census had seen of the types that were forgotten. */
  private final Counts forgotten = new Counts(TypeName.OTHERS);

  private final NewUses uses;

  public Counters(NewUses uses) {
    this.uses = uses;
  }

  public NewUses uses() {
    return uses;
  }

  /** Brings them up to date from the counts, so that an enqueue need not. */
  public NewUses noticeUses() {
    for (Counts counts : touched) {
      counts.isTouched = false;
      // A job that an earlier leader took may be one of which that had yet to tell.
      long events = counts.enqueued + counts.completed + counts.failed;
      if (events != counts.usesNoticed) {
        counts.usesNoticed = events;
        uses.note(counts.name().queue());
      }
    }
    touched.clear();
    return uses;
  }

  public Counts of(TypeName name) {
    return touch(byType.rowOf(name));
  }

  /** For a name that the store has given, which the type's other jobs share. */
  public Counts ofStored(TypeName name) {
    Counts counts = byInstance.get(name);
    if (counts == null) {
      if (byInstance.size() > INSTANCES_PER_TYPE * byType.size()) {
        byInstance.clear();
      }
      counts = byType.rowOf(name);
      byInstance.put(name, counts);
    }
    return touch(counts);
  }

  private Counts touch(Counts counts) {
    counts.touchedInTick = ticks;
    if (!counts.isTouched) {
      counts.isTouched = true;
      touched.add(counts);
    }
    return counts;
  }

  void forEach(Consumer<Counts> visitor) {
    byType.forEach(visitor);
  }

  /** Tells it the rates since the last census. */
  public void enrol(Census census) {
    double seconds = Math.max(1, (tickedAtMillis - censusAtMillis) / 1e3);
    censusAtMillis = tickedAtMillis;
    Consumer<Counts> visitor =
        counts -> {
          long enqueued = counts.enqueued - counts.enqueuedBefore;
          long completed = counts.completed - counts.completedBefore;
          long failed = counts.failed - counts.failedBefore;
          if (enqueued + completed + failed > 0) {
            census.addRates(
                counts.name(), enqueued / seconds, completed / seconds, failed / seconds);
            counts.markSeen();
          }
        };
    visitor.accept(forgotten);
    census.walk(byType.rows(), visitor);
  }

  public void tick(long nowMillis, long bytesMax) {
    tickedAtMillis = nowMillis;
    censusAtMillis = ticks == 0 ? nowMillis : censusAtMillis;
    ticks++;
    long typesMax = Math.max(TYPES_MIN, bytesMax / BYTES_PER_TYPE);
    if (byType.size() > typesMax) {
      // An eighth more go, as this looks at all of them.
      forgetLongestIdle((int) (byType.size() - typesMax * 7 / 8));
    }
    if (nowMillis - forgotAtMillis >= FORGET_MILLIS) {
      forgotAtMillis = nowMillis;
      forgetIf(counts -> counts.touchedInTick < forgotInTick);
      forgotInTick = ticks;
    }
  }

  private void forgetLongestIdle(int types) {
    LongStream.Builder times = LongStream.builder();
    byType.forEach(counts -> times.add(counts.touchedInTick));
    long throughTick = times.build().sorted().toArray()[types - 1];
    int[] left = {types};
    forgetIf(counts -> counts.touchedInTick <= throughTick && left[0]-- > 0);
  }

  private void forgetIf(Predicate<Counts> test) {
    noticeUses();
    byType.removeIf(counts -> {
      boolean goes = test.test(counts);
      if (goes) {
        forgotten.enqueued += counts.enqueued - counts.enqueuedBefore;
        forgotten.completed += counts.completed - counts.completedBefore;
        forgotten.failed += counts.failed - counts.failedBefore;
        counts.markSeen();
      }
      return goes;
    });
    byInstance = new IdentityHashMap<>();
  }
}
