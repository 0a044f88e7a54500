package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * How loaded and how full each node will be once the copies under way have ended, and so where the
 * next replica should go. Hashing makes a shard's traffic follow its share of the hashes, so that
 * share is the measure of load. Bytes say what a copy costs, and whether it fits.
 */
final class Placement {
  /** A node takes a replica that nothing forces on it only if it stays below this of its quota. */
  static final double ROOMY = 0.7;

  /** From here on a node's room is worth a copy. */
  private static final double FILLED = 0.6;

  /** The same while the backlog grows, so that the copy is over long before the disk is full. */
  private static final double FILLING = 0.3;

  /** A shard this small is copied in a second or two, which harms no one. */
  static final long CHEAP_BYTES = 64 << 20;

  /** Shares that differ only by rounding count as equal. */
  static final double ROUNDING = 1e-9;

  private final Draft draft;
  private final Survey survey;
  private final double diskBytesPerCopy;
  private final Map<Integer, Double> loads = new HashMap<>();
  private final Map<Integer, Long> arrivingBytes = new HashMap<>();
  private final Map<Integer, Long> leavingBytes = new HashMap<>();
  private final Comparator<Integer> byLoad =
      Comparator.<Integer>comparingLong(node -> Math.round(loadOf(node) / ROUNDING))
          .thenComparingInt(node -> node);
  private final Map<String, TreeSet<Integer>> candidatesByZone = new TreeMap<>();

  Placement(Draft draft, Survey survey) {
    this.draft = draft;
    this.survey = survey;
    List<Shard> shards = draft.shards();
    for (Shard shard : shards) {
      shard.target().forEach(node -> loads.merge(node, shareOf(shard), Double::sum));
    }
    for (ClusterMap.Forming child : draft.forming()) {
      double share = shareOf(child.shard());
      child.shard().target().forEach(node -> loads.merge(node, share, Double::sum));
      Shard parent = draft.parentOf(child.shard());
      if (parent != null) {
        parent.target().forEach(node -> loads.merge(node, -share, Double::sum));
      }
    }
    diskBytesPerCopy = diskBytesPerCopy(loads, survey);
    for (Shard shard : shards) {
      shard.leaving().forEach(node -> leavingBytes.merge(node, roomFor(shard), Long::sum));
      if (arrivingAt(shard) != 0) {
        expect(arrivingAt(shard), shard);
      }
    }
    for (ClusterMap.Forming child : draft.forming()) {
      child.shard().target().forEach(node -> expect(node, child.shard()));
    }
    for (Member member : draft.members()) {
      if (member.log() && survey.isAvailable(member)) {
        candidatesByZone
            .computeIfAbsent(member.zone(), _ -> new TreeSet<>(byLoad))
            .add(member.id());
      }
    }
  }

  static double shareOf(Shard group) {
    return ((double) (group.lastHash() - group.firstHash()) + 1) / 0x1p63;
  }

  /** The node to which a replica is moving, or 0. */
  static int arrivingAt(Shard group) {
    int last = group.replicas().getLast();
    return group.leaving().isEmpty() || group.leaving().contains(last) ? 0 : last;
  }

  static List<Integer> without(List<Integer> nodes, int node) {
    return nodes.stream().filter(other -> other != node).toList();
  }

  /** The available log nodes, in order of ID. */
  List<Integer> candidates() {
    return candidatesByZone.values().stream().flatMap(Set::stream).sorted().toList();
  }

  double loadOf(int node) {
    return loads.getOrDefault(node, 0.0);
  }

  /** The load of a node if the most loaded zone shared out its own evenly. */
  double evenLoad() {
    return candidatesByZone.values().stream()
        .mapToDouble(zone -> zone.stream().mapToDouble(this::loadOf).average().orElse(0))
        .max()
        .orElse(0);
  }

  void addLoad(int node, double share) {
    TreeSet<Integer> zone = candidatesByZone.get(draft.member(node).zone());
    boolean candidate = zone != null && zone.remove(node);
    loads.merge(node, share, Double::sum);
    if (zone != null && candidate) {
      zone.add(node);
    }
  }

  void move(Shard shard, int from, int to) {
    addLoad(from, -shareOf(shard));
    addLoad(to, shareOf(shard));
    leavingBytes.merge(from, roomFor(shard), Long::sum);
    expect(to, shard);
  }

