package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the client knows of the cluster: its map, and its nodes as peers. */
final class Cluster {
  private static final int QUEUES_CACHED_MAX = 16_384;
  private static final long SEED_PATIENCE_MILLIS = 100;
  private static final int SEED_PATIENCE_DOUBLINGS_MAX = 3;
  private static final int RANKINGS_MAX = 4_096;

  /** Where all are cut off, workers must not connect to the whole cluster. */
  private static final int DISPATCHERS_ASKED_MAX = 5;

  private record Place(String queue, int seat, long side) {}

  final Scheduler scheduler;
  final RandomGenerator random;
  final Leaders leaders;
  final CircleProxies proxies;
  final Helpers helpers;
  final ChannelPool channels = new ChannelPool();
  private final Dialer dialer;
  private final Consumer<Reply> unclaimed;
  private final Set<String> workedQueues = new HashSet<>();
  private final Sources sources = new Sources();
  private final List<Peer> seeds = new ArrayList<>();
  private final Map<Integer, Peer> peers = new LinkedHashMap<>();
  private final Map<Place, List<Integer>> rankings = new HashMap<>();
  private final Map<String, List<Integer>> queuePeers = new HashMap<>();
  private final Scheduler.Alarm nextSeed;
  private Topology topology = new Topology(ClusterMap.NONE);
  private long requestCount;
  private int turn;
  private int seeks;
  private @Nullable Long mapView;
  private int unansweredSeeks;
  private boolean changed;
  private boolean hasFirstUse;
  private boolean closed;

  Cluster(
      Scheduler scheduler,
      RandomGenerator random,
      Dialer dialer,
      List<String> addresses,
      Consumer<Reply> unclaimed) {
    this.scheduler = scheduler;
    this.random = random;
    this.dialer = dialer;
    this.unclaimed = unclaimed;
    nextSeed = scheduler.alarm(this::changed);
    turn = random.nextInt(1 << 20);
    // A dispatcher knows a subscription by its number alone once the connection has gone.
    requestCount = random.nextLong(1L << 47);
    proxies = new CircleProxies(this, turn);
    helpers = new Helpers(this, turn);
    leaders = new Leaders(this, proxies);
    addresses.forEach(address -> seeds.add(new Peer(0, address, this)));
  }

  Topology topology() {
    return topology;
  }

  boolean hasMap() {
    return topology.map().version() > 0;
  }

  /** Null if the map has no such member. */
  @Nullable Peer peer(int node) {
    Peer peer = peers.get(node);
    ClusterMap.Member member = peer == null ? topology.member(node) : null;
    if (member != null) {
      peer = new Peer(node, member.address(), this);
      peers.put(node, peer);
    }
    return peer;
  }

  /** The members that it has had to do with. */
  Collection<Peer> peers() {
    return peers.values();
  }

  /** A node that is up as far as is known, by preference one that is in use already. */
  @Nullable Peer anyPeer() {
    for (Peer peer : peers.values()) {
      if (peer.health() == Peer.Health.UP) {
        return peer;
      }
    }
    return anotherPeer();
  }

  /** The next node in turn that is up as far as is known. The seeds are the last resort. */
  @Nullable Peer anotherPeer() {
    turn++;
    List<ClusterMap.Member> members = topology.map().members();
    for (int i = 0; i < members.size(); i++) {
      Peer peer = peer(members.get(Math.floorMod(turn + i, members.size())).id());
      if (peer != null && peer.isUsable()) {
        return peer;
      }
    }
    for (int i = 0; i < seeds.size(); i++) {
      Peer seed = seeds.get(Math.floorMod(turn + i, seeds.size()));
      if (seed.isUsable()) {
        return seed;
      }
    }
    return null;
  }

  /** Asks some node for a later map. A change is announced soon, whether or not one comes. */
  void seekMap() {
    if (!nextSeed.isSet()) {
      nextSeed.ringWithin(
          SEED_PATIENCE_MILLIS << Math.min(unansweredSeeks++ / 2, SEED_PATIENCE_DOUBLINGS_MAX));
      Peer peer = helpers.pick(null, seeks++ & Integer.MAX_VALUE);
      peer = peer == null ? anotherPeer() : peer;
      if (peer != null) {
        peer.probe();
      }
    }
  }

  /** The hash by which a worker or a poll is seated. */
  long drawLot() {
    return random.nextLong() >>> 1;
  }

  /** The queue's dispatchers in the order in which a worker with this lot is to try them. */
  List<Integer> dispatchersOf(String queue, long lot) {
    if (rankings.size() > RANKINGS_MAX) {
      rankings.clear();
    }
    return rankings.computeIfAbsent(
        new Place(queue, topology.seatingOf(queue).indexOf(lot), lot & 1),
        any -> topology.withLastResorts(topology.dispatchersOfWorker(queue, lot)));
  }

  /** A gateway may be asked for any number of queues. */
  List<Integer> peersOf(String queue) {
    if (queuePeers.size() >= QUEUES_CACHED_MAX) {
      queuePeers.clear();
    }
    return queuePeers.computeIfAbsent(queue, topology::peersOf);
  }

