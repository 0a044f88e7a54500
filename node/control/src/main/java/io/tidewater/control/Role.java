package io.tidewater.control;

import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Work that changes hands with no copying: a shard's lead, or a busy queue's seat.
 *
 * @param queue null for a lead
 * @param shard for a narrow queue's seat, which serves all shards, the first
 * @param holder the node that has it, or is being handed it
 * @param work in which a replica of all the hashes counts 1
 */
record Role(@Nullable String queue, Shard shard, int holder, double work) {
  /** Rough figures, from two-core servers. Each node's own measurements give the scale. */
  static final double LEAD_WORK = 4;

  static final double SEAT_WORK = 3;

  /** Where it is while all have room. A seat at its shard's leader saves a hop. */
  int home() {
    return queue == null ? shard.preferredLeader() : shard.leaderForNow();
  }

  static List<Role> allOf(Topology topology, Map<String, Survey.Queue> queues, long intake) {
    List<Role> roles = new ArrayList<>();
    for (Shard shard : topology.shards()) {
      roles.add(new Role(null, shard, shard.leaderForNow(), LEAD_WORK * Placement.shareOf(shard)));
    }
    long busy = queues.values().stream().mapToLong(queue -> queue.load().jobsPerSecond()).sum();
    double all = Math.max(1, Math.max(busy, intake));
    queues.forEach((queue, known) -> {
      Seating seating = topology.seatingOf(queue);
      double work = SEAT_WORK * known.load().jobsPerSecond() / all;
      for (Seating.Seat seat : seating.seats()) {
        Shard shard = Objects.requireNonNull(topology.shardOf(seat.firstHash()));
        int holder = seat.next() != 0 ? seat.next() : seat.dispatcher();
        double share = seating.isWide() ? Placement.shareOf(shard) : 1;
        roles.add(new Role(queue, shard, holder, work * share));
      }
    });
    return roles;
  }
}
