package io.tidewater.control;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.QueueLoad;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the workers that ask this node where to subscribe. A crowd is reported at once and kept
 * waiting a little, so that its queue has widened by the time that each worker picks a dispatcher.
 */
final class Arrivals {
  private static final int CROWD = 100;
  private static final int QUEUES_MAX = 1_024;

  /** A crowd is over after a gap this long. By then the control group has acted on it, too. */
  private static final long GAP_MILLIS = 200;

  private static final long WAIT_MILLIS_MAX = 1_000;

  /** By then its workers are counted at their dispatchers. */
  private static final long CROWD_MILLIS_MAX = 10_000;

  private record Waiter(Runnable answer, long sinceMillis) {}

  private static final class Crowd {
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    final long sinceMillis;
    long lastAtMillis;
    long workers;
    long slots;
    long reported;

    Crowd(long nowMillis) {
      sinceMillis = nowMillis;
    }
  }

  private final Clock clock;
  private final MapCache cache;
  private final Map<String, Crowd> crowds = new TreeMap<>();
  private boolean news;

  Arrivals(Clock clock, MapCache cache) {
    this.clock = clock;
    this.cache = cache;
  }

  void admit(String queue, int slots, Runnable answer) {
    long now = clock.monotonicMillis();
    if (crowds.size() >= QUEUES_MAX && !crowds.containsKey(queue)) {
      answer.run();
      return;
    }
    Crowd crowd = crowds.computeIfAbsent(queue, _ -> new Crowd(now));
    crowd.lastAtMillis = now;
    crowd.slots += Math.max(slots, 0);
    if (++crowd.workers < CROWD || !mayWiden(queue)) {
      answer.run();
    } else {
      crowd.waiters.add(new Waiter(answer, now));
      news |= crowd.workers > crowd.reported + crowd.reported / 8;
    }
  }

  boolean hasNews() {
    return news;
  }

  Map<String, QueueLoad> report() {
    news = false;
    Map<String, QueueLoad> counts = new TreeMap<>();
    crowds.forEach((queue, crowd) -> {
      if (crowd.workers >= CROWD) {
        crowd.reported = crowd.workers;
        counts.put(queue, new QueueLoad(0, crowd.workers, crowd.slots));
      }
    });
    return counts;
  }

  void tick() {
    long now = clock.monotonicMillis();
    crowds
        .entrySet()
        .removeIf(entry -> {
          Crowd crowd = entry.getValue();
          boolean over =
              now - crowd.lastAtMillis >= GAP_MILLIS || now - crowd.sinceMillis >= CROWD_MILLIS_MAX;
          boolean allGo = over || !mayWiden(entry.getKey());
          while (!crowd.waiters.isEmpty()
              && (allGo || now - crowd.waiters.element().sinceMillis() >= WAIT_MILLIS_MAX)) {
            crowd.waiters.remove().answer().run();
          }
          return over;
        });
  }

  private boolean mayWiden(String queue) {
    ClusterMap map = cache.map();
    return cache.topology().widthOf(queue) < Math.min(map.members().size(), map.shards().size());
  }
}
