package io.tidewater.log;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The leader that a replica last followed, and any just before it. A deputy that is handed a shard
 * by the winner of an election succeeds the lost leader too.
 */
final class Predecessors {
  private static final long FAILOVER_MILLIS = 1_500;

  private final Map<Integer, Long> followedAtMillis = new HashMap<>();

  void follow(int leader, long nowMillis) {
    followedAtMillis.put(leader, nowMillis);
    followedAtMillis.values().removeIf(atMillis -> nowMillis - atMillis > FAILOVER_MILLIS);
  }

  Set<Integer> take() {
    Set<Integer> leaders = Set.copyOf(followedAtMillis.keySet());
    followedAtMillis.clear();
    return leaders;
  }
}
