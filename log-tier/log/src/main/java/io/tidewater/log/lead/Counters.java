package io.tidewater.log.lead;

import io.tidewater.log.store.entry.TypeTable;
import io.tidewater.protocol.TypeName;
import java.util.IdentityHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * What has happened to each type under this leader. A type that has been idle is forgotten, and
 * sooner where types are too many.
 */
final class Counters {
  private static final long FORGET_MILLIS = 600_000;
  private static final int BYTES_PER_TYPE = 460;
  private static final int INSTANCES_PER_TYPE = 3;

  private static final int TYPES_MIN = 1_024;

  static final class Counts extends TypeTable.Row {
    long enqueued;
    long completed;
    long failed;
    long removed;

    /** Some of the removed. */
    long agedOut;

    private long touchedInTick;

    private Counts(TypeName name) {
      super(name);
    }

    void countEnqueued() {
      enqueued++;
    }

    void countCompleted() {
      completed++;
    }

    void countFailed() {
      failed++;
    }

    void countAgedOut() {
      agedOut++;
    }

    void countRemoved() {
      removed++;
    }
  }

  private final TypeTable<Counts> byType = new TypeTable<>(Counts::new);

  /** A short cut that reads no characters. It is never iterated. */
  private IdentityHashMap<TypeName, Counts> byInstance = new IdentityHashMap<>();

  private long ticks;
  private long forgotInTick;
  private long forgotAtMillis;

  Counts of(TypeName name) {
    Counts counts = byType.rowOf(name);
    counts.touchedInTick = ticks;
    return counts;
  }

  /** For a name that the store has given, which the type's other jobs share. */
  Counts ofStored(TypeName name) {
    Counts counts = byInstance.get(name);
    if (counts == null) {
      if (byInstance.size() > INSTANCES_PER_TYPE * byType.size()) {
        byInstance.clear();
      }
      counts = byType.rowOf(name);
      byInstance.put(name, counts);
    }
    counts.touchedInTick = ticks;
    return counts;
  }

  void forEach(Consumer<Counts> visitor) {
    byType.forEach(visitor);
  }

  void tick(long nowMillis, long bytesMax) {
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
    byType.removeIf(test);
    byInstance = new IdentityHashMap<>();
  }
}
