package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.acceptance.FaultyProxy.Post;
import io.tidewater.acceptance.FaultyProxy.Reply;
import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The HTTP clients' enqueues, over a proxy that loses, delays and garbles them.
 *
 * <p>A driver takes {@code SERVERS QUEUE TIMEOUT_MS MODE}. For each line {@code ID PAYLOAD
 * [run_again]} of its input it starts an enqueue, with a null ID for a dash, and prints the result.
 */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class HttpProducersTest {
  private final String queue = UUID.randomUUID().toString();
  private final List<Program> programs = new ArrayList<>();
  private final String node;
  private final Api api;
  private final FaultyProxy proxy;

  HttpProducersTest(LocalCluster cluster) throws IOException {
    node = cluster.nodes().getFirst().http();
    api = new Api(cluster);
    proxy = new FaultyProxy(node);
  }

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  @AfterEach
  void stop() {
    programs.forEach(
        program -> program.process().descendants().forEach(ProcessHandle::destroyForcibly));
    programs.forEach(Program::close);
    proxy.close();
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aLateFirstTryLeavesTheNewerPayload(Client client) throws Exception {
    CompletableFuture<Post> first = holdNext();
    Program producer = start(client);
    assertThat(enqueue(producer, "doc old run_again")).isEqualTo("saved doc");
    assertThat(enqueue(producer, "doc new run_again")).isEqualTo("duplicate doc");
    first.get().deliver();
    assertThat(payloadOf("doc")).isEqualTo("new");
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aClientSaysWhichJobsItMayHaveSavedAlready(Client client) throws Exception {
    List<String> said = new CopyOnWriteArrayList<>();
    proxy.always(post -> {
      said.add(post.headers().firstValue("Tidewater-Resent").orElse("none"));
      return said.size() == 1 ? null : post.deliver();
    });
    Program producer = start(client);
    enqueue(producer, "a x");
    enqueue(producer, "b x");
    assertThat(said).startsWith("none", "1").contains("0");
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aLateFirstTryBringsBackNoCancelledJob(Client client) throws Exception {
    Program producer = start(client);
    for (String status : List.of("saved", "duplicate")) {
      if (status.equals("duplicate")) {
        enqueue(producer, "user earlier");
      }
      CompletableFuture<Post> first = holdNext();
      assertThat(enqueue(producer, "user x")).isEqualTo(status + " user");
      api.call("DELETE", pathOf("user"), "").ok();
      first.get().deliver();
      api.get(pathOf("user")).error(404);
    }
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aResendMakesNoSecondJobThoughTheFirstHasFinished(Client client) throws Exception {
    proxy.next(post -> {
      post.deliver();
      api.report(api.lease(queue, 1).getFirst(), "complete", "");
      return null;
    });
    assertThat(enqueue(start(client), "once x")).isEqualTo("saved once");
    api.get(pathOf("once")).error(404);
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void enqueuesThatAreNotAwaitedApplyInOrder(Client client) throws Exception {
    Program producer = start(client);
    CountDownLatch arrived = new CountDownLatch(1);
    CountDownLatch overtaken = new CountDownLatch(1);
    proxy.next(post -> {
      arrived.countDown();
      var _ = overtaken.await(500, TimeUnit.MILLISECONDS);
      return post.deliver();
    });
    proxy.next(post -> {
      Reply reply = post.deliver();
      overtaken.countDown();
      return reply;
    });
    send(producer, "doc old run_again");
    arrived.await();
    send(producer, "doc new run_again");
    assertThat(results(producer, 2)).containsExactly("saved doc", "duplicate doc");
    assertThat(payloadOf("doc")).isEqualTo("new");
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aJobThatIsResentAloneKeepsItsSerial(Client client) throws Exception {
    Program producer = start(client);
    proxy.next(
        new FaultyProxy.Fault() {
          @Override
          public @Nullable Reply strike(Post post) {
            String body = post.deliver().body();
            if (!body.contains("\"d\"")) {
              proxy.next(this);
              return null;
            }
            api.call("DELETE", pathOf("c"), "").ok();
            return new Reply(
                200, body.replaceAll("(\"[ac]\",\"status\":)\"saved\"", "$1\"unknown\""));
          }
        });
    send(producer, "a x\nb x\nc x\nd x");
    assertThat(results(producer, 4))
        .containsExactlyInAnyOrder("saved a", "saved b", "saved c", "saved d");
    api.get(pathOf("c")).error(404);
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aNullIdIsGeneratedOnceForEveryTry(Client client) throws Exception {
    proxy.next(post -> {
      post.deliver();
      return null;
    });
    String id = enqueue(start(client), "- x").replace("saved ", "");
    assertThat(api.get("/v1/waiting?queue=" + queue).ok().findValuesAsString("id"))
        .containsExactly(id);
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aProxysOwnRepliesAreTriedAgain(Client client) throws Exception {
    Stream.of(
            "{\"message\":\"down\"}",
            "{\"error\":\"down\"}",
            "null",
            "{\"results\":[]}",
            "{\"results\":[null]}")
        .forEach(body -> proxy.next(_ -> new Reply(502, body)));
    assertThat(enqueue(start(client), "a x")).isEqualTo("saved a");
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aRightThatIsLostBetweenTriesLeavesTheResultUnknown(Client client) throws Exception {
    Reply forbidden =
        new Reply(403, "{\"results\":[{\"status\":\"invalid\",\"code\":\"forbidden\"}]}");
    proxy.next(_ -> null);
    proxy.next(_ -> forbidden);
    proxy.next(_ -> forbidden);
    Program producer = start(client);
    assertThat(enqueue(producer, "a x")).isEqualTo("Unknown a");
    assertThat(enqueue(producer, "b x")).isEqualTo("NotDone b");
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aJobThatWasSentBeforeTheNetworkFailedIsUnknown(Client client) throws Exception {
    Program producer;
    Socket silent;
    try (ServerSocket listener = listen()) {
      producer = start(client, "127.0.0.1:" + listener.getLocalPort(), 5_000, "plain");
      send(producer, "a x");
      silent = listener.accept();
    }
    try (silent) {
      assertThat(results(producer, 1)).containsExactly("Unknown a");
    }
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aClientWithASlowClockGoesByTheNodes(Client client) throws Exception {
    proxy.setNodeAhead(3_600_000);
    assertThat(enqueue(start(client), "a x")).isEqualTo("saved a");
  }

  @Test
  void aTryThatIsOlderThanAMinuteOrBadlyNumberedDoesNothing() {
    String job = "{'jobs':[{'id':'a','type':'t','queue':%s}]}";
    api.with("Tidewater-Time", Long.toString(System.currentTimeMillis() - 61_000))
        .post("/v1/jobs", job, queue)
        .error(408);
    for (String serials : List.of("0", "-1", "x", "1,1", "99999999999999999")) {
      List<String> headers =
          List.of("Tidewater-Sender", "0123456789abcdef", "Tidewater-Serials", serials);
      Api numbered = new Api(HttpClient.newHttpClient(), List.of(node), headers);
      assertThat(numbered.post("/v1/jobs", job, queue).error(400)).contains("tidewater-serials");
    }
    api.get(pathOf("a")).error(404);
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aClientWithTlsSettingsSendsNothingInClear(Client client) throws Exception {
    try (ServerSocket listener = listen()) {
      String address = "127.0.0.1:" + listener.getLocalPort();
      send(start(client, address, 60_000, "tls"), "a x");
      try (Socket socket = listener.accept()) {
        assertThat(socket.getInputStream().read()).as("the type of a TLS handshake").isEqualTo(22);
      }
      assertThat(results(start(client, "http://" + address, 500, "tls"), 1))
          .containsExactly("NotDone invalid");
    }
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void anEnqueueThatRunsOutOfTimeNamesTheLastTrouble(Client client) throws Exception {
    proxy.always(_ -> new Reply(503, "{\"error\":{\"code\":\"busy\",\"message\":\"the cause\"}}"));
    assertThat(enqueue(start(client, proxy.address(), 3_000, "explain"), "a x"))
        .startsWith("Unknown")
        .contains("the cause");
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aLinkThatCarriesTheLargestJobCarriesEveryBatch(Client client) throws Exception {
    proxy.always(post -> post.body().length() > 1_100_000 ? null : post.deliver());
    proxy.next(post -> {
      Thread.sleep(1_000); // Lets the rest pile up.
      return post.deliver();
    });
    Program producer = start(client);
    for (int i = 0; i < 30; i++) {
      send(producer, "j" + i + " " + "x".repeat(100_000));
    }
    assertThat(results(producer, 30)).allMatch(result -> result.startsWith("saved"));
  }

  @Test
  void aNodeBatchIsBoundedInBytesAndNotInCharacters() throws Exception {
    AtomicInteger longest = new AtomicInteger();
    CountDownLatch sent = new CountDownLatch(1);
    proxy.always(post -> {
      sent.await(); // Lets the rest pile up.
      longest.accumulateAndGet(post.body().getBytes(UTF_8).length, Math::max);
      return post.deliver();
    });
    Program producer = start(Client.NODE);
    for (int i = 0; i < 30; i++) {
      send(producer, "j" + i + " " + "€".repeat(100_000));
    }
    sent.countDown();
    assertThat(results(producer, 30)).allMatch(result -> result.startsWith("saved"));
    assertThat(longest.get()).isBetween(300_000, 1_100_000);
  }

  @Test
  void aPythonJobThatFitsInNoRequestIsRefusedUnsent() throws Exception {
    proxy.always(_ -> null);
    Program producer = start(Client.PYTHON, proxy.address(), 3_000, "explain");
    assertThat(enqueue(producer, "huge " + "x".repeat(17 << 20)))
        .startsWith("NotDone")
        .contains("16 MiB");
  }

  @Test
  void aPythonCallbackMayWaitForAnotherEnqueue() throws Exception {
    Program producer = start(Client.PYTHON, proxy.address(), 60_000, "follow-up");
    for (String id : List.of("a", "b")) {
      CountDownLatch arrived = new CountDownLatch(1);
      proxy.next(post -> {
        arrived.countDown();
        Thread.sleep(300);
        return post.deliver();
      });
      send(producer, id + " x");
      arrived.await();
    }
    assertThat(results(producer, 2)).containsExactly("saved a", "saved b");
    api.get(pathOf("after-b")).ok();
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aClientThatWakesPastItsTimeoutResendsNothing(Client client) throws Exception {
    // By then it waits over half a second between tries.
    CountDownLatch tries = new CountDownLatch(7);
    proxy.always(_ -> {
      tries.countDown();
      return new Reply(502, "down");
    });
    Program producer = start(client, proxy.address(), 5_000, "plain");
    send(producer, "late x");
    var _ = tries.await(20, TimeUnit.SECONDS);
    Thread.sleep(200);
    Program.run(Path.of("."), Map.of(), "sh", "-c", "kill -STOP " + producer.process().pid());
    Thread.sleep(5_000);
    proxy.always(Post::deliver);
    Program.run(Path.of("."), Map.of(), "sh", "-c", "kill -CONT " + producer.process().pid());
    assertThat(results(producer, 1).getFirst()).startsWith("Unknown");
    api.get(pathOf("late")).error(404);
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void norDoesItResendThemInHalvesOfARefusedBatch(Client client) throws Exception {
    AtomicInteger tries = new AtomicInteger();
    proxy.always(post -> {
      boolean hasBoth = post.body().indexOf("\"id\"") != post.body().lastIndexOf("\"id\"");
      if (!hasBoth || tries.incrementAndGet() < 2) {
        return new Reply(502, "down");
      }
      LockSupport.parkNanos(Duration.ofMillis(3_100).toNanos());
      proxy.always(Post::deliver);
      return new Reply(400, "{\"error\":{\"code\":\"invalid\",\"message\":\"no\"}}");
    });
    Program producer = start(client, proxy.address(), 3_000, "plain");
    send(producer, "a x\nb x");
    assertThat(results(producer, 2)).allMatch(result -> result.startsWith("Unknown"));
    api.get(pathOf("a")).error(404);
  }

  @Test
  void aNumberedJobWithNoIdIsInvalid() {
    Api numbered = api.with("tidewater-sender", "00000000000000ab", "tidewater-serials", "1");
    assertThat(numbered.post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'t'}]}", queue).error(400))
        .contains("id is required");
  }

  @Test
  void eachPythonJobHasItsCallersTrace() throws Exception {
    Program producer = start(Client.PYTHON, node, 60_000, "traced");
    send(producer, "a first\nb second");
    results(producer, 2);
    assertThat(api.lease(queue, 2))
        .hasSize(2)
        .allSatisfy(job ->
            assertThat(job.get("headers"))
                .isEqualTo(Api.json("{'traceparent':" + job.get("payload") + "}")));
  }

  @ParameterizedTest
  @EnumSource(names = {"PYTHON", "RUBY", "PHP"})
  void aClientWorksOnBothSidesOfAFork(Client client) throws Exception {
    Program producer = start(client, node, 60_000, "fork");
    send(producer, "a x\nb x");
    assertThat(results(producer, 4))
        .containsExactlyInAnyOrder("saved a", "saved a-child", "saved b", "saved b-child");
    assertThat(api.lease(queue, 4)).hasSize(4);
  }

  /** The next request is cut off, as at a paused node, and can be delivered later. */
  private CompletableFuture<Post> holdNext() {
    CompletableFuture<Post> held = new CompletableFuture<>();
    proxy.next(post -> {
      held.complete(post);
      return null;
    });
    return held;
  }

  private static ServerSocket listen() throws IOException {
    ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    listener.setSoTimeout(60_000);
    return listener;
  }

  private Program start(Client client) throws IOException {
    return start(client, proxy.address(), 60_000, "plain");
  }

  private Program start(Client client, String servers, int timeoutMillis, String mode)
      throws IOException {
    programs.add(client.start("producer", servers, queue, timeoutMillis, mode));
    return programs.getLast();
  }

  private static void send(Program producer, String lines) throws IOException {
    producer.process().getOutputStream().write((lines + "\n").getBytes(UTF_8));
    producer.process().getOutputStream().flush();
  }

  private static String enqueue(Program producer, String line) throws Exception {
    int before = producer.said("result").size();
    send(producer, line);
    return results(producer, before + 1).getLast();
  }

  private static List<String> results(Program producer, int count) throws InterruptedException {
    Api.eventually(() -> assertThat(producer.said("result")).as(producer::text).hasSize(count));
    return producer.said("result");
  }

  private String pathOf(String id) {
    return "/v1/jobs/" + id + "?queue=" + queue;
  }

  private String payloadOf(String id) {
    return api.get(pathOf(id)).ok().get("payload").asString();
  }
}
