package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Forming;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.ClusterMap.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Brings new shards into being. A group that is forming owns no hashes and so holds no job of its
 * own. Until its split starts, or once its parent has called that off, it can be dropped for a
 * fresh one, whatever became of its founder.
 */
final class NewShards {
  private static final long STRAGGLER_MILLIS = 500;

  private final Draft draft;
  private final Survey survey;
  private final Placement placement;
  private final Zones zones;

  NewShards(Draft draft, Survey survey, Placement placement, Zones zones) {
    this.draft = draft;
    this.survey = survey;
    this.placement = placement;
    this.zones = zones;
  }

  void foundFirstShards() {
    ClusterMap map = draft.base();
    if (!map.shards().isEmpty() || !map.forming().isEmpty()) {
      return;
    }
    int nodes = placement.candidates().size();
    if (nodes < Math.max(map.copies(), map.foundingNodes())
        || (map.foundingNodes() == 0 && survey.calmMillis() < STRAGGLER_MILLIS)) {
      return;
    }
    int count = survey.pacing().shardsWithoutLoad(nodes, map.copies());
    long width = Long.MAX_VALUE / count;
    List<List<Integer>> groups = firstGroups(count, nodes);
    if (groups.stream().allMatch(replicas -> zones.allowNewShard(null, replicas))) {
      for (int i = 0; i < count; i++) {
        long lastHash = i == count - 1 ? Long.MAX_VALUE : (i + 1) * width - 1;
        form(i * width, lastHash, groups.get(i));
      }
    }
  }

  /**
   * Each has its leader first. Where all nodes lead, they form teams that hold just one another's
   * shards, so that one packet and one sync serve them all. Where zones forbid that, they mix.
   */
  private List<List<Integer>> firstGroups(int count, int nodes) {
    int copies = draft.base().copies();
    int each = Math.max(1, count / nodes);
    double share = (double) each / count;
    List<Integer> leaders = new ArrayList<>();
    while (leaders.size() < count / each) {
      leaders.add(placement.pick(leaders, _ -> true));
      placement.addLoad(leaders.getLast(), share);
    }
    List<List<Integer>> groups = new ArrayList<>();
    int next = 0;
    while (count >= nodes && next < nodes) {
      int size = nodes - next < 2 * copies ? nodes - next : copies;
      List<List<Integer>> team = ring(leaders.subList(next, next + size), copies);
      if (!team.stream().allMatch(replicas -> zones.allowNewShard(null, replicas))) {
        break;
      }
      for (List<Integer> replicas : team) {
        placement.addLoad(replicas.getFirst(), (copies - 1) * share);
        groups.addAll(Collections.nCopies(each, replicas));
      }
      next += size;
    }
    for (int leader : leaders.subList(next, leaders.size())) {
      for (int i = 0; i < each; i++) {
        groups.add(fill(List.of(leader), share / each));
      }
    }
    return groups;
  }

  /** Each node with those that follow it. */
  private static List<List<Integer>> ring(List<Integer> nodes, int copies) {
    List<List<Integer>> groups = new ArrayList<>();
    for (int first = 0; first < nodes.size(); first++) {
      List<Integer> group = new ArrayList<>(nodes);
      Collections.rotate(group, -first);
      group.subList(1, copies).sort(null);
      groups.add(group.subList(0, copies));
    }
    return groups;
  }

  /**
   * Replaces an empty cluster's shards. Returns the lowest ID of the new ones, or 0 if it cannot
   * yet.
   */
  int refoundLike(List<Shard> ranges) {
    if (placement.candidates().size() < draft.base().copies()) {
      return 0;
    }
    draft.dropAllShards();
    for (Shard range : ranges) {
      form(range.firstHash(), range.lastHash(), fill(List.of(), Placement.shareOf(range)));
    }
    return draft.forming().getFirst().shard().id();
  }

  void advanceFormingShards() {
    Set<Integer> started = new HashSet<>();
    for (Split split : draft.splits()) {
      started.add(split.child());
      if (survey.finishedSplits().contains(split.child())) {
        draft.put(
            draft.group(split.parent()).endingAt(split.firstHash() - 1),
            "gives up half of its range");
        draft.promote(split.child());
      }
    }
    for (Forming forming : draft.forming()) {
      Shard shard = forming.shard();
      if (survey.calledOffSplits().contains(shard.id())) {
        refound(shard);
        continue;
      }
      if (started.contains(shard.id()) || draft.isRegrouped(shard.id())) {
        continue;
      }
      Shard parent = draft.parentOf(shard);
      if (!survey.settled().contains(shard.id())) {
        refoundIfStuck(forming);
      } else if (parent != null) {
        draft.start(new Split(parent.id(), shard.id(), shard.firstHash(), shard.lastHash()));
      } else if (isControlGroupGrown()) {
        draft.promote(shard.id());
      }
    }
  }

  private void refoundIfStuck(Forming forming) {
    Shard shard = forming.shard();
    int founder = shard.preferredLeader();
    boolean stuck =
        survey.overdue().contains(shard.id())
            || (survey.isResponsive(founder)
                && survey.node(founder).boot() != forming.founderBoot())
            || shard.replicas().stream()
                .anyMatch(node -> survey.silenceOf(node) >= survey.pacing().downMillis() / 3);
    if (stuck) {
      refound(shard);
    }
  }

  private void refound(Shard shard) {
    if (placement.candidates().size() >= draft.base().copies()) {
      List<Integer> kept =
          shard.replicas().stream()
              .filter(node -> survey.isAvailable(draft.member(node)) && draft.member(node).log())
              .toList();
      // Those that are left may crowd a zone by now, if another zone has joined or returned.
      for (List<Integer> chosen : List.of(kept, List.<Integer>of())) {
        if (zones.allowNewShard(draft.parentOf(shard), fill(chosen, /* share= */ 0))) {
          draft.abandon(shard.id());
          form(shard.firstHash(), shard.lastHash(), fill(chosen, Placement.shareOf(shard)));
          return;
        }
      }
    }
  }

  /** Otherwise the founder's loss could leave jobs flowing in a cluster that can never change. */
  private boolean isControlGroupGrown() {
    return survey.settled().contains(ClusterMap.CONTROL_GROUP)
        && !draft.isRegrouped(ClusterMap.CONTROL_GROUP);
  }

  private List<Integer> fill(List<Integer> chosen, double share) {
    List<Integer> replicas = new ArrayList<>(chosen);
    while (replicas.size() < draft.base().copies()) {
      int node = placement.pick(replicas, _ -> true);
      placement.addLoad(node, share);
      replicas.add(node);
    }
    return replicas;
  }

  private void form(long firstHash, long lastHash, List<Integer> replicas) {
    draft.form(firstHash, lastHash, List.copyOf(replicas), survey.node(replicas.getFirst()).boot());
  }
}
