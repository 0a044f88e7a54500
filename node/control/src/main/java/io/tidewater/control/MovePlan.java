package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.CONTROL_GROUP;

import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas. A move lists the new node, last, and marks the old one as leaving; the old one is
 * dropped, and deletes its replica, only once the group's leader reports that it no longer votes.
 */
final class MovePlan {
  static final int REPAIRS_PER_NODE_MAX = 2;
  private static final double CRAMPED = 0.85;
  private static final int MEMBERS_FOR_FIVE_CONTROL_NODES = 20;

  private final Draft draft;
  private final Survey survey;
  private final Placement placement;
  private final Zones zones;

  MovePlan(Draft draft, Survey survey, Placement placement) {
    this.draft = draft;
    this.survey = survey;
    this.placement = placement;
    zones = new Zones(draft, survey, placement);
  }

  static void finishMoves(Draft draft, Survey survey) {
    for (Shard group : draft.groups()) {
      if (!group.leaving().isEmpty() && survey.settled().contains(group.id())) {
        draft.put(
            new Shard(
                group.id(),
                group.firstHash(),
                group.lastHash(),
                group.target(),
                group.preferredLeader()),
            "has left " + group.leaving());
      }
    }
  }

  void sizeControlGroup() {
    long members =
        draft.members().stream().filter(member -> member.duty() != Duty.REMOVING).count();
    int wanted = members >= MEMBERS_FOR_FIVE_CONTROL_NODES ? 5 : Math.max(3, draft.base().copies());
    while (wanted > 1 && wanted > members) {
      wanted -= 2;
    }
    Shard control = draft.group(CONTROL_GROUP);
    List<Integer> target = new ArrayList<>(control.target());
    while (target.size() < wanted) {
      int node = placement.pickForControl(target);
      if (node == 0) {
        return;
      }
      target.add(node);
    }
    while (target.size() > wanted) {
      target.remove(
          /* element */ Collections.min(
              target.reversed(),
              Comparator.comparing(placement::isAvailable)
                  .thenComparingInt(node -> -placement.crowding(node, target))));
    }
    if (!target.equals(control.target())) {
      retarget(control, target);
    }
  }

  /** Replaces replicas on nodes that are down or draining. Groups with the fewest left go first. */
  void replaceLostReplicas() {
    List<Shard> needy = new ArrayList<>();
    for (Shard group : draft.groups()) {
      if (group.target().stream().anyMatch(node -> mustGo(node, group))
          && canCommit(group)
          && !isFounding(group)) {
        needy.add(group);
      }
    }
    needy.sort(
        Comparator.comparingLong(
            group -> group.target().stream().filter(survey::isResponsive).count()));
    for (Shard group : needy) {
      int lost =
          group.target().stream()
              .filter(node -> mustGo(node, group))
              .min(Comparator.comparing(survey::isResponsive))
              .orElseThrow();
      // A move that is under way is disturbed only for a node that will never finish it.
      if (group.leaving().isEmpty() || !survey.isResponsive(lost)) {
        replace(group, lost);
      }
    }
  }

  /** Moves that nothing forces: for zones, for disk space and for even load. */
  void balance() {
    if (!survey.isCalm()) {
      return;
    }
    Shard control = draft.group(CONTROL_GROUP);
    if (isSteady(control)) {
      for (int node : control.target().reversed()) {
        List<Integer> others = without(control.target(), node);
        int crowding = placement.crowding(node, others);
        int better = crowding == 0 ? 0 : placement.pickForControl(others);
        if (better != 0 && placement.crowding(better, others) < crowding) {
          move(control, node, better);
          break;
        }
      }
    }
    Set<Integer> splitting = ShardPlan.parents(draft);
    for (Shard shard : draft.shards()) {
      if (isSteady(shard)
          && !splitting.contains(shard.id())
          && placement.copiesAt(shard.preferredLeader()) == 0) {
        improve(shard);
      }
    }
  }

