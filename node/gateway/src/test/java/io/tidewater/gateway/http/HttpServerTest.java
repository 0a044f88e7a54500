package io.tidewater.gateway.http;

import static io.tidewater.gateway.http.RawHttp.post;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpRequest;
import io.tidewater.transport.SpoolFile;
import io.tidewater.transport.Transport;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@SuppressWarnings("NullAway.Init") // Each test starts the server with its own patience.
class HttpServerTest {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int CONNECTIONS = 40;

  /** A request that the test answers when it chooses. */
  private record Call(Request request, String body, CompletableFuture<Response> reply) {
    void answer(String text) {
      reply.complete(text(text));
    }
  }

  private final Transport transport = new Transport(2);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
  private final List<RawHttp> clients = new CopyOnWriteArrayList<>();
  private final Set<Thread> answerers = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastAnswerer = new AtomicLong();
  private final AtomicLong changesOfAnswerer = new AtomicLong();
  private boolean needsTokens;
  private volatile boolean cutOff;
  private volatile long temporaryBytes = Long.MAX_VALUE;
  private HttpServer server;
  private InetSocketAddress address;

  private void start(Duration patience) throws IOException {
    server =
        new HttpServer(
            new HttpLimits(CONNECTIONS, BUFFER_BYTES, patience, Duration.ofMinutes(1)),
            threads,
            System::currentTimeMillis,
            new SpoolFile() {
              @Override
              protected void write(ByteBuffer bytes, long position) throws IOException {
                if (position + bytes.remaining() > temporaryBytes) {
                  throw new IOException("No space left on device");
                }
                super.write(bytes, position);
              }
            });
    address =
        server.listen(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            LoopsInUse.of(transport),
            null,
            new Route.Picker() {
              @Override
              public Route pick(HttpRequest head) {
                return route(head);
              }

              @Override
              public boolean needsTokens() {
                return needsTokens;
              }

              @Override
              public boolean isCutOff() {
                return cutOff;
              }
            });
  }

  private void start() throws IOException {
    start(Duration.ofSeconds(30));
  }

  @AfterEach
  void stop() throws IOException {
    for (RawHttp client : clients) {
      client.close();
    }
    server.close();
    transport.close();
    threads.shutdownNow();
  }

  @Test
  void pipelinedEnqueuesRunTogetherAndAreAnsweredInOrder() throws Exception {
    start();
    RawHttp client =
        connect().send(post("/enqueue", "a") + post("/enqueue", "b") + post("/held", "c"));
    Call first = calls.take();
    Call second = calls.take();
    second.answer(second.body());
    assertThat(calls.poll(100, TimeUnit.MILLISECONDS))
        .as("another kind of request waits its turn")
        .isNull();
    first.answer(first.body());
    calls.take().answer("c");
    assertThat(List.of(client.reply().body(), client.reply().body(), client.reply().body()))
        .containsExactly("a", "b", "c");
  }

  @Test
  void aCutOffNodeAnswersWhatIsRunningAndThenCloses() throws Exception {
    start();
    RawHttp client = connect().send(post("/enqueue", "a") + post("/enqueue", "b"));
    List<Call> running = List.of(calls.take(), calls.take());
    cutOff = true;
    running.forEach(call -> call.answer(call.body()));
    assertThat(List.of(client.reply().body(), client.reply().body())).containsExactly("a", "b");
    assertThat(client.hasEnded()).isTrue();
  }

  @Test
  void onlyACutOffNodeHangsUpOnAProxyThatAsksForItInPlaceOfA503() throws Exception {
    start();
    Response unavailable = new HttpError(503, "unavailable", "no leader").toResponse();
    String request =
        "POST /held HTTP/1.1\r\nHost: localhost\r\nTidewater-If-Cut-Off: close\r\n\r\n";
    RawHttp proxy = connect().send(request);
    calls.take().reply().complete(unavailable);
    assertThat(proxy.reply().status()).isEqualTo(503);

    cutOff = true;
    proxy.send(request);
    calls.take().reply().complete(unavailable);
    assertThat(proxy.hasEnded()).isTrue();

    RawHttp client = connect().send(post("/held", ""));
    calls.take().reply().complete(unavailable);
    assertThat(client.reply().status()).isEqualTo(503);
  }

