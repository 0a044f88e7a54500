package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Forming;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.ClusterMap.Split;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Brings new shards into being. A group that is forming owns no hashes and so holds no job of its
 * own. Until its split starts, or once its parent has called that off, it can be dropped for a
 * fresh one, whatever became of its founder.
 */
final class ShardPlan {

  private static final long STRAGGLER_MILLIS = 500;

  /** A node of one core leads such a shard, and follows two, with room for a sudden rise. */
  static final double JOBS_PER_SECOND_MAX = 2_000;

  /** Early enough that the split is over long before the disk is full. */
  private static final double FILLING = 0.3;

  /** A leader with so many times its share. */
  private static final double UNEVEN = 1.15;

  /** Among more, no one node is much of the traffic, and each shard costs every client a route. */
  private static final int PIECES_MAX = 256;

  private final Draft draft;
  private final Survey survey;
  private final Placement placement;
  private final Zones zones;

  ShardPlan(Draft draft, Survey survey, Placement placement) {
    this.draft = draft;
    this.survey = survey;
    this.placement = placement;
    zones = new Zones(draft, survey, placement);
  }

  /** The shard that owns the range which a forming group is to take, unless it is a first shard. */
  static @Nullable Shard parentOf(Shard forming, Draft draft) {
    for (Shard shard : draft.base().shards()) {
      if (shard.lastHash() == forming.lastHash()) {
        return draft.group(shard.id());
      }
    }
    return null;
  }

  /** The shards that are splitting, or about to. */
  static Set<Integer> parents(Draft draft) {
    Set<Integer> parents = new HashSet<>();
    for (Forming child : draft.forming()) {
      Shard parent = parentOf(child.shard(), draft);
      if (parent != null) {
        parents.add(parent.id());
      }
    }
    return parents;
  }

