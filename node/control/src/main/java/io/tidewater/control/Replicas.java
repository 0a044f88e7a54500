package io.tidewater.control;

import static io.tidewater.protocol.ClusterMap.CONTROL_GROUP;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.StateMachine;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Eras;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.mirror.KnownStandby;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the replicas on this node in step with the map. */
final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  private final Platform platform;
  private final Consensus consensus;
  private final Tiers tiers;
  private final MapCache cache;
  private final long boot;
  private final Map<Integer, Group> open = new TreeMap<>();
  private final Set<Integer> unopened;
  private final Set<Integer> foundedHere = new TreeSet<>();

  /** No longer listed here. They stay open, as the log cannot pass a replica that is not. */
  private List<Integer> departing = List.of();

  private Map<Integer, ClusterMap.Shard> listed = new TreeMap<>();

  /** Listed here since before this life, so they may have a vote that the disk does not show. */
  private @Nullable Set<Integer> inherited;

  private @Nullable ControlMachine control;
  private @Nullable ControlMachine formerControl;
  private @Nullable Topology seen;
  private long seenDurableVersion = -1;
  private boolean founded;
  private boolean confirmed;

  Replicas(Platform platform, Consensus consensus, Tiers tiers, MapCache cache, long boot)
      throws IOException {
    this.platform = platform;
    this.consensus = consensus;
    this.tiers = tiers;
    this.cache = cache;
    this.boot = boot;
    unopened = new TreeSet<>(tiers.shardsOnDisk());
    unopened.addAll(consensus.groupsOnDisk());
    if (unopened.remove(CONTROL_GROUP)) {
      ControlMessage.State stored = ControlMachine.FILE.read(platform.disk());
      if (stored == null && ControlMachine.FILE.exists(platform.disk())) {
        // The log may not reach back to the start, so the replica returns as an empty one.
        consensus.remove(CONTROL_GROUP);
        platform.disk().deleteDurably("control/state");
      } else {
        openControl(stored == null ? ControlMachine.EMPTY : stored);
      }
    }
  }

  @Nullable ControlMachine control() {
    return control;
  }

  boolean isEmpty() {
    return open.isEmpty() && unopened.isEmpty();
  }

  boolean hasShards() {
    return open.size() > (open.containsKey(CONTROL_GROUP) ? 1 : 0);
  }

  /** Of how many shards this node may have the last copy of a job. */
  int shardsKept() {
    Set<Integer> shards = new TreeSet<>(tiers.shardsSetAside());
    shards.addAll(open.keySet());
    shards.addAll(unopened);
    shards.remove(CONTROL_GROUP);
    return shards.size();
  }

  void foundControl() {
    open.put(
        CONTROL_GROUP,
        consensus.found(CONTROL_GROUP, group -> attach(group, ControlMachine.EMPTY)));
  }

  void remove(int id) {
    LOG.info("Removing this node's replica of group {}", id);
    open.remove(id);
    unopened.remove(id);
    seenDurableVersion = -1;
    if (id != CONTROL_GROUP) {
      tiers.removeShard(id);
    } else if (control != null) {
      consensus.remove(id);
      control.close();
      formerControl = control;
      control = null;
    }
  }

  void acceptRisk(int id) {
    if (open.containsKey(id)) {
      LOG.warn("An operator lets group {} stop waiting for its peers", id);
      consensus.acceptRisk(id, id == CONTROL_GROUP ? Eras.ofVersion(cache.version()) : 0);
    }
  }

  /** The control group's leader has nothing later than this node's map. */
  void confirm() {
    confirmed = true;
    if (inherited == null) {
      inherited = new TreeSet<>(groupsHere(cache.map()).keySet());
    }
  }

  /** Nearly free unless the map has changed. */
  void reconcile() {
    followMap();
    for (int id : departing) {
      if (open.containsKey(id) && (id == CONTROL_GROUP || tiers.mayRemoveShard(id))) {
        remove(id);
      }
    }
    if (confirmed) {
      confirmed = false;
      // A leader on an old map would undo a move, and make a voter of a node that has left.
      open.values().forEach(group -> group.trustAimThrough(group.term()));
    }
  }

  private void followMap() {
    if (!cache.topology().equals(seen)) {
      seen = cache.topology();
      if (cache.version() > 0 && !cache.isOutdated()) {
        consensus.allowStoringRuns();
      }
      listed = groupsHere(cache.map());
      if (inherited != null) {
        inherited.retainAll(listed.keySet());
      }
      founded = cache.map().coversAllHashes() && !cache.isOutdated();
      if (cache.version() > 0 && !cache.isOutdated()) {
        tiers.topologyChanged(cache.topology());
      }
    } else if (seenDurableVersion == cache.durable().version()) {
      return;
    }
    if (cache.durable().version() > 0 && !cache.isOutdated()) {
      // After a crash, a map that still listed it would bring it back empty, with old peers.
      Set<Integer> kept = groupsHere(cache.durable()).keySet();
      departing =
          Stream.concat(open.keySet().stream(), unopened.stream())
              .filter(id -> !listed.containsKey(id) && !kept.contains(id))
              .toList();
      departing.stream().filter(id -> id != CONTROL_GROUP).forEach(this::keepUntilReleased);
    }
    seenDurableVersion = cache.durable().version();
    Set<Integer> openable = groupsHere(cache.openable()).keySet();
    if (cache.isOutdated()) {
      openable.retainAll(Set.of(CONTROL_GROUP));
    }
    for (ClusterMap.Shard shard : listed.values()) {
      if (!open.containsKey(shard.id()) && openable.contains(shard.id())) {
        openReplica(shard);
      }
      Group group = open.get(shard.id());
      if (group != null) {
        steer(group, shard);
      }
    }
  }

  private void keepUntilReleased(int id) {
    Group group = open.containsKey(id) ? open.get(id) : openShard(id, /* founds= */ false);
    ClusterMap.Shard elsewhere = cache.topology().shard(id);
    if (elsewhere != null) {
      steer(group, elsewhere);
    }
  }

  private void steer(Group group, ClusterMap.Shard shard) {
    group.placedOn(shard.replicas());
    group.aimFor(shard.target(), shard.leaderForNow());
    group.deputize(
        shard.interimLeader() != null
            ? shard.preferredLeader()
            : LeaderPlan.deputyOf(shard, cache.topology()));
  }

  /** Whether the control group waits to hear that one of the groups here has changed. */
  boolean areAwaited() {
    for (ClusterMap.Shard shard : listed.values()) {
      if (!shard.leaving().isEmpty() || isForming(shard)) {
        return true;
      }
    }
    return !founded;
  }

  List<ControlMessage.Led> led() {
    List<ControlMessage.Led> led = new ArrayList<>();
    open.forEach((id, group) -> {
      if (group.leader() == platform.self()) {
        // A move may be undone, and then the old voters must not pass for the final ones.
        List<Integer> voters = group.isRegrouping() ? List.of() : List.copyOf(group.voters());
        KnownStandby standby = tiers.knownStandbyOf(id);
        led.add(
            new ControlMessage.Led(
                id,
                group.term(),
                voters,
                tiers.copyProgressOf(id),
                standby == KnownStandby.NONE ? null : standby));
      }
    });
    return led;
  }

  /** The leaders of the shards here, where they are known. */
  Map<Integer, Integer> leaders() {
    Map<Integer, Integer> leaders = new TreeMap<>();
    open.forEach((id, group) -> {
      if (id != CONTROL_GROUP && group.leader() != 0) {
        leaders.put(id, group.leader());
      }
    });
    return leaders;
  }

  /**
   * Whether the cluster is founded and each replica here is caught up, leaving aside groups that
   * are forming, and replicas that have no vote.
   *
   * @param controlIsUp jobs flow without the control group, so its replica counts only then
   */
  boolean areCaughtUp(boolean controlIsUp) {
    for (ClusterMap.Shard shard : listed.values()) {
      boolean counts = shard.id() == CONTROL_GROUP ? controlIsUp : !isForming(shard);
      Group group = open.get(shard.id());
      if (counts && mayBeVoter(shard, group) && (group == null || !group.trouble().isEmpty())) {
        return false;
      }
    }
    return founded;
  }

  /** In a move the old replica votes until the new one has caught up. */
  private boolean mayBeVoter(ClusterMap.Shard shard, @Nullable Group group) {
    int self = platform.self();
    boolean isRegrouping = group != null && group.isRegrouping();
    if (shard.leaving().contains(self)) {
      // It is not sent the entry that votes it out. Its leader just falls silent.
      return group == null || !isRegrouping || group.leader() != 0;
    }
    boolean isNew =
        !shard.leaving().isEmpty()
            && shard.replicas().getLast() == self
            && inherited != null
            && !inherited.contains(shard.id());
    return !isNew || (group != null && group.voters().contains(self));
  }

  private boolean isForming(ClusterMap.Shard shard) {
    return cache.map().forming().stream().anyMatch(forming -> forming.shard().id() == shard.id());
  }

  private void openReplica(ClusterMap.Shard shard) {
    int id = shard.id();
    if (id != CONTROL_GROUP) {
      // A group may leave its founder while it is still forming, and come back.
      boolean founds =
          cache.map().forming().contains(new ClusterMap.Forming(shard, boot))
              && foundedHere.add(id);
      openShard(id, founds);
    } else if (formerControl != null && formerControl.isWriting()) {
      seenDurableVersion = -1;
    } else {
      openControl(ControlMachine.EMPTY);
    }
  }

  private Group openShard(int id, boolean founds) {
    unopened.remove(id);
    Group group = founds ? tiers.foundShard(id) : tiers.openShard(id);
    group.trustAimThrough(0);
    open.put(id, group);
    return group;
  }

  private void openControl(ControlMessage.State stored) {
    open.put(CONTROL_GROUP, consensus.open(CONTROL_GROUP, group -> attach(group, stored)));
  }

  private StateMachine attach(Group group, ControlMessage.State stored) {
    control = new ControlMachine(platform, group, cache, stored);
    return control;
  }

  private Map<Integer, ClusterMap.Shard> groupsHere(ClusterMap map) {
    Map<Integer, ClusterMap.Shard> here = new TreeMap<>();
    for (ClusterMap.Shard group : map.groups()) {
      if (group.replicas().contains(platform.self())) {
        here.put(group.id(), group);
      }
    }
    return here;
  }
}
