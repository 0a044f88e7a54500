package io.tidewater.dispatch;

import io.tidewater.protocol.QueueLoad;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What this dispatcher knows of one queue: its types and its pools of workers. */
final class JobQueue {
  static final int BYTES = 768;

  final String name;
  final Map<String, JobType> types = new LinkedHashMap<>();
  final Map<Pool.Key, Pool> pools = new LinkedHashMap<>();

  /** The indexes of the sessions that have sent something of it in their present rounds. */
  final BitSet fedBy = new BitSet(0);

  /** Whether a type that could have called workers from another dispatcher has no record. */
  private boolean missedStranded;

  /** Null unless it has a sparse pool. */
  @Nullable Matcher matcher;

  Peers peers;

  /** When it last asked its peers for workers. */
  long hungryAt = Nanos.NEVER;

  /** Whether its peers have been told that this dispatcher has restarted. */
  boolean restartTold;

  int openPulls;

  private Peers briefed = Peers.UNKNOWN;

  long starts;
  long startsPerSecond;

  /** Starts a second. It does not fall while jobs wait, since a drain will follow. */
  long loadPerSecond;

  private int usualJobBytes = 8 << 10;

  JobQueue(String name, Peers peers) {
    this.name = name;
    this.peers = peers;
  }

  void changePeers(Peers next) {
    if (!peers.equals(next)) {
      peers = next;
      fedBy.clear();
      missType();
    }
  }

  /** Whether its peers have changed since the last call. */
  boolean takePeersChange() {
    boolean changed = !peers.equals(briefed);
    briefed = peers;
    return changed;
  }

  /** A type that no worker here handles may have jobs waiting, and has no record. */
  void missType() {
    missedStranded |= peers.wide();
  }

  /** Whether it has missed a type since the last call. */
  boolean takeMissedTypes() {
    boolean missed = missedStranded;
    missedStranded = false;
    return missed;
  }

  void askedForWorkers(long now) {
    hungryAt = now;
  }

  void markRestartTold() {
    restartTold = true;
  }

  void countOpenPulls(int change) {
    openPulls += change;
  }

  void countStart() {
    starts++;
  }

  int usualJobBytes() {
    return usualJobBytes;
  }

  void noteJob(int weightBytes) {
    usualJobBytes += (weightBytes - usualJobBytes) / 32;
  }

  void measureStarts(long elapsed) {
    startsPerSecond = starts * Nanos.SECOND / elapsed;
    starts = 0;
    boolean contended = pools.values().stream().anyMatch(pool -> pool.controller.hasWaiters());
    loadPerSecond = Math.max(startsPerSecond, contended ? loadPerSecond : 0);
  }

  /**
   * A larger worker may subscribe at every dispatcher, so more of those would not thin them out.
   */
  long smallWorkers() {
    return pools.values().stream()
        .flatMap(pool -> pool.takers.stream())
        .filter(taker -> taker.slots < QueueLoad.LARGE_WORKER_SLOTS)
        .count();
  }

  boolean isHandled(String type) {
    return pools.values().stream().anyMatch(pool -> pool.handles(type));
  }

  /** Whether a worker is here for its jobs, or can be called from another dispatcher. */
  boolean isWanted() {
    return !pools.isEmpty() || peers.wide();
  }

  boolean isUnused() {
    return types.isEmpty() && pools.isEmpty();
  }
}
