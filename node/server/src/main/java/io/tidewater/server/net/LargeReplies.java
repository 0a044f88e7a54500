package io.tidewater.server.net;

import io.tidewater.platform.Component;
import io.tidewater.transport.SpareTurn;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The turns of requests whose replies may be megabytes. A turn lasts until its reply has been read,
 * so slow readers can hold all the shared ones. Spare turns are kept for callers that read
 * promptly. For one strand's thread.
 */
final class LargeReplies {
  /** How long a spare turn's reply may stay unread while another caller needs such a turn. */
  static final long SLOW_TICKS = 100 / Component.TICK_MILLIS;

  /** A slow caller then waits for shared turns, or slow ones would evict each other for ever. */
  private static final long BARRED_TICKS = 60_000 / Component.TICK_MILLIS;

  enum Turn {
    SHARED,
    SPARE
  }

  private final SpareTurn spare = new SpareTurn();
  private final Map<String, Long> barredUntilTick = new HashMap<>();
  private int sharedFree;
  private long ticks;
  private long spareAwaitedUntilTick = -1;

  LargeReplies(int shared) {
    sharedFree = shared;
  }

  /** Null if the caller must ask again at the next tick. */
  @Nullable Turn take(String caller) {
    if (sharedFree > 0) {
      sharedFree--;
      spare.noteHold(caller);
      return Turn.SHARED;
    }
    if (barredUntilTick.containsKey(caller) || spare.isHeldBy(caller)) {
      return null;
    }
    if (spare.take(caller)) {
      return Turn.SPARE;
    }
    spareAwaitedUntilTick = ticks + 1;
    return null;
  }

  void release(String caller, Turn turn) {
    spare.release(caller, turn == Turn.SPARE);
    sharedFree += turn == Turn.SHARED ? 1 : 0;
  }

  /** Whether a caller that is slow in its spare turn must give that up now. */
  boolean evicts(String caller) {
    boolean isAwaited = ticks <= spareAwaitedUntilTick;
    if (isAwaited) {
      barredUntilTick.put(caller, ticks + BARRED_TICKS);
    }
    return isAwaited;
  }

  void tick() {
    ticks++;
    barredUntilTick.values().removeIf(until -> until <= ticks);
  }

  boolean isAtRest() {
    return barredUntilTick.isEmpty();
  }
}
