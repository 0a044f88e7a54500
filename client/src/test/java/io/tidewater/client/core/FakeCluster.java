package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes on fake links and a fake clock. They answer map fetches and give bounds by
 * themselves, and keep every other message for the test to answer.
 */
final class FakeCluster implements Dialer, Clock {
  static final String QUEUE = "default";

  /** A message that a node has read. */
  record Arrival<M extends Message>(int node, M message, FakeLink link) {
    void answer(Reply reply) {
      link.toClient.add(reply);
    }
  }

  final class FakeLink implements Link {
    private int node;
    private final Listener listener;
    private final ArrayDeque<Message> toNode = new ArrayDeque<>();
    private final ArrayDeque<Message> toClient = new ArrayDeque<>();
    private boolean opened;
    private boolean broken;
    private boolean proxied;

    FakeLink(int node, Listener listener) {
      this.node = node;
      this.listener = listener;
    }

    @Override
    public void send(Message message) {
      toNode.add(message);
    }

    @Override
    public void send(Message message, Runnable gone) {
      send(message);
      gone.run();
    }

    @Override
    public void close() {
      links.remove(this);
    }

    boolean isProxied() {
      return proxied;
    }

    void beat() {
      listener.beat();
    }

    void breakOff() {
      broken = true;
    }
  }

  final ClientCore core;
  final List<FakeLink> links = new ArrayList<>();
  final Set<Integer> dead = new HashSet<>();
  final Set<Integer> paused = new HashSet<>();

  /** Nodes that answer their peers, but not this client. */
  final Set<Integer> busy = new HashSet<>();

  /** For nodes that do not have the latest map. */
  final Map<Integer, ClusterMap> staleMaps = new TreeMap<>();

  final Map<Integer, Integer> leaders = new TreeMap<>();
  @Nullable String denial;

  /** Each shard's bound is later than this by its number. */
  long boundMillis = 1_000;

  /** Whether nodes turn new connections away. */
  boolean full;

  int turnedAway;
  boolean stamps = true;
  double clockRate = 1;
  int probes;
  int checks;
  int dials;
  private final List<Arrival<?>> arrivals = new ArrayList<>();
  private ClusterMap map = ClusterMap.NONE;
  private int nodes = 3;
  private long nowMillis = -5_000;

  /** For maps that are published from now on. */
  Map<TypeName, Policy> policies = Map.of();

  /** One shard, led by node 1. */
  FakeCluster() {
    publish(1, Map.of());
    core =
        new ClientCore(this, new SplittableRandom(1), this, List.of("n:1", "n:2", "n:3"), 10_000);
  }

  void grow(int nodeCount) {
    nodes = nodeCount;
  }

  /** A later map with equal shards, of which shard n is led by node n. */
  void publish(int shardCount, Map<String, Integer> widths) {
    List<ClusterMap.Shard> shards = new ArrayList<>();
    long step = Long.MAX_VALUE / shardCount;
    for (int i = 0; i < shardCount; i++) {
      long last = i == shardCount - 1 ? Long.MAX_VALUE : (i + 1) * step - 1;
      List<Integer> replicas = IntStream.range(i, i + 3).mapToObj(n -> n % nodes + 1).toList();
      shards.add(new ClusterMap.Shard(i + 1, i * step, last, replicas, replicas.get(0)));
      leaders.put(i + 1, replicas.get(0));
    }
    List<ClusterMap.Member> members =
        IntStream.rangeClosed(1, nodes)
            .mapToObj(id -> new ClusterMap.Member(id, "n:" + id, "", "", true, true))
            .toList();
    map =
        new ClusterMap(
            9,
            map.version() + 1,
            ClusterMap.FORMAT_MAX,
            3,
            members,
            List.of(1),
            shards,
            policies,
            widths,
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of(),
            null,
            null,
            null,
            null,
            null,
            null);
    Map<String, Seating> seatings = new HashMap<>();
    widths.forEach((queue, width) -> seatings.put(queue, seatingOf(queue, width)));
    seat(seatings);
  }

  /** Changes the latest map. */
  void seat(Map<String, Seating> seatings) {
    map = Records.with(ClusterMap.class, map, "seatings", seatings);
  }

  private Seating seatingOf(String queue, int width) {
    List<Integer> ranked = topology().rankingOf(queue);
    return new Seating(
        IntStream.range(0, width)
            .mapToObj(seat ->
                new Seating.Seat(
                    seat * (Long.MAX_VALUE / width),
                    ranked.get(seat % nodes),
                    ranked.get((width < nodes ? width : seat + 1) % nodes)))
            .toList(),
        4);
  }

  /** The nodes' clock, which has another origin than the client's. */
  @Nullable Long stamp() {
    return stamps ? 777_000 + Math.round(nowMillis * clockRate) : null;
  }

