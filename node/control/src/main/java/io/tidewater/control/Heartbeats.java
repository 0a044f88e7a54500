package io.tidewater.control;

import io.tidewater.control.ControlMessage.Heartbeat;
import io.tidewater.control.ControlMessage.Update;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.InForce;
import io.tidewater.protocol.NodeStats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A node's tie to the control group: it finds the leader, reports to it, and gets the map back. */
final class Heartbeats {
  private static final long RETRY_MILLIS = 200;
  private static final int MISSES_MAX = 3;
  private static final int MISSES_BEFORE_ASKING_ANYONE = 12;
  private static final int SEEDS_ASKED_AT_START = 3;

  private final Platform platform;
  private final AddressBook book;
  private final MapCache cache;
  private final Replicas replicas;
  private final Tiers tiers;
  private final HeartbeatProxies deputies;
  private final LoadMeter load;
  private final DiskCheck disk;
  private final ClusterMap.Member self;
  private final boolean holdsFormat;
  private final long boot;
  private final List<Integer> seeds;
  private @Nullable Heartbeat last;
  private @Nullable Long awaited;
  private List<InForce> inForce = List.of();
  private long compareAtMillis = Long.MIN_VALUE;
  private long sentAtMillis;
  private long dueAtMillis;
  private long awaitedSinceMillis = Long.MAX_VALUE;
  private long spreadAtMillis = Long.MIN_VALUE;
  private int leader;
  private int unanswered;
  private long turns;
  private boolean everLed;
  private boolean stopping;
  private boolean warming;
  private boolean turnsClientsAway;

  Heartbeats(
      Platform platform,
      AddressBook book,
      MapCache cache,
      Replicas replicas,
      Tiers tiers,
      HeartbeatProxies deputies,
      LoadMeter load,
      DiskCheck disk,
      ClusterMap.Member self,
      boolean holdsFormat,
      long boot) {
    this.platform = platform;
    this.book = book;
    this.cache = cache;
    this.replicas = replicas;
    this.tiers = tiers;
    this.deputies = deputies;
    this.load = load;
    this.disk = disk;
    this.self = self;
    this.holdsFormat = holdsFormat;
    this.boot = boot;
    seeds = book.seeds();
    dueAtMillis = platform.clock().monotonicMillis();
  }

  /** Longer in a large cluster, so that the leader hears at most 200 heartbeats a second. */
  static long intervalMillis(ClusterMap map) {
    return Math.max(1_000, 5L * map.members().size());
  }

  /** The control group's leader, if one has been heard of lately; else 0. */
  int leader() {
    return leader;
  }

  /** Whether it last said that its replicas are not caught up. */
  boolean reportsBehind() {
    return last != null && !last.caughtUp();
  }

  /** Whether a heartbeat's answer is late. The leader's call for one is no answer. */
  boolean areUnanswered() {
    return awaitedSinceMillis < platform.clock().monotonicMillis() - RETRY_MILLIS;
  }

  /** Whether a leader of this node's cluster has answered it in this life. */
  boolean everLed() {
    return everLed;
  }

  /** The leader then marks the node down, so that its queues move before it has gone. */
  void announceStop() {
    stopping = true;
    dueAtMillis = platform.clock().monotonicMillis();
  }

  void setWarming(boolean isWarming) {
    warming = isWarming;
  }

  void setTurnsClientsAway(boolean does) {
    turnsClientsAway = does;
  }

  /** Something waits for the leader, so find out soon whether it is still there. */
  void hurry() {
    dueAtMillis = Math.min(dueAtMillis, sentAtMillis + RETRY_MILLIS);
  }

  /** For the control group's leader: has every shard put this version in force. Null for none. */
  void await(@Nullable Long version) {
    awaited = version;
  }

  /** Moves the awaited version towards being in force here, and tells the leader of each step. */
  void enforce() {
    if (awaited == null || leader == 0) {
      return;
    }
    List<InForce> before = inForce;
    inForce = tiers.enforceMap(awaited);
    if (!inForce.equals(before)) {
      sendTo(leader);
    }
  }

  void receive(int from, Update update) {
    int route = book.routeTo(from, update.address());
    long versionBefore = cache.version();
    cache.offer(update.whole(), update.deltas());
    cache.heard(from, update.address());
    if (update.finishedSplits() != null) {
      cache.noteFinished(update.version(), update.finishedSplits());
    }
    boolean behind = cache.version() < update.version();
    boolean fromLeader = update.leader() == from;
    if (fromLeader && cache.version() <= update.version()) {
      leader = from;
      everLed = true;
      // The leader's own wish may be later than what it told itself.
      awaited = from == self.id() ? awaited : update.awaited();
      if (update.formatWait() != null) {
        cache.note(update.formatWait());
      }
      unanswered = 0;
      awaitedSinceMillis = update.wantsHeartbeat() ? awaitedSinceMillis : Long.MAX_VALUE;
      dueAtMillis = sentAtMillis + intervalMillis(cache.map());
      if (!behind) {
        cache.confirm();
        replicas.confirm();
      }
    } else if (leader == from) {
      leader = 0;
    }
    if (behind || update.wantsHeartbeat() || (fromLeader && cache.version() > versionBefore)) {
      sendTo(route);
    } else if (leader == 0 && update.leader() != 0 && !fromLeader) {
      sendTo(update.leader());
    }
  }

