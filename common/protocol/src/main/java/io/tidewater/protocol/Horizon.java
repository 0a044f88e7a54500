package io.tidewater.protocol;

import io.tidewater.protocol.message.LimitMessage.Raise;
import io.tidewater.protocol.wire.Extension;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one shard knows of how long a queue's limited leases may last, in every shard. No lease is
 * recorded past a horizon that most shards have logged, so these can tell when a silent shard has
 * none left.
 *
 * @param gaps hashes that were left out when it last rose, since their shards were silent
 * @param gapsUntilMillis the earlier horizon that still holds for those
 * @param loweredIn the review that last lowered it. From cluster format 4
 * @param distant later horizons that only some hashes have. Likewise
 */
public record Horizon(
    long untilMillis,
    List<Hashes> gaps,
    long gapsUntilMillis,
    @Extension(273) @Nullable Epoch loweredIn,
    @Extension(323) @Nullable List<Distant> distant) {
  public static final Horizon NONE = new Horizon(0, List.of(), 0, null, null);

  /** The horizon of one shard's long leases, which is no reason to wait for another shard. */
  public record Distant(Hashes hashes, long untilMillis) {
    /** The latest for each range of hashes. Null for none, as an extension has it. */
    public static @Nullable List<Distant> merge(Stream<Distant> all) {
      Map<Hashes, Long> latest = new LinkedHashMap<>();
      all.forEach(each -> latest.merge(each.hashes, each.untilMillis, Math::max));
      return latest.isEmpty()
          ? null
          : latest.entrySet().stream()
              .map(each -> new Distant(each.getKey(), each.getValue()))
              .toList();
    }

    public static Stream<Distant> in(@Nullable List<Distant> some) {
      return some == null ? Stream.empty() : some.stream();
    }

    /** Until when one of them holds for all these hashes, or 0. */
    public static long endFor(Hashes hashes, @Nullable List<Distant> some) {
      return in(some)
          .filter(any -> any.hashes.first() <= hashes.first() && hashes.last() <= any.hashes.last())
          .mapToLong(Distant::untilMillis)
          .reduce(0, Math::max);
    }
  }

  /** When the last lease in these ranges ends. */
  public long endIn(List<Hashes> ranges) {
    return Distant.in(distant)
        .filter(any -> any.hashes.overlapsAny(ranges))
        .mapToLong(Distant::untilMillis)
        .reduce(commonEndIn(ranges), Math::max);
  }

  /** Likewise, in any range. */
  public long endMillis() {
    return Distant.in(distant).mapToLong(Distant::untilMillis).reduce(untilMillis, Math::max);
  }

  private long commonEndIn(List<Hashes> ranges) {
    return gaps.containsAll(ranges) ? gapsUntilMillis : untilMillis;
  }

  /** The first raise after a review takes its place, and may be lower. */
  public Horizon after(Raise raise) {
    boolean lowers = Epoch.isLater(raise.review(), loweredIn);
    return new Horizon(
        Math.max(lowers ? 0 : untilMillis, raise.untilMillis()),
        raise.except(),
        raise.except().isEmpty() ? 0 : commonEndIn(raise.except()),
        lowers ? raise.review() : loweredIn,
        Distant.merge(
            Stream.concat(Distant.in(lowers ? null : distant), Distant.in(raise.distant()))));
  }

  public boolean includes(Raise raise) {
    return untilMillis >= raise.untilMillis()
        && gaps.equals(raise.except())
        && !Epoch.isLater(raise.review(), loweredIn)
        && Distant.in(raise.distant())
            .allMatch(each -> Distant.endFor(each.hashes, distant) >= each.untilMillis);
  }
}
