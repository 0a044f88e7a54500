package io.tidewater.server.net;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Line;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.TransportException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries a client's connection on to a member that the client cannot reach. That member judges the
 * client's token and requests as if it had come itself. Each way is read only as fast as the other
 * end takes it.
 */
final class ClientProxy implements Receiver {
  private static final long UNSENT_BYTES_MAX = 256 << 10;

  /** Connects to a member as the client. Null if there is no such member. */
  interface Dialer {
    @Nullable Connection dial(int node, Receiver receiver);
  }

  private final Line client;
  private final @Nullable Connection member;
  private long unsentBytes;

  ClientProxy(Line client, int node, Dialer dialer) {
    this.client = client;
    member = dialer.dial(node, this);
    if (member == null) {
      client.close();
    }
  }

  void fromClient(List<Message> messages, Runnable gone) {
    if (messages.stream().anyMatch(Routing.Proxy.class::isInstance)) {
      // A chain would let one connection use up any number.
      client.close();
    } else if (member != null) {
      forward(messages, member, gone);
    }
  }

  void clientClosed() {
    if (member != null) {
      member.close();
    }
  }

  @Override
  public void received(Connection from, List<Message> messages, int bytes) {
    account(from, bytes);
    forward(messages, client, () -> account(from, -bytes));
  }

  @Override
  public void closed(Connection connection, TransportException cause) {
    client.close();
  }

  private synchronized void account(Connection from, int bytes) {
    unsentBytes += bytes;
    from.setReading(unsentBytes <= UNSENT_BYTES_MAX);
  }

  private static void forward(List<Message> messages, Line to, Runnable gone) {
    if (messages.isEmpty()) {
      gone.run();
    } else {
      messages.subList(0, messages.size() - 1).forEach(to::send);
      to.send(messages.getLast(), gone);
    }
  }
}