  @Test
  void aWholeUrlGivesThePathAndTheHost() throws Exception {
    start();
    Map<String, String> paths = Map.of("/held?a=b", "/held?a=b", "", "/", "?a=/b", "/?a=/b");
    for (Map.Entry<String, String> path : paths.entrySet()) {
      connect().send(post("HTTP://127.0.0.1:81" + path.getKey(), ""));
      Call call = calls.take();
      call.answer("");
      assertThat(call.request().head().uri()).isEqualTo(path.getValue());
      assertThat(call.request().header("Host")).isEqualTo("127.0.0.1:81");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"X-Forwarded-Proto: %s, http", "Forwarded: for=a;Proto=\"%s\", proto=https"})
  void theBaseUrlHasTheSchemeThatTheCallerGaveAProxy(String header) throws Exception {
    start();
    for (String scheme : List.of("http", "https")) {
      connect()
          .send(
              "GET /held HTTP/1.1\r\nHost: localhost\r\n"
                  + header.replace("%s", scheme)
                  + "\r\n\r\n");
      Call call = calls.take();
      call.answer("");
      assertThat(call.request().baseUrl()).isEqualTo(scheme + "://localhost");
    }
  }

  @Test
  void enqueuesPastTheBudgetWaitWhileOtherRequestsPass() throws Exception {
    start();
    int senders = 24;
    String body = "x".repeat(BUFFER_BYTES);
    List<Future<RawHttp.Reply>> replies = new ArrayList<>();
    for (int i = 0; i < senders; i++) {
      replies.add(threads.submit(() -> connect().send(post("/enqueue", body)).reply()));
    }
    for (int i = 0; i < senders; i++) {
      Call call = calls.take();
      try (RawHttp other = new RawHttp(address)) {
        assertThat(other.send(post("/echo", "outcome")).reply().body()).isEqualTo("outcome");
      }
      assertThat(server.traffic.bufferedBytes()).isLessThan(4L * BUFFER_BYTES);
      call.answer(Integer.toString(call.body().length()));
    }
    for (Future<RawHttp.Reply> reply : replies) {
      assertThat(reply.get()).isEqualTo(new RawHttp.Reply(200, Integer.toString(BUFFER_BYTES)));
    }
  }

  @Test
  void hugeBatchesOfDifferentKindsTakeTurnsWhileSmallOnesPass() throws Exception {
    start();
    String items = "{}".repeat(20_000);
    RawHttp jobs = connect().send(post("/enqueue", items));
    Call first = calls.take();
    RawHttp outcomes = connect().send(post("/held", items));
    assertThat(calls.poll(500, TimeUnit.MILLISECONDS)).isNull();
    assertThat(connect().send(post("/echo", "small")).reply().body()).isEqualTo("small");

    first.answer("saved");
    calls.take().answer("ok");
    assertThat(List.of(jobs.reply().body(), outcomes.reply().body()))
        .containsExactly("saved", "ok");
  }

  @Test
  void aHugeBodyWaitsForItsTurnOutsideMemory() throws Exception {
    start();
    connect().send(post("/enqueue", "{}".repeat(20_000)));
    Call first = calls.take();
    String body = "x".repeat(12 << 20);
    var reply = threads.submit(() -> connect().send(post("/echo", body)).reply());
    while (server.traffic.spooled.usedBytes() < body.length() && !reply.isDone()) {
      assertThat(server.traffic.bodiesOf(Route.Kind.OTHER).usedBytes()).isLessThan(9 << 20);
      Thread.sleep(10);
    }
    assertThat(reply).isNotDone();

    first.answer("saved");
    assertThat(reply.get().body().equals(body)).isTrue();
  }

  @Test
  void soDoesItOnceTheTemporaryFileIsFull() throws Exception {
    start();
    for (long bytes : List.of(HttpLimits.SPOOL_BYTES, 1L)) {
      server.traffic.spooled.new Claim().growTo(bytes, () -> {});
    }
    connect().send(post("/enqueue", "{}".repeat(20_000)));
    Call first = calls.take();
    String body = digits(12 << 20);
    var reply = threads.submit(() -> connect().send(post("/echo", body)).reply());
    while (!server.traffic.hugeWork.hasWaiters() && !reply.isDone()) {
      Thread.sleep(10);
    }
    assertThat(reply).isNotDone();
    assertThat(server.traffic.bufferedBytes() - workBytes()).isLessThan(9 << 20);

    first.answer("saved");
    assertThat(reply.get().body().equals(body)).isTrue();
  }

