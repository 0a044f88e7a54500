package io.tidewater.cli.outbox;

import io.tidewater.cli.outbox.Sending.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The queues whose rows were refused, which searches pass over. A full one is tried again with one
 * row, so that finding it still full costs next to nothing.
 */
final class HeldQueues {
  private static final long HOLD_NANOS = Duration.ofSeconds(1).toNanos();

  /** It keeps no payload. */
  private record Hold(long place, int bytes, boolean isFull, long untilNanos) {}

  private final Map<String, Hold> holds = new LinkedHashMap<>();

  /**
   * Holds go by this clock. A round that meets a refusal sets it back, so such rounds get half of
   * the relay's time at most, however many queues fill up again and again.
   */
  private long nowNanos;

  Set<String> names() {
    return holds.keySet();
  }

  /**
   * Ends the holds that are over, and gives the places of the rows that are to be tried before any
   * others of their queues. All but the last fit in so many bytes.
   */
  long[] takeDue(int bytesMax) {
    List<Long> places = new ArrayList<>();
    long bytes = 0;
    for (var each = holds.values().iterator();
        each.hasNext() && bytes < bytesMax && places.size() < OutboxTables.ROWS_MAX; ) {
      Hold hold = each.next();
      if (hold.untilNanos() <= nowNanos) {
        each.remove();
        // A row may be forbidden where others of its queue are not, so it must not stand for them.
        if (hold.isFull()) {
          places.add(hold.place());
          bytes += hold.bytes();
        }
      }
    }
    return places.stream().mapToLong(Long::longValue).toArray();
  }

  void endRound(long tookNanos, Collection<Refused> refusals) {
    nowNanos += refusals.isEmpty() ? tookNanos : -tookNanos;
    for (Refused refused : refusals) {
      Row row = refused.row();
      holds.put(
          row.queue(), new Hold(row.place(), row.bytes(), refused.isFull(), nowNanos + HOLD_NANOS));
    }
  }
}
