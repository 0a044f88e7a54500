package io.tidewater.protocol;

import java.util.List;

/**
 * What one shard knows of how long a queue's limited leases may last, in every shard. No lease is
 * recorded past a horizon that most shards have logged, so these can tell when a silent shard has
 * none left.
 *
 * @param gaps hashes that were left out when it last rose, since their shards were silent
 * @param gapsUntilMillis the earlier horizon that still holds for those
 */
public record Horizon(long untilMillis, List<Hashes> gaps, long gapsUntilMillis) {
  public static final Horizon NONE = new Horizon(0, List.of(), 0);

  /** When the last lease in these ranges ends. */
  public long endIn(List<Hashes> ranges) {
    return gaps.containsAll(ranges) ? gapsUntilMillis : untilMillis;
  }

  /** Raised for all hashes but these. */
  public Horizon raisedTo(long millis, List<Hashes> except) {
    return new Horizon(Math.max(untilMillis, millis), except, except.isEmpty() ? 0 : endIn(except));
  }
}
