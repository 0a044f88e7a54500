package io.tidewater.control;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Says why some nodes should not stop together, going by how the others are now. */
final class StopCheck {
  private final Set<Integer> stopping;
  private final Topology topology;
  private final Figures figures;
  private final Map<Integer, NodeStats> nodes = new HashMap<>();

  StopCheck(Figures figures, Set<Integer> stopping, Topology topology) {
    this.stopping = stopping;
    this.topology = topology;
    this.figures = figures;
    figures.nodes().forEach(node -> nodes.put(node.id(), node));
  }

  List<String> objections() {
    List<String> objections = new ArrayList<>();
    for (ClusterMap.Shard group : topology.map().groups()) {
      if (!Collections.disjoint(group.replicas(), stopping)) {
        check(group, objections);
      }
    }
    if (topology.map().members().stream()
        .noneMatch(member ->
            member.dispatch()
                && nodes.containsKey(member.id())
                && !stopping.contains(member.id()))) {
      objections.add("no dispatcher would be left");
    }
    return objections;
  }

  private void check(ClusterMap.Shard group, List<String> objections) {
    boolean control = group.id() == ClusterMap.CONTROL_GROUP;
    int needed = group.replicas().size() / 2 + 1;
    List<Integer> healthy = group.replicas().stream().filter(node -> isWell(node, group)).toList();
    List<Integer> roomy = healthy.stream().filter(this::hasRoom).toList();
    List<Integer> whole = healthy.stream().filter(node -> !owes(node, group)).toList();
    String objection = "%s would keep %d of its %d replicas %s, and needs %d";
    String name = control ? "the control group" : "shard " + group.id();
    int size = group.replicas().size();
    if (left(healthy) < needed) {
      objections.add(objection.formatted(name, left(healthy), size, "in good health", needed));
    } else if (left(whole) < needed) {
      objections.add(objection.formatted(name, left(whole), size, "with every payload", needed));
    } else if (linked(healthy) < needed) {
      objections.add(
          objection.formatted(name, linked(healthy), size, "within reach of one another", needed));
    } else if (!control && linked(roomy) < needed && roomy.size() >= needed) {
      // A shard that is full already loses nothing, and a restart is how its nodes get more quota.
      objections.add(objection.formatted(name, linked(roomy), size, "with room for jobs", needed));
    }
  }

  private long left(List<Integer> replicas) {
    return replicas.stream().filter(node -> !stopping.contains(node)).count();
  }

  /** The most of those that stay which one of them could lead, itself included. */
  private long linked(List<Integer> replicas) {
    return replicas.stream()
        .filter(node -> !stopping.contains(node))
        .mapToLong(leader ->
            left(replicas.stream().filter(node -> figures.areLinked(leader, node)).toList()))
        .max()
        .orElse(0);
  }

  private boolean isWell(int node, ClusterMap.Shard group) {
    NodeStats stats = nodes.get(node);
    return stats != null
        && stats.replicas().stream()
            .anyMatch(replica -> replica.shard() == group.id() && replica.trouble().isEmpty());
  }

  private boolean owes(int node, ClusterMap.Shard group) {
    NodeStats stats = nodes.get(node);
    return stats != null
        && stats.replicas().stream()
            .anyMatch(replica -> replica.shard() == group.id() && replica.copiesOwed() > 0);
  }

  private boolean hasRoom(int node) {
    NodeStats stats = nodes.get(node);
    return stats != null && stats.space().roomBytes() != 0;
  }
}
