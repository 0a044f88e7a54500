package io.tidewater.simulator.cluster;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.control.CannotServeException;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.simulator.history.Check;
import io.tidewater.world.Describe;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The nodes of a run, a supervisor that restarts them, and the checks made at every tick. */
public final class Cluster {

  private record Reign(int shard, long term) {}

  private final World world;
  private final Scenario scenario;
  private final Audits audits;
  private final List<Host<WatchedNode>> nodes = new ArrayList<>();
  private final Set<Integer> leaving = new HashSet<>();
  private final Map<Reign, Integer> leaders = new HashMap<>();
  private final Map<Integer, NodeSettings> settings = new HashMap<>();
  private final Map<Integer, Throwable> lastStops = new HashMap<>();
  private final Set<Integer> flippedLogs = new HashSet<>();
  private final Map<Integer, WatchedNode> lastLives = new HashMap<>();
  private ClusterMap latestOfPastLives = ClusterMap.NONE;
  private boolean electionsForbidden;

  public Cluster(World world, Scenario scenario) {
    this.world = world;
    this.scenario = scenario;
    audits = Audits.of(world, scenario, this::termOf);
    world.network().setLatencyMicros(scenario.networkMicros());
    world.network().tap(this::watch);
    if (scenario.encoded()) {
      world.network().useCodec(Node.codec());
    }
    IntStream.range(0, scenario.logNodes()).forEach(_ -> add(true, scenario.dispatchNodes() == 0));
    IntStream.range(0, scenario.dispatchNodes()).forEach(_ -> add(false, true));
  }

  public static String addressOf(int host) {
    return "n" + host + ":7400";
  }

  public static int hostAt(String address) {
    return Integer.parseInt(address, 1, address.indexOf(':'), 10);
  }

  public Audits audits() {
    return audits;
  }

  /** Every node that has not left the cluster. */
  public List<Host<WatchedNode>> nodes() {
    return List.copyOf(nodes);
  }

  /** The nodes that are up and not paused. */
  public List<Host<WatchedNode>> running() {
    return nodes.stream().filter(host -> host.isUp() && !host.isPaused()).toList();
  }

  public NodeSettings settingsOf(Host<WatchedNode> host) {
    return Objects.requireNonNull(settings.get(host.id()));
  }

  /** The first nodes, which are never removed. */
  public List<String> seeds() {
    return IntStream.rangeClosed(1, 3).mapToObj(Cluster::addressOf).toList();
  }

  public void add(boolean log, boolean dispatch) {
    int id = settings.size() + 1;
    NodeSettings own =
        new NodeSettings(
            id,
            addressOf(id),
            "",
            "",
            log,
            dispatch,
            seeds(),
            scenario.quotaBytes(),
            scenario.logMemoryBytes(),
            scenario.dispatchMemoryBytes(),
            scenario.pacing(),
            /* holdsFormat= */ false);
    settings.put(id, own);
    Host<WatchedNode> host =
        world.addHost(
            id, platform -> born(id, new WatchedNode(platform, own, audits, this::checkNode)));
    host.setBeatMicros(scenario.beatMicros());
    host.drive().setLatencyMicros(scenario.diskMicros());
    host.drive().setCapacityBytes(scenario.fileSystemBytes());
    if (id == 2) {
      // So one replica copies the backlog that the others keep.
      host.drive().refuseLinks();
    }
    host.mayStopOn(failure -> mayStop(host, failure));
    host.onStop(reason -> stopped(host, reason));
    nodes.add(host);
    host.start();
  }

  private WatchedNode born(int id, WatchedNode life) {
    latestOfPastLives = latestMapEver();
    lastLives.put(id, life);
    lastStops.remove(id);
    return life;
  }

  /** Whether the node's last start failed on a full disk. */
  public boolean lackedRoomToStart(Host<WatchedNode> host) {
    Throwable reason = lastStops.get(host.id());
    return reason != null && reason.getCause() instanceof DiskFullException;
  }

  /** Also if every node that had it is down, or has lost it. */
  public ClusterMap latestMapEver() {
    return Stream.concat(
            Stream.of(latestOfPastLives),
            lastLives.values().stream().map(life -> life.node().topology().map()))
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElseThrow();
  }

  /** The operator has asked for the node's removal, so it may stop for good. */
  public void expectToLeave(int node) {
    leaving.add(node);
  }

  /** Starts the node, unless it is up or has left. */
  public void restart(Host<WatchedNode> host) {
    if (!host.isUp() && nodes.contains(host)) {
      host.start();
    }
  }

  /** What another program had put on the old disk is gone too. */
  public void replaceDisk(Host<WatchedNode> host) {
    host.drive().wipe();
    flippedLogs.remove(host.id());
    host.drive().setCapacityBytes(scenario.fileSystemBytes());
  }

  public void forbidElections() {
    electionsForbidden = true;
  }

  /** The latest map that any node has. */
  public ClusterMap map() {
    return nodes.stream()
        .filter(Host::isUp)
        .map(host -> host.program().node().topology().map())
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElse(ClusterMap.NONE);
  }

  /** The nodes that believe that they lead a shard, once for each shard. */
  public List<Host<WatchedNode>> shardLeaders() {
    return nodes.stream()
        .flatMap(host ->
            replicasOf(host).stream()
                .filter(replica -> replica.leading() && replica.shard() > 0)
                .map(_ -> host))
        .toList();
  }

  public static List<NodeStats.Replica> replicasOf(Host<WatchedNode> host) {
    return host.isUp() ? host.program().node().stats(false).replicas() : List.of();
  }

  public static boolean isWell(Host<WatchedNode> host) {
    return host.isUp()
        && host.program().node().ready()
        && replicasOf(host).stream().allMatch(replica -> replica.trouble().isEmpty());
  }

