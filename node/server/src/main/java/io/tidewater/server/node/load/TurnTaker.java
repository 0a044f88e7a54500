package io.tidewater.server.node.load;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** A simulated client whose enqueues take turns, as a server has those of a socket do. */
public final class TurnTaker implements Link {
  private final Link client;
  private final EnqueueTurns.Sender sender;
  private final BiConsumer<Link, Message> node;
  private final Map<Long, EnqueueTurns.Ticket> tickets = new HashMap<>();
  private boolean passesOn;

  public TurnTaker(Link client, EnqueueTurns turns, BiConsumer<Link, Message> node) {
    this.client = client;
    this.node = node;
    sender = turns.new Sender();
  }

  public void receive(Message message) {
    passesOn |= message instanceof Routing.PassOn;
    if (message instanceof ShardRequest.Enqueue enqueue
        && !passesOn
        && !tickets.containsKey(enqueue.requestId())) {
      var ticket = sender.ticketFor(enqueue, enqueue.heapBytes(), each -> node.accept(this, each));
      tickets.put(enqueue.requestId(), ticket);
      ticket.queue();
    } else {
      node.accept(this, message);
    }
  }

  public void closed() {
    sender.leave();
  }

  @Override
  public void send(Message message) {
    noteAnswer(message);
    client.send(message);
  }

  @Override
  public void send(Message message, Runnable gone) {
    noteAnswer(message);
    client.send(message, gone);
  }

  private void noteAnswer(Message message) {
    EnqueueTurns.Ticket ticket =
        message instanceof Reply reply ? tickets.remove(reply.requestId()) : null;
    if (ticket != null) {
      ticket.end(message);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public String address() {
    return client.address();
  }
}
