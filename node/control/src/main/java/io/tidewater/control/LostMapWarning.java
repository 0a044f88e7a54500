package io.tidewater.control;

import io.tidewater.protocol.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells an operator why a node with jobs on its disk acts as if it had no cluster. */
final class LostMapWarning {
  static final String TROUBLE =
      "this node has jobs on disk, but has lost the cluster's map in control/, and waits to get it"
          + " from another node. If none has it, `tidewater node accept-risk 0 --yes` founds a new"
          + " cluster with no policies, and brings the jobs back as dead letters. First see"
          + " docs/operating/damage.md";

  private static final Logger LOG = LoggerFactory.getLogger(LostMapWarning.class);

  /** Longer than a node takes to get the map from a peer that has it. */
  private static final long INTERVAL_MILLIS = 10_000;

  private final Clock clock;
  private final MapCache cache;
  private final Replicas replicas;
  private long warnAtMillis;

  LostMapWarning(Clock clock, MapCache cache, Replicas replicas) {
    this.clock = clock;
    this.cache = cache;
    this.replicas = replicas;
    warnAtMillis = clock.monotonicMillis() + INTERVAL_MILLIS;
  }

  boolean applies() {
    return cache.version() == 0 && replicas.shardsKept() > 0;
  }

  void tick() {
    if (applies() && clock.monotonicMillis() >= warnAtMillis) {
      warnAtMillis = clock.monotonicMillis() + INTERVAL_MILLIS;
      LOG.error("No shard can open: {}", TROUBLE);
    }
  }
}
