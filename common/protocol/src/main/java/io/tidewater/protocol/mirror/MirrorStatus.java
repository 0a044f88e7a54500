package io.tidewater.protocol.mirror;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a standby stands, or how its promotion went.
 *
 * @param primary some of its nodes
 * @param asOfMillis the standby has all that was confirmed by this time; null while a shard has no
 *     whole copy, or none of its replicas answers
 * @param lagMillis how long ago that is. After a promotion: how long before that, or 0 if nothing
 *     was lost
 */
public record MirrorStatus(
    State state,
    List<String> primary,
    @Nullable Long asOfMillis,
    @Nullable Long lagMillis,
    List<String> troubles) {
  private static final ShardCopy NO_COPY = new ShardCopy(0, false, 0, "");

  private static final Comparator<ShardCopy> BY_PROGRESS =
      Comparator.comparingLong(ShardCopy::openedAtMillis).thenComparingLong(ShardCopy::asOfMillis);

  public enum State {
    /** It has yet to reach the primary. */
    STARTING,
    /** Some shard is not known to have its first whole copy. */
    COPYING,
    FOLLOWING,
    PROMOTING,
    PROMOTED
  }

  /** Null if the cluster has never been a standby. */
  public static @Nullable MirrorStatus of(ClusterStats stats, ClusterMap map) {
    Mirroring mirroring = Mirroring.of(map);
    if (mirroring == null) {
      return null;
    }
    List<String> troubles = new ArrayList<>(List.of(mirroring.trouble()));
    Map<Integer, ShardCopy> byShard = new HashMap<>();
    for (NodeStats node : stats.nodes()) {
      for (NodeStats.Replica replica : node.replicas()) {
        ShardCopy copy = replica.mirror();
        if (copy != null) {
          // What any replica has applied is committed.
          byShard.merge(replica.shard(), copy, (a, b) -> BY_PROGRESS.compare(a, b) < 0 ? b : a);
          troubles.add(
              copy.trouble().isEmpty() ? "" : "shard " + replica.shard() + ": " + copy.trouble());
        }
      }
    }
    troubles.removeIf(String::isEmpty);
    List<ShardCopy> copies =
        map.coversAllHashes()
            ? map.shards().stream().map(shard -> byShard.getOrDefault(shard.id(), NO_COPY)).toList()
            : List.of(NO_COPY);
    long asOf = copies.stream().mapToLong(ShardCopy::asOfMillis).min().orElse(0);
    State state = stateOf(mirroring, copies);
    return new MirrorStatus(
        state,
        mirroring.servers(),
        asOf == 0 ? null : asOf,
        asOf == 0 ? null : lagOf(copies, state, stats.timeMillis(), asOf),
        troubles);
  }

  private static long lagOf(List<ShardCopy> copies, State state, long nowMillis, long asOfMillis) {
    long until =
        copies.stream()
            .filter(copy -> !copy.isLast())
            .mapToLong(copy -> state == State.PROMOTED ? copy.openedAtMillis() : nowMillis)
            .max()
            .orElse(asOfMillis);
    return Math.max(0, until - asOfMillis);
  }

  private static State stateOf(Mirroring mirroring, List<ShardCopy> copies) {
    return switch (mirroring.stage()) {
      case UNCHECKED, STARTING -> State.STARTING;
      case FOLLOWING ->
          copies.stream().anyMatch(copy -> copy.asOfMillis() == 0)
              ? State.COPYING
              : State.FOLLOWING;
      case PROMOTING -> State.PROMOTING;
      case PROMOTED ->
          copies.stream().anyMatch(copy -> copy.openedAtMillis() == 0)
              ? State.PROMOTING
              : State.PROMOTED;
    };
  }

  /** Whether a promotion has ended with all that the primary ever confirmed. */
  public boolean lostNothing() {
    return state == State.PROMOTED && Objects.equals(lagMillis, 0L);
  }
}
