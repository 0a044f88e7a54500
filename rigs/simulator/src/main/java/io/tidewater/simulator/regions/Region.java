package io.tidewater.simulator.regions;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.control.Pacing;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.load.Client;
import io.tidewater.world.Describe;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** One cluster's nodes, and a machine beside them on which its clients run. */
final class Region {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long RECOVERY_MILLIS_MAX = 60_000;

  private static final Pacing PACING =
      new Pacing(
          3_000,
          6_000,
          500,
          Long.MAX_VALUE,
          true,
          Pacing.DEFAULT.dispatcherLoad(),
          Pacing.DEFAULT.shardsMin(),
          2,
          Pacing.DEFAULT.circles());

  private final World world;
  private final Shape shape;
  private final int base;
  private final long aheadMillis;
  private final List<String> seeds;
  private final List<Host<RegionNode>> nodes = new ArrayList<>();
  private final Host<Client> clients;
  private boolean holdsFormat;

  /** Its hosts have the numbers after {@code base}. */
  Region(World world, Shape shape, int base, int count, long aheadMillis) {
    this(world, shape, base, count, aheadMillis, /* holdsFormat= */ false);
  }

  Region(World world, Shape shape, int base, int count, long aheadMillis, boolean holdsFormat) {
    this.holdsFormat = holdsFormat;
    this.world = world;
    this.shape = shape;
    this.base = base;
    this.aheadMillis = aheadMillis;
    seeds = IntStream.rangeClosed(base + 1, base + count).mapToObj(Cluster::addressOf).toList();
    IntStream.range(0, count).forEach(_ -> addNode());
    clients =
        world.addHost(
            base + 9, machine -> new Client(world, clientHost(), machine, seeds, TIMEOUT_MILLIS));
    clients.start();
  }

  /** A fourth makes the shards split. */
  void addNode() {
    int id = base + nodes.size() + 1;
    Host<RegionNode> host =
        world.addHost(id, machine -> new RegionNode(world, machine, settingsOf(id)));
    host.jumpWallClock(aheadMillis);
    host.onStop(_ -> world.afterMillis(200, () -> restart(host)));
    nodes.add(host);
    host.start();
  }

  private NodeSettings settingsOf(int id) {
    return new NodeSettings(
        id,
        Cluster.addressOf(id),
        "",
        "",
        true,
        true,
        seeds,
        shape.quotaBytes(),
        shape.logMemoryBytes(),
        4 << 20,
        PACING,
        holdsFormat);
  }

  void restartWithoutHold() {
    holdsFormat = false;
    nodes.forEach(Host::powerLoss);
    nodes.forEach(Region::restart);
    awaitReady();
  }

  private Host<Client> clientHost() {
    return clients;
  }

  void found() {
    int copies = nodes.size() == 1 ? 1 : 3;
    nodes.getFirst().connect(_ -> {}).send(new ControlRequest.Init(1, copies, nodes.size()));
    awaitReady();
  }

  void awaitReady() {
    Check.CLUSTER_RECOVERS.require(
        world.runUntil(
            () -> nodes.stream().allMatch(host -> host.isUp() && host.program().node().ready()),
            60_000),
        this::describe);
  }

  List<Host<RegionNode>> nodes() {
    return nodes;
  }

  List<Integer> ids() {
    return nodes.stream().map(Host::id).toList();
  }

  Host<Client> clients() {
    return clients;
  }

  static void restart(Host<RegionNode> host) {
    if (!host.isUp()) {
      host.start();
    }
  }

  /** The latest that any node has. */
  ClusterMap map() {
    return nodes.stream()
        .filter(Host::isUp)
        .map(host -> host.program().node().topology().map())
        .max(Comparator.comparingLong(ClusterMap::version))
        .orElse(ClusterMap.NONE);
  }

  /** Of the nodes that are up, at this very moment. Only their own figures are filled in. */
  ClusterStats stats() {
    List<NodeStats> each =
        nodes.stream().filter(Host::isUp).map(host -> host.program().node().stats(false)).toList();
    return new ClusterStats(each, List.of(), List.of(), 0, 0, List.of(), List.of(), null, null);
  }

