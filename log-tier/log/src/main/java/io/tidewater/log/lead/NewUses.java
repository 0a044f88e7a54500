package io.tidewater.log.lead;

import io.tidewater.platform.Activity;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.UsedQueues;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The queues that have had jobs under this leader, until they are among the {@link UsedQueues}. */
final class NewUses {
  private final Map<String, Long> noticedAtMillis = new LinkedHashMap<>();
  private final Supplier<ClusterMap> map;
  private final LongSupplier clock;

  NewUses(Supplier<ClusterMap> map, LongSupplier clock) {
    this.map = map;
    this.clock = clock;
  }

  void note(String queue) {
    long nowMillis = clock.getAsLong();
    if (UsedQueues.isNews(map.get(), queue, nowMillis)
        && (noticedAtMillis.size() < UsedQueues.COUNT_MAX || noticedAtMillis.containsKey(queue))) {
      noticedAtMillis.put(queue, nowMillis);
    }
  }

  Map<String, Long> copyOfTimes() {
    return new LinkedHashMap<>(noticedAtMillis);
  }

  void reportTo(Activity activity) {
    ClusterMap now = map.get();
    noticedAtMillis
        .entrySet()
        .removeIf(use -> !UsedQueues.isNews(now, use.getKey(), use.getValue()));
    noticedAtMillis.forEach(activity::noteNewUse);
  }
}
