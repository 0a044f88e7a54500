package io.tidewater.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Tag;
import io.tidewater.transport.TransportException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class TransportTest {
  private static final long CLUSTER = 0xABC;
  private static final int NODE = 7;
  private static final Settings PLAIN =
      Settings.of(Codec.ofFamilies(Message.class, List.of(ShardReply.class, Refusal.class)))
          .withSilenceMillis(1_500);
  private static final Handshake.Hello HELLO = Handshake.Hello.ofClient(CLUSTER, NODE, "good");

  sealed interface Newer extends Message {}

  @Tag(900)
  record Hint() implements Newer {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  @Tag(901)
  record Question(long requestId) implements Newer, Request {}

  @Tag(902)
  record Order() implements Newer {}

  private final Transport transport = new Transport(2);
  private final Recorder client = new Recorder();
  private volatile Recorder server = new Recorder();
  private int connectionsMax = 100;
  private int port;

  @AfterEach
  void close() {
    transport.close();
  }

  @Test
  void messagesOfEverySizeArriveInOrderFromManyThreads() throws Exception {
    listen(PLAIN);
    Connection connection = dial(HELLO, PLAIN);
    int threads = 4;
    int each = 500;
    IntStream.range(0, threads)
        .forEach(thread ->
            new Thread(() ->
                IntStream.range(0, each).forEach(i -> connection.send(page(thread, i, sizeOf(i)))))
                .start());
    int[] next = new int[threads];
    for (int i = 0; i < threads * each; i++) {
      ShardReply.Page page = (ShardReply.Page) server.messages.take();
      int thread = (int) page.requestId();
      assertThat(page.count()).isEqualTo(next[thread]++);
      assertThat(page.cursor())
          .isEqualTo(page(thread, page.count(), sizeOf(page.count())).cursor());
    }
    assertThat(connection.welcome()).isEqualTo(new Handshake.Welcome(CLUSTER, NODE));
  }

  @Test
  void aCrowdThatWaitsIsAcceptedInOneRound() throws Exception {
    int crowd = 100;
    var rounds = new AtomicInteger();
    var acceptedIn = new LinkedBlockingQueue<Integer>();
    var hasDialled = new Semaphore(0);
    try (var busy = new Transport(1)) {
      busy.threads()
          .get(0)
          .host(
              new IoThread.Guest() {
                @Override
                public void work() {
                  rounds.incrementAndGet();
                }

                @Override
                public boolean hasWork() {
                  return false;
                }

                @Override
                public long dueNanos() {
                  return System.nanoTime() + 1_000_000_000;
                }
              });
      Acceptor counting =
          new Acceptor() {
            @Override
            public Handshake.Welcome identity() {
              return new Handshake.Welcome(CLUSTER, NODE);
            }

            @Override
            public int connectionsMax() {
              acceptedIn.add(rounds.get());
              return crowd;
            }

            @Override
            public Receiver accept(Connection connection, Handshake.Hello hello) {
              return server;
            }
          };
      var address = busy.listen(Addresses.parse("127.0.0.1:0"), PLAIN, counting).address();
      acceptedIn.clear();
      busy.group().execute(hasDialled::acquireUninterruptibly);
      for (int i = 0; i < crowd; i++) {
        new Socket(address.getAddress(), address.getPort()).close();
      }
      hasDialled.release();

      Set<Integer> distinct = new HashSet<>();
      for (int i = 0; i < crowd; i++) {
        distinct.add(acceptedIn.take());
      }
      assertThat(distinct).as("one may begin before the thread is held up").hasSizeLessThan(3);
    }
  }

  @Test
  void aNewerProgramsMessagesAreSkippedOrDeclined() throws Exception {
    listen(PLAIN);
    Settings newer =
        Settings.of(
            Codec.ofFamilies(Message.class, List.of(ShardReply.class, Refusal.class, Newer.class)));
    Connection connection = dial(HELLO, newer);
    connection.send(new Hint());
    connection.send(new Question(41));
    connection.send(page(1, 2, 3));
    assertThat(((ShardReply.Page) server.messages.take()).count()).isEqualTo(2);
    Refusal.Rejected refusal = (Refusal.Rejected) client.messages.take();
    assertThat(refusal.requestId()).isEqualTo(41);
    assertThat(refusal.code()).isEqualTo("unsupported");

    connection.send(new Order());
    assertThat(client.closed.get()).hasMessageContaining("unknown tag 902");
  }

  @Test
  void connectionsThatChangeThreadsUnderLoadLoseAndReorderNothing() throws Exception {
    listen(PLAIN);
    Connection connection = dial(HELLO, PLAIN);
    Connection accepted = server.opened.get();
    try (Transport other = new Transport(1)) {
      for (int i = 0; i < 600; i++) {
        connection.send(page(0, i, sizeOf(i)));
        accepted.send(page(1, i, sizeOf(i)));
        (i % 2 == 0 ? other : transport).adopt(i % 3 == 0 ? connection : accepted);
      }
      for (Recorder side : List.of(server, client)) {
        for (int i = 0; i < 600; i++) {
          assertThat(((ShardReply.Page) side.messages.take()).count()).isEqualTo(i);
        }
      }
    }
  }

  @Test
  void betweenBeatsAPeerIsReadAndAClientIsNot() throws Exception {
    listen(PLAIN);
    Connection peer = dial(HELLO, PLAIN);
    Connection peersEnd = server.opened.get();
    server = new Recorder();
    Connection caller = dial(HELLO, PLAIN);
    Connection callersEnd = server.opened.get();
    var pace = new HeldPace();
    try (Transport node = Transport.ofNode("node", 1, () -> pace)) {
      node.adoptPeer(peersEnd);
      node.adopt(callersEnd);
      while (pace.heard.get() == 0) {
        caller.send(page(1, 0, 0));
        server.messages.take();
      }
      pace.held.await();

      caller.send(page(1, 1, 0));
      // These are more than the sockets hold, so the node must both read and wait for room.
      for (int i = 0; i < 4; i++) {
        var gone = new CountDownLatch(2);
        peer.send(page(2, i, 16 << 20), gone::countDown);
        peersEnd.send(page(2, i, 16 << 20), gone::countDown);
        gone.await();
      }

      assertThat(server.messages).isEmpty();
      assertThat(pace.heard).as("a peer is no client").hasValue(1);
    }
  }

  /** It has no beats until it hears a client, and then one that does not come. */
  private static final class HeldPace implements Pace {
    final AtomicInteger heard = new AtomicInteger();
    final CountDownLatch held = new CountDownLatch(1);

    @Override
    public long beatNanos() {
      return heard.get() == 0 ? 0 : TimeUnit.HOURS.toNanos(1);
    }

    @Override
    public void heard(Visitor client, @Nullable Message latest) {
      heard.incrementAndGet();
    }

    @Override
    public long nextBeat(long startNanos, int events, long nowNanos) {
      if (beatNanos() > 0) {
        held.countDown();
      }
      return nowNanos + beatNanos();
    }
  }

  @Test
  void framesThatSpanReadsLeaveNoMemoryBehind() throws Exception {
    listen(PLAIN);
    Connection connection = dial(HELLO, PLAIN);
    var pool = PooledByteBufAllocator.DEFAULT.metric();
    long before = pool.usedDirectMemory();
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      for (int i = 0; i < 8; i++) {
        connection.send(page(0, i, random.nextInt(1 << (11 + i))));
      }
      for (int i = 0; i < 8; i++) {
        assertThat(((ShardReply.Page) server.messages.take()).count()).isEqualTo(i);
      }
    }
    assertThat(pool.usedDirectMemory() - before).isLessThan(24 << 20);
  }

  @Test
  void framesCutAtAnyByteArriveWhole() throws Exception {
    listen(PLAIN);
    byte[] frame = frame(page(1, 1, 40_000));
    try (Socket socket = greet()) {
      socket.setTcpNoDelay(true);
      for (int cut : new int[] {1, 9, 10, 11, 20, 21, 22, 20_000, frame.length - 1}) {
        server.incomplete.clear();
        socket.getOutputStream().write(frame, 0, cut);
        if (cut >= Frames.HEADER_BYTES) {
          assertThat(server.incomplete.take()).isEqualTo(frame.length);
        }
        socket.getOutputStream().write(frame, cut, frame.length - cut);
        assertThat(((ShardReply.Page) server.messages.take()).cursor())
            .isEqualTo(page(1, 1, 40_000).cursor());
      }
    }
  }

  @Test
  void framesArriveWholeThroughATemporaryFileThoughItFillsUp() throws Exception {
    listen(PLAIN);
    Connection connection = dial(HELLO, PLAIN);
    for (int room : new int[] {Integer.MAX_VALUE, 300_000, 0}) {
      var written = new AtomicInteger();
      server.file =
          new SpoolFile() {
            @Override
            protected void write(ByteBuffer bytes, long position) throws IOException {
              if (position + bytes.remaining() > room) {
                throw new IOException("No space left on device");
              }
              written.addAndGet(bytes.remaining());
              super.write(bytes, position);
            }
          };
      IntStream.range(0, 3).forEach(i -> connection.send(page(1, i, 1 << 20)));
      for (int i = 0; i < 3; i++) {
        assertThat(server.messages.take())
            .usingRecursiveComparison()
            .isEqualTo(page(1, i, 1 << 20));
      }
      assertThat(written).hasValueGreaterThanOrEqualTo(Math.min(room / 2, 2 << 20));
    }
  }

  @Test
  void aFailedHandshakeNamesItsCause() throws Exception {
    listen(PLAIN);
    assertDenied(
        Handshake.Hello.ofClient(0xDEF, 0, "good"), PLAIN, Kind.WRONG_CLUSTER, "abc, not def");
    assertDenied(
        Handshake.Hello.ofClient(0, 8, "good"), PLAIN, Kind.WRONG_NODE, "node 7, not node 8");
    assertDenied(Handshake.Hello.ofClient(0, 0, "bad"), PLAIN, Kind.UNAUTHORIZED, "no such token");
    Handshake.Hello newer = new Handshake.Hello(1, 0, 0, 0, Message.Traffic.URGENT, "good");
    assertDenied(newer, PLAIN, Kind.VERSION, "version 3, not 1: upgrade the client");
    assertThat(server.messages).isEmpty();
  }

  @Test
  void nodesOfDifferentProtocolVersionsExchangeNoMessage() throws Exception {
    listen(PLAIN);
    for (int version : new int[] {ProtocolVersions.ENQUEUE_ONLY, ProtocolVersions.CURRENT + 1}) {
      var peer = new Handshake.Hello(version, CLUSTER, 3, NODE, Message.Traffic.URGENT, "good");
      assertDenied(peer, PLAIN, Kind.VERSION, "stop every node and start them all");
    }
    assertThat(server.messages).isEmpty();
  }

  @Test
  void anEarlierClientMayEnqueueAndIsToldToUpgradeForAnythingElse() throws Exception {
    Settings all =
        Settings.of(
            Codec.ofFamilies(
                Message.class, List.of(ShardRequest.class, WorkerRequest.class, Refusal.class)));
    listen(all);
    var earlier =
        new Handshake.Hello(ProtocolVersions.ENQUEUE_ONLY, 0, 0, 0, Message.Traffic.URGENT, "good");
    Connection connection = dial(earlier, all);

    connection.send(new WorkerRequest.Subscribe(41, "q", List.of(), 1, 0, List.of()));
    connection.send(new ShardRequest.Enqueue(42, 1, 8, 1, new long[0], List.of()));

    assertThat(server.messages.take()).isInstanceOf(ShardRequest.Enqueue.class);
    Refusal.Rejected refusal = (Refusal.Rejected) client.messages.take();
    assertThat(refusal.requestId()).isEqualTo(41);
    assertThat(refusal.message()).contains("0.5.0", "upgrade this program");

    // Its backup would drop what this release stores.
    var every = new Selection("", "", 0, Long.MAX_VALUE, List.of());
    connection.send(
        new ShardRequest.Sweep(
            43, 1, Operation.EXPORT_FINISHED, every, false, 1, new byte[0], Long.MAX_VALUE));
    assertThat(((Refusal.Rejected) client.messages.take()).requestId()).isEqualTo(43);
  }

  @Test
  void anHttpPortIsNamedAsSuch() throws Exception {
    try (ServerSocket http = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = http.getLocalPort();
      dial(HELLO, PLAIN);
      try (Socket socket = http.accept()) {
        socket.getOutputStream().write("HTTP/1.1 400".getBytes(StandardCharsets.US_ASCII));
        assertThat(client.closed.get().kind()).isEqualTo(Kind.NOT_TIDEWATER);
      }
    }
  }

  @Test
  void anOversizedFrameIsRefusedFromItsHeaderAlone() throws Exception {
    listen(PLAIN.withFrameBytesMax(1_000));
    try (Socket socket = greet()) {
      socket.getOutputStream().write(frame(page(1, 1, 5_000)), 0, Frames.HEADER_BYTES);
      assertThat(server.closed.get()).hasMessageContaining("at most 1000 bytes");
    }
  }

  @Test
  void aFlippedBitEndsTheConnectionAfterTheSoundFrames() throws Exception {
    listen(PLAIN);
    byte[] damaged = frame(page(2, 2, 100));
    damaged[50] ^= 1;
    try (Socket socket = greet()) {
      socket.getOutputStream().write(frame(page(1, 1, 100)));
      socket.getOutputStream().write(damaged);
      assertThat(server.closed.get()).hasMessageContaining("checksum");
    }
    assertThat(server.messages).hasSize(1);
  }

  @Test
  void aSenderThatStallsInsideAFrameIsCutOff() throws Exception {
    listen(PLAIN.withFrameMillisMax(500));
    byte[] frame = frame(page(1, 1, 5_000));
    try (Socket socket = greet()) {
      socket.getOutputStream().write(frame, 0, 100);
      assertThat(server.incomplete.take()).isEqualTo(frame.length);
      assertThat(server.closed.get()).hasMessageContaining("a frame took over");
    }
  }

  @Test
  void aReaderThatPausesHoldsTheSenderBackAndIsNotTakenForDead() throws Exception {
    listen(PLAIN);
    Connection connection = dial(HELLO, PLAIN);
    Connection accepted = server.opened.get();
    accepted.setReading(false);
    // Its thread has applied the pause by the time that it has written this.
    accepted.send(page(0, 0, 0));
    client.messages.take();
    CountDownLatch gone = new CountDownLatch(64);
    IntStream.range(0, 64).forEach(i -> connection.send(page(1, i, 1 << 20), gone::countDown));
    assertThat(gone.await(3, TimeUnit.SECONDS)).isFalse();
    assertThat(server.messages).isEmpty();
    assertThat(connection.isOpen()).isTrue();
    assertThat(connection.unsentBytes()).isPositive();
    accepted.setReading(true);
    gone.await();
    assertThat(connection.unsentBytes()).isZero();
  }

  @Test
  void aClientOfAClusterLeavesANodeThatHasNoneYet() throws Exception {
    try (ServerSocket blank = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = blank.getLocalPort();
      dial(HELLO, PLAIN);
      try (Socket socket = blank.accept()) {
        socket.getOutputStream().write(frame(new Handshake.Welcome(0, NODE)));
        assertThat(client.closed.get()).hasMessageContaining("has not joined");
      }
    }
  }

  @Test
  void anAnswerToAnEnqueueAwaitsNoSignOfLife() throws Exception {
    listen(PLAIN);
    try (Socket mute = greet()) {
      Connection accepted = server.opened.get();
      accepted.send(new ShardReply.Enqueued(1, List.of()));
      assertThat(server.closed).failsWithin(PLAIN.silenceMillis() + 1_000, TimeUnit.MILLISECONDS);
      assertThat(accepted.isOpen() && mute.isConnected()).isTrue();
    }
  }

  @Test
  void aSilentPeerIsNoticedAndEveryMessageIsReleased() throws Exception {
    try (ServerSocket mute = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = mute.getLocalPort();
      Connection connection = dial(HELLO, PLAIN);
      try (Socket socket = mute.accept()) {
        socket.getOutputStream().write(frame(new Handshake.Welcome(CLUSTER, NODE)));
        client.opened.get();
        CountDownLatch gone = new CountDownLatch(33);
        IntStream.range(0, 32).forEach(i -> connection.send(page(1, i, 1 << 20), gone::countDown));
        assertThat(client.closed.get().kind()).isEqualTo(Kind.SILENT);
        connection.send(page(1, 1, 1), gone::countDown);
        gone.await();
      }
    }
  }

  @Test
  void aConnectionPastTheLimitIsDenied() throws Exception {
    connectionsMax = 1;
    listen(PLAIN);
    dial(HELLO, PLAIN);
    client.opened.get();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .contains("at most 1 connections");
    }
  }

  @Test
  void tlsCarriesMessagesAndAMismatchIsNamed() throws Exception {
    X509Bundle own = certificate();
    listen(PLAIN.withTls(SslContextBuilder.forServer(own.toKeyManagerFactory()).build()));
    dial(HELLO, trusting(own)).send(page(1, 2, 1 << 20));
    assertThat(((ShardReply.Page) server.messages.take()).cursor()).hasSize(1 << 20);
    assertDenied(HELLO, PLAIN, Kind.TLS, "TLS");
    assertDenied(HELLO, trusting(certificate()), Kind.TLS, "TLS handshake failed");
    listen(PLAIN);
    assertDenied(HELLO, trusting(own), Kind.TLS, "this side uses TLS and the other does not");
  }

  @Test
  void aPortInUseIsNamed() throws Exception {
    listen(PLAIN);
    assertThatThrownBy(() -> listen(PLAIN, port))
        .hasMessageContaining("cannot listen on 127.0.0.1:" + port);
  }

  private static X509Bundle certificate() throws Exception {
    return new CertificateBuilder()
        .subject("CN=test")
        .addSanIpAddress("127.0.0.1")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private static Settings trusting(X509Bundle authority) throws Exception {
    return PLAIN.withTls(
        SslContextBuilder.forClient().trustManager(authority.getCertificate()).build());
  }

  private void listen(Settings settings) throws IOException {
    listen(settings, 0);
  }

  private void listen(Settings settings, int wanted) throws IOException {
    Acceptor acceptor =
        new Acceptor() {
          @Override
          public Handshake.Welcome identity() {
            return new Handshake.Welcome(CLUSTER, NODE);
          }

          @Override
          public int connectionsMax() {
            return connectionsMax;
          }

          @Override
          public Receiver accept(Connection connection, Handshake.Hello hello)
              throws TransportException {
            if (!hello.token().equals("good")) {
              throw new TransportException(Kind.UNAUTHORIZED, "no such token");
            }
            return server;
          }
        };
    port =
        transport
            .listen(Addresses.parse("127.0.0.1:" + wanted), settings, acceptor)
            .address()
            .getPort();
  }

  private Connection dial(Handshake.Hello hello, Settings settings) {
    return transport.connect("127.0.0.1:" + port, hello, settings, client);
  }

  private void assertDenied(Handshake.Hello hello, Settings settings, Kind kind, String words)
      throws Exception {
    Recorder denied = new Recorder();
    transport.connect("127.0.0.1:" + port, hello, settings, denied).send(page(1, 1, 1));
    assertThat(denied.closed.get()).hasMessageContaining(words);
    assertThat(denied.closed.get().kind()).isEqualTo(kind);
  }

  private Socket greet() throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.getOutputStream().write(frame(HELLO));
    return socket;
  }

  private static byte[] frame(Message message) {
    ByteBuf out = Unpooled.buffer();
    if (message instanceof Handshake handshake) {
      Frames.begin(out, Frames.HANDSHAKE);
      Frames.HANDSHAKES.write(out, handshake);
    } else {
      Frames.begin(out, Frames.MESSAGE);
      PLAIN.codec().write(out, message);
    }
    Frames.end(out, 0);
    return ByteBufUtil.getBytes(out);
  }

  private static int sizeOf(int number) {
    return number % 100 == 99 ? 1 << 20 : number * 7;
  }

  private static ShardReply.Page page(int sender, int number, int bytes) {
    byte[] filling = new byte[bytes];
    new SplittableRandom(31L * sender + number).nextBytes(filling);
    return new ShardReply.Page(sender, number, List.of(), filling);
  }
}
