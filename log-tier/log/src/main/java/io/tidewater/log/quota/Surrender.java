package io.tidewater.log.quota;

import io.tidewater.log.quota.Grant.Room;
import java.util.List;
import java.util.Objects;

/**
 * An allowance that a lower quota has made void. Its shard reports it to one pass only, so whoever
 * runs that pass may hand it out again without hearing from every shard.
 */
public record Surrender(long quotaBytes, long allowedBytes) {
  /**
   * One for each holding, or none if there is no room. The other shards hold at most what the
   * former quota left them, so these bear the whole cut.
   */
  static List<Grant> grantsOf(long quotaBytes, List<Holding> holdings) {
    if (holdings.isEmpty() || holdings.stream().anyMatch(each -> each.surrender() == null)) {
      return List.of();
    }
    long formerQuotaBytes = 0;
    long unusedBytes = 0;
    for (Holding each : holdings) {
      Surrender surrender = Objects.requireNonNull(each.surrender());
      formerQuotaBytes = Math.max(formerQuotaBytes, surrender.quotaBytes);
      unusedBytes += surrender.allowedBytes - each.heldBytes();
    }
    long shareBytes = (unusedBytes - (formerQuotaBytes - quotaBytes)) / holdings.size();
    return shareBytes <= 0
        ? List.of()
        : holdings.stream()
            .map(each -> new Grant(each.heldBytes() + shareBytes, null, Room.ENOUGH))
            .toList();
  }
}