  /**
   * Where to ask for jobs: the first two of {@link #dispatchersOf} that are up, so that a failover
   * needs nothing of the asker. All of a wide queue's dispatchers have jobs, so there it is one.
   * One that is cut off does not count, but is still asked, so that its return is heard of.
   *
   * @param referral a dispatcher to which another has sent the asker, or 0
   */
  List<Peer> liveDispatchersOf(String queue, long lot, int referral) {
    Peer referred = peer(referral);
    if (referred != null && referred.isUsable() && !referred.isCutOff()) {
      return List.of(referred);
    }
    int wanted = topology.widthOf(queue) > 1 ? 1 : 2;
    List<Peer> live = new ArrayList<>(2);
    for (int node : dispatchersOf(queue, lot)) {
      Peer peer = peer(node);
      if (peer != null && peer.isUsable()) {
        live.add(peer);
        wanted += peer.isCutOff() ? 1 : 0;
        if (live.size() == Math.min(wanted, DISPATCHERS_ASKED_MAX)) {
          break;
        }
      }
    }
    if (live.isEmpty()) {
      seekMap();
    }
    return live;
  }

  ControlRequest.FetchMap mapRequest(long requestId, long waitMillis) {
    return new ControlRequest.FetchMap(requestId, topology.map().version(), waitMillis, mapView);
  }

  /** Once the token's rights have changed, only a map from scratch has what they now cover. */
  private Topology topologyAfter(ControlReply.MapUpdate update) {
    if (Objects.equals(update.view(), mapView)) {
      return update.applyTo(topology);
    }
    Topology anew = update.applyTo(new Topology(ClusterMap.NONE));
    if (anew.map().version() < topology.map().version()) {
      return topology;
    }
    mapView = update.view();
    return anew;
  }

  void learn(Reply reply) {
    if (!(reply instanceof ControlReply.MapUpdate update)) {
      return;
    }
    unansweredSeeks = 0;
    Topology next = topologyAfter(update);
    if (!next.equals(topology)) {
      topology =
          next.finishedSplits().isEmpty()
              ? Topologies.shared(next.map()).with(next.formatWait())
              : next;
      rankings.clear();
      queuePeers.clear();
      proxies.mapChanged();
      for (Peer peer : List.copyOf(peers.values())) {
        ClusterMap.Member member = topology.member(peer.id);
        if (member == null || !member.address().equals(peer.address)) {
          peers.remove(peer.id);
          peer.close();
        }
      }
      changed();
    }
    Peer sender = peers.get(update.node());
    if (sender != null) {
      sender.setCutOff(update.cutOff() != null);
    }
    leaders.learn(update.node(), update.leaders());
    seeds.forEach(Peer::closeIdleChannels);
    // Or an old denial would end the client at its next outage.
    seeds.forEach(Peer::forgetDenial);
  }

  /** Why nothing can be reached, if every seed has failed and no map leads elsewhere. */
  @Nullable Failure seedFailure() {
    if (hasMap()) {
      if (isShutOutAs(Failure.UNAUTHORIZED)) {
        return new Failure(
            Failure.UNAUTHORIZED, "the token is no longer valid" + problems(), false);
      }
      return isShutOutAs(Failure.WRONG_CLUSTER)
          ? new Failure(
              Failure.WRONG_CLUSTER,
              "another cluster has these addresses; start a new client" + problems(),
              false)
          : null;
    }
    if (seeds.stream().anyMatch(seed -> seed.health() != Peer.Health.DOWN)) {
      return null;
    }
    boolean allDeny = seeds.stream().allMatch(seed -> seed.denial() != null);
    String code = allDeny ? Objects.requireNonNull(seeds.get(0).denial()) : Failure.UNAVAILABLE;
    return new Failure(code, "cannot connect" + problems(), false);
  }

  /** One node's word is not enough: its address may be reused, or its token file out of date. */
  private boolean isShutOutAs(String code) {
    long denials = seeds.stream().filter(seed -> code.equals(seed.denial())).count();
    return 2 * denials > seeds.size()
        && peers.values().stream().noneMatch(peer -> peer.health() == Peer.Health.UP);
  }

  /** What is known to be wrong, to end an error message with. */
  String problems() {
    String known =
        (hasMap() ? peers.values() : seeds)
            .stream()
                .map(Peer::problem)
                .filter(problem -> !problem.isEmpty())
                .limit(5)
                .collect(Collectors.joining("; "));
    if (known.isEmpty()) {
      return topology.map().shards().isEmpty()
          ? " (the cluster has not been founded yet, or else its nodes' logs say why it has no map)"
          : "";
    }
    return " (" + known + ")";
  }

  long nextRequestId() {
    return ++requestCount;
  }

  Link dial(Peer peer, Dialer.Listener listener) {
    return dialer.dial(peer.address, topology.map().clusterId(), peer.id, listener);
  }

  void unclaimed(Reply reply) {
    unclaimed.accept(reply);
  }

  Sources sources() {
    return sources;
  }

  void noteWorkerOf(String queue) {
    if (!worksOnSeveralQueues() && workedQueues.add(queue)) {
      changed();
    }
  }

  boolean worksOnSeveralQueues() {
    return workedQueues.size() > 1;
  }

  void changed() {
    changed = true;
  }

  boolean takeChange() {
    boolean was = changed;
    changed = false;
    return was;
  }

  /** A part has come into use. */
  void noteFirstUse() {
    hasFirstUse = true;
  }

  boolean takeFirstUse() {
    boolean had = hasFirstUse;
    hasFirstUse = false;
    return had;
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    seeds.forEach(Peer::close);
    List.copyOf(peers.values()).forEach(Peer::close);
  }
}
