package io.tidewater.dispatch;

import io.tidewater.dispatch.state.Nanos;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.DispatchMessage;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullUnmarked;

/**
 * Real dispatchers among fake shards and workers, in simulated time. It is much leaner than a whole
 * simulated cluster, so that ten million jobs take well under a minute.
 */
@NullUnmarked
final class Rig implements Clock {
  static final String QUEUE = "default";
  static final long HOP = 200_000;
  static final long WALL_START_MILLIS = 1_800_000_000_000L;

  /** Shards answer to node numbers from here up. */
  static final int SHARD_NODES = 1_000;

  private record Event(long at, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
    }
  }

  final SplittableRandom random;
  final long memoryBytes;
  final List<Node> nodes = new ArrayList<>();
  final List<FakeShard> shards = new ArrayList<>();
  Topology topology;
  long now;

  /** Whether messages get from one dispatcher to another. */
  BiPredicate<Integer, Integer> carries = (_, _) -> true;

  /** Sees each of those, and who sends it. */
  BiConsumer<Integer, DispatchMessage> onPeerMessage = (_, _) -> {};

  /** An HTTP worker waits for the answer to its report before it polls again. */
  long pollGapNanos = 4 * Nanos.MILLI;

  /** A busy node hears of events in batches, so far apart. */
  long beatNanos;

  /** How long the shards take to count their leases for the issuer. */
  long countNanos = 2 * Nanos.MILLI;

  /** On each of a shard's two readers. */
  long readNanosPerJob = 10_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<TypeName, Policy> policies = new LinkedHashMap<>();
  private final IssuerHost issuer = new IssuerHost(this);
  private Definitions definitions = Definitions.NONE;
  private int width;
  private int drained;
  private long eventsMade;

  Rig(long seed, long memoryBytes, int width, int shardCount) {
    this(seed, memoryBytes, width, width, shardCount);
  }

  Rig(long seed, long memoryBytes, int nodeCount, int width, int shardCount) {
    this.random = new SplittableRandom(seed);
    this.memoryBytes = memoryBytes;
    this.width = width;
    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new Node(id));
    }
    publishTopology();
    for (int id = 1; id <= shardCount; id++) {
      shards.add(new FakeShard(this, id, nodeFor(id)));
    }
  }

  @Override
  public long wallMillis() {
    return WALL_START_MILLIS + now / Nanos.MILLI;
  }

  @Override
  public long monotonicNanos() {
    return now;
  }

  Node node(int id) {
    return nodes.get(id - 1);
  }

  Node nodeFor(int spread) {
    return node(dispatchersOf(spread).getFirst());
  }

  /** Numbers are dealt out to the seats in turn. */
  List<Integer> dispatchersOf(int spread) {
    return topology.dispatchersOf(QUEUE, Math.floorMod(spread, width) * (Long.MAX_VALUE / width));
  }

  /** Shards that now belong elsewhere recall their jobs, and feed their new dispatchers. */
  void setWidth(int newWidth) {
    width = newWidth;
    publishTopology();
    List.copyOf(shards).forEach(FakeShard::followMap);
  }

  /** The node is no longer a dispatcher. */
  void drain(int node) {
    drained = node;
    setWidth(width);
  }

  void setLimit(String name, Limit limit) {
    definitions = new Definitions(Map.of(name, limit), Map.of());
    publishTopology();
  }

  void setPolicy(String type, Policy policy) {
    policies.put(new TypeName(QUEUE, type), policy);
    publishTopology();
  }

  void after(long nanos, Runnable action) {
    events.add(new Event(now + nanos, eventsMade++, action));
  }

  void every(long nanos, Runnable action) {
    after(
        nanos,
        () -> {
          action.run();
          every(nanos, action);
        });
  }

  void runMillis(long millis) {
    long end = now + millis * Nanos.MILLI;
    while (!events.isEmpty() && events.peek().at() <= end) {
      Event event = events.remove();
      now = event.at();
      event.action().run();
    }
    now = end;
  }

  private void publishTopology() {
    List<ClusterMap.Member> members =
        nodes.stream()
            .map(node -> new ClusterMap.Member(node.id, "", "", "", false, node.id != drained))
            .toList();
    ClusterMap map =
        new ClusterMap(
            1,
            eventsMade,
            ClusterMap.FORMAT_MAX,
            3,
            members,
            List.of(),
            List.of(IssuerHost.SHARD),
            new LinkedHashMap<>(policies),
            Map.of(QUEUE, width),
            List.of(),
            List.of(),
            List.of(),
            0,
            List.of(),
            definitions,
            null,
            null,
            null,
            null,
            null);
    topology = new Topology(Records.with(ClusterMap.class, map, "seatings", seatingsOf(map)));
    nodes.forEach(node -> node.handle(dispatcher -> dispatcher.topologyChanged(topology)));
  }

  private Map<String, Seating> seatingsOf(ClusterMap map) {
    List<Integer> ranked = new Topology(map).rankingOf(QUEUE);
    List<Seating.Seat> seats =
        IntStream.range(0, width)
            .mapToObj(seat ->
                new Seating.Seat(
                    seat * (Long.MAX_VALUE / width),
                    ranked.get(seat % ranked.size()),
                    ranked.get((width < ranked.size() ? width : seat + 1) % ranked.size())))
            .toList();
    return width == 1 ? Map.of() : Map.of(QUEUE, new Seating(seats, 4));
  }

  /** A dispatcher in its node's loop: a batch of events, then a flush. */
  final class Node implements Network {
    final int id;
    final Dispatcher dispatcher;
    long peakBytes;
    private final List<Consumer<Dispatcher>> inbox = new ArrayList<>();
    private long pausedUntil;
    private long recountAt;

    Node(int id) {
      this.id = id;
      var platform = new Platform(id, Rig.this, random.split(), this, null, null, null);
      dispatcher = new Dispatcher(platform, memoryBytes);
      every(
          Dispatcher.TICK_MILLIS * Nanos.MILLI,
          () -> {
            if (now > pausedUntil) {
              handle(Dispatcher::tick);
            }
          });
    }

    void pauseMillis(long millis) {
      pausedUntil = now + millis * Nanos.MILLI;
    }

    void handle(Consumer<Dispatcher> event) {
      if (inbox.isEmpty()) {
        after(beatNanos == 0 ? HOP : beatNanos - now % beatNanos, this::runBatch);
      }
      inbox.add(event);
    }

    @Override
    public void send(int to, Message message) {
      if (message instanceof DispatchMessage between) {
        onPeerMessage.accept(id, between);
        if (carries.test(id, to)) {
          after(HOP, () -> node(to).handle(other -> other.receive(id, between)));
        }
      } else if (message instanceof LimitMessage.PermitsWanted wanted) {
        after(HOP, () -> issuer.receive(id, wanted));
      } else if (message instanceof RelayMessage.Inquiry inquiry) {
        // It goes to the replicas in the map, which lists only the issuer's shard.
        after(HOP, () -> shards.get(inquiry.shard() - 1).receive(inquiry));
      } else {
        FakeShard shard = shards.get(to - SHARD_NODES - 1);
        after(HOP, () -> shard.receive((RelayMessage.ToRelay) message));
      }
    }

    @Override
    public boolean isBroken(int node) {
      return false;
    }

    private void runBatch() {
      if (now < pausedUntil) {
        after(pausedUntil - now, this::runBatch);
        return;
      }
      for (int i = 0; i < inbox.size(); i++) {
        inbox.get(i).accept(dispatcher);
        peakBytes = Math.max(peakBytes, dispatcher.usedBytes());
      }
      inbox.clear();
      dispatcher.flush();
      if (now >= recountAt) {
        recountAt = now + 250 * Nanos.MILLI;
        dispatcher.checkAccounts();
      }
      peakBytes = Math.max(peakBytes, dispatcher.usedBytes());
    }
  }
}