  /** Every node is well, owes no payload and has the latest map, in which nothing is under way. */
  public boolean isSettled() {
    ClusterMap map = map();
    return !map.shards().isEmpty()
        && map.forming().isEmpty()
        && map.controlNodes().size() >= 3
        && map.controlLeaving().isEmpty()
        && map.shards().stream().allMatch(shard -> shard.leaving().isEmpty())
        && map.members().size() == nodes.size()
        && map.members().stream().noneMatch(ClusterMap.Member::down)
        && nodes.stream().allMatch(Cluster::isWell)
        && nodes.stream()
            .flatMap(host -> replicasOf(host).stream())
            .allMatch(replica -> replica.copiesOwed() == 0)
        && nodes.stream()
            .allMatch(host -> host.program().node().topology().map().version() == map.version());
  }

  /** No spill file is left, and the indexes hold little more than a row for each shard. */
  public boolean holdsNoJobs() {
    return nodes.stream()
        .allMatch(host ->
            host.drive().list("spill").isEmpty()
                && host.drive().list(SetAside.ALL).isEmpty()
                && host.drive().index().rowCount() <= replicasOf(host).size());
  }

  /** The state of every node, for a failure's message. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (Host<WatchedNode> host : nodes) {
      text.append("\n  n").append(host.id()).append(isWell(host) ? " is well" : " is unwell");
      text.append(", with ")
          .append(host.drive().index().rowCount())
          .append(" index rows and spill files ")
          .append(host.drive().list("spill"))
          .append(", ")
          .append(host.drive().list("wal").size())
          .append(" log files and ")
          .append(host.drive().usableBytes())
          .append(" bytes free");
      if (host.isUp()) {
        NodeStats stats = host.program().node().stats(true);
        Stream.of(
                stats.replicas().stream(),
                stats.logTypes().stream().filter(type -> type.unfinished() > 0),
                stats.dispatchTypes().stream()
                    .filter(type ->
                        type.buffered() + type.running() > 0
                            || type.cause() != NodeStats.Cause.NONE))
            .flatMap(lines -> lines.map(Describe::value))
            .forEach(line -> text.append("\n    ").append(line));
      }
    }
    return text.append("\n  ").append(map().shards()).append(map().forming()).toString();
  }

  /** A full disk may keep an empty node from starting, but never one that has started before. */
  private boolean mayStop(Host<WatchedNode> host, RuntimeException failure) {
    return failure instanceof CannotServeException
        ? leaving.contains(host.id())
        : failure.getCause() instanceof DiskFullException
            && host.drive().index().rowCount() == 0
            && host.drive().list("wal").isEmpty()
            && host.drive().list("damaged").isEmpty();
  }

  /** A node that has no room to copy a damaged log sets its replicas aside. */
  public void flippedBitsOfLog(int node) {
    flippedLogs.add(node);
  }

  private void stopped(Host<WatchedNode> host, Throwable reason) {
    world.trace("n" + host.id() + " stopped: " + reason);
    lastStops.put(host.id(), reason);
    if (reason instanceof CannotServeException) {
      world.count("node left the cluster");
      nodes.remove(host);
      return;
    }
    DamagedIndexException damage = DamagedIndexException.behind(reason);
    if (damage != null) {
      boolean forFlippedLog =
          String.valueOf(damage.getMessage()).startsWith("the write-ahead log is damaged")
              && flippedLogs.contains(host.id());
      Check.POWER_CUT_DAMAGES_NOTHING.require(
          host.drive().index().isDamaged() || forFlippedLog || !damage.diverged().isEmpty(),
          () -> "n" + host.id() + " stopped: " + reason);
      host.drive().setAside(damage, scenario.quotaBytes());
      flippedLogs.remove(host.id());
    }
    world.afterMillis(world.random().nextLong(10, 1_000), () -> restart(host));
  }

  private boolean watch(int from, int to, Message message) {
    audits.relays().sent(from, to, message);
    if (message instanceof ConsensusMessage consensus) {
      consensus.messages().forEach(raftMessage -> checkRaftMessage(from, raftMessage));
    }
    return true;
  }

  private long termOf(int node, int shard) {
    Host<WatchedNode> host = nodes.stream().filter(any -> any.id() == node).findAny().orElseThrow();
    return replicasOf(host).stream()
        .filter(replica -> replica.shard() == shard)
        .mapToLong(NodeStats.Replica::term)
        .findAny()
        .orElse(0);
  }

  private void checkNode(Node node) {
    NodeStats stats = node.stats(false);

    Drive drive = Objects.requireNonNull(world.host(stats.id())).drive();
    Check.DISK_WITHIN_QUOTA.require(
        drive.peakBytes() <= scenario.quotaBytes(),
        () -> "n" + stats.id() + " used " + drive.peakBytes() + " bytes; now " + drive.fileSizes());
  }

  private void checkRaftMessage(int from, RaftMessage raftMessage) {
    if (raftMessage instanceof RaftMessage.Append || raftMessage instanceof RaftMessage.Heartbeat) {
      Reign reign = new Reign(raftMessage.group(), raftMessage.term());
      Integer earlier = leaders.putIfAbsent(reign, from);
      Check.ONE_LEADER_A_TERM.require(
          earlier == null || earlier == from,
          () -> "n" + earlier + " and n" + from + " both led " + reign);
    }
    // A handover has no pre-vote, so one means that a leader was taken for lost.
    Check.NO_NEEDLESS_ELECTION.require(
        !(electionsForbidden
            && raftMessage instanceof RaftMessage.VoteRequest request
            && request.preVote()),
        () -> "n" + from + " sends " + raftMessage);
  }
}
