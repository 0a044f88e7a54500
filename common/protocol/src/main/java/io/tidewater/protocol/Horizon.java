package io.tidewater.protocol;

import io.tidewater.protocol.message.LimitMessage.Raise;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one shard knows of how long a queue's limited leases may last, in every shard. No lease is
 * recorded past a horizon that most shards have logged, so these can tell when a silent shard has
 * none left.
 *
 * @param gaps hashes that were left out when it last rose, since their shards were silent
 * @param gapsUntilMillis the earlier horizon that still holds for those
 * @param loweredIn the review that last lowered it. From cluster format 4
 */
public record Horizon(
    long untilMillis,
    List<Hashes> gaps,
    long gapsUntilMillis,
    @Extension(273) @Nullable Epoch loweredIn) {
  public static final Horizon NONE = new Horizon(0, List.of(), 0, null);

  /** When the last lease in these ranges ends. */
  public long endIn(List<Hashes> ranges) {
    return gaps.containsAll(ranges) ? gapsUntilMillis : untilMillis;
  }

  /** The first raise after a review takes its place, and may be lower. */
  public Horizon after(Raise raise) {
    boolean lowers = Epoch.isLater(raise.review(), loweredIn);
    return new Horizon(
        Math.max(lowers ? 0 : untilMillis, raise.untilMillis()),
        raise.except(),
        raise.except().isEmpty() ? 0 : endIn(raise.except()),
        lowers ? raise.review() : loweredIn);
  }

  public boolean includes(Raise raise) {
    return untilMillis >= raise.untilMillis()
        && gaps.equals(raise.except())
        && !Epoch.isLater(raise.review(), loweredIn);
  }
}
