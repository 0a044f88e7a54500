package io.tidewater.control;

import io.tidewater.control.ControlMessage.Echo;
import io.tidewater.platform.Activity;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A node that has given up its leads commits nothing, and so would look well. It times round trips
 * to its shards' other nodes instead, which spares users' jobs the trial of a bad link.
 */
final class LinkProbes {
  private static final long EVERY_MILLIS = 50;
  private static final int PEERS_MAX = 4;

  private final Platform platform;
  private final MapCache cache;
  private final Map<Integer, Activity.Mean> roundTrips = new TreeMap<>();
  private long dueAtMillis = Long.MIN_VALUE;

  LinkProbes(Platform platform, MapCache cache) {
    this.platform = platform;
    this.cache = cache;
  }

  /** A node that is behind probes too, as a bad link may have cost it its shards already. */
  void tick(boolean isBehind) {
    int self = platform.self();
    ClusterMap.Member listed = cache.topology().member(self);
    if (listed == null || platform.clock().monotonicMillis() < dueAtMillis) {
      return;
    }
    dueAtMillis = platform.clock().monotonicMillis() + EVERY_MILLIS;
    if (!listed.isSlow() && !isBehind && !hasGivenUpItsLeads(self)) {
      return;
    }
    Echo probe = new Echo(platform.clock().monotonicNanos(), /* returning= */ false);
    Stream<Integer> neighbours =
        cache.map().shards().stream()
            .filter(shard -> shard.replicas().contains(self))
            .flatMap(shard -> shard.replicas().stream());
    // One whose replicas have been replaced has no neighbours.
    Stream.concat(neighbours, listed.isSick() ? cache.map().controlNodes().stream() : Stream.of())
        .filter(node -> node != self)
        .distinct()
        .limit(PEERS_MAX)
        .forEach(node -> platform.network().send(node, probe));
  }

  private boolean hasGivenUpItsLeads(int self) {
    List<ClusterMap.Shard> shards = cache.map().shards();
    return cache.topology().isHandingOver()
        && shards.stream().anyMatch(shard -> shard.preferredLeader() == self)
        && shards.stream().noneMatch(shard -> shard.leaderForNow() == self);
  }

  void receive(int from, Echo echo) {
    if (echo.returning()) {
      roundTrips
          .computeIfAbsent(from, _ -> new Activity.Mean())
          .add(platform.clock().monotonicNanos() - echo.sentAtNanos());
    } else {
      platform.network().send(from, new Echo(echo.sentAtNanos(), /* returning= */ true));
    }
  }

  /** The mean since the last call, or 0. It is the best peer's, as another may be sick itself. */
  long takeMicros() {
    long micros = roundTrips.values().stream().mapToLong(mean -> mean.micros(1)).min().orElse(0);
    roundTrips.clear();
    return micros;
  }
}
