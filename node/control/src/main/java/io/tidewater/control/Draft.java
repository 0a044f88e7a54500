package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.CONTROL_GROUP;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Forming;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.ClusterMap.Split;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Eras;
import io.tidewater.protocol.MapDelta;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UsedQueues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The next version of the map while it is being worked out. */
final class Draft {
  private final ClusterMap base;
  private final Map<Integer, Member> members = new TreeMap<>();
  private final TreeMap<Integer, Shard> groups = new TreeMap<>();
  private final Map<Integer, Long> founderBoots = new TreeMap<>();
  private final List<Split> splits;
  private final Map<String, Integer> widths;
  private final Map<String, Seating> changedSeatings = new TreeMap<>();
  private final Map<TypeName, Policy> changedPolicies = new LinkedHashMap<>();
  private final Map<String, Long> changedUses = new TreeMap<>();
  private final Set<Integer> changedMembers = new TreeSet<>();
  private final Set<Integer> changedGroups = new TreeSet<>();
  private final Set<Integer> regrouped = new TreeSet<>();
  private final List<Integer> removed = new ArrayList<>();
  private final List<String> reasons = new ArrayList<>();
  private Definitions definitions;
  private int formatVersion;
  private @Nullable Long lettersMarkedFromMillis;
  private @Nullable String restoredBackup;
  private @Nullable Long endsTracedFromMillis;
  private int lastGroupId;
  private long policyBytes;

  Draft(ClusterMap base) {
    this.base = base;
    base.members().forEach(member -> members.put(member.id(), member));
    base.groups().forEach(group -> groups.put(group.id(), group));
    base.forming()
        .forEach(forming -> founderBoots.put(forming.shard().id(), forming.founderBoot()));
    splits = new ArrayList<>(base.splits());
    widths = new TreeMap<>(base.queueWidths());
    definitions = base.defined();
    formatVersion = base.formatVersion();
    lastGroupId = Math.max(groups.lastKey(), Eras.shardIdBefore(Eras.ofVersion(base.version())));
  }

  ClusterMap base() {
    return base;
  }

  Collection<Member> members() {
    return Collections.unmodifiableCollection(members.values());
  }

  @Nullable Member findMember(int id) {
    return members.get(id);
  }

  Member member(int id) {
    return Objects.requireNonNull(members.get(id));
  }

  void put(Member member, String reason) {
    Member before = members.put(member.id(), member);
    if (!member.equals(before)) {
      changedMembers.add(member.id());
      reasons.add(reason);
    }
    if (before != null && !before.address().equals(member.address())) {
      // Until now, that node may have kept the others' addresses from its clients.
      changedMembers.addAll(members.keySet());
    }
  }

  void removeMember(int id) {
    members.remove(id);
    changedMembers.remove(id);
    removed.add(id);
    reasons.add("node " + id + " has left the cluster");
  }

  /** The control group, the shards and the groups that are forming, in order of ID. */
  List<Shard> groups() {
    return List.copyOf(groups.values());
  }

  /** The groups that own hashes. */
  List<Shard> shards() {
    return groups.values().stream().filter(this::ownsHashes).toList();
  }

  Shard group(int id) {
    return Objects.requireNonNull(groups.get(id));
  }

  void put(Shard group, String reason) {
    Shard before = groups.put(group.id(), group);
    changedGroups.add(group.id());
    if (before == null || !before.target().equals(group.target())) {
      regrouped.add(group.id());
    }
    reasons.add(
        (group.id() == CONTROL_GROUP ? "the control group " : "shard " + group.id() + " ")
            + reason);
  }

  /** A node that is new to the group must be the last of the target. */
  void move(Shard group, List<Integer> target, int leader) {
    List<Integer> leaving = outside(target, group);
    List<Integer> replicas = Stream.concat(leaving.stream(), target.stream()).toList();
    put(
        new Shard(group.id(), group.firstHash(), group.lastHash(), replicas, leader, leaving),
        "moves from " + group.target() + " to " + target);
  }

  /** The node that was arriving stays last, and so no other is taken to be arriving. */
  void undoMove(Shard group, List<Integer> target, int leader) {
    List<Integer> leaving = outside(target, group);
    put(
        new Shard(
            group.id(), group.firstHash(), group.lastHash(), group.replicas(), leader, leaving),
        "stays on " + target);
  }

  private static List<Integer> outside(List<Integer> target, Shard group) {
    return group.replicas().stream().filter(node -> !target.contains(node)).toList();
  }

  /** How many of the nodes are in the zone. */
  int crowding(String zone, List<Integer> nodes) {
    int count = 0;
    for (int node : nodes) {
      count += member(node).zone().equals(zone) ? 1 : 0;
    }
    return count;
  }

  /** Whether the group's voters are to change in this draft. */
  boolean isRegrouped(int id) {
    return regrouped.contains(id);
  }

  Set<Integer> regrouped() {
    return Collections.unmodifiableSet(regrouped);
  }

  List<Forming> forming() {
    return founderBoots.entrySet().stream()
        .map(entry -> new Forming(group(entry.getKey()), entry.getValue()))
        .toList();
  }

  /** The shard that owns the range which a forming group is to take, unless it is a first shard. */
  @Nullable Shard parentOf(Shard forming) {
    for (Shard shard : base.shards()) {
      if (shard.lastHash() == forming.lastHash()) {
        return group(shard.id());
      }
    }
    return null;
  }

