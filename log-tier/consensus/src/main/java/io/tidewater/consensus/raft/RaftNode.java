package io.tidewater.consensus.raft;

import io.tidewater.consensus.wal.Wal;
import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** What the replicas on one node share. */
public final class RaftNode {
  private static final long WINDOW_BYTES_MAX = 16 << 20;
  private static final long LEAVING_MILLIS = 10_000;
  private static final long SHUN_MILLIS_MIN = 30_000;
  private static final long SHUN_MILLIS_MAX = 600_000;

  private final Platform platform;
  private final int self;
  private final RunningTime time;
  private final Runs runs;
  private final Outbox outbox;
  private final Wal wal;
  private final SharedSync sharedSync;
  private final Map<Integer, Long> deliveredAtMillis = new HashMap<>();
  private long leavingUntilMillis;
  private long shunMillis;
  private long shunsUntilMillis;
  private boolean sayingFarewell;

  public RaftNode(Platform platform, long walBytesMax) throws IOException {
    this.platform = platform;
    self = platform.self();
    time = new RunningTime(platform.clock());
    wal = new Wal(platform, time, walBytesMax);
    runs = new Runs(platform);
    outbox = new Outbox(platform.network(), platform.clock(), runs);
    sharedSync = new SharedSync(platform);
  }

  Platform platform() {
    return platform;
  }

  public int self() {
    return self;
  }

  public Runs runs() {
    return runs;
  }

  /** What one run has said must not go out in the name of the next. */
  public void discardUnsent() {
    outbox.discard();
  }

  Outbox outbox() {
    return outbox;
  }

  SharedSync sharedSync() {
    return sharedSync;
  }

  public Wal wal() {
    return wal;
  }

  public void tick() {
    time.tick();
    wal.tick();
  }

  public void flush() {
    if (!sharedSync.waitsOn()) {
      wal.flush();
    }
    runs.flush();
    outbox.flush();
  }

  /**
   * All groups beat together, so that their heartbeats to a node share a message. They do so by the
   * real clock, as followers count the time in which this node was held up.
   */
  public long beat() {
    return Math.floorDiv(platform.clock().monotonicMillis(), Leader.HEARTBEAT_MILLIS);
  }

  public long now() {
    return time.millis();
  }

  /**
   * The most that a group keeps unapplied, in flight to a follower, or in memory for one. All
   * groups' windows together fit in a quarter of the ring, so their tails can be copied forward.
   */
  long windowBytes() {
    return Math.min(
        WINDOW_BYTES_MAX, wal.ring().capacityBytes() / 4 / Math.max(2, wal.groups().size()));
  }

  /**
   * The most that a leader takes beyond its commit index. The next leader can commit such a tail
   * only whole, so all groups' together must fit in a log that a full disk has shrunk.
   */
  long tailBytes(int logBytes) {
    return logBytes / 2 / Math.max(2, wal.groups().size());
  }

  public void startLeaving() {
    leavingUntilMillis = now() + LEAVING_MILLIS;
  }

  /** Groups share the connection to a node, so one's entries may wait long behind another's. */
  void deliveredTo(int node) {
    deliveredAtMillis.put(node, now());
  }

  long deliveredAtMillis(int node) {
    return deliveredAtMillis.getOrDefault(node, 0L);
  }

  /** Only leading shows whether its entries get through again, so each failed try waits longer. */
  void shunTheLead() {
    if (!shunsTheLead()) {
      boolean isRepeat = now() - shunsUntilMillis < SHUN_MILLIS_MAX;
      shunMillis = Math.clamp(isRepeat ? 2 * shunMillis : 0, SHUN_MILLIS_MIN, SHUN_MILLIS_MAX);
      shunsUntilMillis = now() + shunMillis;
    }
  }

  boolean shunsTheLead() {
    return now() < shunsUntilMillis;
  }

  public void startSayingFarewell() {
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
