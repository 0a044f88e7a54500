package io.tidewater.client;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import io.tidewater.client.core.Chain;
import io.tidewater.client.core.ClientCore;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What wakes a client, as a part of it, since each event looks at its time. The clients of a thread
 * that are due together share a task of its loop.
 */
abstract class Timer extends Chain.Member<Timer> {
  private static final long GRID_MILLIS = ClientCore.TIMER_GRID_MILLIS;

  /** A timer that is early by less stays, as another alarm is likely to need it. */
  private static final long EARLY_MILLIS_MAX = 1_000;

  private static final FastThreadLocal<Map<Long, Slot>> SLOTS =
      new FastThreadLocal<>() {
        @Override
        protected Map<Long, Slot> initialValue() {
          return new HashMap<>();
        }
      };

  private static final class Slot {
    private final Chain<Timer> timers = new Chain<>();
    private final Future<?> task;

    Slot(EventLoop loop, long atMillis) {
      long nanos = atMillis * 1_000_000 - System.nanoTime();
      task = loop.schedule(() -> ring(atMillis), nanos, TimeUnit.NANOSECONDS);
    }

    private void ring(long atMillis) {
      SLOTS.get().remove(atMillis);
      for (Timer timer = timers.oldest(); timer != null; timer = timers.oldest()) {
        timers.remove(timer);
        timer.slot = null;
        timer.atMillis = Long.MAX_VALUE;
        timer.ring();
      }
    }
  }

  private final EventLoop loop;
  private @Nullable Slot slot;
  private long atMillis = Long.MAX_VALUE;

  Timer(EventLoop loop) {
    this.loop = loop;
  }

  abstract void ring();

  /** Rings by a little after that monotonic time, or not at all for {@link Long#MAX_VALUE}. */
  final void ringBy(long dueMillis) {
    boolean stands =
        dueMillis == Long.MAX_VALUE
            ? slot == null
            : dueMillis >= atMillis - GRID_MILLIS && dueMillis - atMillis < EARLY_MILLIS_MAX;
    if (stands || loop.isShuttingDown()) {
      return;
    }
    if (slot != null && slot.timers.remove(this) && slot.timers.isEmpty()) {
      slot.task.cancel(false);
      SLOTS.get().remove(atMillis, slot);
    }
    slot = null;
    atMillis = dueMillis;
    if (dueMillis != Long.MAX_VALUE) {
      atMillis = (Math.floorDiv(dueMillis, GRID_MILLIS) + 1) * GRID_MILLIS;
      slot = SLOTS.get().computeIfAbsent(atMillis, at -> new Slot(loop, at));
      slot.timers.add(this);
    }
  }
}