  /** Runs the world until the call has ended, well or not. */
  <T> CompletableFuture<T> call(Function<ClientCore, CompletableFuture<T>> call) {
    CompletableFuture<T> result = call.apply(clients.program().core());
    Check.EVERY_CALL_ANSWERED.require(
        world.runUntil(result::isDone, 2 * TIMEOUT_MILLIS), this::describe);
    return result;
  }

  /** See {@link #listenerFor}. */
  String enqueue(NewJob job) {
    var answer = new CompletableFuture<String>();
    clients.program().core().enqueue(job, listenerFor(answer::complete));
    return call(_ -> answer).join();
  }

  /** It passes on the status of the result, or the code of the failure. */
  static ClientCore.EnqueueListener listenerFor(Consumer<String> answer) {
    return new ClientCore.EnqueueListener() {
      @Override
      public void saved(String id, EnqueueResult result) {
        answer.accept(result.status().name());
      }

      @Override
      public void failed(String id, Failure failure) {
        answer.accept(failure.code());
      }
    };
  }

  /** Makes this cluster a standby, by the edits of the command. */
  void follow(Region primary) {
    Policy closed = Mirroring.unchecked(primary.seeds).toPolicy();
    Check.EVERY_CALL_ANSWERED.require(
        change(Mirroring.POLICY, PolicyChange.replacing(Policy.EMPTY, closed)), this::describe);
    advance(Mirroring::starting, Mirroring.Stage.STARTING);
  }

  void promote() {
    advance(now -> now.promoting(/* forces= */ false), Mirroring.Stage.PROMOTING);
  }

  void promoteByForce() {
    advance(now -> now.promoting(/* forces= */ true), Mirroring::mayForce);
  }

  void abandonPromotion() {
    advance(Mirroring::abandoned, now -> now.stage() != Mirroring.Stage.PROMOTING);
  }

  private void advance(UnaryOperator<Mirroring> step, Mirroring.Stage stage) {
    advance(step, now -> now.stage().compareTo(stage) >= 0);
  }

  /** It is enough that the edit is stored. */
  private void advance(UnaryOperator<Mirroring> step, Predicate<Mirroring> isDone) {
    long deadlineMillis = world.nowMillis() + 60_000;
    for (Mirroring now = Mirroring.of(map());
        now == null || !isDone.test(now);
        now = Mirroring.of(map())) {
      Check.EVERY_CALL_ANSWERED.require(world.nowMillis() < deadlineMillis, this::describe);
      if (now != null) {
        change(
            Mirroring.POLICY, PolicyChange.replacing(now.toPolicy(), step.apply(now).toPolicy()));
      }
      world.runFor(10);
    }
  }

  MirrorStatus status() {
    return Objects.requireNonNullElse(
        MirrorStatus.of(stats(), map()),
        new MirrorStatus(MirrorStatus.State.STARTING, List.of(), null, null, false, List.of()));
  }

  /** Repeats the edit until it is confirmed. */
  void set(TypeName name, PolicyChange change) {
    Check.EVERY_CALL_ANSWERED.require(holdsInTime(() -> change(name, change)), this::describe);
  }

  void set(TypeName name, Policy policy) {
    set(name, new PolicyChange(policy, List.of()));
  }

  /** Runs the world until the condition holds, for as long as a recovery may take. */
  boolean holdsInTime(BooleanSupplier condition) {
    long deadlineMillis = world.nowMillis() + RECOVERY_MILLIS_MAX;
    while (!condition.getAsBoolean()) {
      if (world.nowMillis() >= deadlineMillis) {
        return false;
      }
      world.runFor(100);
    }
    return true;
  }

  /** Whether the edit was confirmed. */
  boolean change(TypeName name, PolicyChange change) {
    return !call(core -> core.control(id -> new ControlRequest.ChangePolicy(id, name, change)))
        .isCompletedExceptionally();
  }

  String describe() {
    StringBuilder text = new StringBuilder();
    for (NodeStats node : stats().nodes()) {
      node.replicas()
          .forEach(each ->
              text.append("\n  n").append(node.id()).append(' ').append(Describe.value(each)));
    }
    return text.append("\n  ")
        .append(map().shards())
        .append(map().forming())
        .append(map().policies().get(Mirroring.POLICY))
        .toString();
  }
}
