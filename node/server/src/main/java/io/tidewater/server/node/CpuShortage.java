package io.tidewater.server.node;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.Topology;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Whether this node's enqueues take CPU that deliveries lack: here, or at a dispatcher that has to
 * replicate them. As in CoDel, a queue counts only if it stands. One prompt sample shows that the
 * delays before it were pauses or bursts.
 */
final class CpuShortage {
  private static final long STANDING_MILLIS = 300;
  private static final long NOTICE_GAP_MILLIS = 100;
  private static final long NOTICE_LASTS_MILLIS = 250;
  private static final long NOT_LAGGING = Long.MAX_VALUE;

  private final Platform platform;
  private final Supplier<Topology> topology;
  private final LongSupplier lagNanosBorne;
  private long laggingSinceMillis = NOT_LAGGING;
  private long shortUntilMillis;
  private long nextNoticeMillis;

  CpuShortage(Platform platform, Supplier<Topology> topology, LongSupplier lagNanosBorne) {
    this.platform = platform;
    this.topology = topology;
    this.lagNanosBorne = lagNanosBorne;
    shortUntilMillis = now();
    nextNoticeMillis = now();
  }

  /** A sample of how long a worker's message waits for this node's threads. */
  void lagged(long nanos) {
    laggingSinceMillis =
        nanos <= lagNanosBorne.getAsLong() ? NOT_LAGGING : Math.min(laggingSinceMillis, now());
  }

  void peerIsShort() {
    shortUntilMillis = now() + NOTICE_LASTS_MILLIS;
  }

  boolean isFelt() {
    return isShortHere() || now() < shortUntilMillis;
  }

  void tick() {
    if (isShortHere() && now() >= nextNoticeMillis) {
      nextNoticeMillis = now() + NOTICE_GAP_MILLIS;
      int self = platform.self();
      topology.get().map().shards().stream()
          .filter(shard -> shard.replicas().contains(self))
          .flatMap(shard -> shard.replicas().stream())
          .filter(node -> node != self)
          .distinct()
          .forEach(node -> platform.network().send(node, new RouteMessage.ShortOfCpu()));
    }
  }

  /** A node at rest takes no samples, so it does not rest on a late one. */
  boolean isAtRest() {
    return laggingSinceMillis == NOT_LAGGING;
  }

  private boolean isShortHere() {
    return laggingSinceMillis <= now() - STANDING_MILLIS;
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}
