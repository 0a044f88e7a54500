package io.tidewater.log.store;

import java.util.HashMap;
import java.util.Map;

/**
 * The ticks that a shard is known to have made before it lost every copy: for each schedule, those
 * through the later of two times. It may have made more.
 */
public record PastTicks(Map<String, Long> lastMillis, long allThroughMillis) {
  /** Any tick of the past may have been made. */
  public static final PastTicks UNKNOWN = new PastTicks(Map.of(), Long.MAX_VALUE);

  public PastTicks with(PastTicks other) {
    Map<String, Long> last = new HashMap<>(lastMillis);
    other.lastMillis.forEach((name, millis) -> last.merge(name, millis, Math::max));
    return new PastTicks(last, Math.max(allThroughMillis, other.allThroughMillis));
  }

  public boolean isUnknown() {
    return allThroughMillis == Long.MAX_VALUE;
  }

  public long lastOf(String schedule) {
    return Math.max(allThroughMillis, lastMillis.getOrDefault(schedule, 0L));
  }
}
