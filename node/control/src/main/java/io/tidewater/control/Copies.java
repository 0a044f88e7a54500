package io.tidewater.control;

import static io.tidewater.control.Placement.shareOf;
import static io.tidewater.control.Placement.without;

import io.tidewater.control.Layout.Move;
import io.tidewater.control.Layout.Reason;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Starts those of the planned moves and splits that the nodes can bear now. A move lists the new
 * node, last, and marks the old one as leaving; the old one is dropped, and deletes its replica,
 * only once the group's leader reports that it no longer votes.
 */
final class Copies {
  static final int PER_NODE_MAX = 2;

  private final Draft draft;
  private final Survey survey;
  private final Placement placement;
  private final Zones zones;

  /** By node, those that it sends or receives. */
  private final Map<Integer, Integer> underWay = new HashMap<>();

  Copies(Draft draft, Survey survey) {
    this.draft = draft;
    this.survey = survey;
    placement = new Placement(draft, survey);
    zones = new Zones(draft, survey, placement);
    for (Shard group : draft.groups()) {
      // A copy to a silent or sick node is not under way, and must not hold up its own replacement.
      int arriving = Placement.arrivingAt(group);
      if (group.id() != ClusterMap.CONTROL_GROUP && survey.canKeepCopies(arriving)) {
        count(group.preferredLeader(), List.of(arriving));
      }
    }
    for (ClusterMap.Forming child : draft.forming()) {
      Shard parent = draft.parentOf(child.shard());
      if (parent != null && child.shard().replicas().stream().allMatch(survey::isResponsive)) {
        count(parent.preferredLeader(), child.shard().replicas());
      }
    }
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

  /** Whether the group's move may never end for want of this node. A sick voter still votes. */
  static boolean holdsUpMove(int node, Shard group, Survey survey) {
    return !survey.isResponsive(node)
        || (node == Placement.arrivingAt(group) && !survey.canKeepCopies(node));
  }

  /** Unless it has to wait, for its nodes or for another move. */
  void start(Move move) {
    Shard shard = draft.group(move.shard());
    List<Integer> others = without(shard.target(), move.from());
    List<Integer> target = new ArrayList<>(others);
    target.add(move.to());
    int leader = leaderAmong(others.isEmpty() ? target : others, shard);
    if (draft.isRegrouped(shard.id())
        || others.size() == shard.target().size()
        || others.contains(move.to())
        || !isDue(move, shard, leader)
        || !zones.allowMove(shard, shard.target(), target)) {
      return;
    }
    if (move.reason() == Reason.UNDO) {
      draft.undoMove(shard, target, leader);
    } else {
      draft.move(shard, target, leader);
      count(leader, List.of(move.to()));
    }
    placement.move(shard, move.from(), move.to());
  }

  private boolean isDue(Move move, Shard shard, int leader) {
    int busiest = Math.max(copiesAt(leader), copiesAt(move.to()));
    return switch (move.reason()) {
      case UNDO -> true;
      // A move that is under way is disturbed only for a node that will never finish it.
      case LOSS ->
          busiest < PER_NODE_MAX
              && (shard.leaving().isEmpty() || holdsUpMove(move.from(), shard, survey));
      case ZONES, ROOM -> busiest == 0 && survey.isSteady(shard, draft);
      // Out of the plan's order it may gain nothing yet, and would be undone.
      case BALANCE ->
          busiest == 0
              && survey.isSteady(shard, draft)
              && placement.loadOf(move.from()) - placement.loadOf(move.to())
                  > shareOf(shard) + Placement.ROUNDING;
    };
  }

  /** Returns whether any split is under way, or only waits for its nodes to be free. */
  boolean startSplits(List<Shard> parents) {
    boolean waiting = false;
    for (Shard planned : parents) {
      Shard parent = draft.group(planned.id());
      List<Integer> replicas = placeHalfOf(parent, placement::isRoomy);
      waiting |= !replicas.isEmpty();
      if (!replicas.isEmpty() && survey.isSteady(parent, draft)) {
        splitIfFree(parent, middleOf(parent) + 1, replicas);
      }
    }
    return waiting || !draft.forming().isEmpty();
  }

  /** Like any repair, it takes whatever room there is. */
  void splitForLostCopy(Shard parent) {
    List<Integer> replicas =
        isFreeToSplit(parent) ? placeHalfOf(parent, this::hasAnyRoom) : List.of();
    if (!replicas.isEmpty()) {
      splitIfFree(parent, middleOf(parent) + 1, replicas);
    }
  }

  /**
   * Likewise, at the hash where a standby's primary has split. With too few nodes up, the child
   * gets its parent's. Returns false if no nodes can take it.
   */
  boolean followSplit(Shard parent, long firstHash) {
    if (!isFreeToSplit(parent)) {
      return true;
    }
    List<Integer> replicas = placeHalfOf(parent, this::hasAnyRoom);
    if (replicas.isEmpty()) {
      replicas = nodesOfWeakened(parent);
    }
    if (!replicas.isEmpty()) {
      splitIfFree(parent, firstHash, replicas);
    }
    return !replicas.isEmpty();
  }

  /** Those that are up come first. Empty unless a minority is down, and the others have room. */
  private List<Integer> nodesOfWeakened(Shard parent) {
    List<Integer> nodes = parent.target();
    List<Integer> up = nodes.stream().filter(survey::isResponsive).toList();
    long bytes = placement.roomFor(parent) / 2;
    boolean fits =
        up.size() < nodes.size()
            && 2 * up.size() > nodes.size()
            && up.stream().allMatch(node -> hasAnyRoom(node, bytes));
    return fits ? Stream.concat(up.stream(), nodes.stream()).distinct().toList() : List.of();
  }

  private boolean isFreeToSplit(Shard parent) {
    return parent.leaving().isEmpty() && !draft.isRegrouped(parent.id());
  }

  private boolean hasAnyRoom(int node, long bytes) {
    return placement.staysBelow(1, node, bytes);
  }

  private static long middleOf(Shard shard) {
    return shard.firstHash() + (shard.lastHash() - shard.firstHash()) / 2;
  }

  private void splitIfFree(Shard parent, long firstHash, List<Integer> replicas) {
    if (copiesAt(parent.preferredLeader()) == 0
        && replicas.stream().allMatch(node -> copiesAt(node) < PER_NODE_MAX)) {
      count(parent.preferredLeader(), replicas);

      long boot = survey.node(replicas.getFirst()).boot();
      Shard child = draft.form(firstHash, parent.lastHash(), replicas, boot);
      replicas.forEach(node -> placement.expect(node, child));
    }
  }

  /** Empty if no nodes have room, or only such as would crowd a zone. */
  private List<Integer> placeHalfOf(Shard parent, BiPredicate<Integer, Long> hasRoom) {
    long bytes = placement.roomFor(parent) / 2;
    double share = shareOf(parent) / 2;
    parent.target().forEach(node -> placement.addLoad(node, -share));
    List<Integer> replicas = new ArrayList<>();
    while (replicas.size() < draft.base().copies() && !replicas.contains(0)) {
      replicas.add(placement.pick(replicas, node -> hasRoom.test(node, bytes)));
    }
    boolean placed = !replicas.contains(0) && zones.allowNewShard(parent, replicas);
    (placed ? replicas : parent.target()).forEach(node -> placement.addLoad(node, share));
    return placed ? List.copyOf(replicas) : List.of();
  }

  private int leaderAmong(List<Integer> nodes, Shard group) {
    if (nodes.contains(group.preferredLeader())) {
      return group.preferredLeader();
    }
    int deputy = LeaderPlan.deputyOf(group, new Topology(draft.base()));
    return nodes.stream()
        .filter(node -> survey.isAvailable(draft.member(node)))
        .min(Comparator.comparing(node -> node != deputy))
        .orElse(nodes.getFirst());
  }

  private int copiesAt(int node) {
    return underWay.getOrDefault(node, 0);
  }

  private void count(int source, List<Integer> destinations) {
    underWay.merge(source, 1, Integer::sum);
    destinations.forEach(node -> underWay.merge(node, 1, Integer::sum));
  }
}
