package io.tidewater.protocol.mirror;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a standby stands, or how its promotion went.
 *
 * @param primary some of its nodes
 * @param asOfMillis the standby has all that was confirmed by this time; null while a shard has no
 *     whole copy, or none of its replicas answers
 * @param lagMillis how long ago that is. After a promotion: how long before that, or 0 if nothing
 *     was lost
 * @param isPrimaryClosed this standby's promotion is known to have closed the primary
 */
public record MirrorStatus(
    State state,
    List<String> primary,
    @Nullable Long asOfMillis,
    @Nullable Long lagMillis,
    boolean isPrimaryClosed,
    List<String> troubles) {
  private static final long LAG_MILLIS_MAX = 30_000;

  private static final String FAR_BEHIND =
      "it is over 30 s behind: it has yet to catch up, or the primary changes faster than the link"
          + " can carry";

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
    // A promoted cluster's shard that has started again empty is no copy, and needs no opening.
    Set<Integer> ownShards = new HashSet<>();
    for (NodeStats node : stats.nodes()) {
      for (NodeStats.Replica replica : node.replicas()) {
        ShardCopy copy = replica.mirror();
        if (copy != null) {
          // What any replica has applied is committed.
          byShard.merge(replica.shard(), copy, (a, b) -> BY_PROGRESS.compare(a, b) < 0 ? b : a);
          troubles.add(
              copy.trouble().isEmpty() ? "" : "shard " + replica.shard() + ": " + copy.trouble());
        } else if (replica.leading() && mirroring.stage() == Mirroring.Stage.PROMOTED) {
          ownShards.add(replica.shard());
        }
      }
    }
    List<ShardCopy> copies =
        map.coversAllHashes()
            ? map.shards().stream()
                .filter(shard -> !ownShards.contains(shard.id()))
                .map(shard -> byShard.getOrDefault(shard.id(), NO_COPY))
                .toList()
            : List.of(NO_COPY);
    long asOf = copies.stream().mapToLong(ShardCopy::asOfMillis).min().orElse(0);
    State state = stateOf(mirroring, copies);
    boolean hasLag = asOf != 0 || (copies.isEmpty() && mirroring.needsLast());
    Long lag = hasLag ? lagOf(copies, mirroring, state, stats.timeMillis(), asOf) : null;
    if (state != State.STARTING && state != State.PROMOTED) {
      troubles.addAll(leaderless(stats, map));
      troubles.add(lag != null && lag > LAG_MILLIS_MAX ? FAR_BEHIND : "");
    }
    troubles.removeIf(String::isEmpty);
    return new MirrorStatus(
        state,
        mirroring.servers(),
        asOf == 0 ? null : asOf,
        lag,
        mirroring.closedInVersion() != 0 || mirroring.needsLast(),
        troubles);
  }

  /** Such a shard makes no pull that could fail. */
  private static List<String> leaderless(ClusterStats stats, ClusterMap map) {
    Set<Integer> led =
        stats.nodes().stream()
            .flatMap(node -> node.replicas().stream())
            .filter(NodeStats.Replica::leading)
            .map(NodeStats.Replica::shard)
            .collect(Collectors.toSet());
    return Stream.concat(
            Stream.of(ClusterMap.CONTROL_GROUP), map.shards().stream().map(ClusterMap.Shard::id))
        .filter(group -> !led.contains(group))
        .map(group ->
            (group == ClusterMap.CONTROL_GROUP ? "the control group" : "shard " + group)
                + " of the standby has no leader; see `tidewater status`")
        .toList();
  }

  /** A snapshot of a closed primary is the last only if this promotion has kept that closed. */
  private static long lagOf(
      List<ShardCopy> copies, Mirroring mirroring, State state, long nowMillis, long asOfMillis) {
    // Only last snapshots show that nothing is lacking. The time may have gone back in a reboot.
    return copies.stream()
        .filter(copy -> !(copy.isLast() && mirroring.needsLast()))
        .mapToLong(copy -> state == State.PROMOTED ? copy.openedAtMillis() : nowMillis)
        .map(untilMillis -> Math.max(1, untilMillis - asOfMillis))
        .max()
        .orElse(0);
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

  /** The troubles other than the lag, which a promotion can wait out. */
  public List<String> obstacles() {
    return troubles.stream().filter(trouble -> !trouble.equals(FAR_BEHIND)).toList();
  }

  /** Whether a promotion has ended with all that the primary ever confirmed. */
  public boolean lostNothing() {
    return state == State.PROMOTED && Objects.equals(lagMillis, 0L);
  }
}
