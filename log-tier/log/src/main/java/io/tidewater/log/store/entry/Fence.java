package io.tidewater.log.store.entry;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard has logged about one queue's concurrency limits.
 *
 * @param epoch it takes no part in an earlier one
 * @param horizon that of every shard, as far as this one was told
 * @param allowedSinceMillis when its own horizon last rose after having passed
 * @param allowedUntilMillis its own horizon, past which it records no limited lease
 * @param keptSlots null for none. Stored from cluster format 4
 * @param reviewedIn the last review of its own horizon. Likewise
 */
public record Fence(
    String queue,
    Epoch epoch,
    long epochSinceMillis,
    Horizon horizon,
    long allowedSinceMillis,
    long allowedUntilMillis,
    @Extension(210) @Nullable List<KeptLeases> keptSlots,
    @Extension(275) @Nullable Epoch reviewedIn) {
  /** Longer than an issuer keeps an unused epoch. */
  private static final long KEPT_MILLIS = 120_000;

  public static Fence first(String queue, Epoch epoch, long nowMillis) {
    return new Fence(queue, epoch, nowMillis, Horizon.NONE, 0, 0, null, null);
  }

  public Fence in(Epoch later, long nowMillis) {
    return new Fence(
        queue,
        later,
        nowMillis,
        horizon,
        allowedSinceMillis,
        allowedUntilMillis,
        keptSlots,
        reviewedIn);
  }

  public Fence with(Horizon raised) {
    return new Fence(
        queue,
        epoch,
        epochSinceMillis,
        raised,
        allowedSinceMillis,
        allowedUntilMillis,
        keptSlots,
        reviewedIn);
  }

  public Fence allowing(long untilMillis, long nowMillis) {
    long since = nowMillis > allowedUntilMillis ? nowMillis : allowedSinceMillis;
    return new Fence(
        queue, epoch, epochSinceMillis, horizon, since, untilMillis, keptSlots, reviewedIn);
  }

  public Fence reviewed(Epoch review, long neededUntilMillis) {
    long until = Math.min(allowedUntilMillis, neededUntilMillis);
    return new Fence(
        queue, epoch, epochSinceMillis, horizon, allowedSinceMillis, until, keptSlots, review);
  }

  public Fence keeping(List<KeptLeases> slots) {
    return new Fence(
        queue,
        epoch,
        epochSinceMillis,
        horizon,
        allowedSinceMillis,
        allowedUntilMillis,
        slots.isEmpty() ? null : slots,
        reviewedIn);
  }

  public Stream<KeptLeases> kept() {
    return keptSlots == null ? Stream.empty() : keptSlots.stream();
  }

  /** When encoded. */
  public int bytesMax() {
    return 200
        + 3 * queue.length()
        + 20 * horizon.gaps().size()
        + horizon.starts().bytesMax()
        + kept().mapToInt(KeptLeases::bytesMax).sum();
  }

  public boolean mayBeForgotten(long nowMillis) {
    long last = Math.max(epochSinceMillis, Math.max(horizon.untilMillis(), allowedUntilMillis));
    return nowMillis - Math.max(last, horizon.starts().untilMillis()) > KEPT_MILLIS
        && kept().allMatch(leases -> leases.lastEndMillis() <= nowMillis);
  }
}
