package io.tidewater.log.store.entry;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Horizon;

/**
 * What a shard has logged about one queue's concurrency limits.
 *
 * @param epoch it takes no part in an earlier one
 * @param horizon that of every shard, as far as this one was told
 * @param allowedSinceMillis when its own horizon last rose after having passed
 * @param allowedUntilMillis its own horizon, past which it records no limited lease
 */
public record Fence(
    String queue,
    Epoch epoch,
    long epochSinceMillis,
    Horizon horizon,
    long allowedSinceMillis,
    long allowedUntilMillis) {
  /** Longer than an issuer keeps an unused epoch. */
  private static final long KEPT_MILLIS = 120_000;

  public static Fence first(String queue, Epoch epoch, long nowMillis) {
    return new Fence(queue, epoch, nowMillis, Horizon.NONE, 0, 0);
  }

  public Fence in(Epoch later, long nowMillis) {
    return new Fence(queue, later, nowMillis, horizon, allowedSinceMillis, allowedUntilMillis);
  }

  public Fence with(Horizon raised) {
    return new Fence(
        queue, epoch, epochSinceMillis, raised, allowedSinceMillis, allowedUntilMillis);
  }

  public Fence allowing(long untilMillis, long nowMillis) {
    long since = nowMillis > allowedUntilMillis ? nowMillis : allowedSinceMillis;
    return new Fence(queue, epoch, epochSinceMillis, horizon, since, untilMillis);
  }

  /** When encoded. */
  public int bytesMax() {
    return 100 + 3 * queue.length() + 20 * horizon.gaps().size();
  }

  public boolean mayBeForgotten(long nowMillis) {
    long last = Math.max(epochSinceMillis, Math.max(horizon.untilMillis(), allowedUntilMillis));
    return nowMillis - last > KEPT_MILLIS;
  }
}
