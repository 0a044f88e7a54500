package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.CONTROL_GROUP;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * How loaded each node is, and so where the next replica should go. Hashing makes a shard's traffic
 * and its bytes both follow its share of the hashes, so that share is the one measure of load.
 */
final class Placement {
  private static final double ROOMY = 0.7;

  /** Shares that differ only by rounding count as equal. */
  static final double ROUNDING = 1e-9;

  private final Draft draft;
  private final Survey survey;
  private final double bytesPerCopy;
  private final boolean massOutage;
  private final Map<Integer, Double> loads = new HashMap<>();
  private final Map<Integer, Integer> copiesUnderWay = new HashMap<>();
  private final Comparator<Integer> byLoad =
      Comparator.<Integer>comparingLong(node -> Math.round(loadOf(node) / ROUNDING))
          .thenComparingInt(node -> node);
  private final Map<String, TreeSet<Integer>> candidatesByZone = new TreeMap<>();

  Placement(Draft draft, Survey survey) {
    this.draft = draft;
    this.survey = survey;
    for (Shard group : draft.groups()) {
      group.target().forEach(node -> loads.merge(node, shareOf(group), Double::sum));
      // A copy to a silent node is not under way, and must not hold up its own replacement.
      if (group.id() != CONTROL_GROUP
          && !group.leaving().isEmpty()
          && survey.isResponsive(group.replicas().getLast())) {
        countCopy(group.preferredLeader(), List.of(group.replicas().getLast()));
      }
    }
    for (ClusterMap.Forming child : draft.forming()) {
      Shard parent = ShardPlan.parentOf(child.shard(), draft);
      if (parent != null) {
        parent.target().forEach(node -> loads.merge(node, -shareOf(child.shard()), Double::sum));
        if (child.shard().replicas().stream().allMatch(survey::isResponsive)) {
          countCopy(parent.preferredLeader(), child.shard().replicas());
        }
      }
    }
    bytesPerCopy = bytesPerCopy(loads, survey);
    massOutage = isMassOutage();
    for (Member member : draft.members()) {
      if (member.log() && isAvailable(member.id())) {
        candidatesByZone
            .computeIfAbsent(member.zone(), _ -> new TreeSet<>(byLoad))
            .add(member.id());
      }
    }
  }

  static double shareOf(Shard group) {
    return ((double) (group.lastHash() - group.firstHash()) + 1) / 0x1p63;
  }

  /** Whether the node can be given more work. */
  boolean isAvailable(int node) {
    return draft.member(node).takesWork() && survey.isResponsive(node);
  }

  boolean isLost(Member member) {
    return member.down() && survey.isLost(member.id());
  }

  /** Whether its shards are to be copied anew. Nodes that vanish together are awaited longer. */
  boolean isGivenUp(Member member) {
    return isLost(member)
        && (!massOutage || survey.silenceOf(member.id()) >= survey.pacing().massOutageMillis());
  }

  /** More than two nodes with replicas are silent, and over a tenth of all that have any. */
  private boolean isMassOutage() {
    Set<Integer> holders = new HashSet<>();
    draft.shards().forEach(shard -> holders.addAll(shard.target()));
    long silent = holders.stream().filter(node -> !survey.isResponsive(node)).count();
    return silent > Math.max(2, holders.size() / 10);
  }

  /** The available log nodes, in order of ID. */
  List<Integer> candidates() {
    return candidatesByZone.values().stream().flatMap(Set::stream).sorted().toList();
  }

  double loadOf(int node) {
    return loads.getOrDefault(node, 0.0);
  }

  void addLoad(int node, double share) {
    TreeSet<Integer> zone = candidatesByZone.get(draft.member(node).zone());
    boolean candidate = zone != null && zone.remove(node);
    loads.merge(node, share, Double::sum);
    if (zone != null && candidate) {
      zone.add(node);
    }
  }

  /** How many copies of shards the node is sending or receiving. */
  int copiesAt(int node) {
    return copiesUnderWay.getOrDefault(node, 0);
  }

  void countCopy(int source, List<Integer> destinations) {
    copiesUnderWay.merge(source, 1, Integer::sum);
    destinations.forEach(node -> copiesUnderWay.merge(node, 1, Integer::sum));
  }

  /** How many of the others are in the node's zone. */
  int crowding(int node, List<Integer> others) {
    return crowding(draft.member(node).zone(), others);
  }

  /**
   * Estimated from the disk use of all the nodes that hold shards. One node's would not do: part of
   * it is no shard's, so a shard that has a node to itself would seem no smaller after a split.
   */
  long bytesOf(Shard shard) {
    return (long) (bytesPerCopy * shareOf(shard));
  }

  private static double bytesPerCopy(Map<Integer, Double> loads, Survey survey) {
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

  /** The part of its quota that a responsive node would use with that many bytes more. */
  double fullness(int node, long moreBytes) {
    Survey.Node report = survey.node(node);
    return (double) (report.diskBytes() + moreBytes) / Math.max(1, report.diskQuotaBytes());
  }

  /** Whether a responsive node's quota could take the shard at all. */
  boolean fits(int node, Shard shard) {
    return fullness(node, bytesOf(shard)) < 1;
  }

  /** Whether a responsive node would be far from full with that many bytes more. */
  boolean isRoomy(int node, long moreBytes) {
    // Its file system may be smaller than its quota.
    return fullness(node, moreBytes) < ROOMY && moreBytes < survey.node(node).roomBytes();
  }

  /**
   * The best log node to join the others in a group: by zone first, then by load. 0 if none fits.
   */
  int pick(List<Integer> others, IntPredicate fits) {
    int best = 0;
    int bestCrowding = Integer.MAX_VALUE;
    for (Map.Entry<String, TreeSet<Integer>> zone : candidatesByZone.entrySet()) {
      int crowding = crowding(zone.getKey(), others);
      if (crowding > bestCrowding) {
        continue;
      }
      for (int node : zone.getValue()) {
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

  /** As {@link #pick}, but 0 rather than a worse zone while the right nodes are merely busy. */
  int pickIdle(List<Integer> others, IntPredicate fits, int copiesMax) {
    int best = pick(others, fits);
    int idle = pick(others, node -> copiesAt(node) < copiesMax && fits.test(node));
    return idle != 0 && crowding(idle, others) == crowding(best, others) ? idle : 0;
  }

  /** The best member of any role to join the others in the control group, or 0. */
  int pickForControl(List<Integer> others) {
    return draft.members().stream()
        .map(Member::id)
        .filter(node -> isAvailable(node) && !others.contains(node))
        .min(
            Comparator.<Integer>comparingInt(node -> crowding(node, others))
                .thenComparingInt(node -> node))
        .orElse(0);
  }

  private int crowding(String zone, List<Integer> others) {
    int count = 0;
    for (int other : others) {
      count += draft.member(other).zone().equals(zone) ? 1 : 0;
    }
    return count;
  }
}
