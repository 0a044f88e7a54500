package io.tidewater.control;

import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has the last word on who holds each {@link Role}. The other plans share roles out by count, which
 * is each one's <em>home</em>.
 *
 * <ul>
 *   <li>A node that is short gives up a role, if another would then still be clearly better off.
 *   <li>A role goes home only if that node then has ample room, or is no worse off than the holder.
 * </ul>
 *
 * <p>Neither undoes the other, and where all nodes are alike nothing moves.
 */
final class RoomPlan {
  private record Key(@Nullable String queue, long firstHash) {
    Key(Role role) {
      this(role.queue(), role.shard().firstHash());
    }
  }

  private final Draft draft;
  private final Survey survey;
  private final double usualLoad;
  private final Map<Key, Role> roles = new HashMap<>();
  private final Map<Key, Integer> takers = new HashMap<>();

  /** In one plan a node gives or takes one role, and the next plan counts that in. */
  private final Set<Integer> taken = new HashSet<>();

  RoomPlan(Draft draft, Survey survey) {
    this.draft = draft;
    this.survey = survey;
    usualLoad = Room.median(survey.rooms().values().stream().mapToDouble(Room::load));
    survey.roles().forEach(role -> roles.put(new Key(role), role));
    survey.roles().stream()
        .filter(role -> roomOf(role.holder()).isShort() && roomOf(role.holder()).mayGive())
        .collect(Collectors.groupingBy(Role::holder))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingDouble(held -> -roomOf(held.getKey()).load()))
        .forEach(held -> shedOneOf(held.getValue()));
  }

  /**
   * Who is to have a role that the holder could keep.
   *
   * @param queue null for the lead of the shard that begins at this hash
   */
  int aimFor(@Nullable String queue, long firstHash, int holder, int home) {
    var key = new Key(queue, firstHash);
    Role role = roles.get(key);
    Integer taker = takers.get(key);
    if (role != null && taker != null && role.holder() == holder) {
      return taker;
    }
    double load = Math.min(1, roomOf(home).loadWith(role == null ? 0 : role.work()));
    Room held = roomOf(holder);
    // At home a role costs least, and that counts most where all are busy.
    double bar = held.isShort() ? Math.max(held.load(), usualLoad + Room.MARGIN / 2) : held.load();
    return load <= Math.max(Room.AMPLE, bar) && !roomOf(home).isResting() ? home : holder;
  }

  /** The largest goes first. One that is not at home counts twice. */
  private void shedOneOf(List<Role> held) {
    List<Role> largestFirst =
        held.stream()
            .sorted(
                Comparator.comparingDouble(
                    role -> -role.work() * (role.home() == role.holder() ? 1 : 2)))
            .toList();
    for (Role role : largestFirst) {
      int taker = takerFor(role);
      if (taker != 0) {
        takers.put(new Key(role), taker);
        taken.addAll(List.of(taker, role.holder()));
        return;
      }
    }
  }

  /** The node with most room, or the role's home if that has enough. 0 for none. */
  private int takerFor(Role role) {
    if (role.work() == 0 || taken.contains(role.holder())) {
      return 0;
    }
    double load = roomOf(role.holder()).load();
    // Where most are as busy, a node that looks a little better will not for long.
    double bar = load >= usualLoad + Room.MARGIN ? load - Room.MARGIN : Room.AMPLE;
    return candidatesFor(role)
        .filter(member -> member.takesWork() && !member.isSlow())
        .map(Member::id)
        .filter(node -> !taken.contains(node) && !roomOf(node).isResting())
        .filter(node -> loadWith(node, role) <= bar && survey.mayRelieve(node, role.holder()))
        .min(
            Comparator.<Integer, Boolean>comparing(
                    node -> node != role.home() || loadWith(node, role) > Room.AMPLE)
                .thenComparingDouble(node -> loadWith(node, role)))
        .orElse(0);
  }

  private Stream<Member> candidatesFor(Role role) {
    Shard shard = role.shard();
    if (role.queue() != null) {
      return draft.members().stream().filter(Member::dispatch);
    }
    boolean isFree = shard.leaving().isEmpty() && !draft.parents().contains(shard.id());
    return isFree ? shard.target().stream().map(draft::member) : Stream.of();
  }

  private double loadWith(int node, Role role) {
    return roomOf(node).loadWith(role.work());
  }

  private Room roomOf(int node) {
    return survey.roomOf(node);
  }
}
