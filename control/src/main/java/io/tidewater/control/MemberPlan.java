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
    Set<String> liveAddresses = new HashSet<>();
    for (Survey.Node node : survey.responsive().values()) {
      Member described = node.member();
      Member listed = draft.findMember(described.id());
      liveAddresses.add(described.address());
      if (listed == null) {
        draft.put(described, "node " + described.id() + " joins");
      } else {
        draft.put(described.with(listed.duty(), false), "node " + described.id() + " is back");
      }
    }
    // A leader that has lost touch with most nodes is more likely cut off than they are dead.
    long up = draft.members().stream().filter(member -> !member.down()).count();
    boolean trusted = 2L * survey.responsive().size() >= up;
    Set<Integer> holders = new HashSet<>();
    draft.groups().forEach(group -> holders.addAll(group.replicas()));
    for (Member member : List.copyOf(draft.members())) {
      boolean superseded =
          !survey.isResponsive(member.id()) && liveAddresses.contains(member.address());
      if (member.duty() == Duty.REMOVING && !holders.contains(member.id())) {
        draft.removeMember(member.id());
      } else if (superseded
          || (trusted && survey.silenceOf(member.id()) >= survey.pacing().downMillis())) {
        draft.put(member.with(member.duty(), true), "node " + member.id() + " is down");
      }
    }
  }
}
