package io.tidewater.control;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.FormatWait;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells an operator who has upgraded only some of the nodes why this one serves no jobs. */
final class UpgradeWarning {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeWarning.class);

  /** Longer than a cluster takes to raise its format once all its nodes are upgraded. */
  private static final long INTERVAL_MILLIS = 10_000;

  private final Clock clock;
  private final MapCache cache;
  private long warnAtMillis;

  UpgradeWarning(Clock clock, MapCache cache) {
    this.clock = clock;
    this.cache = cache;
    warnAtMillis = clock.monotonicMillis() + INTERVAL_MILLIS;
  }

  void tick() {
    if (cache.isOutdated() && clock.monotonicMillis() >= warnAtMillis) {
      warnAtMillis = clock.monotonicMillis() + INTERVAL_MILLIS;
      LOG.warn("The upgrade is unfinished: {}", FormatWait.describeOutdated(cache.map()));
    }
  }
}
