package io.tidewater.server.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.Message;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.transport.Acceptor;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Line;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.Transport;
import io.tidewater.transport.TransportException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClientProxyTest {
  private static final int CLIENTS = 20;
  private static final int MESSAGE_BYTES = 1 << 20;
  private static final int MESSAGES_IN_BUDGET = 4;
  private static final Settings SETTINGS = Settings.of(Node.codec());

  /** For each message that a client has yet to read, what tells that it has. */
  private final BlockingQueue<Runnable> unread = new LinkedBlockingQueue<>();

  @Test
  void largeMessagesForSlowClientsShareOneBudgetAndAllGetTheirTurn() throws Exception {
    var budget = new ByteBudget((long) MESSAGES_IN_BUDGET * MESSAGE_BYTES);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var transport = new Transport(1);
        var member = transport.listen(anyPort, SETTINGS, new Member())) {
      String address = "127.0.0.1:" + member.address().getPort();
      ClientProxy.Dialer dialer =
          (_, proxy) ->
              transport.connect(address, Handshake.Hello.ofClient(0, 0, ""), SETTINGS, proxy);
      for (int i = 0; i < CLIENTS; i++) {
        var _ = new ClientProxy(new SlowClient(), 1, dialer, budget);
      }
      List<Runnable> first = new ArrayList<>();
      while (first.size() < MESSAGES_IN_BUDGET) {
        first.add(unread.take());
      }
      assertThat(unread.poll(500, MILLISECONDS)).isNull();

      first.forEach(Runnable::run);
      for (int i = MESSAGES_IN_BUDGET; i < CLIENTS; i++) {
        unread.take().run();
      }
    }
  }

  /** Sends each connection one large message. */
  private static final class Member implements Acceptor, Receiver {
    @Override
    public Handshake.Welcome identity() {
      return new Handshake.Welcome(1, 1);
    }

    @Override
    public Receiver accept(Connection connection, Handshake.Hello hello) {
      return this;
    }

    @Override
    public void opened(Connection connection) {
      connection.send(new RouteMessage.Padding(new byte[MESSAGE_BYTES]));
    }

    @Override
    public void received(Connection connection, List<Message> messages, int bytes) {}

    @Override
    public void closed(Connection connection, TransportException cause) {}
  }

  private final class SlowClient implements Line {
    @Override
    public void send(Message message, Runnable gone) {
      unread.add(gone);
    }

    @Override
    public void send(Message message) {}

    @Override
    public void sendLater(Message message) {}

    @Override
    public void flush() {}

    @Override
    public void turnAway(TransportException cause) {}

    @Override
    public void setReading(boolean reading) {}

    @Override
    public @Nullable SocketAddress remoteAddress() {
      return null;
    }

    @Override
    public void close() {}
  }
}
