package io.tidewater.log.store.entry;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard has logged about one queue's limits.
 *
 * @param epoch it takes no part in an earlier one
 * @param horizon that of every shard, as far as this one was told
 * @param allowedSinceMillis when its own horizon last rose after having passed
 * @param allowedUntilMillis its own horizon, past which it records no limited lease
 * @param keptSlots null for none. Stored from cluster format 4
 * @param reviewedIn the last review of its own horizon. Likewise
 * @param slowStarts they add to those of the queue's earlier fences. Likewise
 */
@Tag(5603)
public record Fence(
    String queue,
    Epoch epoch,
    long epochSinceMillis,
    Horizon horizon,
    long allowedSinceMillis,
    long allowedUntilMillis,
    @Extension(210) @Nullable List<KeptLeases> keptSlots,
    @Extension(275) @Nullable Epoch reviewedIn,
    @Extension(322) @Nullable List<SlowStart> slowStarts)
    implements Note {
  /** Longer than an issuer keeps an unused epoch. */
  private static final long KEPT_MILLIS = 120_000;

  public static Fence first(String queue, Epoch epoch, long nowMillis) {
    return new Fence(queue, epoch, nowMillis, Horizon.NONE, 0, 0, null, null, null);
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
        reviewedIn,
        slowStarts);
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
        reviewedIn,
        slowStarts);
  }

  public Fence allowing(long untilMillis, long nowMillis) {
    long since = nowMillis > allowedUntilMillis ? nowMillis : allowedSinceMillis;
    return new Fence(
        queue,
        epoch,
        epochSinceMillis,
        horizon,
        since,
        untilMillis,
        keptSlots,
        reviewedIn,
        slowStarts);
  }

  public Fence reviewed(Epoch review, long neededUntilMillis) {
    long until = Math.min(allowedUntilMillis, neededUntilMillis);
    return new Fence(
        queue,
        epoch,
        epochSinceMillis,
        horizon,
        allowedSinceMillis,
        until,
        keptSlots,
        review,
        slowStarts);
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
        reviewedIn,
        slowStarts);
  }

  public Fence adding(List<SlowStart> more) {
    return more.isEmpty()
        ? this
        : withStarts(Stream.concat(starts().stream(), more.stream()).toList());
  }

  public Fence withoutStarts() {
    return slowStarts == null ? this : withStarts(null);
  }

  private Fence withStarts(@Nullable List<SlowStart> starts) {
    return new Fence(
        queue,
        epoch,
        epochSinceMillis,
        horizon,
        allowedSinceMillis,
        allowedUntilMillis,
        keptSlots,
        reviewedIn,
        starts);
  }

  public List<SlowStart> starts() {
    return slowStarts == null ? List.of() : slowStarts;
  }

  public Stream<KeptLeases> kept() {
    return keptSlots == null ? Stream.empty() : keptSlots.stream();
  }

  /** When encoded, without its starts. */
  public int bytesMax() {
    return 200
        + 3 * queue.length()
        + 20 * horizon.gaps().size()
        + 30 * (int) Horizon.Distant.in(horizon.distant()).count()
        + kept().mapToInt(KeptLeases::bytesMax).sum();
  }

  public boolean mayBeForgotten(long nowMillis) {
    long last = Math.max(epochSinceMillis, Math.max(horizon.endMillis(), allowedUntilMillis));
    return nowMillis - last > KEPT_MILLIS
        && kept().allMatch(leases -> leases.lastEndMillis() <= nowMillis);
  }
}
