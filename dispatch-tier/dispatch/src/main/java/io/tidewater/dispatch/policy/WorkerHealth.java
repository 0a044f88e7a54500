package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;
import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;
import static io.tidewater.dispatch.policy.Times.NOISE;

/**
 * Whether one worker fails, or stalls on, jobs that its peers complete. Each bad run in a row is
 * weighed by how rare such runs are for its type, so a type that often fails condemns nobody.
 */
public final class WorkerHealth {
  /** A sound worker has such a streak once in a million jobs. */
  private static final double CHANCE_MAX = 1e-6;

  /** What workers make of one type's jobs. */
  public static final class PeerResults {
    private double badShare;
    private long goodAt = NEVER;
    private long goodBy;

    /** Only a streak's first run counts, or one broken worker would make failure look normal. */
    public void add(long worker, boolean good, boolean isInStreak, long now) {
      badShare += isInStreak ? 0 : ((good ? 0 : 1) - badShare) / JOBS_AVERAGED;
      if (good) {
        goodAt = now;
        goodBy = worker;
      }
    }
  }

  private final long id;

  /** Of its present streak of bad runs, had it been sound. */
  private double chance = 1;

  private long streakSince;
  private long countedAt = NEVER;
  private long restsUntil = NEVER;

  /** The ID only tells it from its peers. */
  public WorkerHealth(long id) {
    this.id = id;
  }

  public long id() {
    return id;
  }

  public boolean isInStreak() {
    return chance < 1;
  }

  /** A faulty worker gets one job at a time, with a rest after each that goes badly. */
  public boolean isFaulty() {
    return chance < CHANCE_MAX;
  }

  public boolean isResting(long now) {
    return now < restsUntil;
  }

  /** Whether a bad run has been held against it since that time. */
  public boolean hasCountedSince(long time) {
    return countedAt >= time;
  }

  public void ran(PeerResults type, long startedAt, boolean good, long now) {
    type.add(id, good, isInStreak(), now);
    judge(type, startedAt, good, now);
  }

  /** Like {@link #ran}, for a run that is in the type's results already. */
  void judge(PeerResults type, long startedAt, boolean good, long now) {
    streakSince = isInStreak() ? streakSince : now;
    if (good || (isFaulty() && now - type.goodAt > MEMORY)) {
      chance = 1;
      restsUntil = NEVER;
    } else if (type.goodBy != id
        && type.goodAt > Math.max(Math.min(startedAt, countedAt), now - MEMORY)) {
      chance *= Math.max(type.badShare, 1.0 / JOBS_AVERAGED);
      countedAt = now;
      restIfFaulty(now);
    }
  }

  void restIfFaulty(long now) {
    restsUntil = isFaulty() ? now + Math.clamp((now - streakSince) / 4, NOISE, MEMORY) : NEVER;
  }
}
