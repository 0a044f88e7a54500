package io.tidewater.server;

import io.tidewater.client.Tidewater;
import io.tidewater.control.AddressBook;
import io.tidewater.gateway.Gateway;
import io.tidewater.gateway.GatewaySettings;
import io.tidewater.gateway.http.HttpLimits;
import io.tidewater.platform.Background;
import io.tidewater.platform.Component;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.net.Clients;
import io.tidewater.server.net.Doorman;
import io.tidewater.server.net.NetLimits;
import io.tidewater.server.net.Peers;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.runtime.NodeLoop;
import io.tidewater.server.runtime.Pools;
import io.tidewater.server.runtime.Strand;
import io.tidewater.server.security.Security;
import io.tidewater.server.security.Tls;
import io.tidewater.server.storage.DataDirectory;
import io.tidewater.server.storage.RocksIndex;
import io.tidewater.transport.Addresses;
import io.tidewater.transport.Pace;
import io.tidewater.transport.Settings;
import io.tidewater.transport.Transport;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a node: from opening its index and ports until its state machines stop. */
final class Life implements Component, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Life.class);
  private static final long HANDOVER_MILLIS_MAX = 3_000;
  private static final long CHORE_MILLIS = 2_000;

  /** With fewer cores a second thread would only add wake-ups. */
  private static final int CORES_FOR_TWO_THREADS = 4;

  private final Pace pace = new Pace();
  private final NodeLoop loop = new NodeLoop(pace);
  private final boolean twoThreads =
      Runtime.getRuntime().availableProcessors() >= CORES_FOR_TWO_THREADS;
  private final NodeLoop dispatchLoop = twoThreads ? new NodeLoop(pace) : loop;
  private final Component dispatching = new Dispatching();

  private final Clock clock;
  private final ArrayDeque<AutoCloseable> opened = new ArrayDeque<>();
  private final DataDirectory disk;
  private final Security security;
  private final Peers peers;
  private final Clients clients;
  private final RocksIndex index;
  private final Pools pools;
  private final Node node;
  private volatile boolean ready;
  private long stopByMillis = Long.MAX_VALUE;
  private long choresAtMillis = Long.MIN_VALUE;
  private boolean choresRunning;

  /** Binds the ports and recovers from the disk. */
  Life(ServerConfig config, DataDirectory disk, Security security, Clock clock) throws IOException {
    this.clock = clock;
    this.disk = disk;
    this.security = security;
    int cores = Runtime.getRuntime().availableProcessors();
    MemoryPlan memory = config.memory().withinHeap(Runtime.getRuntime().maxMemory());
    NodeSettings settings = settingsOf(config, memory, disk);
    var limits =
        new NetLimits(
            config.connectionsMax(), memory.socketBytes(), memory.unansweredEnqueueBytes());
    RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    AddressBook book = Node.identify(disk, settings, random);
    Settings wire = Settings.of(Node.codec()).withFrameMillisMax(20_000);
    Tls tls = security.tls();
    try {
      // Few I/O threads find more to do at each wake-up, and wake-ups are most of their cost.
      int ioThreads = Math.clamp(cores / 3, 1, 4);
      Transport transport = open(new Transport("log-io", ioThreads, pace));
      // A drain, or a crowd that connects at once, must not hold up enqueues or consensus. So every
      // connection starts on these threads, and only peers and producers move to the others.
      Transport front = twoThreads ? open(new Transport("front-io", ioThreads, pace)) : transport;
      Strand log = new Strand(loop, () -> node().logSide());
      Strand dispatch = new Strand(dispatchLoop, () -> node().dispatchSide());
      Settings dialling = wire.withTls(tls == null ? null : tls.dialling());
      peers =
          new Peers(
              log, dispatch, transport, dialling, book, clock, security.clusterSecret(), limits);

      clients = new Clients(log, dispatch, transport, limits);
      var doorman = new Doorman(book, security, peers, clients, limits);
      Settings listening = wire.withTls(tls == null ? null : tls.nativePort());
      open(front.listen(Addresses.parse(config.listen()), listening, doorman));
      open(new Gateway(gatewayOf(config, memory, cores)));
      open(disk::closeFiles);
      index = open(disk.openIndex(memory.indexBytes(), settings.diskQuotaBytes()));
      pools = open(new Pools(loop, cores));
      node =
          new Node(
              new Platform(book.self(), clock, random, peers, pools, disk, index), settings, book);
      doorman.startServing();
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
        config.diskQuotaBytes() > 0 ? config.diskQuotaBytes() : disk.totalBytes() / 5 * 4,
        memory.logBytes(),
        memory.dispatchBytes());
  }

  private GatewaySettings gatewayOf(ServerConfig config, MemoryPlan memory, int cores) {
    Tls tls = security.tls();
    return new GatewaySettings(
        Addresses.parse(config.httpListen()),
        Math.clamp(cores / 2, 1, 8),
        HttpLimits.forHeap(memory.heapBytes()).withConnections(config.connectionsMax()),
        tls == null ? null : tls.httpPort(),
        security::tokens,
        () -> Tidewater.builder(config.advertise()).tls(tls == null ? null : tls.dialling()),
        () -> ready,
        this::ownStats);
  }

  private CompletableFuture<ControlReply.Stats> ownStats() {
    OwnRequest request = new OwnRequest();
    loop.execute(() -> node.receive(request, new ControlRequest.GetStats(1, false, true)));
    return request.reply.thenApply(ControlReply.Stats.class::cast);
  }

  /** A request from within the process, which needs no token. */
  private static final class OwnRequest implements Link {
    final CompletableFuture<Message> reply = new CompletableFuture<>();

    @Override
    public void send(Message message) {
      reply.complete(message);
    }

    @Override
    public void send(Message message, Runnable gone) {
      send(message);
      gone.run();
    }

    @Override
    public void close() {
      reply.cancel(false);
    }
  }

  private <T extends AutoCloseable> T open(T resource) {
    opened.push(resource);
    return resource;
  }

  /** Runs the state machines on the calling thread until they have stopped, or one throws. */
  void run() {
    if (twoThreads) {
      open(dispatchLoop.runBeside(loop, "dispatch", dispatching));
    }
    loop.run(this);
  }

  private Node node() {
    return node;
  }

  /** Hands leaderships and queues to other nodes, and then ends {@link #run}. Thread-safe. */
  void stop() {
    loop.execute(() -> {
      if (stopByMillis == Long.MAX_VALUE) {
        stopByMillis = clock.monotonicMillis() + HANDOVER_MILLIS_MAX;
        node.beginStop();
      }
    });
  }

  boolean isReady() {
    return ready;
  }

  @Override
  public void flush() {
    node.logSide().flush();
    if (!twoThreads) {
      dispatching.flush();
    }
  }

  @Override
  public boolean isAtRest() {
    return node.logSide().isAtRest()
        && clients.isLogSideAtRest()
        && (twoThreads || dispatching.isAtRest());
  }

  @Override
  public void tick() {
    peers.tick();
    clients.tickLogSide();
    node.logSide().tick();
    if (!twoThreads) {
      dispatching.tick();
    }
    ready = node.ready();
    if (stopByMillis != Long.MAX_VALUE
        && (node.mayStop() || clock.monotonicMillis() > stopByMillis)) {
      loop.stop();
    }
    if (clock.monotonicMillis() >= choresAtMillis && !choresRunning) {
      choresAtMillis = clock.monotonicMillis() + CHORE_MILLIS;
      choresRunning = true;
      // Whatever damaged this node may have damaged the others, so each shard must show a leader.
      boolean othersHaveCopies =
          node.topology().map().copies() > 1
              && node.stats(false).replicas().stream().allMatch(replica -> replica.leader() != 0);
      pools.run(Background.Pool.MAINTENANCE, () -> doChores(othersHaveCopies), this::choresDone);
    }
  }

  private final class Dispatching implements Component {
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

  private boolean doChores(boolean othersHaveCopies) throws IOException {
    if (othersHaveCopies) {
      disk.deleteDiscarded();
    }
    try {
      index.tidy();
    } catch (DiskFullException e) {
      LOG.debug("The index is tidied once the disk has room", e);
    }
    return security.reloadTokens();
  }

  private void choresDone(boolean tokensChanged) {
    choresRunning = false;
    if (tokensChanged) {
      clients.tokensChanged(security.tokens());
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
