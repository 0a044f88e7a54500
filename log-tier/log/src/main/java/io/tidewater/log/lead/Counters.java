package io.tidewater.log.lead;

import io.tidewater.protocol.TypeName;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * What has happened to each type under this leader. A type that has been idle is forgotten, and
 * sooner where types are too many.
 */
final class Counters {
  private static final long FORGET_MILLIS = 600_000;
  private static final int BYTES_PER_TYPE = 320;

  private static final int TYPES_MIN = 1_024;

  static final class Counts {
    long enqueued;
    long completed;
    long failed;
    long removed;
    private boolean touched;
  }

  private final SequencedMap<TypeName, Counts> byType =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long forgotAtMillis;

  Counts of(TypeName name) {
    Counts counts = byType.computeIfAbsent(name, _ -> new Counts());
    counts.touched = true;
    return counts;
  }

  Map<TypeName, Counts> all() {
    return byType;
  }

  void tick(long nowMillis, long bytesMax) {
    while (byType.size() > Math.max(TYPES_MIN, bytesMax / BYTES_PER_TYPE)) {
      byType.pollFirstEntry();
    }
    if (nowMillis - forgotAtMillis >= FORGET_MILLIS) {
      forgotAtMillis = nowMillis;
      byType.values().removeIf(counts -> !counts.touched);
      byType.values().forEach(counts -> counts.touched = false);
    }
  }
}
