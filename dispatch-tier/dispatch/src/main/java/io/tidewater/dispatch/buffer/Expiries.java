package io.tidewater.dispatch.buffer;

import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.protocol.Clock;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gives buffered jobs back once it is too late to start them. Their shards decide the rest. */
public final class Expiries {
  /** One pass over a buffer also takes the jobs that are this close, so passes are rare. */
  private static final long HORIZON_MILLIS = 20;

  private static final long NEVER = BufferedJob.NEVER;

  private final Prefetcher prefetcher;

  /** No job of the type expires earlier. */
  private final Map<JobType, Long> earliest = new LinkedHashMap<>();

  private long nextMillis = NEVER;

  public Expiries(Prefetcher prefetcher) {
    this.prefetcher = prefetcher;
  }

  public void buffered(BufferedJob job) {
    note(job.type(), job.expiresAtMillis());
  }

  public void policyChanged(JobType type) {
    note(type, type.policy().expiresInMillis() > 0 ? 0 : NEVER);
  }

  /** Precedes the scheduler. */
  public void giveBackOverdue(Clock clock, long now) {
    if (nextMillis == NEVER || clock.wallMillis() < nextMillis) {
      return;
    }
    long horizon = clock.wallMillis() + HORIZON_MILLIS;
    earliest.replaceAll((type, at) -> at > horizon ? at : giveBackUpTo(horizon, type, now));
    earliest.values().removeIf(at -> at == NEVER);
    nextMillis = earliest.values().stream().mapToLong(at -> at).min().orElse(NEVER);
  }

  public void forgetIdle() {
    earliest.keySet().removeIf(type -> !type.hasJobs());
  }

  private long giveBackUpTo(long horizon, JobType type, long now) {
    long next = NEVER;
    for (BufferedJob job : type.allJobs()) {
      long deadline = job.expiresAtMillis();
      if (deadline <= horizon) {
        prefetcher.giveBack(job);
      } else {
        next = Math.min(next, deadline);
      }
    }
    prefetcher.consider(type, now);
    return next;
  }

  private void note(JobType type, long atMillis) {
    if (atMillis != NEVER) {
      earliest.merge(type, atMillis, Math::min);
      nextMillis = Math.min(nextMillis, atMillis);
    }
  }
}
