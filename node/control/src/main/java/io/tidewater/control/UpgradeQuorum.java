package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * While the cluster's format is too old to serve at, this node agrees on nothing with nodes of
 * earlier releases. So a few upgraded nodes cannot raise the format under an old cluster that is
 * still at work, and an old node cannot win the lead and keep a majority from raising it.
 */
final class UpgradeQuorum {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeQuorum.class);
  private static final long GREET_MILLIS = 200;
  private static final int GREETINGS_PER_WARNING = 25;

  private final Clock clock;
  private final MapCache cache;
  private final Heartbeats heartbeats;
  private final Set<Integer> upgraded = new HashSet<>();
  private final Set<Integer> ignored = new TreeSet<>();
  private long greetAtMillis = Long.MIN_VALUE;
  private int greetings;

  UpgradeQuorum(Clock clock, MapCache cache, Heartbeats heartbeats) {
    this.clock = clock;
    this.cache = cache;
    this.heartbeats = heartbeats;
  }

  boolean includes(int node) {
    if (!cache.isOutdated() || upgraded.contains(node)) {
      return true;
    }
    ignored.add(node);
    return false;
  }

  void receive(Heartbeat heartbeat) {
    if (cache.isOutdated() && heartbeat.formatVersionMax() >= ClusterMap.FORMAT_MAX) {
      upgraded.add(heartbeat.member().id());
      ignored.remove(heartbeat.member().id());
    } else {
      upgraded.remove(heartbeat.member().id());
    }
  }

  void tick() {
    if (cache.isOutdated() && clock.monotonicMillis() >= greetAtMillis) {
      greetAtMillis = clock.monotonicMillis() + GREET_MILLIS;
      cache.map().controlNodes().forEach(heartbeats::sendTo);
      if (++greetings % GREETINGS_PER_WARNING == 0 && trouble() != null) {
        LOG.warn("This node {}", trouble());
      }
    }
  }

  /** Null unless nodes of an earlier release are in the way. */
  @Nullable String trouble() {
    return !cache.isOutdated() || ignored.isEmpty()
        ? null
        : ("serves no jobs, as the cluster's format %d is too old and nodes %s run an earlier release."
                + " Stop every node and start them all on this release,"
                + " or put this one back until the cluster has format %d")
            .formatted(cache.map().formatVersion(), ignored, ClusterMap.FORMAT_MIN);
  }
}