  /** Their leaders take turns. */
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
    int count = shardsWithoutLoad(nodes);
    long width = Long.MAX_VALUE / count;
    double share = 1.0 / count;
    List<Integer> leaders = new ArrayList<>();
    while (leaders.size() < count) {
      int round = leaders.size() / nodes * nodes;
      leaders.add(placement.pick(leaders.subList(round, leaders.size()), _ -> true));
      placement.addLoad(leaders.getLast(), share);
    }
    List<List<Integer>> groups = new ArrayList<>();
    leaders.forEach(leader -> groups.add(fill(List.of(leader), share)));
    if (groups.stream().allMatch(replicas -> zones.allowNewShard(null, replicas))) {
      for (int i = 0; i < count; i++) {
        long lastHash = i == count - 1 ? Long.MAX_VALUE : (i + 1) * width - 1;
        form(i * width, lastHash, groups.get(i));
      }
    }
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
      Shard parent = parentOf(shard, draft);
      if (!survey.settled().contains(shard.id())) {
        refoundIfStuck(forming);
      } else if (parent != null) {
        draft.start(new Split(parent.id(), shard.id(), shard.firstHash(), shard.lastHash()));
      } else if (isControlGroupGrown()) {
        draft.promote(shard.id());
      }
    }
  }

  /**
   * Splits the widest shards while they need it and some log node could lead another, and any shard
   * that has grown too large. Returns whether the cluster is short of shards: moves had then better
   * wait, since each split places half a shard where it is needed anyway.
   */
  boolean startSplits() {
    int nodes = placement.candidates().size();
    int wanted = shardsUnderLoad(nodes) - draft.shards().size();
    if (!survey.isCalm()) {
      return false;
    }
    Set<Integer> parents = parents(draft);
    int missing = wanted - parents.size();
    List<Shard> widestFirst = new ArrayList<>(draft.shards());
    widestFirst.sort(Comparator.comparingDouble(Placement::shareOf).reversed());
    double widest = Placement.shareOf(widestFirst.getFirst());
    for (Shard shard : widestFirst) {
      boolean forGrowth =
          missing > 0
              && Placement.shareOf(shard) > 0.75 * widest
              && (draft.shards().size() + parents.size() < shardsWithoutLoad(nodes)
                  || isLoaded(shard, nodes));
      if ((forGrowth || placement.bytesOf(shard) > survey.pacing().shardBytesMax())
          && !parents.contains(shard.id())
          && MovePlan.isSteady(shard, draft, survey)
          && placement.copiesAt(shard.preferredLeader()) == 0
          && split(shard)) {
        parents.add(shard.id());
        missing--;
      }
    }
    return wanted > 0 && !parents.isEmpty();
  }

  /**
   * For when nothing else is left to do: halves a piece that is too large to be shared out evenly.
   */
  void splitForEvenness() {
    int nodes = placement.candidates().size();
    Map<Integer, Double> loads = new TreeMap<>();
    draft
        .shards()
        .forEach(
            shard -> loads.merge(shard.preferredLeader(), Placement.shareOf(shard), Double::sum));
    boolean allLead =
        loads.size() == draft.members().stream().filter(ClusterMap.Member::log).count();
    int shards = draft.shards().size();
    if (survey.isCalm()
        && draft.forming().isEmpty()
        && allLead
        && survey.intake() > JOBS_PER_SECOND_MAX
        && shards > nodes
        && shards < 3 * shardsUnderLoad(nodes)
        && draft.shards().stream().allMatch(shard -> MovePlan.isSteady(shard, draft, survey))) {
      Set<Integer> relieved = new HashSet<>();
      draft.shards().stream()
          .filter(shard -> loads.getOrDefault(shard.preferredLeader(), 0.0) * nodes > UNEVEN)
          .sorted(Comparator.comparingDouble(Placement::shareOf).reversed())
          .filter(shard -> relieved.add(shard.preferredLeader()))
          .forEachOrdered(this::split);
    }
  }

  /** Where every node has every shard, one each is even, and more would only mean more entries. */
  private int shardsUnderLoad(int nodes) {
    return nodes <= draft.base().copies()
        ? nodes
        : Math.max(nodes, Math.min(nodes * survey.pacing().shardsPerNode(), PIECES_MAX));
  }

  private int shardsWithoutLoad(int nodes) {
    return nodes <= survey.pacing().shardsMin()
        ? shardsUnderLoad(nodes)
        : survey.pacing().shardsMin();
  }

  private boolean isLoaded(Shard shard, int nodes) {
    int parts = draft.shards().size() < nodes ? 1 : survey.pacing().shardsPerNode();
    return Placement.shareOf(shard) * survey.intake() > JOBS_PER_SECOND_MAX / parts
        || shard.target().stream()
            .anyMatch(node -> survey.isResponsive(node) && placement.fullness(node, 0) > FILLING);
  }

  private boolean split(Shard parent) {
    long bytes = placement.bytesOf(parent) / 2;
    double share = Placement.shareOf(parent) / 2;
    parent.target().forEach(node -> placement.addLoad(node, -share));
    List<Integer> replicas = new ArrayList<>();
    while (replicas.size() < draft.base().copies()) {
      int node =
          placement.pickIdle(
              replicas, each -> placement.isRoomy(each, bytes), MovePlan.REPAIRS_PER_NODE_MAX);
      replicas.add(node);
      if (node == 0
          || (replicas.size() == draft.base().copies() && !zones.allowNewShard(parent, replicas))) {
        parent.target().forEach(holder -> placement.addLoad(holder, share));
        return false;
      }
    }
    replicas.forEach(node -> placement.addLoad(node, share));
    placement.countCopy(parent.preferredLeader(), replicas);
    long middle = parent.firstHash() + (parent.lastHash() - parent.firstHash()) / 2;
    form(middle + 1, parent.lastHash(), replicas);
    return true;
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
              .filter(node -> placement.isAvailable(node) && draft.member(node).log())
              .toList();
      // Those that are left may crowd a zone by now, if another zone has joined or returned.
      for (List<Integer> chosen : List.of(kept, List.<Integer>of())) {
        if (zones.allowNewShard(parentOf(shard, draft), fill(chosen, /* share= */ 0))) {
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