  @ParameterizedTest(name = "with room for {0} bytes")
  @ValueSource(longs = {0, 1 << 20, 8 << 20, (12 << 20) - 1, 20 << 20})
  void hugeBodiesArriveWholeHoweverSmallTheTemporaryFolderIs(long room) throws Exception {
    temporaryBytes = room;
    start();
    List<Future<Boolean>> echoed = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      String body = digits((12 << 20) + i);
      echoed.add(
          threads.submit(() -> connect().send(post("/echo", body)).reply().body().equals(body)));
    }
    for (Future<Boolean> whole : echoed) {
      assertThat(whole.get()).isTrue();
    }
    assertThat(server.traffic.spooled.usedBytes()).isZero();
  }

  private long workBytes() {
    return server.traffic.workOf(Route.Kind.ENQUEUE).usedBytes();
  }

  private static String digits(int count) {
    StringBuilder text = new StringBuilder(count);
    new Random(count).ints(count, 0, 10).forEach(text::append);
    return text.toString();
  }

  @Test
  void slowSendersShareOneDescriptorForTheirBodies() throws Exception {
    start();
    stall("/echo", "", 8);
    while (server.traffic.spooled.usedBytes() < 8L * BUFFER_BYTES) {
      Thread.sleep(10);
    }
    try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
      assertThat(open.filter(HttpServerTest::holdsBodies)).hasSize(1);
    }
  }

  private static boolean holdsBodies(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().contains("tidewater-body");
    } catch (IOException e) {
      return false; // Closed since it was listed.
    }
  }

  @Test
  void aLongReplyIsRefusedToACallerThatCouldNotTellIfItWereCutShort() throws Exception {
    start();
    RawHttp client = connect().send("GET /held HTTP/1.0\r\n\r\n");
    CountDownLatch undone = new CountDownLatch(1);
    Response.LongBody body = out -> out.write(1);
    calls.take().reply().complete(new Response(200, "a/b", Map.of(), body, undone::countDown));
    RawHttp.Reply reply = client.reply();
    assertThat(reply.status()).isEqualTo(505);
    assertThat(reply.body()).contains("HTTP/1.1");
    assertThat(undone.getCount()).isZero();
  }

  @Test
  void aSenderThatStallsInALargeBodyHoldsUpNoOther() throws Exception {
    start();
    stall("/echo", "", 1);
    for (int bytes : List.of(10, BUFFER_BYTES / 8)) {
      assertThat(connect().send(post("/echo", "x".repeat(bytes))).reply().status()).isEqualTo(200);
    }
  }

  @Test
  void manySuchSendersHoldUpNoSmallRequest() throws Exception {
    start();
    stall("/echo", "", 8);
    assertThat(connect().send(post("/echo", "small")).reply().body()).isEqualTo("small");
  }

  @Test
  void bodiesThatMayHaveNoTokenHoldUpNobody() throws Exception {
    needsTokens = true;
    start();
    stall("/echo", "Signed: yes\r\n", 8);
    String large = post("/echo", "x".repeat(BUFFER_BYTES));
    assertThat(connect().send(large).reply().status()).isEqualTo(200);
    while (server.traffic.strangersBodies.hasWaiters()) {
      Thread.sleep(10);
    }
    String signed = post("/echo", "x".repeat(50_000)).replace("Host:", "Signed: yes\r\nHost:");
    assertThat(connect().send(signed).reply().status()).isEqualTo(200);
  }

  @Test
  void notEvenASignedRequestOnANewConnection() throws Exception {
    needsTokens = true;
    start();
    stall("/echo", "Signed: yes\r\n", 8);
    String body = "x".repeat(BUFFER_BYTES);
    String signed = post("/echo", body).replace("Host:", "Signed: valid\r\nHost:");
    RawHttp.Reply reply = connect().send(signed).reply();
    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.body().equals(body)).isTrue();
  }

  @Test
  void theyWaitAndAreNotRefusedWhileItIsTheNodeThatIsSlow() throws Exception {
    needsTokens = true;
    start();
    String signed =
        post("/enqueue", "x".repeat(BUFFER_BYTES)).replace("Host:", "Signed: yes\r\nHost:");
    List<Future<RawHttp.Reply>> replies = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      replies.add(threads.submit(() -> connect().send(signed).reply()));
    }
    Thread.sleep(2 * Strangers.GRACE_MILLIS);
    var _ =
        threads.submit(() -> {
          while (true) {
            calls.take().answer("ok");
          }
        });
    for (Future<RawHttp.Reply> reply : replies) {
      assertThat(reply.get().status()).isEqualTo(200);
    }
  }

  @Test
  void norForOneThatStallsWhileTheLineMoves() throws Exception {
    needsTokens = true;
    start();
    String signed =
        post("/enqueue", "x".repeat(BUFFER_BYTES / 8)).replace("Host:", "Signed: valid\r\nHost:");
    connect().send(signed.substring(0, 10_000));
    List<Future<RawHttp.Reply>> replies = new ArrayList<>();
    for (int i = 0; i < 36; i++) {
      replies.add(threads.submit(() -> connect().send(signed).reply()));
    }
    var _ =
        threads.submit(() -> {
          while (true) {
            Thread.sleep(250);
            calls.take().answer("ok");
          }
        });
    for (Future<RawHttp.Reply> reply : replies) {
      assertThat(reply.get().status()).isEqualTo(200);
    }
  }

  @Test
  void aSmallSignedRequestDoesNotShowThatTheLineMoves() throws Exception {
    needsTokens = true;
    start();
    String small = post("/echo", "x").replace("Host:", "Signed: valid\r\nHost:");
    assertThat(connect().send(small).reply().status()).isEqualTo(200);
    server.traffic.strangers.noteStall();
    assertThat(server.traffic.strangers.haveStalled()).isTrue();
  }

  @Test
  void manySendersThatStallHoldUpNoLargeRequest() throws Exception {
    start();
    stall("/echo", "", 8);
    String large = post("/echo", "x".repeat(2 * BUFFER_BYTES));
    assertThat(threads.submit(() -> connect().send(large).reply()))
        .succeedsWithin(Duration.ofSeconds(3));
  }

  @Test
  void withNoTemporaryFileTheyHoldUpNoOtherTokensRequest() throws Exception {
    temporaryBytes = 0;
    start();
    stall("/echo", "", 8);
    String large = asAnotherToken(post("/echo", "x".repeat(2 * BUFFER_BYTES)));
    for (int i = 0; i < 2; i++) {
      assertThat(threads.submit(() -> connect().send(large).reply()))
          .succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void norOneOfOverThreeMebibytes() throws Exception {
    temporaryBytes = 0;
    start();
    String large = post("/echo", "x".repeat(4 << 20));
    connect().send(large.substring(0, large.length() - 1));
    while (server.traffic.hugeWork.usedBytes() == 0) {
      Thread.sleep(10);
    }

    assertThat(threads.submit(() -> connect().send(asAnotherToken(large)).reply()))
        .succeedsWithin(Duration.ofSeconds(5));
  }

  @Test
  void norWithTheFileFullAndEverySpareTurnTakenByOtherTokens() throws Exception {
    start();
    for (BodyBudget budget :
        List.of(server.traffic.spooled, server.traffic.bodiesOf(Route.Kind.OTHER))) {
      for (int i = 0; i < 1_000; i++) {
        String token = "slow" + i;
        budget.new Claim(() -> token).growTo(BUFFER_BYTES, () -> {});
      }
    }
    String body = digits(5 << 20);

    assertThat(
            threads.submit(() -> connect().send(post("/echo", body)).reply().body().equals(body)))
        .succeedsWithin(Duration.ofSeconds(20))
        .isEqualTo(true);
  }

  private static String asAnotherToken(String request) {
    return request.replaceFirst("\r\n", "\r\nAuthorization: Bearer another\r\n");
  }

  @Test
  void slowBodiesThatTogetherExceedTheBudgetArriveWholeInAnyOrder() throws Exception {
    start();
    Random random = new Random(1);
    int rest = 100_000;
    List<String> bodies = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      bodies.add(
          random
              .ints(BUFFER_BYTES / 2, 0, 10)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining()));
      String request = post("/echo", bodies.get(i));
      RawHttp sender = connect();
      assertThat(threads.submit(() -> sender.send(request.substring(0, request.length() - rest))))
          .succeedsWithin(Duration.ofSeconds(20));
    }
    for (int i = 5; i >= 0; i--) {
      RawHttp sender = clients.get(i);
      String body = bodies.get(i);
      assertThat(
              threads.submit(() ->
                  sender.send(body.substring(body.length() - rest)).reply().body().equals(body)))
          .succeedsWithin(Duration.ofSeconds(20))
          .isEqualTo(true);
    }
    assertThat(server.traffic.spooled.usedBytes()).isZero();
  }

  @Test
  void slowSendersThatHangUpGiveBackTheirFiles() throws Exception {
    start();
    stall("/echo", "", 8);
    while (server.traffic.spooled.usedBytes() == 0) {
      Thread.sleep(10);
    }
    for (RawHttp client : clients) {
      client.close();
    }
    while (server.traffic.connections() > 0 || server.traffic.bufferedBytes() > 0) {
      Thread.sleep(10);
    }
    for (int i = 0; i < 2_000 && server.traffic.spooled.usedBytes() != 0; i++) {
      Thread.sleep(10);
    }
    assertThat(server.traffic.spooled.usedBytes()).isZero();
  }

  @Test
  void listingsInLineBehindOneThatGetsNoAnswerDoNotEachWaitAsLong() throws Exception {
    start(Duration.ofSeconds(1));
    RawHttp first = connect().send(post("/list", ""));
    Call unanswered = calls.take();
    RawHttp second = connect().send(post("/list", ""));
    assertThat(calls.poll(3, TimeUnit.SECONDS)).isNull();
    unanswered.reply().completeExceptionally(new HttpError(503, "unavailable", "no leader"));
    assertThat(first.reply().status()).isEqualTo(503);
    assertThat(threads.submit(() -> second.reply().status()))
        .succeedsWithin(Duration.ofSeconds(10))
        .isEqualTo(503);

    RawHttp later = connect().send(post("/list", ""));
    calls.take().answer("jobs");
    assertThat(later.reply().body()).isEqualTo("jobs");
  }

  @Test
  void aConnectionThatShowsNoTokenGivesUpItsPlace() throws Exception {
    needsTokens = true;
    start();
    RawHttp known = connect();
    assertThat(known.send(post("/echo", "")).reply().status()).isEqualTo(200);
    for (int i = 1; i < CONNECTIONS; i++) {
      assertThat(connect().send(post("/missing", "")).reply().status()).isEqualTo(404);
    }
    Thread.sleep(Strangers.GRACE_MILLIS);
    assertThat(connect().send(post("/echo", "")).reply().status()).isEqualTo(200);
    assertThat(known.send(post("/echo", "")).reply().status()).isEqualTo(200);
  }

  @Test
  void aCrowdThatIsBeingRefusedHoldsFewDescriptors() throws Exception {
    start();
    for (int i = 0; i < 3 * CONNECTIONS; i++) {
      connect();
    }
    for (int i = 0; i < 50; i++) {
      Thread.sleep(10);
      assertThat(server.traffic.connections()).isLessThan(2 * CONNECTIONS);
    }
    RawHttp last = clients.getLast();
    for (RawHttp refused : clients.subList(CONNECTIONS + 8, clients.size() - 1)) {
      refused.close();
    }
    assertThat(last.reply().body()).contains("too_many_connections");
  }

  /** Sends twice the budget of a body that never ends, from each of so many connections. */
  private void stall(String path, String headers, int senders) throws Exception {
    String head = "POST " + path + " HTTP/1.1\r\n" + headers + "Content-Length: 9000000\r\n\r\n";
    for (int i = 0; i < senders; i++) {
      RawHttp sender = connect();
      var _ = threads.submit(() -> sender.send(head + "x".repeat(2 * BUFFER_BYTES)));
    }
    while (server.traffic.bufferedBytes() < 2 * BUFFER_BYTES) {
      Thread.sleep(10);
    }
  }

  @Test
  void theLargestBodyPassesThoughItExceedsTheBudget() throws Exception {
    start();
    RawHttp client = connect().send(post("/enqueue", "x".repeat(HttpLimits.BODY_BYTES_MAX)));
    Call call = calls.take();
    call.answer("ok");
    assertThat(call.body().length()).isEqualTo(HttpLimits.BODY_BYTES_MAX);
    assertThat(client.reply().status()).isEqualTo(200);
  }

  @Test
  void anOversizedBodyIsRefusedBeforeItIsSent() throws Exception {
    start();
    RawHttp client = connect().send("POST /enqueue HTTP/1.1\r\nContent-Length: 16777217\r\n\r\n");
    assertThat(client.reply().status()).isEqualTo(413);
    assertThat(client.hasEnded()).isTrue();
  }

  @Test
  void aChunkedBodyIsReadUpToTheLimit() throws Exception {
    start();
    String head =
        "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n";
    RawHttp client = connect().send(head);
    assertThat(client.reply().status()).isEqualTo(100);
    assertThat(client.send("2\r\nab\r\n1\r\nc\r\n0\r\n\r\n").reply().body()).isEqualTo("abc");
    assertThat(client.send(head).reply().status()).isEqualTo(100);
    client.send(("100000\r\n" + "x".repeat(1 << 20) + "\r\n").repeat(17));
    assertThat(client.reply().status()).isEqualTo(413);
    assertBudgetIsGivenBack();
  }

  @Test
  void malformedHttpIsRefused() throws Exception {
    start();
    assertThat(connect().send("nonsense\r\n\r\n").reply().status()).isEqualTo(400);
    assertThat(connect().send("POST /echo HTTP/1.1\r\nContent-Length: x\r\n\r\n").reply().status())
        .isEqualTo(400);
    assertThat(connect().send(post("/" + "a".repeat(9_000), "")).reply().status()).isEqualTo(414);
    assertThat(
            connect()
                .send("GET / HTTP/1.1\r\nA: " + "a".repeat(20_000) + "\r\n\r\n")
                .reply()
                .status())
        .isEqualTo(431);
  }

  @Test
  void aRefusalOnSightKeepsTheConnection() throws Exception {
    start();
    RawHttp client = connect().send(post("/missing", "ignored") + post("/echo", "next"));
    assertThat(client.reply().status()).isEqualTo(404);
    assertThat(client.reply().body()).isEqualTo("next");
  }

  @Test
  void slowSendersAreCutOffButNotForTheServersOwnDelay() throws Exception {
    start(Duration.ofSeconds(1));
    RawHttp waiting = connect().send(post("/held", ""));
    Call call = calls.take();
    RawHttp slowHead = connect().send("POST /echo HT");
    RawHttp slowBody =
        connect()
            .send("POST /enqueue HTTP/1.1\r\nContent-Length: 9000\r\n\r\n" + "x".repeat(8_000));
    assertThat(slowHead.reply().status()).isEqualTo(408);
    assertThat(slowBody.reply().status()).isEqualTo(408);
    assertBudgetIsGivenBack();
    call.answer("late");
    assertThat(waiting.reply().body()).isEqualTo("late");
  }

  @Test
  void connectionsPastTheLimitAreRefused() throws Exception {
    start();
    for (int i = 0; i < CONNECTIONS; i++) {
      assertThat(connect().send(post("/echo", "")).reply().status()).isEqualTo(200);
    }
    assertThat(connect().reply().body()).contains("too_many_connections");
    assertThat(connect().send(post("/echo", "")).reply().body()).contains("too_many_connections");
  }

  @Test
  void aCallerThatHangsUpIsNoticedWhileItsRequestWaits() throws Exception {
    start();
    RawHttp client = connect().send(post("/held", ""));
    CountDownLatch abandoned = new CountDownLatch(1);
    calls.take().request().whenAbandoned(abandoned::countDown);
    client.close();
    assertThat(abandoned.await(20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aReplyThatIsReadyJustAfterItsCallerHangsUpIsUndone() throws Exception {
    start();
    RawHttp client = connect().send(post("/held", ""));
    Call call = calls.take();
    CountDownLatch undone = new CountDownLatch(1);
    call.request()
        .whenAbandoned(() -> call.reply().complete(text("jobs").ifUndelivered(undone::countDown)));
    client.close();
    assertThat(undone.await(20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void connectionsFollowTheLoopsInUse() throws Exception {
    start();
    List<RawHttp> callers = List.of(connect(), connect());
    for (int loops : new int[] {2, 1, 2}) {
      transport.useFirst(loops);
      // Each moves after its first reply, and before its second request.
      for (RawHttp caller : callers) {
        caller.send(post("/echo", "")).reply();
        caller.send(post("/echo", "")).reply();
      }
      answerers.clear();
      for (RawHttp caller : callers) {
        caller.send(post("/echo", "")).reply();
      }
      assertThat(answerers).hasSize(loops);
    }
  }

  @Test
  void aConnectionThatKeepsMovingLosesNoRequestAndItsHangUpIsSeen() throws Exception {
    start();
    RawHttp client = connect().send(post("/echo", "0"));
    for (int i = 0; i < 2_000 || changesOfAnswerer.get() < 100; i++) {
      assertThat(i).as("requests, with %s moves", changesOfAnswerer).isLessThan(100_000);
      if (i % 3 == 0) {
        // Or else its turn among two loops could always fall on the first.
        transport.nextThread();
      }
      transport.useFirst(1 + i % 2);
      assertThat(client.send(post("/echo", "" + (i + 1))).reply().body()).isEqualTo("" + i);
    }
    client.reply();
    client.send(post("/held", ""));
    CountDownLatch abandoned = new CountDownLatch(1);
    calls.take().request().whenAbandoned(abandoned::countDown);
    client.close();
    assertThat(abandoned.await(20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void aCallerThatOnlyStopsSendingGetsItsReply() throws Exception {
    start();
    RawHttp client = connect().send(post("/enqueue", ""));
    client.socket.shutdownOutput();
    calls.take().answer("saved");
    assertThat(client.reply().body()).isEqualTo("saved");
    assertThat(client.hasEnded()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soDoesOneWhoseRepliesAreLargeOrPipelined(int requests) throws Exception {
    start();
    String large = "x".repeat(900_000);
    // The end of input may be read with the requests or after them.
    for (int round = 0; round < 20; round++) {
      try (RawHttp client = connect().send(post("/held", "").repeat(requests))) {
        Thread.sleep(round % 2 * 5L);
        client.socket.shutdownOutput();
        for (int i = 0; i < requests; i++) {
          calls.take().answer(large);
          Thread.sleep(5);
          assertThat(client.reply().body().length()).isEqualTo(large.length());
        }
        assertThat(client.hasEnded()).isTrue();
      }
    }
  }

  @Test
  void aReplyThatIsNeverReadIsUndone() throws Exception {
    start(Duration.ofSeconds(1));
    connect().send(post("/held", ""));
    CountDownLatch undone = new CountDownLatch(1);
    calls.take().reply().complete(text("x".repeat(48 << 20)).ifUndelivered(undone::countDown));
    assertThat(undone.await(20, TimeUnit.SECONDS)).isTrue();
    assertThat(server.traffic.bufferedBytes()).isZero();
  }

  @Test
  void aSlowReaderThatNeverStopsGetsItsWholeReply() throws Exception {
    start(Duration.ofSeconds(2));
    InputStream in = connect().send(post("/held", "")).socket.getInputStream();
    int bytes = 16 << 20;
    calls.take().answer("x".repeat(bytes));
    for (int i = 0; i < 60; i++) {
      bytes -= in.readNBytes(24 << 10).length;
      Thread.sleep(100);
    }
    assertThat(in.readNBytes(bytes).length).isEqualTo(bytes);
  }

  @Test
  void aReaderThatHoldsAllTheMemoryForRepliesGetsNoOtherRefused() throws Exception {
    start();
    holdUpReply(16 << 20);
    RawHttp client = connect();
    for (int bytes : List.of(100_000, 1 << 20, (8 << 20) + 1)) {
      client.send(post("/held", "") + "GET /echo HTTP/1.1\r\n\r\n");
      String jobs = digits(bytes);
      calls.take().reply().complete(text(jobs).ifUndelivered(() -> {}));
      assertThat(client.reply().body().equals(jobs)).as("a reply of %d bytes", bytes).isTrue();
      assertThat(client.reply()).isEqualTo(new RawHttp.Reply(200, ""));
    }
    assertThat(server.traffic.spooledReplyBytes).hasValue(0);
  }

  @Test
  void withNoTemporaryFileItGetsNoOtherTokenRefused() throws Exception {
    temporaryBytes = 0;
    start();
    holdUpReply(16 << 20);
    RawHttp client = connect();
    String jobs = digits(100_000);
    for (int i = 0; i < 2; i++) {
      client.send(asAnotherToken(post("/held", "")));
      calls.take().reply().complete(text(jobs).ifUndelivered(() -> {}));
      assertThat(client.reply().body().equals(jobs)).isTrue();
    }
  }

  @Test
  void norDoAnyNumberOfTokensThatFillTheFileToo() throws Exception {
    start();
    holdUpReply(16 << 20);
    server.traffic.spooledReplyBytes.set(HttpLimits.SPOOL_BYTES);
    for (int i = 0; server.traffic.spareReply.hasAnyFree(); i++) {
      server.traffic.spareReply.take("slow" + i);
    }
    RawHttp client = connect();
    String jobs = digits(1 << 20);
    for (int i = 0; i < 2; i++) {
      client.send(asAnotherToken(post("/held", "")));
      calls.take().reply().complete(text(jobs).ifUndelivered(() -> {}));
      assertThat(client.reply().body().equals(jobs)).isTrue();
    }
  }

  @Test
  void anUnreadReplyDoesNotHoldWhatItWasMadeFrom() throws Exception {
    start();
    InputStream in = connect().send(post("/held", "")).socket.getInputStream();
    WeakReference<byte[]> payload = answerWithPayload(calls.take());
    assertThat(in.read()).isPositive();
    for (int tries = 0; tries < 50 && !payload.refersTo(null); tries++) {
      System.gc();
      Thread.sleep(100);
    }
    assertThat(payload.refersTo(null)).isTrue();
  }

  private static WeakReference<byte[]> answerWithPayload(Call call) {
    byte[] payload = new byte[16 << 20];
    call.reply().complete(Response.of("text/plain", payload));
    return new WeakReference<>(payload);
  }

  @Test
  void largeRepliesLeaveRoomInTheFileForSmallerOnes() throws Exception {
    start();
    holdUpReply(16 << 20);
    server.traffic.spooledReplyBytes.set(HttpLimits.SPOOL_BYTES - (16 << 20));
    assertThat(statusOfRepeatable(8 << 20)).isEqualTo(503);

    connect().send(post("/held", ""));
    int room = Math.toIntExact(calls.take().request().replyRoomBytes());
    assertThat(room).isGreaterThanOrEqualTo(1 << 20);
    assertThat(statusOfRepeatable(room)).isEqualTo(200);
  }

  @Test
  void aReplyInTheFileIsUndoneIfItsReaderGoes() throws Exception {
    start();
    holdUpReply(16 << 20);
    CountDownLatch undone = holdUpReply(24 << 20);
    assertThat(server.traffic.bufferedBytes()).isLessThan(17 << 20);
    assertThat(server.traffic.spooledReplyBytes).hasValue(24 << 20);
    clients.getLast().close();
    undone.await();
    assertThat(server.traffic.spooledReplyBytes).hasValue(0);
  }

  @Test
  void aReplyThatTheFileCannotTakeIsRefused() throws Exception {
    temporaryBytes = 50_000;
    start();
    holdUpReply(16 << 20);
    assertThat(statusOfRepeatable(100_000)).isEqualTo(503);
    assertThat(server.traffic.spooledReplyBytes).hasValue(0);
  }

  /** Reads only its first byte. The latch opens if it is undone. */
  private CountDownLatch holdUpReply(int bytes) throws Exception {
    RawHttp reader = connect().send(post("/held", ""));
    CountDownLatch undone = new CountDownLatch(1);
    calls.take().reply().complete(text("x".repeat(bytes)).ifUndelivered(undone::countDown));
    assertThat(reader.hasEnded()).isFalse();
    return undone;
  }

  private int statusOfRepeatable(int bytes) throws Exception {
    RawHttp client = connect().send(post("/held", ""));
    calls.take().reply().complete(text("x".repeat(bytes)).ifUndelivered(() -> {}));
    return client.reply().status();
  }

  /** The body's share goes before the refusal is sent, and the refusal's own just after. */
  private void assertBudgetIsGivenBack() throws InterruptedException {
    assertThat(server.traffic.bufferedBytes()).as("at most the refusal itself").isLessThan(1_000);
    for (int i = 0; i < 2_000 && server.traffic.bufferedBytes() != 0; i++) {
      Thread.sleep(10);
    }
    assertThat(server.traffic.bufferedBytes()).isZero();
  }

  private RawHttp connect() throws IOException {
    RawHttp client = new RawHttp(address);
    clients.add(client);
    return client;
  }

  private static Response text(String text) {
    return Response.of("text/plain", text.getBytes(UTF_8));
  }

  private Route route(HttpRequest head) {
    if (head.uri().equals("/missing")) {
      throw HttpError.notFound("no such path");
    }
    return new Route() {
      @Override
      public Kind kind() {
        return switch (head.uri()) {
          case "/enqueue" -> Kind.ENQUEUE;
          case "/list" -> Kind.LISTING;
          default -> Kind.OTHER;
        };
      }

      @Override
      public boolean isAuthenticated() {
        return !head.headers().contains("Signed");
      }

      @Override
      public CompletableFuture<Response> answer(Request request) {
        Thread answerer = Thread.currentThread();
        answerers.add(answerer);
        if (lastAnswerer.getAndSet(answerer.threadId()) != answerer.threadId()) {
          changesOfAnswerer.incrementAndGet();
        }
        if ("valid".equals(head.headers().get("Signed"))) {
          request.vouch();
        }
        Call call =
            new Call(request, UTF_8.decode(request.body()).toString(), new CompletableFuture<>());
        if (head.uri().equals("/echo")) {
          call.answer(call.body());
        } else {
          calls.add(call);
        }
        return call.reply();
      }

      @Override
      public Response explain(Throwable failure) {
        return ((HttpError) failure).toResponse();
      }
    };
  }
}
