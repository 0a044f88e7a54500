package io.tidewater.simulator.scripts;

import io.tidewater.client.core.ClientCore;
import io.tidewater.control.Pacing;
import io.tidewater.log.salvage.DivergedException;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.simulator.load.Client;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A cluster that starts with a node for each copy, a client, and what can befall them. */
final class Nodes {

  private static final long LOOK_MILLIS = 20;
  private static final long QUOTA_BYTES = 3 << 20;

  private final World world;
  private final int firstId;
  private final int copies;

  private final List<String> seeds;
  private final List<Host<HostedNode>> hosts = new ArrayList<>();
  private final Host<Client> client;
  private long readDelayMillis;

  /** Its hosts take up to ten IDs from the first. */
  Nodes(World world, int firstId, int copies) {

    this.copies = copies;
    this.world = world;
    this.firstId = firstId;
    seeds = IntStream.range(firstId, firstId + copies).mapToObj(Cluster::addressOf).toList();
    seeds.forEach(_ -> add());
    client =
        world.addHost(
            firstId + 9,
            platform ->
                new Client(world, client(), platform, seeds, ClientCore.TIMEOUT_MILLIS_MAX));
    client.start();
  }

  Nodes successor() {
    return new Nodes(world, firstId + 10, copies);
  }

  <T> CompletableFuture<T> call(Function<ClientCore, CompletableFuture<T>> call) {
    return onClient(life -> call.apply(life.core()));
  }

  <T> CompletableFuture<T> onClient(Function<Client, CompletableFuture<T>> call) {
    CompletableFuture<Client> turn = new CompletableFuture<>();
    world.afterNanos(0, () -> client.execute(turn::complete));
    return turn.thenCompose(call);
  }

  CompletableFuture<?> found() {
    return call(core -> core.control(id -> new ControlRequest.Init(id, copies, copies)))
        .thenCompose(_ -> until(this::isSettled));
  }

  void delayReads(long millis) {
    readDelayMillis = millis;
    hosts.forEach(host -> host.drive().setReadDelayMillis(millis));
  }

  /** A test of whether every node has made a spill file since now. */
  BooleanSupplier watchSpills() {
    List<List<String>> before = hosts.stream().map(host -> host.drive().list("spill")).toList();
    return () ->
        IntStream.range(0, before.size())
            .noneMatch(i ->
                holdsReplica(hosts.get(i))
                    && before.get(i).containsAll(hosts.get(i).drive().list("spill")));
  }

  CompletableFuture<?> restartEach() {
    CompletableFuture<?> done = until(() -> true);
    for (Host<HostedNode> host : hosts) {
      done =
          done.thenRun(() -> host.execute(life -> life.node().beginStop()))
              .thenCompose(_ -> until(() -> nodeOf(host).mayStop()))
              .thenRun(host::crash)
              .thenCompose(_ -> startAfter(world.random().nextLong(200)));
    }
    return done;
  }

  CompletableFuture<?> killOne() {
    anyHost().crash();
    return startAfter(world.random().nextLong(2_500));
  }

  CompletableFuture<?> cutPower() {
    hosts.forEach(Host::powerLoss);
    return startAfter(world.random().nextLong(500));
  }

  /** They can still be read, as when one block has failed its checksum. */
  CompletableFuture<?> loseIndexes() {
    // The old replica of a shard that has just moved would bring back jobs that have ended since.
    if (hasLeftoverReplica()) {
      return until(() -> !hasLeftoverReplica()).thenCompose(_ -> loseIndexes());
    }
    List<ClusterMap.Shard> shards = map().shards();
    for (Host<HostedNode> host : hosts) {
      host.crash();
      host.drive().setAside(new DamagedIndexException("a block failed its checksum"), QUOTA_BYTES);
    }
    world.afterMillis(
        2_000,
        () ->
            shards.forEach(shard ->
                hosts
                    .getFirst()
                    .connect(_ -> {})
                    .send(new ControlRequest.AcceptRisk(1, shard.id()))));
    return startAfter(0).thenCompose(_ -> until(this::hasSalvaged));
  }

  CompletableFuture<?> loseMostCopies() {
    List<Host<HostedNode>> lost = new ArrayList<>(hosts);
    Collections.shuffle(lost, world.random());
    Host<HostedNode> survivor = lost.getLast();
    lost.subList(copies - 1, lost.size()).clear();
    List<Integer> ids = lost.stream().map(Host::id).toList();
    List<ClusterMap.Shard> stopped =
        map().groups().stream().filter(group -> group.replicas().containsAll(ids)).toList();
    lost.forEach(Host::crash);
    Drive.Snapshot found = lost.getFirst().drive().snapshot();
    lost.forEach(host -> host.drive().wipe());
    world.afterMillis(
        1_000,
        () ->
            stopped.forEach(group ->
                survivor.connect(_ -> {}).send(new ControlRequest.AcceptRisk(1, group.id()))));
    CompletableFuture<?> done = startAfter(0).thenCompose(_ -> until(this::hasSalvaged));
    return world.chance(0.5) ? done : done.thenCompose(_ -> putBack(lost.getFirst(), found));
  }

