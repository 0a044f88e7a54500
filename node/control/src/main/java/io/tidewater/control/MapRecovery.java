package io.tidewater.control;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Eras;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the control group's leader does first after an accepted loss. Every node caches the map, so
 * it goes on from the latest that any of them has. It commits that as the start of a new
 * {@linkplain Eras era}, which outranks whatever map a lost disk may bring back.
 */
final class MapRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(MapRecovery.class);
  private static final long ASK_MILLIS = 200;

  /** Counted, not timed, so that a pause of this node passes nobody over. */
  private static final int ASKS = 15;

  private final Clock clock;
  private final MapCache cache;
  private final Heartbeats heartbeats;
  private final Set<Integer> heard = new HashSet<>();
  private long term;
  private int asks;
  private long askAtMillis;
  private long proposedVersion;

  MapRecovery(Clock clock, MapCache cache, Heartbeats heartbeats) {
    this.clock = clock;
    this.cache = cache;
    this.heartbeats = heartbeats;
  }

  /** Whether the leader's map is one that it may build on. */
  static boolean isCurrent(ControlMachine control, MapCache cache) {
    return control.map().version() >= versionDue(control, cache);
  }

  private static long versionDue(ControlMachine control, MapCache cache) {
    return Math.max(cache.version(), Eras.firstVersionOf(control.group().epoch()));
  }

  /** That node's cached map is at this version. */
  void heard(int node, long version) {
    if (version <= cache.version()) {
      heard.add(node);
    }
  }

  void tick(ControlMachine control) {
    if (control.leadingTerm() == 0 || control.group().epoch() == 0 || isCurrent(control, cache)) {
      return;
    }
    if (term != control.leadingTerm()) {
      term = control.leadingTerm();
      heard.clear();
      asks = 0;
      askAtMillis = clock.monotonicMillis();
      proposedVersion = 0;
    }
    List<Integer> silent =
        cache.map().members().stream()
            .map(ClusterMap.Member::id)
            .filter(node -> !heard.contains(node))
            .toList();
    long version = versionDue(control, cache);
    if (!silent.isEmpty() && asks < ASKS) {
      ask(silent);
    } else if (cache.version() > 0 && proposedVersion < version && control.group().canPropose()) {
      LOG.warn("Map version {}: goes on from version {} after a loss", version, cache.version());
      proposedVersion = version;
      control.propose(cache.map().withVersion(version));
    }
  }

  private void ask(List<Integer> nodes) {
    if (clock.monotonicMillis() >= askAtMillis) {
      askAtMillis = clock.monotonicMillis() + ASK_MILLIS;
      asks++;
      nodes.forEach(heartbeats::sendTo);
    }
  }
}
