package io.tidewater.control;

import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Admits nodes, marks them down and up again, and lets go of those that were removed. */
final class MemberPlan {
  private MemberPlan() {}

  static void plan(Draft draft, Survey survey) {
    for (Survey.Node node : survey.responsive().values()) {
      Member described = node.member();
      Member listed = draft.findMember(described.id());
      if (listed == null) {
        draft.put(described, "node " + described.id() + " joins");
      } else {
        Member updated = described.with(listed.duty(), node.stopping());
        draft.put(
            updated.withSlow(listed.isSlow()).withSick(listed.isSick()),
            "node " + described.id() + (node.stopping() ? " is stopping" : " is back"));
        Health health = survey.healthOf(listed.id());
        draft.put(
            updated.withSlow(health.isAtLeast(Health.SLOW)).withSick(health.isAtLeast(Health.SICK)),
            "node " + listed.id() + consequenceOf(health));
      }
    }
    // A leader that has lost touch with most nodes is more likely cut off than they are dead.
    long up = draft.members().stream().filter(member -> !member.down()).count();
    boolean trusted = 2L * survey.responsive().size() >= up;
    Set<Integer> holders = new HashSet<>();
    draft.groups().forEach(group -> holders.addAll(group.replicas()));
    for (Member member : List.copyOf(draft.members())) {
      int id = member.id();
      if (member.duty() == Duty.REMOVING && !holders.contains(id) && isEmpty(id, survey)) {
        draft.removeMember(id);
      } else if (trusted && survey.isLost(id)) {
        draft.put(member.with(member.duty(), true), "node " + id + " is down");
      }
    }
  }

  private static String consequenceOf(Health health) {
    return switch (health) {
      case WELL, UNREADY, AWAY -> " gets its work back";
      case SLOW -> " is slow, so others lead and dispatch for it";
      case SICK, FAILED -> " is sick, so it gets no work and no new copies";
    };
  }

  /** A removed node never starts again, so whatever it has yet to salvage would be lost. */
  private static boolean isEmpty(int id, Survey survey) {
    if (!survey.isResponsive(id)) {
      return survey.isLost(id);
    }
    Survey.Node node = survey.node(id);
    // A lease that outlasts the wait is long since recorded in its shard, and so survives.
    return !node.keepsJobs()
        && (!node.dispatching() || survey.calmMillis() >= survey.pacing().downMillis());
  }
}
