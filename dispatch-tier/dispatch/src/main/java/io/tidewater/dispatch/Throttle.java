package io.tidewater.dispatch;

import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.message.DispatchMessage.Permit;

/** A type's rate and concurrency limits. In a wide queue a start also needs a permit. */
final class Throttle {
  /** Starts that were missed are made up for this long, which covers the gap between ticks. */
  private static final long CATCH_UP = 25 * Nanos.MILLI;

  private int runningMax;
  private long interval;
  private long lastStartAt = Nanos.NEVER;

  private boolean shared;
  private int permitRunningMax;
  private int permitStarts;
  private long permitEndsAt;

  void limit(PolicyInForce policy, boolean isShared) {
    runningMax = policy.concurrency() > 0 ? policy.concurrency() : Integer.MAX_VALUE;
    double rate = policy.ratePerSecond();
    interval = rate > 0 ? (long) Math.min(Nanos.SECOND / rate, 1e18) : 0;
    shared = isShared;
  }

  boolean allows(int running, long now) {
    return !isFull(running)
        && !isTooSoon(now)
        && (!shared || (permitStarts > 0 && now < permitEndsAt));
  }

  boolean isFull(int running) {
    return running >= (shared && permitStarts > 0 ? permitRunningMax : runningMax);
  }

  boolean isTooSoon(long now) {
    return now - lastStartAt < interval;
  }

  void started(long now) {
    lastStartAt = Math.max(lastStartAt + interval, now - CATCH_UP);
    if (shared) {
      permitStarts--;
    }
  }

  void grant(Permit permit, long endsAt) {
    permitRunningMax = permit.runningMax();
    permitStarts = permit.starts();
    permitEndsAt = endsAt;
  }

  /** Returns the starts that were not used. */
  int giveUpPermit() {
    int unused = permitStarts;
    permitStarts = 0;
    return unused;
  }
}
