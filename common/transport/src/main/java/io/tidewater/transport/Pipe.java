package io.tidewater.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.local.LocalAddress;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.transport.TransportException.Kind;
import java.net.SocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A client's connection to the node in its own process. Messages cross as they are, with no codec,
 * TLS or socket. Both ends hear of everything on the client's thread, which alone uses this one.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a beat.
public final class Pipe implements Link {
  private static final SocketAddress ADDRESS = new LocalAddress("gateway");
  private static final long BEAT_MILLIS = 500;

  /** A {@link Receiver} for one end. */
  public interface End {
    void opened();

    void received(List<Message> messages);

    default void beat() {}

    void closed(TransportException cause);
  }

  /** The node of this process. */
  public interface Host {
    boolean isMeant(String address, Handshake.Hello hello);

    /** Throws to deny it. */
    End admit(Line line, Handshake.Hello hello) throws TransportException;
  }

  private final EventLoop loop;
  private final End client;
  private final ArrayDeque<Message> unread = new ArrayDeque<>();
  private @Nullable End node;
  private volatile boolean reading = true;
  private boolean beatIsDue;
  private boolean ended;

  public Pipe(EventLoop loop, Host host, Handshake.Hello hello, End client) {
    this.loop = loop;
    this.client = client;
    later(() -> open(host, hello));
  }

  @Override
  public void send(Message message) {
    if (!ended) {
      unread.add(message);
      read();
    }
  }

  @Override
  public void send(Message message, Runnable gone) {
    send(message);
    gone.run();
  }

  @Override
  public void close() {
    later(() -> end(new TransportException(Kind.CLOSED, "this side closed the connection")));
  }

  private void open(Host host, Handshake.Hello hello) {
    try {
      End accepted = host.admit(new NodesEnd(), hello);
      node = accepted;
      accepted.opened();
      client.opened();
      read();
    } catch (TransportException e) {
      end(e);
    }
  }

  private void read() {
    while (node != null && reading && !unread.isEmpty()) {
      node.received(List.of(unread.remove()));
    }
    if (!beatIsDue && !ended && !loop.isShuttingDown()) {
      beatIsDue = true;
      loop.schedule(this::beat, BEAT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** As over a socket, so that the client looks for no other way to a node that is only busy. */
  private void beat() {
    beatIsDue = false;
    if (!ended) {
      client.beat();
    }
    if (!reading) {
      read();
    }
  }

  private void end(TransportException cause) {
    if (!ended) {
      ended = true;
      unread.clear();
      if (node != null) {
        node.closed(cause);
      }
      client.closed(cause);
    }
  }

  private void later(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      // The client's threads end only with the node.
    }
  }

  private final class NodesEnd implements Line {
    @Override
    public void send(Message message) {
      send(message, () -> {});
    }

    @Override
    public void send(Message message, Runnable gone) {
      later(() -> {
        if (!ended) {
          client.received(List.of(message));
        }
        gone.run();
      });
    }

    @Override
    public void sendLater(Message message) {
      send(message);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
      turnAway(new TransportException(Kind.BROKEN, "the other side closed the connection"));
    }

    @Override
    public void turnAway(TransportException cause) {
      later(() -> end(cause));
    }

    @Override
    public void setReading(boolean reads) {
      boolean resumes = reads && !reading;
      reading = reads;
      if (resumes) {
        later(Pipe.this::read);
      }
    }

    @Override
    public long unsentBytes() {
      return 0;
    }

    @Override
    public SocketAddress remoteAddress() {
      return ADDRESS;
    }
  }
}
