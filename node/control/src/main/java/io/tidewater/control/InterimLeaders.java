package io.tidewater.control;

import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Topology;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a busy cluster's shards from their preferred leaders until those can take them. A node that
 * returns, or is given more to lead, gets one shard at a time, and only while it keeps up and has
 * room.
 */
final class InterimLeaders {
  private final Draft draft;
  private final Survey survey;
  private final RoomPlan room;
  private final Topology before;

  /** Otherwise a lead costs so little to move that only a lack of room keeps it from home. */
  private final boolean isBusy;

  /** Nodes that are taking up a shard's lead or its jobs. */
  private final Set<Integer> occupied = new HashSet<>();

  private InterimLeaders(Draft draft, Survey survey, RoomPlan room) {
    this.draft = draft;
    this.survey = survey;
    this.room = room;
    before = new Topology(draft.base());
    // A new leader of the control group has only the map to tell it so.
    isBusy = !survey.queues().isEmpty() || !draft.base().seated().isEmpty();
  }

  /** Follows whatever changes the preferred leaders. */
  static void plan(Draft draft, Survey survey, RoomPlan room) {
    var plan = new InterimLeaders(draft, survey, room);
    plan.findOccupied();
    for (Shard shard : plan.mostUrgentFirst()) {
      int interim = plan.interimFor(shard);
      Shard next = shard.withInterimLeader(interim);
      if (!next.equals(shard)) {
        draft.put(
            next,
            interim == 0
                ? "goes to node " + shard.preferredLeader()
                : "is led by node " + interim + " for now");
      }
    }
  }

  /** A node takes one shard at a time, so it first relieves the leader that lags most. */
  private List<Shard> mostUrgentFirst() {
    return draft.shards().stream()
        .sorted(Comparator.comparingLong(shard -> -survey.lagMicrosOf(survey.leaderOf(shard.id()))))
        .toList();
  }

  private void findOccupied() {
    for (Shard shard : before.shards()) {
      // In mid-move no node says that it leads.
      if (shard.leaving().isEmpty()
          && survey.canCommit(shard)
          && survey.leaderOf(shard.id()) != shard.leaderForNow()) {
        occupied.add(shard.leaderForNow());
      }
    }
    draft.base().seated().values().stream()
        .flatMap(seating -> seating.seats().stream())
        .forEach(seat -> occupied.add(seat.next()));
  }

  /** 0 if the preferred leader is to lead. */
  private int interimFor(Shard shard) {
    Shard old = before.shard(shard.id());
    int preferred = shard.preferredLeader();
    if (old == null || !shard.leaving().isEmpty()) {
      return 0;
    }
    int present = old.leaderForNow();
    int aim = room.aimFor(null, shard.firstHash(), present, preferred);
    if (aim != preferred && canStandIn(aim, shard)) {
      return aim;
    }
    if (!isBusy) {
      return 0;
    }
    if (survey.isAway(preferred) || draft.member(preferred).down()) {
      return Stream.concat(
              Stream.of(present, LeaderPlan.deputyOf(old, before)), shard.target().stream())
          .filter(node -> canStandIn(node, shard))
          .findFirst()
          .orElse(0);
    }
    if (canStandIn(present, shard)
        && (occupied.contains(preferred) || !survey.mayRelieve(preferred, present))) {
      return present;
    }
    if (present != preferred) {
      occupied.add(preferred);
    }
    return 0;
  }

  private boolean canStandIn(int node, Shard shard) {
    if (node == shard.preferredLeader() || !shard.target().contains(node)) {
      return false;
    }
    Member member = draft.member(node);
    return member.takesWork() && !member.isSlow() && !survey.isAway(node);
  }
}