  /** The shards that are splitting, or about to. */
  Set<Integer> parents() {
    Set<Integer> parents = new TreeSet<>();
    for (Forming child : forming()) {
      Shard parent = parentOf(child.shard());
      if (parent != null) {
        parents.add(parent.id());
      }
    }
    return parents;
  }

  /** The first of the replicas founds the group. */
  Shard form(long firstHash, long lastHash, List<Integer> replicas, long founderBoot) {
    Shard shard = new Shard(++lastGroupId, firstHash, lastHash, replicas, replicas.getFirst());
    founderBoots.put(shard.id(), founderBoot);
    put(shard, "forms on " + replicas);
    return shard;
  }

  /** Another must {@link #form} in the same draft, so that the highest ID is never used again. */
  void abandon(int id) {
    founderBoots.remove(id);
    splits.removeIf(split -> split.child() == id);
    groups.remove(id);
    changedGroups.remove(id);
    reasons.add("shard " + id + " failed to form");
  }

  /** The map drops them once a group forms with the lowest hash, which must be in this draft. */
  void dropAllShards() {
    groups.keySet().removeIf(id -> id != CONTROL_GROUP);
    founderBoots.clear();
    splits.clear();
    reasons.add("the shards make way for those of a standby");
  }

  /** A group that was forming takes its range. */
  void promote(int id) {
    founderBoots.remove(id);
    splits.removeIf(split -> split.child() == id);
    put(group(id), "owns its range");
  }

  List<Split> splits() {
    return List.copyOf(splits);
  }

  void start(Split split) {
    splits.add(split);
    reasons.add("shard " + split.parent() + " splits into shard " + split.child());
  }

  int widthOf(String queue) {
    return widths.getOrDefault(queue, 1);
  }

  void seat(String queue, int width, Seating seating) {
    if (width != widthOf(queue)) {
      widths.put(queue, width);
      widths.remove(queue, 1);
      reasons.add("a queue now has " + width + " dispatchers");
    }
    Seating before = base.seated().getOrDefault(queue, Seating.NONE);
    if (!seating.equals(before)) {
      Seating changes = seating.changesSince(before);
      changedSeatings.put(queue, changes);
      reasons.add("a queue is seated anew" + describe(changes));
    }
  }

  private static String describe(Seating changes) {
    return changes.seats().stream()
        .filter(seat -> seat.partner() != 0)
        .map(seat ->
            seat.next() != 0
                ? "; node %d gets workers of node %d".formatted(seat.next(), seat.dispatcher())
                : "; node %d gets jobs of node %d".formatted(seat.dispatcher(), seat.former()))
        .distinct()
        .collect(Collectors.joining());
  }

  Policy policy(TypeName name) {
    return changedPolicies.getOrDefault(name, base.policies().getOrDefault(name, Policy.EMPTY));
  }

  /** The encoded size of the policies that change. */
  long policyBytes() {
    return policyBytes;
  }

  void putPolicy(TypeName name, Policy policy, long bytes) {
    policyBytes += bytes;
    changedPolicies.put(name, policy);
    if (name.type().equals(TypeName.ANY)
        && UsedQueues.deletedAtMillis(policy) > 0
        && base.used().containsKey(name.queue())) {
      changedUses.put(name.queue(), 0L);
    }
  }

  void putUse(String queue, long atMillis) {
    changedUses.put(queue, atMillis);
  }

  /** The names of those that pass the test. */
  Stream<TypeName> policiesThat(Predicate<Policy> test) {
    return Stream.concat(changedPolicies.keySet().stream(), base.policies().keySet().stream())
        .filter(name -> test.test(policy(name)));
  }

  Definitions definitions() {
    return definitions;
  }

  void define(Definitions next) {
    definitions = next;
  }

  int formatVersion() {
    return formatVersion;
  }

  void setFormatVersion(int version) {
    formatVersion = version;
    reasons.add("the format version is " + version);
  }

  void markLettersFrom(long millis) {
    lettersMarkedFromMillis = millis;
    reasons.add("the dead letters so far may lack marks");
  }

  void traceEndsFrom(long millis) {
    endsTracedFromMillis = millis;
    reasons.add("the jobs that have ended so far may have left no trace");
  }

  void recordRestore(String backup) {
    restoredBackup = backup;
    reasons.add("a restore has loaded all of its backup");
  }

  boolean hasChanges() {
    return !reasons.isEmpty()
        || !changedPolicies.isEmpty()
        || !changedUses.isEmpty()
        || !definitions.equals(base.defined());
  }

  /** Each change in words, for the log. */
  List<String> reasons() {
    return List.copyOf(reasons);
  }

  MapDelta delta() {
    Shard control = group(CONTROL_GROUP);
    return new MapDelta(
        base.clusterId(),
        base.version() + 1,
        formatVersion,
        base.copies(),
        changedMembers.stream().map(this::member).toList(),
        control.replicas(),
        changedGroups.stream().map(this::group).filter(this::ownsHashes).toList(),
        new LinkedHashMap<>(changedPolicies),
        new TreeMap<>(widths),
        forming(),
        splits(),
        control.leaving(),
        base.foundingNodes(),
        List.copyOf(removed),
        definitions.equals(base.defined())
            ? null
            : Definitions.Change.between(base.defined(), definitions),
        changedUses.isEmpty() ? null : new TreeMap<>(changedUses),
        lettersMarkedFromMillis,
        restoredBackup,
        changedSeatings.isEmpty() ? null : new TreeMap<>(changedSeatings),
        endsTracedFromMillis);
  }

  private boolean ownsHashes(Shard group) {
    return group.id() != CONTROL_GROUP && !founderBoots.containsKey(group.id());
  }
}
