package io.tidewater.server.scenarios.failover;

import io.tidewater.bench.load.Downstreams;
import io.tidewater.bench.load.Hand;
import io.tidewater.bench.load.Time;
import io.tidewater.bench.log.Records;
import io.tidewater.bench.plan.Arrivals;
import io.tidewater.bench.plan.Catalog;
import io.tidewater.bench.plan.Roster;
import io.tidewater.bench.plan.Send;
import io.tidewater.bench.plan.Stamp;
import io.tidewater.bench.plan.Traits;
import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.WorkloadParser;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Failure;
import io.tidewater.client.core.Lease;
import io.tidewater.client.core.Subscription;
import io.tidewater.control.Pacing;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A brownout on whole nodes in three zones, with real clients, in simulated time. Each node has the
 * jobs and workers that one of 27 has at the workload's full size.
 */
final class Incident implements Time {
  static final String QUEUE = "default";
  private static final Path WORKLOADS = Path.of("../../workloads/isolation");
  private static final int NODES_AT_FULL_SIZE = 27;
  private static final int FIRST_CLIENT = 1_000;

  /** The longest that an enqueue took, and that a job of a healthy type waited, in ms. */
  record Worst(long enqueue, long healthyWait) {}

  /**
   * @param dispatcherLoad small enough for the file's queue to get a dispatcher on each node
   * @param jobsFail as often as the file says, or else never
   */
  record Plot(String file, QueueLoad dispatcherLoad, boolean jobsFail) {}

  final World world;
  private final Plot plot;
  final List<Host<SmallNode>> nodes = new ArrayList<>();
  private final List<Host<Client>> clients = new ArrayList<>();
  private final Workload workload;
  private final Hand.Scene scene;
  private final Arrivals arrivals;
  private final Catalog draws;
  private final long originNanos;
  private final Map<String, Stamp> stamps = new HashMap<>();
  private final Map<String, Long> unsavedSince = new HashMap<>();
  private final Map<String, Long> healthyDueAt = new HashMap<>();
  private long longestEnqueue;
  private long longestWait;

  Incident(long seed, int nodeCount) throws IOException {
    this(seed, nodeCount, new Plot("incident.json", new QueueLoad(1_000, 100, 400), false));
  }

  Incident(long seed, int nodeCount, Plot plot) throws IOException {
    this.plot = plot;
    world = new World(seed);
    workload =
        WorkloadParser.parse(
            Files.readAllBytes(WORKLOADS.resolve(plot.file())),
            (double) nodeCount / NODES_AT_FULL_SIZE,
            seed);
    scene =
        new Hand.Scene(
            workload, workload.groupOfType(), Downstreams.unshared(workload), this, new Records());
    arrivals = new Arrivals(workload);
    draws = new Catalog(workload);
    IntStream.rangeClosed(1, nodeCount)
        .forEach(id -> nodes.add(world.addHost(id, this::startNode)));
    LargeCluster.found(world, nodes, SmallNode::node);
    IntStream.range(0, workload.producers()).forEach(_ -> startClient());
    for (Roster.Step step : Roster.of(workload)) {
      startClient().execute(client -> client.work(step));
    }
    world.runFor(3_000);
    originNanos = world.nowNanos();
    sendNext();
  }

  /** From now on the nodes' work takes time. See {@link SmallNode}. */
  void holdNodesToOneCore() {
    nodes.forEach(host -> host.setEventCostMicros(SmallNode.EVENT_MICROS));
  }

  List<? extends Host<?>> workers() {
    return clients.subList(workload.producers(), clients.size());
  }

  /** From the other nodes and from every client. */
  void cutOff(List<Integer> side) {
    List<Integer> others = new ArrayList<>();
    nodes.forEach(node -> others.add(node.id()));
    clients.forEach(client -> others.add(client.id()));
    others.removeAll(side);
    world.network().partition(side, others);
  }

