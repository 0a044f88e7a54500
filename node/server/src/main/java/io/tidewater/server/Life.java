package io.tidewater.server;

import io.tidewater.client.Tidewater;
import io.tidewater.consensus.Standing;
import io.tidewater.control.AddressBook;
import io.tidewater.control.Pacing;
import io.tidewater.gateway.Gateway;
import io.tidewater.gateway.GatewaySettings;
import io.tidewater.gateway.http.HttpLimits;
import io.tidewater.platform.Component;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.net.Clients;
import io.tidewater.server.net.NativeAcceptor;
import io.tidewater.server.net.NetLimits;
import io.tidewater.server.net.OwnAddress;
import io.tidewater.server.net.Peers;
import io.tidewater.server.net.PortShares;
import io.tidewater.server.net.PrimaryClient;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.runtime.Descriptors;
import io.tidewater.server.runtime.LagProbe;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.NodeLoop;
import io.tidewater.server.runtime.Pools;
import io.tidewater.server.runtime.Strand;
import io.tidewater.server.security.Security;
import io.tidewater.server.security.Tls;
import io.tidewater.server.storage.DataDirectory;
import io.tidewater.server.storage.RocksIndex;
import io.tidewater.transport.Addresses;
import io.tidewater.transport.Pipe;
import io.tidewater.transport.Settings;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a node: from opening its index and ports until its state machines stop. */
final class Life implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Life.class);

  private final int cores = Runtime.getRuntime().availableProcessors();
  private final Loops loops = new Loops(cores);
  private final NodeLoop loop = loops.main();
  private final ArrayDeque<AutoCloseable> opened = new ArrayDeque<>();
  private final Security security;
  private final Peers peers;
  private final PortShares ports = new PortShares(Descriptors.MAX);
  private final Clients clients;
  private final Gateway gateway;
  private final Node node;
  private final Chores chores;
  private final LagProbe lagProbe;
  private volatile boolean ready;
  private volatile boolean cutOff;
  private volatile boolean warming;
  private volatile ClusterMap map = ClusterMap.NONE;

  /** The gateway listens before there is a node to give cluster time. */
  private volatile LongSupplier time;

  /** Binds the ports and recovers from the disk. */
  Life(
      ServerConfig config,
      DataDirectory disk,
      Security security,
      Clock clock,
      List<Standing> standings)
      throws IOException {
    time = clock::wallMillis;
    this.security = security;
    MemoryPlan memory = config.memory().withinHeap(Runtime.getRuntime().maxMemory());
    NodeSettings settings = settingsOf(config, memory, disk);
    var limits =
        new NetLimits(
            config.connectionsMax(),
            memory.socketBytes(),
            memory.unansweredEnqueueBytes(),
            ports::nativeMax);
    RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    AddressBook book = Node.identify(disk, settings, random);
    Settings wire = Settings.of(Node.codec()).withFrameMillisMax(20_000);
    Tls tls = security.tls();
    try {
      open(loops);
      Strand log = new Strand(loop, () -> node().logSide());
      Strand dispatch = new Strand(loops.dispatch(), () -> node().dispatchSide());
      Settings dialling = wire.withTls(tls == null ? null : tls.dialling());
      peers =
          new Peers(
              log,
              dispatch,
              loops,
              dialling,
              book,
              clock,
              security,
              limits,
              (from, message) -> node().dismissal(from, message));
      // Binding an address shows by itself that no other process has it.
      if (!config.advertise().equals(config.listen())) {
        OwnAddress.checkVacant(book, peers);
      }

      clients = new Clients(log, dispatch, loops, () -> node().enqueueTurns(), limits);
      ports.countNativeBy(clients::connections);
      var acceptor = new NativeAcceptor(book, security, peers, clients, limits);
      Settings listening = wire.withTls(tls == null ? null : tls.nativePort());
      open(loops.front().listen(Addresses.parse(config.listen()), listening, acceptor));
      gateway = open(new Gateway(gatewayOf(config, memory, acceptor)));
      ports.countHttpBy(gateway::connections);
      open(disk::closeFiles);
      RocksIndex index = open(disk.openIndex(memory.indexBytes(), settings.diskQuotaBytes()));
      Pools pools = open(new Pools(loops, cores));
      var platform = new Platform(book.self(), clock, random, peers, pools, disk, index);
      node = new Node(platform, settings, book);
      config.primary().check();
      node.mirrorThrough(
          open(new PrimaryClient(servers -> config.primary().open(servers, tls), loop)));
      node.resume(standings);
      time = node::timeMillis;
      chores = new Chores(platform, index, security, clients);
      lagProbe = new LagProbe(loops, node::lagged);
      acceptor.startServing();
      LOG.info("Node {} listens on {} and {}", book.self(), config.advertise(), config.httpUrl());
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static NodeSettings settingsOf(ServerConfig config, MemoryPlan memory, DataDirectory disk)
      throws IOException {
    return new NodeSettings(
        config.id(),
        config.advertise(),
        config.httpUrl(),
        config.zone(),
        config.log(),
        config.dispatch(),
        config.seeds(),
        quotaBytesOf(config, disk),
        memory.logBytes(),
        memory.dispatchBytes(),
        Pacing.DEFAULT,
        config.holdsFormat());
  }

  static long quotaBytesOf(ServerConfig config, DataDirectory disk) throws IOException {
    return config.quotaBytesOn(disk.totalBytes());
  }

  private GatewaySettings gatewayOf(ServerConfig config, MemoryPlan memory, Pipe.Host self) {
    Tls tls = security.tls();
    return new GatewaySettings(
        Addresses.parse(config.httpListen()),
        Math.clamp(cores / 2, 1, 8),
        HttpLimits.forHeap(memory.heapBytes())
            .withConnections(config.connectionsMax(), ports::httpMax),
        tls == null ? null : tls.httpPort(),
        () -> tls == null ? Double.POSITIVE_INFINITY : tls.expiry().getEpochSecond(),
        security::tokens,
        () ->
            Tidewater.builder(config.advertise())
                .within(self)
                .tls(tls == null ? null : tls.dialling()),
        () -> ready,
        () -> cutOff,
        () -> time.getAsLong(),
        this::ownStats);
  }

  private CompletableFuture<ClusterStats> ownStats() {
    OwnRequest request = new OwnRequest();
    loop.execute(() -> node.receive(request, new ControlRequest.GetStats(1, false, true)));
    return request.reply.thenApply(reply -> ((ControlReply.Stats) reply).stats());
  }

  private <T extends AutoCloseable> T open(T resource) {
    opened.push(resource);
    return resource;
  }

  /** Runs the state machines until they have stopped, or one throws. */
  void run() {
    loops.run(new MainWork(), new DispatchWork());
  }

  private Node node() {
    return node;
  }

  /** Hands leaderships and queues to other nodes, and then ends {@link #run}. Thread-safe. */
  void stop() {
    CompletableFuture<?> pollsEnded = gateway.endPolls();
    loop.execute(() -> node.beginStop(pollsEnded::isDone));
  }

  void setWarming(boolean isWarming) {
    warming = isWarming;
  }

  /** As of its last tick. */
  ClusterMap map() {
    return map;
  }

  boolean isReady() {
    return ready;
  }

  private final class MainWork implements Component {
    @Override
    public void tick() {
      peers.tick();
      clients.tickLogSide();
      node.setWarming(warming);
      node.setTurnsClientsAway(security.turnsClientsAway());
      node.logSide().tick();
      map = node.topology().map();
      ready = node.ready() && !security.hasExpired();
      cutOff = node.isCutOff();
      if (node.mayStop()) {
        loop.stop();
      }
      chores.tick();
      if (!isAtRest()) {
        lagProbe.send();
      }
    }

    @Override
    public void flush() {
      node.logSide().flush();
    }

    @Override
    public boolean isAtRest() {
      return node.logSide().isAtRest() && clients.isLogSideAtRest();
    }
  }

  private final class DispatchWork implements Component {
    @Override
    public void tick() {
      clients.tickDispatchSide();
      node.dispatchSide().tick();
    }

    @Override
    public void flush() {
      node.dispatchSide().flush();
    }

    @Override
    public boolean isAtRest() {
      return node.dispatchSide().isAtRest() && clients.isDispatchSideAtRest();
    }
  }

  @Override
  public void close() {
    ready = false;
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (Exception e) {
        LOG.warn("Could not close cleanly", e);
      }
    }
  }
}
