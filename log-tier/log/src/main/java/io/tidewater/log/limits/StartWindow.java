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

  void hand(long holder, int starts, long now) {
    if (starts > 0) {
      batches.add(new Batch(holder, starts, now + LimitMessage.STARTS_LAST_MILLIS_MAX, true));
    }
  }

  long room(long now) {
    batches.removeIf(batch -> now - batch.byMillis >= lengthMillis);
    return capacity - batches.stream().mapToLong(Batch::starts).sum();
  }

  boolean isEmpty(long now) {
    return room(now) == capacity;
  }
}