  /** Sets room aside for what the node lacks of the shard. */
  void expect(int node, Shard shard) {
    long lacking = Math.max(0, roomFor(shard) - survey.bytesAt(node, shard).orElse(0));
    arrivingBytes.merge(node, lacking, Long::sum);
  }

  /** How many of the others are in the node's zone. */
  int crowding(int node, List<Integer> others) {
    return draft.crowding(draft.member(node).zone(), others);
  }

  /** What a copy of the shard sends. */
  long costOf(Shard shard) {
    return shard.replicas().stream()
        .flatMapToLong(node -> survey.bytesAt(node, shard).stream())
        .max()
        .orElseGet(() -> usualBytesOf(shard));
  }

  boolean isCheap(Shard shard) {
    // In a recovery the nodes have no time to spare, even for a few bytes and a new leader.
    return costOf(shard) <= CHEAP_BYTES && survey.trends().backlog() != Survey.Backlog.DRAINING;
  }

  /** What a replica takes on a disk, with its index and its part of the log. */
  long roomFor(Shard shard) {
    return Math.max(costOf(shard), usualBytesOf(shard));
  }

  /**
   * Estimated from the disk use of all the nodes that hold shards. One node's would not do: part of
   * it is no shard's, so a shard that has a node to itself would seem no smaller after a split. Nor
   * would the shard's own bytes, which may all be under one hash.
   */
  long usualBytesOf(Shard shard) {
    return (long) (diskBytesPerCopy * shareOf(shard));
  }

  private static double diskBytesPerCopy(Map<Integer, Double> loads, Survey survey) {
    double bytes = 0;
    double copies = 0;
    for (Map.Entry<Integer, Double> load : loads.entrySet()) {
      if (load.getValue() > ROUNDING && survey.isResponsive(load.getKey())) {
        bytes += survey.node(load.getKey()).diskBytes();
        copies += load.getValue();
      }
    }
    return copies == 0 ? 0 : bytes / copies;
  }

  /** The part of its quota that a responsive node will use once its replicas have come and gone. */
  double finalFullness(int node) {
    return peakFullness(node, -leavingBytes.getOrDefault(node, 0L));
  }

  /** The same with that many bytes more, and before any has gone. */
  double peakFullness(int node, long moreBytes) {
    return survey.node(node).fullness(arrivingBytes.getOrDefault(node, 0L) + moreBytes);
  }

  boolean needsRoom(int node) {
    boolean growing = survey.trends().backlog() == Survey.Backlog.GROWING;
    return finalFullness(node) > (growing ? FILLING : FILLED);
  }

  /** Whether a responsive node's quota could take the shard at all. */
  boolean fits(int node, Shard shard) {
    return peakFullness(node, roomFor(shard)) < 1;
  }

  /** Whether a responsive node would be far from full with that many bytes more. */
  boolean isRoomy(int node, long moreBytes) {
    return staysBelow(ROOMY, node, moreBytes);
  }

  boolean staysBelow(double fullness, int node, long moreBytes) {
    // Its file system may be smaller than its quota.
    return peakFullness(node, moreBytes) < fullness
        && arrivingBytes.getOrDefault(node, 0L) + moreBytes < survey.node(node).roomBytes();
  }

  /**
   * The best log node to join the others in a group: by zone first, then by load. 0 if none fits.
   */
  int pick(List<Integer> others, IntPredicate fits) {
    return pickBelow(Double.MAX_VALUE, others, fits);
  }

  /** The same among the nodes with less than that load. */
  int pickBelow(double load, List<Integer> others, IntPredicate fits) {
    int best = 0;
    int bestCrowding = Integer.MAX_VALUE;
    for (Map.Entry<String, TreeSet<Integer>> zone : candidatesByZone.entrySet()) {
      int crowding = draft.crowding(zone.getKey(), others);
      if (crowding > bestCrowding) {
        continue;
      }
      for (int node : zone.getValue()) {
        if (loadOf(node) >= load) {
          break;
        }
        if (!others.contains(node) && fits.test(node)) {
          if (crowding < bestCrowding || byLoad.compare(node, best) < 0) {
            best = node;
            bestCrowding = crowding;
          }
          break;
        }
      }
    }
    return best;
  }
}
