package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the control group has decided. Everyone caches it; {@link Topology} answers questions on it.
 *
 * @param copies how many voters a shard needs before it takes its first job
 * @param members in order of ID
 * @param controlNodes every node with a replica of the control group
 * @param shards in order of their hash ranges
 * @param queueWidths how many dispatchers a queue is to have, where that is more than one
 * @param forming groups that own no hashes yet: the first shards, and the children of splits
 * @param controlLeaving those of {@code controlNodes} that are on their way out of the group
 * @param foundingNodes how many log nodes must join before the first shards are founded
 * @param removed former members, whose IDs are never used again
 * @param usedQueues the {@link UsedQueues}, each with the time at which its use was noticed
 * @param restoredBackup the name of the last backup that a restore has loaded whole
 * @param seatings of the busy queues
 * @param endsTracedFromMillis when the cluster was last restored, or left a format below 7. A job
 *     that ended earlier may have left no trace
 */
public record ClusterMap(
    long clusterId,
    long version,
    int formatVersion,
    int copies,
    List<Member> members,
    List<Integer> controlNodes,
    List<Shard> shards,
    Map<TypeName, Policy> policies,
    Map<String, Integer> queueWidths,
    List<Forming> forming,
    List<Split> splits,
    List<Integer> controlLeaving,
    int foundingNodes,
    List<Integer> removed,
    @Extension(81) @Nullable Definitions definitions,
    @Extension(value = 970, advisory = true) @Nullable Map<String, Long> usedQueues,
    @Extension(value = 4001, advisory = true) @Nullable Long lettersMarkedFromMillis,
    @Extension(value = 4800, advisory = true) @Nullable String restoredBackup,
    @Extension(value = 5450, advisory = true) @Nullable Map<String, Seating> seatings,
    @Extension(value = 6320, advisory = true) @Nullable Long endsTracedFromMillis) {
  public static final int CONTROL_GROUP = 0;

  /** The newest cluster format that this program reads, at which it founds a cluster. */
  public static final int FORMAT_MAX = 8;

  /** The oldest at which it serves jobs. It reads every earlier one. */
  public static final int FORMAT_MIN = 7;

  /** What a node knows before it has joined a cluster. */
  public static final ClusterMap NONE =
      new ClusterMap(
          0, 0, 0, 0, List.of(), List.of(), List.of(), Map.of(), Map.of(), List.of(), List.of(),
          List.of(), 0, List.of(), null, null, null, null, null, null);

  public ClusterMap with(@Nullable Definitions others) {
    return Records.with(ClusterMap.class, this, "definitions", others);
  }

  public ClusterMap withMembers(List<Member> others) {
    return Records.with(ClusterMap.class, this, "members", others);
  }

  public ClusterMap withVersion(long other) {
    return Records.with(ClusterMap.class, this, "version", other);
  }

  /** With nothing that names another queue. */
  public ClusterMap within(Predicate<String> queues) {
    return new ClusterMap(
        clusterId,
        version,
        formatVersion,
        copies,
        members,
        controlNodes,
        shards,
        only(policies, name -> queues.test(name.queue())),
        only(queueWidths, queues),
        forming,
        splits,
        controlLeaving,
        foundingNodes,
        removed,
        definitions,
        usedQueues == null ? null : only(usedQueues, queues),
        lettersMarkedFromMillis,
        restoredBackup,
        seatings == null ? null : only(seatings, queues),
        endsTracedFromMillis);
  }

  static <K, V> Map<K, V> only(Map<K, V> all, Predicate<K> wanted) {
    Map<K, V> some = new LinkedHashMap<>(all);
    some.keySet().removeIf(wanted.negate());
    return Collections.unmodifiableMap(some);
  }

  /** The policies of queues and types, in order of name. */
  public SortedMap<TypeName, Policy> typePolicies() {
    return new TreeMap<>(only(policies, name -> name.tenant() == null));
  }

  /** The policies of one queue's tenants, or with an empty name of all, in order of name. */
  public SortedMap<TypeName, Policy> tenantPolicies(String queue) {
    return new TreeMap<>(
        only(
            policies,
            name -> name.tenant() != null && (queue.isEmpty() || queue.equals(name.queue()))));
  }

  public Map<String, Long> used() {
    return usedQueues == null ? Map.of() : usedQueues;
  }

  public Map<String, Seating> seated() {
    return seatings == null ? Map.of() : seatings;
  }

  public Definitions defined() {
    return definitions == null ? Definitions.NONE : definitions;
  }

  /** Whether nodes may store what only cluster format {@code version} and later can read. */
  public boolean hasFormat(int version) {
    return formatVersion >= version;
  }

  /** Whether a moved job may pass the limits on headers, as {@link Limits#checkMoved} lets it. */
  public boolean allowsExtraHeadersOfMoves() {
    return hasFormat(8);
  }

  /** Whether shards can keep their records as they were at one cut, which a backup needs. */
  public boolean allowsCuts() {
    return hasFormat(8);
  }

  /**
   * Whether a letter that died at this time may lack the mark of a later job that took its ID or
   * replaced its payload. Formats below 6 stored no such mark.
   */
  public boolean mayLackMarks(long diedAtMillis) {
    return lettersMarkedFromMillis != null && diedAtMillis < lettersMarkedFromMillis;
  }

  /** Whether a letter may be marked as {@link JobView.Sequel#UNKNOWN}. */
  public boolean allowsUnknownSequels() {
    return hasFormat(8);
  }

  /** The control group, described as a shard that owns no hashes. */
  public Shard controlGroup() {
    return new Shard(CONTROL_GROUP, 0, -1, controlNodes, 0, controlLeaving);
  }

  /** The control group, the shards and the groups that are forming. */
  public List<Shard> groups() {
    List<Shard> groups = new ArrayList<>();
    groups.add(controlGroup());
    groups.addAll(shards);
    forming.forEach(group -> groups.add(group.shard()));
    return groups;
  }

  /** Whether every hash has a shard, which holds once the cluster, or a standby, is founded. */
  public boolean coversAllHashes() {
    long covered = -1;
    for (Shard shard : shards) {
      if (shard.firstHash() != covered + 1) {
        return false;
      }
      covered = shard.lastHash();
    }
    return covered == Long.MAX_VALUE;
  }

  /** What an operator wants of a member. */
  public enum Duty {
    ACTIVE,
    /** It gives up its replicas, leaderships and queues, as far as others can take them. */
    DRAINING,
    /** It is drained, and then leaves the cluster. */
    REMOVING
  }

  /**
   * A node. IDs start at 1; {@code address} is the native {@code host:port}.
   *
   * @param down it has stopped, or been silent for so long that others take over its work
   * @param slow null unless it has lagged so far behind its peers that they lead and dispatch for
   *     it
   */
  public record Member(
      int id,
      String address,
      String http,
      String zone,
      boolean log,
      boolean dispatch,
      Duty duty,
      boolean down,
      @Extension(70) @Nullable Boolean slow,
      @Extension(value = 5550, advisory = true) @Nullable Boolean sick) {
    public Member(int id, String address, String http, String zone, boolean log, boolean dispatch) {
      this(id, address, http, zone, log, dispatch, Duty.ACTIVE, false, null, null);
    }

    public Member with(Duty newDuty, boolean isDown) {
      return new Member(id, address, http, zone, log, dispatch, newDuty, isDown, slow, sick);
    }

    /** Its HTTP address is unknown until it reports. */
    public Member movedTo(String other) {
      return new Member(id, other, "", zone, log, dispatch, duty, down, slow, sick);
    }

    public Member withSlow(boolean isSlow) {
      return new Member(
          id, address, http, zone, log, dispatch, duty, down, isSlow ? true : null, sick);
    }

    public Member withSick(boolean isSick) {
      return new Member(
          id, address, http, zone, log, dispatch, duty, down, slow, isSick ? true : null);
    }

    /** Whether it cannot keep its replicas current. Such a node is slow too. */
    public boolean isSick() {
      return sick != null;
    }

    public boolean isSlow() {
      return slow != null;
    }

    public boolean takesWork() {
      return duty == Duty.ACTIVE && !down;
    }
  }

  /**
   * A shard owns the hashes from {@code firstHash} to {@code lastHash}. IDs start at 1.
   *
   * @param replicas every node that has a replica or is getting one
   * @param leaving those of {@code replicas} that are on their way out of the group
   * @param interimLeader who is to lead until the preferred leader can
   */
  public record Shard(
      int id,
      long firstHash,
      long lastHash,
      List<Integer> replicas,
      int preferredLeader,
      List<Integer> leaving,
      @Extension(value = 5453, advisory = true) @Nullable Integer interimLeader) {
    public Shard(
        int id,
        long firstHash,
        long lastHash,
        List<Integer> replicas,
        int preferredLeader,
        List<Integer> leaving) {
      this(id, firstHash, lastHash, replicas, preferredLeader, leaving, null);
    }

    public Shard(
        int id, long firstHash, long lastHash, List<Integer> replicas, int preferredLeader) {
      this(id, firstHash, lastHash, replicas, preferredLeader, List.of());
    }

    public Shard endingAt(long hash) {
      return new Shard(id, firstHash, hash, replicas, preferredLeader, leaving, interimLeader);
    }

    /** 0 for none. */
    public Shard withInterimLeader(int node) {
      return new Shard(
          id, firstHash, lastHash, replicas, preferredLeader, leaving, node == 0 ? null : node);
    }

    public int leaderForNow() {
      return interimLeader == null ? preferredLeader : interimLeader;
    }

    /** The voters that the group is to have. */
    public List<Integer> target() {
      return replicas.stream().filter(node -> !leaving.contains(node)).toList();
    }
  }

  /**
   * A group with the range that it is to own. Only the life of its preferred leader that is named
   * by {@code founderBoot} may found it, so it is founded at most once.
   */
  public record Forming(Shard shard, long founderBoot) {}

  /** The child, listed in {@code forming}, is taking over the upper part of its parent's range. */
  public record Split(int parent, int child, long firstHash, long lastHash) {}
}
