package io.tidewater.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
final class NamesTest {
  /** No connection ends for silence alone within a test. */
  private static final Settings PATIENT =
      Settings.of(Codec.ofFamilies(Message.class, List.of(Refusal.class)))
          .withSilenceMillis(60_000);

  private final CompletableFuture<Void> testOver = new CompletableFuture<>();
  private final AtomicInteger hangingLookUps = new AtomicInteger();
  private final Transport transport = new Transport(1, new Resolver(this::lookUp));
  private volatile String answer = "127.0.0.1";

  @AfterEach
  void close() {
    testOver.complete(null);
    transport.close();
  }

  @Test
  void aHangingLookUpHoldsUpNoOtherConnectionAndIsNotRepeated() throws Exception {
    int port = listen();
    answer = "hang";
    for (int i = 0; i < 5; i++) {
      dial("node.test:" + port);
    }
    assertThat(dial("127.0.0.1:" + port).opened.get().isOpen()).isTrue();
    assertThat(hangingLookUps.get()).isLessThanOrEqualTo(1);
  }

  @Test
  void theLastGoodAddressServesWhileLookUpsFailOrHang() throws Exception {
    String address = "node.test:" + listen();
    dial(address).opened.get();
    for (String outage : List.of("fail", "hang")) {
      answer = outage;
      Thread.sleep(300);
      assertThat(dial(address).opened.get().isOpen()).isTrue();
    }
  }

  @Test
  void anUnknownNameIsReported() throws Exception {
    answer = "fail";
    assertThat(dial("node.test:1").closed.get()).hasMessageContaining("node.test");
  }

  @Test
  void aSilentAddressIsGivenUpOnceTheNameHasAnother() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Recorder client = dial("node.test:" + silent.getLocalPort());
      try (var accepted = silent.accept()) {
        assertThat(accepted.isConnected()).isTrue();
        answer = "127.0.0.2";
        assertThat(client.closed.get()).hasMessage("node.test has a new address");
      }
    }
  }

  private List<InetAddress> lookUp(String host) throws UnknownHostException {
    String now = answer;
    if (now.equals("hang")) {
      hangingLookUps.incrementAndGet();
      testOver.join();
    }
    if (!now.startsWith("127.")) {
      throw new UnknownHostException(host);
    }
    return List.of(InetAddress.getByName(now));
  }

  private Recorder dial(String address) {
    Recorder recorder = new Recorder();
    transport.connect(address, Handshake.Hello.ofClient(0, 0, ""), PATIENT, recorder);
    return recorder;
  }

  private int listen() throws IOException {
    Acceptor anyone =
        new Acceptor() {
          @Override
          public Handshake.Welcome identity() {
            return new Handshake.Welcome(1, 1);
          }

          @Override
          public int connectionsMax() {
            return 100;
          }

          @Override
          public Receiver accept(Connection connection, Handshake.Hello hello) {
            return new Recorder();
          }
        };
    return transport.listen(Addresses.parse("127.0.0.1:0"), PATIENT, anyone).address().getPort();
  }
}
