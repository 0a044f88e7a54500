package io.tidewater.log.limits;

import io.tidewater.protocol.message.LimitMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * The starts of one rate that may fall within the same second as the next. A bucket alone would let
 * what it has saved up come on top of a second's worth.
 */
final class StartWindow {
  /** Starts that are used by then, at the latest. */
  private record Batch(long holder, int starts, long byMillis, boolean isHeld) {}

  private final List<Batch> batches = new ArrayList<>(0);
  private int capacity;
  private double lengthMillis;

  /** Until then a second may also hold the starts that an earlier issuer's answers have left. */
  private long inheritedUntilMillis = Long.MIN_VALUE;

  private int dispatchers;

  /** A whole number of starts, so the window of a fractional rate is not quite a second. */
  void setRate(double perSecond) {
    capacity = (int) Math.max(1, perSecond);
    lengthMillis = 1_000.0 * capacity / perSecond;
  }

  /** Of its starts a dispatcher has kept some, has returned some, and has used the rest by now. */
  void settle(long holder, int kept, int returned, long now) {
    int used = -kept - returned;
    for (var each = batches.iterator(); each.hasNext(); ) {
      Batch batch = each.next();
      if (batch.isHeld && batch.holder == holder) {
        used += batch.starts;
        each.remove();
      }
    }
    if (used > 0) {
      batches.add(new Batch(holder, used, now, false));
    }
    hand(holder, kept, now);
  }

  /** So many dispatchers may use an earlier issuer's starts, up to that time. */
  void inherit(int holders, long byMillis) {
    dispatchers = holders;
    inheritedUntilMillis = byMillis + 1_000;
  }

  void hand(long holder, int starts, long now) {
    if (starts > 0) {
      batches.add(new Batch(holder, starts, now + LimitMessage.STARTS_LAST_MILLIS_MAX, true));
    }
  }

  long room(long now) {
    batches.removeIf(batch -> now - batch.byMillis >= lengthMillis);
    long inherited =
        now < inheritedUntilMillis
            ? capacity * LimitMessage.LATE_STARTS_MILLIS / 1_000 + dispatchers
            : 0;
    return capacity - inherited - batches.stream().mapToLong(Batch::starts).sum();
  }

  boolean isEmpty(long now) {
    return room(now) == capacity;
  }
}