  /** The generator's types are numbered in the order of the file's groups. */
  void setPaused(int type, boolean paused) {
    var change = new PolicyChange(Policy.EMPTY.withPaused(paused), List.of());
    var request = new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "t" + type), change);
    nodes.getFirst().connect(_ -> {}).send(request);
  }

  /** What is still waiting at the end counts too. */
  Worst runFor(long millis) {
    longestEnqueue = 0;
    longestWait = 0;
    world.runFor(millis);
    return new Worst(
        Math.max(longestEnqueue, oldestOf(unsavedSince)) / 1_000_000,
        Math.max(longestWait, oldestOf(healthyDueAt)) / 1_000_000);
  }

  @Override
  public long nanos() {
    return world.nowNanos() - originNanos;
  }

  @Override
  public void at(long nanos, Runnable task) {
    world.afterNanos(Math.max(0, nanos - nanos()), task);
  }

  private long oldestOf(Map<String, Long> since) {
    return since.values().stream().mapToLong(time -> nanos() - time).max().orElse(0);
  }

  /** Those that start once the load has begun are cold. */
  private SmallNode startNode(Platform machine) throws IOException {
    Host<?> host = Objects.requireNonNull(world.host(machine.self()));
    return new SmallNode(host, hostedOn(machine), /* startsCold= */ originNanos > 0);
  }

  private HostedNode hostedOn(Platform machine) throws IOException {
    int id = machine.self();
    Pacing usual = Pacing.DEFAULT;
    var dispatcherOnEachNode =
        new Pacing(
            usual.downMillis(),
            usual.massOutageMillis(),
            usual.calmMillis(),
            usual.shardBytesMax(),
            usual.splits(),
            plot.dispatcherLoad(),
            usual.shardsMin(),
            usual.shardsPerNode(),
            usual.circles());
    return HostedNode.with(
        new NodeSettings(
            id,
            "" + id,
            "",
            "zone" + id % 3,
            true,
            true,
            List.of("1"),
            400 << 20,
            32 << 20,
            32 << 20,
            dispatcherOnEachNode,
            false),
        machine);
  }

  private Host<Client> startClient() {
    clients.add(world.addHost(FIRST_CLIENT + clients.size(), Client::new));
    clients.getLast().start();
    return clients.getLast();
  }

  private void sendNext() {
    Send send = arrivals.next();
    at(
        (long) (send.atSeconds() * 1e9),
        () -> {
          if (send.number() == send.original()) {
            clients.get(send.producer()).execute(client -> client.enqueue(send));
          }
          sendNext();
        });
  }

  private final class Client implements Program, ClientCore.EnqueueListener, Subscription.Listener {
    private final Host<?> host;
    private final ClientCore core;
    private @Nullable Subscription subscription;
    private @Nullable Hand hand;

    Client(Platform platform) {
      host = Objects.requireNonNull(world.host(platform.self()));
      core =
          new ClientCore(
              platform.clock(), platform.random(), this::dial, List.of("1", "2", "3"), 30_000);
    }

    void enqueue(Send send) {
      Traits job = draws.traitsOf(send);
      String id = "job" + send.number();
      stamps.put(
          id, new Stamp(send.number(), send.number(), job.type(), 0, job.handlerTicks(), false));
      unsavedSince.put(id, nanos());
      if (workload.groups().get(send.group()).calls().length == 0) {
        healthyDueAt.put(id, nanos());
      }
      core.enqueue(new NewJob(id, QUEUE, "t" + job.type(), 0, 0, Map.of(), new byte[100]), this);
    }

    void work(Roster.Step step) {
      Workload.Pool pool = workload.pools().get(step.pool());
      hand = new Hand(step.worker(), pool);
      subscription = core.subscribe(new Demand(QUEUE, List.of(), pool.slots(), 10_000), this);
    }

    @Override
    public void saved(String id, EnqueueResult result) {
      long since = Objects.requireNonNull(unsavedSince.remove(id));
      longestEnqueue = Math.max(longestEnqueue, nanos() - since);
    }

    @Override
    public void failed(String id, Failure failure) {
      throw new AssertionError(id, failure);
    }

    @Override
    public void start(Lease lease) {
      String id = lease.delivery().job().id();
      Long dueAt = healthyDueAt.remove(id);
      if (dueAt != null) {
        longestWait = Math.max(longestWait, nanos() - dueAt);
      }
      Objects.requireNonNull(hand)
          .start(
              scene,
              Objects.requireNonNull(stamps.get(id)),
              lease.delivery().lease().attempt(),
              (failed, _) -> host.execute(_ -> finish(lease, failed && plot.jobsFail())));
    }

    private void finish(Lease lease, boolean failed) {
      Outcome.Action action = failed ? Outcome.Action.FAIL : Outcome.Action.COMPLETE;
      Objects.requireNonNull(subscription).finish(lease, action, "", Outcome.BY_POLICY);
    }

    @Override
    public void tick() {
      core.tick();
    }

    @Override
    public void flush() {
      core.flush();
    }

    private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
      Host<?> server = Objects.requireNonNull(world.host(Integer.parseInt(address)));
      return host.dial(server, listener::opened, listener::received, listener::closed);
    }
  }
}