  private void improve(Shard shard) {
    long bytes = placement.bytesOf(shard);
    List<Integer> busiestFirst = new ArrayList<>(shard.target());
    busiestFirst.sort(Comparator.comparingDouble(placement::loadOf).reversed());
    for (int node : busiestFirst) {
      List<Integer> others = without(shard.target(), node);
      int other =
          placement.pickIdle(others, each -> each != node && placement.isRoomy(each, bytes), 1);
      if (other == 0) {
        continue;
      }
      int crowdingRelief = placement.crowding(node, others) - placement.crowding(other, others);
      boolean evensLoad =
          placement.loadOf(node) - placement.loadOf(other)
              > Placement.shareOf(shard) + Placement.ROUNDING;
      if (crowdingRelief > 0
          || (crowdingRelief == 0 && (evensLoad || placement.fullness(node, 0) > CRAMPED))) {
        move(shard, node, other);
        return;
      }
    }
  }

  private void replace(Shard group, int lost) {
    List<Integer> others = without(group.target(), lost);
    int successor = 0;
    if (group.id() == CONTROL_GROUP) {
      successor = placement.pickForControl(others);
    } else if (placement.copiesAt(leaderAmong(others, group)) < REPAIRS_PER_NODE_MAX) {
      successor =
          placement.pickIdle(others, node -> placement.fits(node, group), REPAIRS_PER_NODE_MAX);
    }
    if (successor != 0) {
      move(group, lost, successor);
    }
  }

  private void move(Shard group, int from, int to) {
    List<Integer> target = new ArrayList<>(without(group.target(), from));
    target.add(to);
    Shard moved = retarget(group, target);
    if (moved != null && group.id() != CONTROL_GROUP) {
      placement.addLoad(from, -Placement.shareOf(group));
      placement.addLoad(to, Placement.shareOf(group));
      placement.countCopy(moved.preferredLeader(), List.of(to));
    }
  }

  /** Null if the group must stay where it is for now. */
  private @Nullable Shard retarget(Shard group, List<Integer> target) {
    if (!zones.allowMove(group, target)) {
      return null;
    }
    List<Integer> leaving =
        group.replicas().stream().filter(node -> !target.contains(node)).toList();
    List<Integer> replicas = Stream.concat(leaving.stream(), target.stream()).toList();
    int leader = group.id() == CONTROL_GROUP ? 0 : leaderAmong(target, group);
    Shard moved =
        new Shard(group.id(), group.firstHash(), group.lastHash(), replicas, leader, leaving);
    draft.put(moved, "moves from " + group.target() + " to " + target);
    return moved;
  }

  private int leaderAmong(List<Integer> nodes, Shard group) {
    return nodes.contains(group.preferredLeader()) || nodes.isEmpty()
        ? group.preferredLeader()
        : nodes.stream().filter(placement::isAvailable).findFirst().orElse(nodes.getFirst());
  }

  private boolean mustGo(int node, Shard group) {
    Member member = draft.member(node);
    if (member.duty() != Duty.ACTIVE || (!member.log() && group.id() != CONTROL_GROUP)) {
      // Nodes tend to be removed in batches, and a replica should not move to the next to go.
      return survey.isCalm() || survey.isLost(node);
    }
    // The control group is so small that replacing its members is no stampede.
    return group.id() == CONTROL_GROUP ? placement.isLost(member) : placement.isGivenUp(member);
  }

  /** A group with no majority cannot change its members, and would only hold up other moves. */
  private boolean canCommit(Shard group) {
    return 2 * group.replicas().stream().filter(survey::isResponsive).count()
        > group.target().size();
  }

  /** Such a group is not repaired but founded anew. */
  private boolean isFounding(Shard group) {
    return draft.forming().stream().anyMatch(forming -> forming.shard().id() == group.id())
        && draft.splits().stream().noneMatch(split -> split.child() == group.id());
  }

  private boolean isSteady(Shard group) {
    return isSteady(group, draft, survey);
  }

  static boolean isSteady(Shard group, Draft draft, Survey survey) {
    return group.leaving().isEmpty()
        && survey.settled().contains(group.id())
        && !draft.isRegrouped(group.id())
        && group.target().stream().allMatch(survey::isResponsive);
  }

  private static List<Integer> without(List<Integer> nodes, int node) {
    return nodes.stream().filter(other -> other != node).toList();
  }
}
