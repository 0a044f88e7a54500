package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;

/**
 * One worker's failures of one type in a row, and the rest from that type which they earn it. The
 * jobs may be to blame, so a rest grows only if a job that started since it last grew fails too.
 */
public final class TypeStreak {
  private final WorkerHealth health;
  private long rest;
  private long grewAt = NEVER;
  private long restsUntil = NEVER;
  private boolean awaitsTrial;

  public TypeStreak(long worker) {
    health = new WorkerHealth(worker);
  }

  public boolean isFaulty() {
    return health.isFaulty();
  }

  /** Never for longer than a faulty worker would, so that one which has mended is soon back. */
  public boolean isResting(long now) {
    return now < restsUntil && health.isResting(now);
  }

  /** A rest ends with a single job, which has one more rest in which to fail. */
  public void started(long now) {
    if (awaitsTrial && !isResting(now)) {
      awaitsTrial = false;
      restsUntil = now + rest;
      health.restIfFaulty(now);
    }
  }

  public void failed(WorkerHealth.PeerResults type, long startedAt, long now) {
    health.judge(type, startedAt, false, now);
    if (!isFaulty()) {
      rest = 0;
    } else {
      if (startedAt > grewAt) {
        rest = Math.clamp(2 * rest, NOISE, MEMORY);
        grewAt = now;
      }
      restsUntil = now + rest;
      awaitsTrial = true;
    }
  }
}
