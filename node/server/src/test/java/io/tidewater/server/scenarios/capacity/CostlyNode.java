package io.tidewater.server.scenarios.capacity;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.load.TurnTaker;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A node whose clients take turns, and to which each job that it stores costs time. */
final class CostlyNode implements Program {
  private static final int LEADER_MICROS_A_JOB = 400;
  private static final int FOLLOWER_BYTES_A_MICRO = 2;

  final Node node;

  /** Lag that no holding back of senders cures. */
  long neighbourLagNanos;

  private final Host<?> host;
  private final Map<Link, TurnTaker> clients = new HashMap<>();

  CostlyNode(Platform machine, Host<?> host) throws IOException {
    this(host, HostedNode.on(machine).node());
  }

  CostlyNode(Host<?> host, Node node) {
    this.host = host;
    this.node = node;
  }

  @Override
  public void receive(int from, Message message) {
    if (message instanceof ConsensusMessage.Replication) {
      host.spendMicros(Node.codec().encode(message).length / FOLLOWER_BYTES_A_MICRO);
    }
    node.receive(from, message);
  }

  @Override
  public void receive(Link client, Message message) {
    clients
        .computeIfAbsent(client, _ -> new TurnTaker(client, node.enqueueTurns(), this::take))
        .receive(message);
  }

  private void take(Link client, Message message) {
    if (message instanceof ShardRequest.Enqueue enqueue) {
      host.spendMicros((long) LEADER_MICROS_A_JOB * enqueue.jobs().size());
    }
    node.receive(client, message);
  }

  @Override
  public void closed(Link client) {
    TurnTaker taker = clients.remove(client);
    if (taker != null) {
      taker.closed();
    }
    node.closed(taker == null ? client : taker);
  }

  @Override
  public void lagged(long nanos) {
    node.lagged(nanos + neighbourLagNanos);
  }

  @Override
  public void tick() {
    node.tick();
  }

  @Override
  public void flush() {
    node.flush();
  }
}
