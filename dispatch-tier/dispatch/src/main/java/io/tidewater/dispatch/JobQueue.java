package io.tidewater.dispatch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What this dispatcher knows of one queue: its types, its pools of workers and its shards. */
final class JobQueue {
  /** The least that the Java client gives each dispatcher when it divides a worker's slots. */
  private static final int LARGE_WORKER_SLOTS = 16;

  static final int BYTES = 768;

  final String name;
  final Map<String, JobType> types = new LinkedHashMap<>();
  final Map<Pool.Key, Pool> pools = new LinkedHashMap<>();
  final Map<Integer, Session> sessions = new LinkedHashMap<>();
  private final List<@Nullable Session> sessionsByIndex = new ArrayList<>();

  /** The indexes of sessions whose rounds have ended, and which types still name. */
  final BitSet lapsed = new BitSet(0);

  Peers peers = Peers.UNKNOWN;

  /** When it last asked its peers for workers. */
  long hungryAt = Nanos.NEVER;

  int openPulls;

  /** Its peers when {@link Hearsay} last looked. */
  Peers briefed = Peers.UNKNOWN;

  long starts;
  long startsPerSecond;

  /** Starts a second. It does not fall while jobs wait, since a drain will follow. */
  long loadPerSecond;

  JobQueue(String name) {
    this.name = name;
  }

  void measureStarts(long elapsed) {
    startsPerSecond = starts * Nanos.SECOND / elapsed;
    starts = 0;
    boolean contended = pools.values().stream().anyMatch(pool -> !pool.lanes.isEmpty());
    loadPerSecond = Math.max(startsPerSecond, contended ? loadPerSecond : 0);
  }

  /**
   * A larger worker may subscribe at every dispatcher, so more of those would not thin them out.
   */
  long smallWorkers() {
    return pools.values().stream()
        .flatMap(pool -> pool.takers.stream())
        .filter(taker -> taker.slots < LARGE_WORKER_SLOTS)
        .count();
  }

  Session addSession(int shard, List<Session> speakers, long now) {
    int index = sessionsByIndex.indexOf(null);
    if (index < 0) {
      index = sessionsByIndex.size();
      sessionsByIndex.add(null);
    }
    var session = new Session(this, shard, index, speakers, now);
    sessionsByIndex.set(index, session);
    sessions.put(shard, session);
    return session;
  }

  void removeSession(Session session) {
    sessionsByIndex.set(session.index, null);
    sessions.remove(session.shard);
  }

  Session sessionAt(int index) {
    return Objects.requireNonNull(sessionsByIndex.get(index));
  }

  boolean isHandled(String type) {
    return pools.values().stream().anyMatch(pool -> pool.handles(type));
  }

  /** Types that were not worth remembering may be now. */
  void lookAgainForMissedTypes() {
    sessions.values().forEach(session -> session.missedWork |= session.missedTypes);
  }

  /** Whether a worker is here for its jobs, or can be called from another dispatcher. */
  boolean isWanted() {
    return !pools.isEmpty() || peers.wide();
  }

  boolean isUnused() {
    return types.isEmpty() && pools.isEmpty() && sessions.isEmpty();
  }
}
