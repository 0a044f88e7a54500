package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.tidewater.protocol.message.Routing;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.server.node.Side;
import io.tidewater.server.runtime.Loops;
import io.tidewater.server.runtime.Strand;
import io.tidewater.transport.Connection;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.Line;
import io.tidewater.transport.Receiver;
import io.tidewater.transport.Settings;
import io.tidewater.transport.Transport;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node carries from clients to a member that reads nothing fits its memory for sockets. */
@Timeout(60)
class CarriedRequestsTest {
  private static final int SOCKET_BYTES = 16 << 20;
  private static final int MESSAGE_BYTES = 512 << 10;
  private static final NetLimits LIMITS = new NetLimits(100, SOCKET_BYTES, 1 << 20, () -> 100);
  private static final Handshake.Hello HELLO = Handshake.Hello.ofClient(0, 0, "");
  private static final Settings SETTINGS = Settings.of(Node.codec());

  @Test
  void oneClientIsNoLongerRead() throws Exception {
    assertThat(bytesTakenFrom(1)).isBetween(1L, (long) SOCKET_BYTES);
  }

  @Test
  @ExpectedToFail(value = "carried-requests-have-no-budget", withExceptions = AssertionError.class)
  void norAreSeveral() throws Exception {
    assertThat(bytesTakenFrom(6)).isBetween(1L, (long) SOCKET_BYTES);
  }

  private static long bytesTakenFrom(int count) throws Exception {
    try (Loops loops = new Loops(1);
        var silentMember = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        var transport = new Transport(1)) {
      var strand = new Strand(loops.dispatch(), () -> ignoring(Side.class));
      var clients = new Clients(strand, strand, loops, () -> fail("no enqueue comes"), LIMITS);
      String address = "127.0.0.1:" + silentMember.getLocalPort();
      ClientProxy.Dialer dialer = (_, proxy) -> transport.connect(address, HELLO, SETTINGS, proxy);
      // A session is told which socket its messages came from, but uses only its line.
      Connection socket = transport.connect(address, HELLO, SETTINGS, ignoring(Receiver.class));
      long taken = 0;
      for (int i = 0; i < count; i++) {
        var isRead = new AtomicBoolean(true);
        ClientSession session = clients.accept(lineThatTells(isRead), null, dialer);
        session.received(List.of(new Routing.Proxy(2)));
        for (; isRead.get() && taken <= 2L * SOCKET_BYTES; taken += MESSAGE_BYTES) {
          var message = new RouteMessage.Padding(new byte[MESSAGE_BYTES]);
          session.received(socket, List.of(message), MESSAGE_BYTES);
        }
      }
      return taken;
    }
  }

  private static Line lineThatTells(AtomicBoolean isRead) {
    InvocationHandler line =
        (_, method, arguments) -> {
          if (method.getName().equals("setReading")) {
            isRead.set((Boolean) arguments[0]);
          }
          return null;
        };
    return stub(Line.class, line);
  }

  private static <T> T ignoring(Class<T> type) {
    return stub(type, (_, _, _) -> null);
  }

  private static <T> T stub(Class<T> type, InvocationHandler calls) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }
}
