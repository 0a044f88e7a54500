package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.policy.TypeStreak;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.TypeName;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Keeps each type from the subscribed workers that fail it, while their peers complete it. */
public final class FailedTypes {
  private static final int STREAKS_MAX = 1_024;

  /** If only such workers are free, a job with none ahead of it still starts within its second. */
  private static final long HELD_MAX = 500 * Nanos.MILLI;

  private record Pair(long worker, TypeName type) {}

  /** The one that has gone longest without a failure comes first. */
  private final SequencedMap<Pair, TypeStreak> streaks = new LinkedHashMap<>();

  private int faulty;

  void completed(Lease lease, long now) {
    Pair pair = pairOf(lease.sentTo(), lease.type());
    if (pair != null) {
      remove(pair);
    }
  }

  /** Returns whether the worker is to blame. */
  boolean failed(Lease lease, long now) {
    Pair pair = pairOf(lease.sentTo(), lease.type());
    if (pair == null) {
      return false;
    }
    TypeStreak streak = remove(pair);
    streak = streak == null ? new TypeStreak(pair.worker()) : streak;
    streak.failed(lease.type().peerResults(), lease.startedAt(), now);
    streaks.put(pair, streak);
    faulty += streak.isFaulty() ? 1 : 0;
    if (streaks.size() > STREAKS_MAX) {
      remove(streaks.firstEntry().getKey());
    }
    return streak.isFaulty();
  }

  /** Who is to have the type's next job, of those with a free slot; null if it is to wait. */
  public @Nullable Taker takerFor(Claim claim, long now) {
    Taker first = claim.pool().nextTaker();
    if (!isSpared(first, claim.type(), now)) {
      return first;
    }
    return claim
        .pool()
        .takersOfferingSlots()
        .filter(taker -> !isSpared(taker, claim.type(), now))
        .findFirst()
        .orElse(now - claim.type().startedAt() >= HELD_MAX ? first : null);
  }

  public void started(Taker taker, JobType type, long now) {
    TypeStreak streak = streakOf(taker, type);
    if (streak != null) {
      streak.started(now);
    }
  }

  private boolean isSpared(Taker taker, JobType type, long now) {
    TypeStreak streak = streakOf(taker, type);
    return streak != null && streak.isResting(now);
  }

  /** Null also while none is faulty. */
  private @Nullable TypeStreak streakOf(Taker taker, JobType type) {
    return faulty == 0 ? null : streaks.get(pairOf(taker, type));
  }

  private @Nullable TypeStreak remove(Pair pair) {
    TypeStreak streak = streaks.remove(pair);
    faulty -= streak != null && streak.isFaulty() ? 1 : 0;
    return streak;
  }

  /** Null for a poll, as a batch of bad jobs would leave a sound poller idle. */
  private static @Nullable Pair pairOf(Taker taker, JobType type) {
    if (taker.pool().key().polled()) {
      return null;
    }
    return new Pair(taker.worker().health().id(), type.fullName());
  }
}
