package io.tidewater.server.scenarios.capacity;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.net.EnqueueTurns;
import io.tidewater.server.node.Node;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A node behind a server's {@link EnqueueTurns}, to which each job that it stores costs time. */
final class CostlyNode implements Program {
  private static final int LEADER_MICROS_A_JOB = 400;
  private static final int FOLLOWER_BYTES_A_MICRO = 2;

  final Node node;

  /** Lag that no holding back of senders cures. */
  long neighbourLagNanos;

  private final Host<?> host;
  private final EnqueueTurns turns;
  private final Map<Link, Producer> producers = new HashMap<>();

  CostlyNode(Platform machine, Host<?> host) throws IOException {
    this(machine, host, HostedNode.on(machine).node());
  }

  CostlyNode(Platform machine, Host<?> host, Node node) {
    this.host = host;
    this.node = node;
    turns = new EnqueueTurns(machine.clock()::monotonicNanos);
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
    if (message instanceof ShardRequest.Enqueue enqueue) {
      producers.computeIfAbsent(client, Producer::new).sender.add(enqueue, enqueue.heapBytes());
    } else {
      node.receive(client, message);
    }
  }

  @Override
  public void closed(Link client) {
    node.closed(client);
  }

  @Override
  public void lagged(long nanos) {
    node.lagged(nanos + neighbourLagNanos);
  }

  @Override
  public void tick() {
    node.tick();
    turns.tick(node.isShortOfCpu(), node.unfinishedLed());
  }

  @Override
  public void flush() {
    turns.serve();
    node.flush();
  }

  private final class Producer implements Link {
    final EnqueueTurns.Sender sender = turns.new Sender(this::start, () -> {});
    private final Link client;

    Producer(Link client) {
      this.client = client;
    }

    private void start(ShardRequest.Enqueue request) {
      host.spendMicros((long) LEADER_MICROS_A_JOB * request.jobs().size());
      node.receive(this, request);
    }

    @Override
    public void send(Message message) {
      send(message, () -> {});
    }

    @Override
    public void send(Message message, Runnable gone) {
      if (message instanceof Reply reply) {
        sender.answered(reply.requestId(), reply instanceof ShardReply.Enqueued);
      }
      client.send(message, gone);
    }

    @Override
    public void close() {
      client.close();
    }
  }
}
