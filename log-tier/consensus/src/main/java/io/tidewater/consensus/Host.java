package io.tidewater.consensus;

import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import java.io.IOException;

/** What the replicas on one node share. */
final class Host {
  private static final long WINDOW_BYTES_MAX = 16 << 20;
  private static final long LEAVING_MILLIS = 10_000;

  final Platform platform;
  final int self;
  final RunningTime time;
  final Outbox outbox;
  final Wal wal;
  private long leavingUntilMillis;
  private boolean sayingFarewell;

  Host(Platform platform, long walBytesMax) throws IOException {
    this.platform = platform;
    self = platform.self();
    time = new RunningTime(platform.clock(), platform.network()::lagMillis);
    outbox = new Outbox(platform.network());
    wal = new Wal(platform, time, walBytesMax);
  }

  long now() {
    return time.millis();
  }

  /**
   * The most that a group keeps unapplied, in flight to a follower, or in memory for one. All
   * groups' windows together fit in a quarter of the ring, so their tails can be copied forward.
   */
  long windowBytes() {
    return Math.min(
        WINDOW_BYTES_MAX, wal.ring.capacityBytes() / 4 / Math.max(2, wal.stores.size()));
  }

  void startLeaving() {
    leavingUntilMillis = now() + LEAVING_MILLIS;
  }

  void startSayingFarewell() {
    sayingFarewell = true;
  }

  boolean isSayingFarewell() {
    return sayingFarewell;
  }

  /** The node is about to stop, and would rather not lead. */
  boolean isLeaving() {
    return now() < leavingUntilMillis;
  }
}