  private CompletableFuture<?> putBack(Host<HostedNode> host, Drive.Snapshot disk) {
    host.crash();
    host.drive().rollBackTo(disk);
    host.onStop(reason -> startAgain(host, reason));
    return startAfter(0).thenCompose(_ -> until(this::hasSalvaged));
  }

  private boolean hasSalvaged() {
    return isSettled()
        && hosts.stream().allMatch(host -> host.drive().list(SetAside.ALL).isEmpty());
  }

  /** As a server does, when its files are of no use. */
  private void startAgain(Host<HostedNode> host, Throwable reason) {
    DamagedIndexException damage = DamagedIndexException.behind(reason);
    if (damage != null) {
      host.drive().setAside(damage, QUOTA_BYTES);
      world.afterMillis(
          10,
          () -> {
            host.start();
            host.execute(next -> next.node().resume(DivergedException.standingsIn(reason)));
          });
    }
  }

  /** One more node makes every shard split. After that this does nothing. */
  CompletableFuture<?> split() {
    if (hosts.size() == copies) {
      add();
    }
    return until(() -> map().shards().size() >= 2 * hosts.size() && isSettled());
  }

  /** Drains a node, and then takes it back. */
  CompletableFuture<?> move() {
    Host<HostedNode> host = anyHost();
    return split()
        .thenCompose(_ -> setDuty(host, Duty.DRAINING))
        .thenCompose(_ -> until(() -> !holdsReplica(host) && isSettled()))
        .thenCompose(_ -> setDuty(host, Duty.ACTIVE))
        .thenCompose(_ -> until(() -> holdsReplica(host) && isSettled()));
  }

  void stop() {
    hosts.forEach(Host::crash);
    client.crash();
  }

  /** Completes outside any host's event. */
  CompletableFuture<?> until(BooleanSupplier condition) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    look(condition, done);
    return done;
  }

  private void look(BooleanSupplier condition, CompletableFuture<Boolean> done) {
    world.afterMillis(
        LOOK_MILLIS,
        () -> {
          if (condition.getAsBoolean()) {
            done.complete(true);
          } else {
            look(condition, done);
          }
        });
  }

  private CompletableFuture<?> startAfter(long millis) {
    world.afterMillis(
        millis, () -> hosts.stream().filter(host -> !host.isUp()).forEach(Host::start));
    return until(this::isSettled);
  }

  private CompletableFuture<?> setDuty(Host<HostedNode> host, Duty duty) {
    return call(core -> core.control(id -> new ControlRequest.SetDuty(id, host.id(), duty)));
  }

  private void add() {
    int id = firstId + hosts.size();
    Pacing usual = Pacing.DEFAULT;
    Pacing hasty =
        new Pacing(
            usual.downMillis(),
            usual.massOutageMillis(),
            100,
            usual.shardBytesMax(),
            usual.splits(),
            usual.dispatcherLoad(),
            usual.shardsMin(),
            usual.shardsPerNode(),
            usual.circles());
    // With so little memory for the log, a few hundred jobs make it spill.
    NodeSettings settings =
        new NodeSettings(
            id,
            Cluster.addressOf(id),
            "",
            "",
            true,
            true,
            seeds,
            QUOTA_BYTES,
            64 << 10,
            4 << 20,
            hasty,
            /* holdsFormat= */ false);
    Host<HostedNode> host =
        world.addHost(id, platform -> new HostedNode(WatchedNode.nodeOn(platform, settings)));
    host.drive().setReadDelayMillis(readDelayMillis);
    hosts.add(host);
    host.start();
  }

  private boolean isSettled() {
    if (!hosts.stream().allMatch(host -> host.isUp() && nodeOf(host).ready())) {
      return false;
    }
    ClusterMap map = map();
    return !map.shards().isEmpty()
        && map.forming().isEmpty()
        && map.shards().stream().allMatch(shard -> shard.leaving().isEmpty())
        && hosts.stream()
            .allMatch(host -> nodeOf(host).topology().map().version() == map.version());
  }

  private boolean hasLeftoverReplica() {
    return hosts.stream()
        .anyMatch(host ->
            map().shards().stream()
                .filter(shard -> !shard.replicas().contains(host.id()))
                .anyMatch(shard ->
                    nodeOf(host).stats(false).replicas().stream()
                        .anyMatch(replica -> replica.shard() == shard.id())));
  }

  private boolean holdsReplica(Host<HostedNode> host) {
    return map().shards().stream().anyMatch(shard -> shard.replicas().contains(host.id()));
  }

  private ClusterMap map() {
    return nodeOf(hosts.getFirst()).topology().map();
  }

  private Host<HostedNode> anyHost() {
    return hosts.get(world.random().nextInt(hosts.size()));
  }

  private Host<Client> client() {
    return client;
  }

  private static Node nodeOf(Host<HostedNode> host) {
    return host.program().node();
  }
}
