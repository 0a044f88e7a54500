package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.CONTROL_GROUP;

import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rule that every choice of a group's voters must pass: no zone gains a copy beside another
 * while the members allow a wider spread. A silent member counts until it is given up, so a plan
 * waits for a zone that is cut off.
 */
final class Zones {
  private final Draft draft;
  private final Survey survey;
  private final Placement placement;

  Zones(Draft draft, Survey survey, Placement placement) {
    this.draft = draft;
    this.survey = survey;
    this.placement = placement;
  }

  boolean allowMove(Shard group, List<Integer> before, List<Integer> after) {
    return allow(
        before,
        after,
        member ->
            group.id() == CONTROL_GROUP
                ? !survey.hasFailed(member)
                : mayHoldCopies(member) && !isTooFullFor(group, member.id()));
  }

  /** A first shard has no parent, and no jobs that would be worth a long wait. */
  boolean allowNewShard(@Nullable Shard parent, List<Integer> replicas) {
    return parent == null
        ? allow(List.of(), replicas, member -> member.log() && !survey.isLost(member.id()))
        : allow(parent.target(), replicas, this::mayHoldCopies);
  }

  private boolean mayHoldCopies(Member member) {
    return member.log() && !survey.isGivenUp(member);
  }

  private boolean isTooFullFor(Shard shard, int node) {
    return survey.isResponsive(node)
        && !shard.target().contains(node)
        && !placement.fits(node, shard);
  }

  private boolean allow(List<Integer> before, List<Integer> after, Predicate<Member> mayHost) {
    long most = mostInOneZone(after);
    if (most == 1 || (before.size() == after.size() && most <= mostInOneZone(before))) {
      return true;
    }
    Stream<Member> hosts =
        draft.members().stream().filter(member -> member.duty() == Duty.ACTIVE).filter(mayHost);
    long placesWithFewer =
        countByZone(hosts).stream().mapToLong(nodes -> Math.min(nodes, most - 1)).sum();
    return placesWithFewer < after.size();
  }

  private long mostInOneZone(List<Integer> nodes) {
    return Collections.max(countByZone(nodes.stream().map(draft::member)));
  }

  private static Collection<Long> countByZone(Stream<Member> members) {
    return members.collect(Collectors.groupingBy(Member::zone, Collectors.counting())).values();
  }
}
