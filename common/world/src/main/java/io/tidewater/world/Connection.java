package io.tidewater.world;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client's end of a connection to a host. Messages keep their order until it breaks. */
public final class Connection implements Link {
  private static final long RETRANSMIT_NANOS = 50 * World.MILLI;

  /** What the client hears. */
  public interface Listener {
    void receive(Message message);

    /** Comes once, whoever closed the connection. */
    default void closed() {}
  }

  /** A null message is the sender's close. */
  private record Packet(@Nullable Message message, @Nullable Runnable gone) {}

  private final World world;
  private final Pipe toServer;
  private final Pipe toClient;
  private long stalledUntilNanos;
  private boolean open = true;
  private boolean ended;
  private boolean breaksUnnoticed;

  Connection(
      World world, int clientId, Consumer<Runnable> onClient, Listener client, Host<?> server) {
    this.world = world;
    Consumer<Runnable> onServer = server.isUp() ? server.adopt(this) : _ -> {};
    toClient = new Pipe(server.id(), clientId, onServer, onClient, client);
    toServer = new Pipe(clientId, server.id(), onClient, onServer, new ServerEnd(server));
    if (!server.isUp()) {
      severAfter(server.isKnownDown() ? World.MILLI : 1_000 * World.MILLI);
    }
  }

  @Override
  public void send(Message message) {
    if (!open && breaksUnnoticed) {
      world.afterMillis(1, this::end);
    }
    toServer.send(message);
  }

  @Override
  public void send(Message message, Runnable gone) {
    toServer.send(message, gone);
  }

  @Override
  public void close() {
    toServer.close();
  }

  public boolean isOpen() {
    return open;
  }

  /** Nothing passes either way for this long, and nothing is lost. */
  public void stall(long millis) {
    stalledUntilNanos = world.nowNanos() + millis * World.MILLI;
  }

  /** Breaks the connection, losing what is in flight. */
  public void sever() {
    severAfter(0);
  }

  /** Once it has broken, only a write shows that, as when the server has lost power. */
  public void breakUnnoticed() {
    breaksUnnoticed = true;
  }

  void severAfter(long silenceNanos) {
    open = false;
    if (!breaksUnnoticed) {
      world.afterNanos(silenceNanos, this::end);
    }
  }

  private void end() {
    open = false;
    if (!ended) {
      ended = true;
      toServer.end();
      toClient.end();
    }
  }

  /** As a node's sockets do, it serves {@link Routing.Proxy} without troubling the program. */
  private final class ServerEnd implements Listener {
    private final Host<?> server;
    private @Nullable Connection onward;

    ServerEnd(Host<?> server) {
      this.server = server;
    }

    @Override
    public void receive(Message message) {
      if (onward != null) {
        onward.send(message);
      } else if (message instanceof Routing.Proxy proxy) {
        carryOnTo(world.host(proxy.node()));
      } else {
        server.program().receive(toClient, message);
      }
    }

    @Override
    public void closed() {
      if (onward != null) {
        onward.close();
      }
      server.program().closed(toClient);
    }

    private void carryOnTo(@Nullable Host<?> member) {
      if (member == null) {
        toClient.close();
      } else {
        world.count("connection through another node");
        onward = server.dial(member, () -> {}, toClient::send, _ -> toClient.close());
      }
    }
  }

  /** One direction, which is also its sender's link. */
  private final class Pipe implements Link {
    private final int from;
    private final int to;
    private final Consumer<Runnable> onSender;
    private final Consumer<Runnable> onReceiver;
    private final Listener receiver;
    private final ArrayDeque<Packet> packets = new ArrayDeque<>();
    private long lastArrivalNanos;
    private int overdue;
    private boolean closing;

    Pipe(
        int from,
        int to,
        Consumer<Runnable> onSender,
        Consumer<Runnable> onReceiver,
        Listener receiver) {
      this.from = from;
      this.to = to;
      this.onSender = onSender;
      this.onReceiver = onReceiver;
      this.receiver = receiver;
    }

    @Override
    public void send(Message message) {
      post(new Packet(world.network().copyOf(message), null));
    }

    @Override
    public void send(Message message, Runnable gone) {
      post(new Packet(world.network().copyOf(message), gone));
    }

    @Override
    public void close() {
      post(new Packet(null, null));
      closing = true;
    }

    private void post(Packet packet) {
      if (ended || closing) {
        world.afterNanos(0, () -> release(packet));
        return;
      }
      if (world.isTracing()) {
        String what = packet.message == null ? "closes" : Describe.value(packet.message);
        world.trace("n" + from + " => n" + to + " " + what);
      }
      packets.add(packet);
      lastArrivalNanos =
          Math.max(lastArrivalNanos, world.nowNanos() + world.network().delayNanos());
      world.afterNanos(lastArrivalNanos - world.nowNanos(), this::arrive);
    }

    private void arrive() {
      if (++overdue == 1) {
        deliverOverdue();
      }
    }

    private void deliverOverdue() {
      if (open && (world.nowNanos() < stalledUntilNanos || world.network().isCut(from, to))) {
        world.afterNanos(RETRANSMIT_NANOS, this::deliverOverdue);
        return;
      }
      for (; open && overdue > 0; overdue--) {
        Packet packet = packets.remove();
        Message message = packet.message;
        release(packet);
        if (message == null) {
          Connection.this.end();
        } else {
          onReceiver.accept(() -> receiver.receive(message));
        }
      }
    }

    private void release(Packet packet) {
      if (packet.gone != null) {
        onSender.accept(packet.gone);
      }
    }

    private void end() {
      while (!packets.isEmpty()) {
        release(packets.remove());
      }
      onReceiver.accept(receiver::closed);
    }
  }
}
