package io.tidewater.simulator.cluster;

import io.tidewater.control.AddressBook;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.node.load.TurnTaker;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.history.Witness;
import io.tidewater.world.Program;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.function.Consumer;

/** One life of a real node, with a witness on each client connection. */
public final class WatchedNode implements Program {
  /** Gathering a node's figures costs more than its tick. */
  private static final int TICKS_PER_CHECK = 10;

  private record Client(Link watched, TurnTaker turns) {}

  private final Node node;
  private final Audits audits;
  private final Witness witness;
  private final IdentityHashMap<Link, Client> clients = new IdentityHashMap<>();
  private final Consumer<Node> afterTick;
  private final long memoryBytesMax;
  private long ticks;
  private long recountedAtTick;

  WatchedNode(Platform host, NodeSettings settings, Audits audits, Consumer<Node> afterTick)
      throws IOException {
    this.audits = audits;
    this.afterTick = afterTick;
    memoryBytesMax = settings.dispatchMemoryBytes();
    node = nodeOn(host, settings);
    witness = new Witness(host.self(), audits.history(), audits.runs(), audits.relays());
  }

  /** A node that reaches its peers by {@link Cluster#addressOf}. */
  public static Node nodeOn(Platform host, NodeSettings settings) throws IOException {
    AddressBook book = Node.identify(host.disk(), settings, host.random());
    Network network = new ByAddress(host.network(), book);
    Platform platform =
        new Platform(
            book.self(),
            host.clock(),
            host.random(),
            network,
            host.background(),
            host.disk(),
            host.index());
    return new Node(platform, settings, book);
  }

  public Node node() {
    return node;
  }

  @Override
  public void receive(int from, Message message) {
    node.receive(from, message);
  }

  @Override
  public void receive(Link client, Message message) {
    Client known = clients.computeIfAbsent(client, this::watch);
    witness.heard(known.watched(), message);
    known.turns().receive(message);
  }

  private Client watch(Link client) {
    Link watched = new WatchedLink(client);
    return new Client(watched, new TurnTaker(watched, node.enqueueTurns(), node::receive));
  }

  @Override
  public void closed(Link client) {
    Client known = Objects.requireNonNullElseGet(clients.remove(client), () -> watch(client));
    audits.relays().closed(known.watched());
    known.turns().closed();
    node.closed(known.turns());
  }

  @Override
  public void lagged(long nanos) {
    node.lagged(nanos);
  }

  @Override
  public void tick() {
    node.tick();
    if (++ticks % TICKS_PER_CHECK == 0) {
      afterTick.accept(node);
    }
  }

  @Override
  public void flush() {
    node.flush();
    if (ticks - recountedAtTick >= TICKS_PER_CHECK) {
      recountedAtTick = ticks;
      node.checkAccounts();
    }
    long usedBytes = node.dispatchBytes();
    Check.MEMORY_WITHIN_BOUND.require(
        usedBytes >= 0 && usedBytes <= memoryBytesMax, () -> "the dispatcher uses " + usedBytes);
  }

  /** Like the real network, it reaches only nodes whose address this one knows. */
  private record ByAddress(Network wires, AddressBook book) implements Network {
    @Override
    public void send(int node, Message message) {
      String address = book.addressOf(node);
      if (address != null) {
        wires.send(Cluster.hostAt(address), message);
      }
    }

    @Override
    public boolean isBroken(int node) {
      String address = book.addressOf(node);
      return address != null && wires.isBroken(Cluster.hostAt(address));
    }
  }

  private final class WatchedLink implements Link {
    private final Link link;

    WatchedLink(Link link) {
      this.link = link;
    }

    @Override
    public void send(Message message) {
      watch(message);
      link.send(message);
    }

    @Override
    public void send(Message message, Runnable gone) {
      watch(message);
      link.send(message, gone);
    }

    @Override
    public void close() {
      link.close();
    }

    private void watch(Message message) {
      witness.told(this, message);
      if (message instanceof ShardReply.Enqueued enqueued
          && enqueued.results().stream()
              .anyMatch(result -> result.status() == EnqueueResult.Status.QUOTA_EXHAUSTED)) {
        audits.quota().refused();
      }
    }
  }
}
