package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Evens out the share of the hashes that each node leads. */
final class LeaderPlan {
  /** A node with too much may have no lighter neighbour, but a neighbour that has one. */
  private static final int CHAIN_MAX = 16;

  private record Handover(Shard shard, int to) {}

  private final Draft draft;
  private final Survey survey;
  private final Map<Integer, Double> loads = new TreeMap<>();
  private final Map<Integer, List<Shard>> movable = new TreeMap<>();

  private LeaderPlan(Draft draft, Survey survey) {
    this.draft = draft;
    this.survey = survey;
  }

  static void plan(Draft draft, Survey survey) {
    LeaderPlan plan = new LeaderPlan(draft, survey);
    for (Shard group : draft.groups()) {
      plan.loads.merge(group.preferredLeader(), Placement.shareOf(group), Double::sum);
    }
    plan.relieveUnwillingLeaders();
    if (survey.isCalm()) {
      plan.balance();
    }
  }

  /**
   * The follower that takes over if the preferred leader is lost, or 0 if none can. Each of a
   * node's shards names another, and every node is named equally often.
   */
  static int deputyOf(Shard shard, Topology topology) {
    List<Integer> ledAlike =
        topology.shards().stream()
            .filter(each -> each.preferredLeader() == shard.preferredLeader())
            .map(Shard::id)
            .toList();
    List<Integer> able =
        shard.target().stream()
            .filter(node -> node != shard.preferredLeader())
            .map(topology::member)
            .filter(Objects::nonNull)
            .filter(member -> member.takesWork() && !member.isSlow())
            .map(ClusterMap.Member::id)
            .sorted(
                Comparator.comparing(
                    node -> node - shard.preferredLeader(), Integer::compareUnsigned))
            .toList();
    int place = ledAlike.indexOf(shard.id());
    return place < 0 || able.isEmpty() ? 0 : able.get(place % able.size());
  }

  private void relieveUnwillingLeaders() {
    for (Shard shard : draft.shards()) {
      ClusterMap.Member leader = draft.member(shard.preferredLeader());
      if (leader.duty() != ClusterMap.Duty.ACTIVE || leader.isSlow() || survey.isDown(leader)) {
        shard.target().stream()
            .filter(node -> canLead(node) && node != Placement.arrivingAt(shard))
            .min(Comparator.comparingDouble(this::loadOf))
            .ifPresent(node -> carryOut(new Handover(shard, node)));
      }
    }
  }

  private void balance() {
    Set<Integer> splitting = draft.parents();
    for (Shard shard : draft.shards()) {
      if (survey.isSteady(shard, draft) && !splitting.contains(shard.id())) {
        movable.computeIfAbsent(shard.preferredLeader(), _ -> new ArrayList<>()).add(shard);
      }
    }
    double lightest =
        draft.members().stream()
            .filter(member -> member.log() && canLead(member.id()))
            .mapToDouble(member -> loadOf(member.id()))
            .min()
            .orElse(0);
    // Each handover holds up its shard's enqueues, so short chains are looked for first.
    Set<Integer> lightened = new HashSet<>();
    List<Integer> heaviestFirst =
        movable.keySet().stream()
            .sorted(Comparator.comparingDouble(this::loadOf).reversed())
            .toList();
    for (int length = 1; length <= CHAIN_MAX; length *= 2) {
      for (int node : heaviestFirst) {
        if (!lightened.contains(node) && lighten(node, lightest, length)) {
          lightened.add(node);
        }
      }
    }
  }

  private boolean lighten(int node, double lightest, int lengthMax) {
    for (Shard shard : movable.getOrDefault(node, List.of())) {
      double bar = loadOf(node) - Placement.shareOf(shard) - Placement.ROUNDING;
      List<Handover> chain = new ArrayList<>();
      if (lightest < bar && extend(chain, lengthMax, shard, bar, new HashSet<>(List.of(node)))) {
        chain.forEach(this::carryOut);
        return true;
      }
    }
    return false;
  }

  /**
   * Finds a node below the bar to take the shard, or to take an equal one from a node that does.
   * The sum of the squared loads then falls, so balancing ends.
   */
  private boolean extend(
      List<Handover> chain, int lengthMax, Shard shard, double bar, Set<Integer> visited) {
    List<Integer> takers =
        shard.target().stream()
            .filter(node -> canLead(node) && !visited.contains(node))
            .sorted(Comparator.comparingDouble(this::loadOf))
            .toList();
    visited.addAll(takers);
    for (int node : takers) {
      chain.add(new Handover(shard, node));
      if (loadOf(node) < bar) {
        return true;
      }
      for (Shard next : movable.getOrDefault(node, List.of())) {
        boolean equal =
            Math.abs(Placement.shareOf(next) - Placement.shareOf(shard)) < Placement.ROUNDING;
        if (equal && chain.size() < lengthMax && extend(chain, lengthMax, next, bar, visited)) {
          return true;
        }
      }
      chain.removeLast();
    }
    return false;
  }

  private void carryOut(Handover handover) {
    Shard shard = handover.shard();
    loads.merge(shard.preferredLeader(), -Placement.shareOf(shard), Double::sum);
    loads.merge(handover.to(), Placement.shareOf(shard), Double::sum);
    movable.getOrDefault(shard.preferredLeader(), new ArrayList<>()).remove(shard);
    draft.put(
        new Shard(
            shard.id(),
            shard.firstHash(),
            shard.lastHash(),
            shard.replicas(),
            handover.to(),
            shard.leaving()),
        "is to be led by node " + handover.to());
  }

  private boolean canLead(int node) {
    return draft.member(node).takesWork()
        && !draft.member(node).isSlow()
        && survey.isResponsive(node);
  }

  private double loadOf(int node) {
    return loads.getOrDefault(node, 0.0);
  }
}
