package io.tidewater.client.core;

import io.tidewater.protocol.Clock;
import java.util.ArrayDeque;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** The core's time: its alarms, and the callbacks that wait until no state is half changed. */
final class Scheduler {
  static final long NEVER = Long.MAX_VALUE;

  /** A timer that can be set again and again. */
  final class Alarm {
    private final long number = ++alarmCount;
    private final Runnable action;
    private long dueMillis = NEVER;

    private Alarm(Runnable action) {
      this.action = action;
    }

    /** Makes it ring then, unless it is set to ring sooner. */
    void ringBy(long atMillis) {
      if (atMillis < dueMillis) {
        cancel();
        dueMillis = atMillis;
        alarms.add(this);
        nextDueMillis = Math.min(nextDueMillis, atMillis);
      }
    }

    void ringWithin(long millis) {
      ringBy(now() + millis);
    }

    boolean isSet() {
      return dueMillis != NEVER;
    }

    void cancel() {
      if (isSet()) {
        alarms.remove(this);
        if (dueMillis == nextDueMillis) {
          nextDueMillis = alarms.isEmpty() ? NEVER : alarms.first().dueMillis;
        }
        dueMillis = NEVER;
      }
    }
  }

  private final Clock clock;
  private final TreeSet<Alarm> alarms =
      new TreeSet<>((a, b) ->
          a.dueMillis != b.dueMillis
              ? Long.compare(a.dueMillis, b.dueMillis)
              : Long.compare(a.number, b.number));
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
  private long alarmCount;
  private long nextDueMillis = NEVER;

  Scheduler(Clock clock) {
    this.clock = clock;
  }

  long now() {
    return clock.monotonicMillis();
  }

  Alarm alarm(Runnable action) {
    return new Alarm(action);
  }

  /** Users' callbacks go through here, so they are free to call the core again. */
  void defer(Runnable callback) {
    deferred.add(callback);
  }

  <T> void complete(CompletableFuture<T> future, T value) {
    defer(() -> future.complete(value));
  }

  void fail(CompletableFuture<?> future, Failure failure) {
    defer(() -> future.completeExceptionally(failure));
  }

  boolean hasDeferred() {
    return !deferred.isEmpty();
  }

  void runDeferred() {
    for (Runnable next = deferred.poll(); next != null; next = deferred.poll()) {
      next.run();
    }
  }

  long nextDueMillis() {
    return nextDueMillis;
  }

  void ringDueAlarms() {
    long now = now();
    while (nextDueMillis() <= now) {
      Alarm alarm = alarms.first();
      alarm.cancel();
      alarm.action.run();
    }
  }
}
