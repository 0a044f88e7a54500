package io.tidewater.cli;

import java.util.List;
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
  private final Supplier<List<Integer>> leaderlessShards;
  private volatile long busyAtMillis;
  private long settledAtMillis = Long.MIN_VALUE;
  private long askAtMillis = Long.MIN_VALUE;
  private long outageSinceMillis = NONE;
  private boolean wasSlow;

  IdleWatch(
      long idleMillis,
      long outageMillisMax,
      LongSupplier clock,
      Supplier<List<Integer>> leaderlessShards) {
    this.idleMillis = idleMillis;
    this.outageMillisMax = outageMillisMax;
    this.clock = clock;
    this.leaderlessShards = leaderlessShards;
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
    List<Integer> leaderless = leaderlessShards.get();
    long now = clock.getAsLong();
    askAtMillis = now + ASK_EVERY_MILLIS;
    // A slow answer may have waited out an outage, unless all are slow.
    boolean slow = now - askedAtMillis > ASK_EVERY_MILLIS;
    if (!leaderless.isEmpty() || (slow && !wasSlow)) {
      settledAtMillis = now + SETTLE_MILLIS;
    }
    wasSlow |= slow;
    boolean goesOn = outageSinceMillis != NONE && busyAtMillis < outageSinceMillis;
    outageSinceMillis = leaderless.isEmpty() ? NONE : goesOn ? outageSinceMillis : now;
    if (!leaderless.isEmpty() && now - outageSinceMillis >= outageMillisMax) {
      throw new UserError("shards " + leaderless + " have no leader, so jobs may still be waiting");
    }
  }
}
