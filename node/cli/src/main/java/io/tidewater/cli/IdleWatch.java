package io.tidewater.cli;

import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Tells a worker that has no more jobs from one whose cluster cannot deliver them. */
final class IdleWatch {
  /** Time enough for a shard that is back to deliver a job. */
  private static final long SETTLE_MILLIS = 5_000;

  private static final long ASK_EVERY_MILLIS = 1_000;
  private static final long NONE = Long.MAX_VALUE;

  private final long idleMillis;
  private final long outageMillisMax;
  private final LongSupplier clock;

  /** What keeps the cluster from delivering jobs now. */
  private final Supplier<Optional<String>> outage;

  private volatile long busyAtMillis;
  private long settledAtMillis = Long.MIN_VALUE;
  private long askAtMillis = Long.MIN_VALUE;
  private long outageSinceMillis = NONE;
  private boolean wasSlow;

  IdleWatch(
      long idleMillis,
      long outageMillisMax,
      LongSupplier clock,
      Supplier<Optional<String>> outage) {
    this.idleMillis = idleMillis;
    this.outageMillisMax = outageMillisMax;
    this.clock = clock;
    this.outage = outage;
  }

  /** The idle time counts from now. Safe on any thread. */
  void restart() {
    busyAtMillis = clock.getAsLong();
  }

  /** May block, and throws once an outage has lasted too long. */
  boolean isOver() {
    long now = clock.getAsLong();
    boolean isDue = now >= endsAtMillis();
    if (isDue || (now >= askAtMillis && now + SETTLE_MILLIS >= endsAtMillis())) {
      ask(now);
    }
    return now >= endsAtMillis();
  }

  private long endsAtMillis() {
    return Math.max(busyAtMillis + idleMillis, settledAtMillis);
  }

  private void ask(long askedAtMillis) {
    Optional<String> cause = outage.get();
    long now = clock.getAsLong();
    askAtMillis = now + ASK_EVERY_MILLIS;
    // A slow answer may have waited out an outage, unless all are slow.
    boolean slow = now - askedAtMillis > ASK_EVERY_MILLIS;
    if (cause.isPresent() || (slow && !wasSlow)) {
      settledAtMillis = now + SETTLE_MILLIS;
    }
    wasSlow |= slow;
    boolean goesOn = outageSinceMillis != NONE && busyAtMillis < outageSinceMillis;
    outageSinceMillis = cause.isEmpty() ? NONE : goesOn ? outageSinceMillis : now;
    if (cause.isPresent() && now - outageSinceMillis >= outageMillisMax) {
      throw new UserError(cause.get() + ", so jobs may still be waiting");
    }
  }
}