  /** Time passes, and the client does not run. */
  void pauseClient(long millis) {
    nowMillis += millis;
  }

  Topology topology() {
    return new Topology(map);
  }

  /** The default queue's first dispatcher (0), its standby (1) or the third (2). */
  int dispatcher(int rank) {
    return topology().rankingOf(QUEUE).get(rank);
  }

  /** Runs the client and the links, a millisecond at a time. */
  void run(long millis) {
    for (long i = 0; i < millis; i++) {
      nowMillis++;
      core.tick();
      List.copyOf(links).forEach(this::carry);
      core.flush();
    }
  }

  /** Takes the messages of a type that nodes have read since the last call. */
  <M extends Message> List<Arrival<M>> take(Class<M> type) {
    List<Arrival<M>> taken =
        arrivals.stream()
            .filter(arrival -> type.isInstance(arrival.message))
            .map(arrival -> new Arrival<>(arrival.node, type.cast(arrival.message), arrival.link))
            .toList();
    arrivals.removeIf(arrival -> type.isInstance(arrival.message));
    return taken;
  }

  /** Runs for a while, in which exactly one message of the type must arrive. */
  <M extends Message> Arrival<M> expect(Class<M> type, long withinMillis) {
    for (int i = 0;
        i < withinMillis && arrivals.stream().noneMatch(a -> type.isInstance(a.message));
        i++) {
      run(1);
    }
    List<Arrival<M>> taken = take(type);
    assertThat(taken).as(type.getSimpleName()).hasSize(1);
    return taken.get(0);
  }

  static Delivery expiringDelivery(int dispatcher, long withinMillis) {
    Delivery plain = delivery(dispatcher, 1);
    return new Delivery(
        plain.lease(),
        plain.job(),
        plain.leaseMillis(),
        plain.maxRunMillis(),
        null,
        true,
        withinMillis,
        null);
  }

  static Delivery delivery(int dispatcher, long number) {
    Job job = new Job("job-" + number, QUEUE, "t", 0, 0, Map.of(), new byte[0]);
    LeaseToken lease = new LeaseToken(new JobKey(number, number), 1, dispatcher, number);
    return new Delivery(lease, job, 3_000, 10_000);
  }

  @Override
  public Link dial(String address, long clusterId, int node, Listener listener) {
    FakeLink link = new FakeLink(Integer.parseInt(address.substring(2)), listener);
    links.add(link);
    dials++;
    return link;
  }

  @Override
  public long wallMillis() {
    return nowMillis;
  }

  @Override
  public long monotonicNanos() {
    return nowMillis * 1_000_000;
  }

  private void carry(FakeLink link) {
    if (denial != null) {
      links.remove(link);
      link.listener.denied(denial, "no such token");
    } else if (full && !link.opened) {
      turnedAway++;
      links.remove(link);
      link.listener.turnedAway("too many connections");
    } else if (link.broken || dead.contains(link.node)) {
      links.remove(link);
      link.listener.closed("connection refused");
    } else if (!paused.contains(link.node) && !busy.contains(link.node)) {
      if (!link.opened) {
        link.opened = true;
        link.listener.opened();
      }
      if (link.toNode.peek() instanceof Routing.Proxy proxy) {
        link.toNode.remove();
        link.node = proxy.node();
        link.proxied = true;
        return;
      }
      while (!link.toNode.isEmpty()) {
        read(link, link.toNode.remove());
      }
      while (!link.toClient.isEmpty()) {
        link.listener.received(link.toClient.remove());
      }
    }
  }

  private void read(FakeLink link, Message message) {
    if (message instanceof Routing.CheckNode check) {
      checks++;
      boolean failed = dead.contains(check.node()) || paused.contains(check.node());
      link.toClient.add(new Routing.NodeChecked(check.requestId(), !failed));
    } else if (message instanceof ShardRequest.GetBound get) {
      link.toClient.add(new ShardReply.Bound(get.requestId(), boundMillis + get.shard()));
    } else if (message instanceof ControlRequest.AnnounceWorker worker) {
      read(link, new ControlRequest.FetchMap(worker.requestId(), 0, 0));
    } else if (!(message instanceof ControlRequest.FetchMap fetch)) {
      arrivals.add(new Arrival<>(link.node, message, link));
    } else if (fetch.waitMillis() == 0) {
      probes++;
      link.toClient.add(
          new ControlReply.MapUpdate(
              fetch.requestId(),
              link.node,
              staleMaps.getOrDefault(link.node, map),
              List.of(),
              new TreeMap<>(leaders),
              null,
              null,
              null,
              stamp(),
              null));
    }
  }
}