  void tick() {
    long nowMillis = platform.clock().monotonicMillis();
    if (last == null) {
      seeds.stream().limit(SEEDS_ASKED_AT_START).forEach(this::sendTo);
    }
    ControlMachine control = replicas.control();
    if (leader == self.id() && control != null && control.group().leader() != leader) {
      // It has given up the lead, perhaps as nobody hears it.
      hurry();
    }
    spreadFinishedSplits(nowMillis);
    if (nowMillis >= compareAtMillis) {
      compareAtMillis = nowMillis + RETRY_MILLIS;
      // A heartbeat leaves both ends with the later of their maps.
      tiers.nodesToCompareMapsWith().forEach(this::sendTo);
    }
    if (nowMillis >= dueAtMillis || hasNews() || (unanswered == 0 && load.hasNews())) {
      if (unanswered >= MISSES_MAX) {
        leader = 0;
      }
      awaitedSinceMillis = Math.min(awaitedSinceMillis, nowMillis);
      deputies.choose(unanswered++);
      sendTo(leader != 0 ? leader : nextContact());
      long backoffMillis = RETRY_MILLIS * Math.max(1, unanswered / 5);
      dueAtMillis = nowMillis + Math.min(backoffMillis, intervalMillis(cache.map()));
    }
  }

  /** Their ranges take no jobs until all know, and with no leader no new map will tell them. */
  private void spreadFinishedSplits(long nowMillis) {
    if (leader != 0 || nowMillis < spreadAtMillis) {
      return;
    }
    List<Integer> children = tiers.finishedSplits();
    if (!children.isEmpty()) {
      spreadAtMillis = nowMillis + intervalMillis(cache.map());
      cache.noteFinished(cache.version(), children);
      for (ClusterMap.Member member : cache.map().members()) {
        update(member.id(), cache.version(), 0, /* wantsHeartbeat= */ false);
      }
    }
  }

  void sendTo(int node) {
    List<Integer> calledOff = tiers.calledOffSplits();
    NodeStats stats = tiers.stats(false);
    sentAtMillis = platform.clock().monotonicMillis();
    last =
        new Heartbeat(
            book.clusterId(),
            self.withSlow(turnsClientsAway),
            boot,
            cache.version(),
            ClusterMap.FORMAT_MAX,
            stats.ready(),
            stopping,
            isDispatching(),
            stats.diskBytes(),
            stats.diskQuotaBytes(),
            tiers.roomBytes(),
            replicas.led(),
            tiers.finishedSplits(),
            load.read(sentAtMillis),
            replicas.shardsKept(),
            calledOff.isEmpty() ? null : calledOff,
            inForce,
            holdsFormat,
            tiers.shardBytes(),
            replicas.areCaughtUp(/* controlIsUp= */ true),
            disk.lagMillis(),
            warming);
    deputies.send(node, last);
  }

  /** Sends what a node with that version of the map needs to hear from this one. */
  void update(int node, long version, int knownLeader, boolean wantsHeartbeat) {
    MapCache.Changes changes = cache.since(version);
    deputies.send(
        node,
        new Update(
            book.clusterId(),
            self.address(),
            cache.version(),
            knownLeader,
            wantsHeartbeat,
            changes.whole(),
            changes.deltas(),
            knownLeader == 0 ? movedMembers() : null,
            cache.finishedSplits(),
            awaited,
            cache.formatWait()));
  }

  /** With no leader to change the map, two nodes that have both moved need word of each other. */
  private @Nullable Map<Integer, String> movedMembers() {
    Map<Integer, String> moved = new TreeMap<>();
    for (ClusterMap.Member member : cache.map().members()) {
      String address = book.addressOf(member.id());
      if (address != null && !address.equals(member.address())) {
        moved.put(member.id(), address);
      }
    }
    return moved.isEmpty() ? null : moved;
  }

  private boolean isDispatching() {
    ClusterMap.Member listed = cache.topology().member(self.id());
    return listed == null || listed.takesWork() || tiers.holdsJobs();
  }

  private boolean hasNews() {
    return leader != 0
        && last != null
        && (replicas.areAwaited() || !cache.map().seated().isEmpty())
        && (!last.led().equals(replicas.led())
            || !last.finishedSplits().equals(tiers.finishedSplits())
            || hasBecomeReadyAsLeader(last));
  }

  /** The heartbeat that tells of a new lead can come before that is ready, and hold up the next. */
  private boolean hasBecomeReadyAsLeader(Heartbeat told) {
    return !told.ready() && !told.led().isEmpty() && tiers.stats(false).ready();
  }

  /** Takes turns among the control nodes, the seeds and, in case all those have left, the rest. */
  private int nextContact() {
    ClusterMap map = cache.map();
    List<List<Integer>> kinds = new ArrayList<>(List.of(map.controlNodes(), seeds));
    if (unanswered > MISSES_BEFORE_ASKING_ANYONE && !map.members().isEmpty()) {
      kinds.add(List.of(map.members().get(platform.random().nextInt(map.members().size())).id()));
    }
    kinds.removeIf(List::isEmpty);
    if (kinds.isEmpty()) {
      return self.id();
    }
    long turn = turns++;
    List<Integer> contacts = kinds.get(Math.floorMod(turn, kinds.size()));
    return contacts.get(Math.floorMod(turn / kinds.size(), contacts.size()));
  }
}
