package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.InForce;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Holds back the answers to edits until they are {@link InForce} at every shard. */
final class Confirmations {
  /** Outlasts a shard's failover, and its patience with a dispatcher that is only slow. */
  static final long WAIT_MILLIS = 8_000;

  private record Held(long version, long untilMillis, Runnable confirm) {}

  private final LinkedHashMap<Long, Held> held = new LinkedHashMap<>();
  private final Map<Integer, InForce> byShard = new HashMap<>();

  void hold(long id, long version, long nowMillis, Runnable confirm) {
    held.putLast(id, new Held(version, nowMillis + WAIT_MILLIS, confirm));
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  void note(Heartbeat heartbeat) {
    heartbeat.inForce().forEach(this::note);
  }

  private void note(InForce report) {
    byShard.merge(
        report.shard(), report, (old, next) -> next.mapVersion() > old.mapVersion() ? next : old);
  }

  /** Confirms what is in force, and forgets the edits whose senders have stopped waiting. */
  void release(ClusterMap map, long nowMillis) {
    while (!held.isEmpty()) {
      Held oldest = held.firstEntry().getValue();
      if (map.shards().stream().allMatch(shard -> has(shard, oldest))) {
        oldest.confirm().run();
      } else if (nowMillis < oldest.untilMillis()) {
        return;
      }
      held.pollFirstEntry();
    }
  }

  /** None if that edit is not held. */
  List<Integer> shardsAwaitedBy(long id, ClusterMap map) {
    Held edit = held.get(id);
    return edit == null
        ? List.of()
        : map.shards().stream()
            .filter(shard -> !has(shard, edit))
            .map(ClusterMap.Shard::id)
            .toList();
  }

  /**
   * A parent cannot speak for hashes that it has given away, so the map must first name the child.
   */
  private boolean has(ClusterMap.Shard shard, Held edit) {
    InForce report = byShard.get(shard.id());
    return report != null
        && report.mapVersion() >= edit.version()
        && report.lastHash() >= shard.lastHash();
  }
}
