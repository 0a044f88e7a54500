package io.tidewater.control;

import static io.tidewater.control.Placement.without;
import static io.tidewater.protocol.ClusterMap.CONTROL_GROUP;

import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses the control group's nodes. It is so small that replacing them is never a stampede. */
final class ControlSeats {
  private static final int MEMBERS_FOR_FIVE = 20;

  private final Draft draft;
  private final Survey survey;
  private final Zones zones;

  ControlSeats(Draft draft, Survey survey, Zones zones) {
    this.draft = draft;
    this.survey = survey;
    this.zones = zones;
  }

  void plan() {
    resize();
    replaceLost();
    if (survey.isCalm() && draft.base().coversAllHashes() && survey.isSteady(group(), draft)) {
      spreadOverZones();
    }
  }

  private void resize() {
    long members =
        draft.members().stream().filter(member -> member.duty() != Duty.REMOVING).count();
    int wanted = members >= MEMBERS_FOR_FIVE ? 5 : Math.max(3, draft.base().copies());
    while (wanted > 1 && wanted > members) {
      wanted -= 2;
    }
    List<Integer> target = new ArrayList<>(group().target());
    while (target.size() < wanted) {
      int node = pick(target);
      if (node == 0) {
        return;
      }
      target.add(node);
    }
    while (target.size() > wanted) {
      target.remove(
          /* element */ Collections.min(
              target.reversed(),
              Comparator.<Integer, Boolean>comparing(node -> survey.isAvailable(draft.member(node)))
                  .thenComparingInt(node -> -crowding(node, target))));
    }
    if (!target.equals(group().target())) {
      retarget(target);
    }
  }

  private void replaceLost() {
    Shard group = group();
    group.target().stream()
        .filter(node -> mustGo(draft.member(node)))
        .min(Comparator.comparing(survey::isResponsive))
        // A move that is under way is disturbed only for a node that will never finish it.
        .filter(lost -> group.leaving().isEmpty() || Copies.holdsUpMove(lost, group, survey))
        .filter(_ -> survey.canCommit(group))
        .ifPresent(lost -> move(lost, pick(without(group.target(), lost))));
  }

  private void spreadOverZones() {
    for (int node : group().target().reversed()) {
      List<Integer> others = without(group().target(), node);
      int better = crowding(node, others) == 0 ? 0 : pick(others);
      if (better != 0 && crowding(better, others) < crowding(node, others)) {
        move(node, better);
        return;
      }
    }
  }

  private boolean mustGo(Member member) {
    return member.duty() == Duty.ACTIVE ? survey.hasFailed(member) : survey.mayDrain(member);
  }

  /** The best member of any role to join the others, or 0. */
  private int pick(List<Integer> others) {
    return draft.members().stream()
        .filter(member -> survey.isAvailable(member) && !others.contains(member.id()))
        .map(Member::id)
        .min(
            Comparator.<Integer>comparingInt(node -> crowding(node, others))
                .thenComparingInt(node -> node))
        .orElse(0);
  }

  private void move(int from, int to) {
    if (to != 0) {
      List<Integer> target = new ArrayList<>(without(group().target(), from));
      target.add(to);
      retarget(target);
    }
  }

  private void retarget(List<Integer> target) {
    if (zones.allowMove(group(), group().target(), target)) {
      draft.move(group(), target, /* leader= */ 0);
    }
  }

  private int crowding(int node, List<Integer> others) {
    return draft.crowding(draft.member(node).zone(), others);
  }

  private Shard group() {
    return draft.group(CONTROL_GROUP);
  }
}
