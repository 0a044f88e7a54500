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
 * end takes it. A large message also waits its turn in a budget that all such clients share, as a
 * full link sends many of them here at once.
 */
final class ClientProxy implements Receiver {
  private static final long UNSENT_BYTES_MAX = 256 << 10;
  private static final int LARGE_FRAME_BYTES = 64 << 10;

  /** Connects to a member as the client. Null if there is no such member. */
  interface Dialer {
    @Nullable Connection dial(int node, Receiver receiver);
  }

  private final Line client;
  private final @Nullable Connection member;
  private final ByteBudget budget;
  private final Runnable retry = this::decide;
  private @Nullable Connection readFrom;
  private long unsentBytes;

  /** Of the large frame that the member is sending, if any, and whether it is in the budget. */
  private int frameBytes;

  private boolean isReserved;

  ClientProxy(Line client, int node, Dialer dialer, ByteBudget budget) {
    this.client = client;
    this.budget = budget;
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
    budget.take(bytes);
    endFrame();
    account(from, bytes);
    forward(
        messages,
        client,
        () -> {
          account(from, -bytes);
          budget.release(bytes);
        });
  }

  @Override
  public synchronized void incomplete(Connection from, int bytes, int arrivedBytes, long tag) {
    if (frameBytes == 0 && tag >= 0 && bytes >= LARGE_FRAME_BYTES) {
      readFrom = from;
      frameBytes = bytes;
      decide();
    }
  }

  @Override
  public void closed(Connection connection, TransportException cause) {
    endFrame();
    client.close();
  }

  private synchronized void account(Connection from, int bytes) {
    readFrom = from;
    unsentBytes += bytes;
    decide();
  }

  private void endFrame() {
    int freed;
    synchronized (this) {
      freed = isReserved ? frameBytes : 0;
      frameBytes = 0;
      isReserved = false;
      decide();
    }
    budget.release(freed);
  }

  /** A frame that is in the budget is always finished. */
  private synchronized void decide() {
    boolean hasRoom = unsentBytes <= UNSENT_BYTES_MAX;
    isReserved = isReserved || (frameBytes > 0 && hasRoom && budget.takeOrWait(frameBytes, retry));
    if (readFrom != null) {
      readFrom.setReading(frameBytes > 0 ? isReserved : hasRoom);
    }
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
