package io.tidewater.log.lead;

import io.tidewater.protocol.TypeName;
import java.util.LinkedHashMap;
import java.util.Map;

/** What has happened to each type under this leader. A type that has been idle is forgotten. */
final class Counters {
  private static final long FORGET_MILLIS = 600_000;

  static final class Counts {
    long enqueued;
    long completed;
    long failed;
    long removed;
    private boolean touched;
  }

  private final Map<TypeName, Counts> byType = new LinkedHashMap<>();
  private long forgotAtMillis;

  Counts of(TypeName name) {
    Counts counts = byType.computeIfAbsent(name, _ -> new Counts());
    counts.touched = true;
    return counts;
  }

  Map<TypeName, Counts> all() {
    return byType;
  }

  void tick(long nowMillis) {
    if (nowMillis - forgotAtMillis >= FORGET_MILLIS) {
      forgotAtMillis = nowMillis;
      byType.values().removeIf(counts -> !counts.touched);
      byType.values().forEach(counts -> counts.touched = false);
    }
  }
}
