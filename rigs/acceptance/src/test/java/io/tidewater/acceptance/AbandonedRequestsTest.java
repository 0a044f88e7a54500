package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.Tidewater;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A change whose caller may have given up, and made it elsewhere, undoes nothing that followed. */
@ExtendWith(SharedCluster.class)
class AbandonedRequestsTest {
  /** What a stopped node's sockets show of their callers. */
  enum Sign {
    HANG_UP,
    /** As behind a proxy that keeps its connections open. */
    NONE_BUT_THE_STALL
  }

  @ParameterizedTest
  @EnumSource
  void changesThatLayInAStoppedNodesSocketsAreNotMade(Sign sign, @TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(oneNode(directory))) {
      Api api = new Api(cluster);
      api.bury("q", "dead", 1);
      api.enqueue("q", "leased", 1);
      String lease =
          api.post("/v1/leases", "{'queue':'q','lease_ms':600000}")
              .ok()
              .at("/jobs/0/lease")
              .asString();
      api.post(
              "/v1/jobs",
              "{'jobs':[{'queue':'q','type':'t','id':'a','payload':'new','delay_ms':3600000}]}")
          .ok();
      api.call("PUT", "/v1/policies/q/t", "{'paused':true}").ok();
      api.call("PUT", "/v1/limits/l", "{'concurrency':1}").ok();
      List<JsonNode> before = stateOf(api);

      List<String> requests =
          List.of(
              http("POST /v1/dead/redrive", "{'queue':'q'}"),
              http("POST /v1/retry-now", "{'queue':'q'}"),
              http("DELETE /v1/jobs/a", ""),
              http("PUT /v1/policies/q/t", "{'paused':false}"),
              http("DELETE /v1/limits/l", ""),
              http("PUT /v1/schedules/s", "{'cron':'0 0 1 1 *','job':{'type':'t'}}"),
              http(
                  "POST /v1/jobs",
                  "{'jobs':[{'queue':'q','type':'t','id':'a','payload':'old','if_running':'run_again'}]}"),
              http(
                  "POST /v1/outcomes",
                  "{'outcomes':[{'lease':'" + lease + "','action':'extend','lease_ms':1}]}"),
              sqs("PurgeQueue", ""),
              sqs("DeleteQueue", ""),
              sqs("SetQueueAttributes", ",'Attributes':{'DelaySeconds':'9'}"),
              sqs(
                  "ChangeMessageVisibility",
                  ",'VisibilityTimeout':1,'ReceiptHandle':'" + lease + "'"));
      List<Socket> callers = new ArrayList<>();
      for (int i = 0; i < requests.size(); i++) {
        callers.add(connect(cluster));
        // Proves that the node has accepted the connection.
        send(callers.get(i), http("GET /healthz", ""));
        assertThat(statusAt(callers.get(i))).isEqualTo(200);
      }
      stop(cluster);
      try {
        for (int i = 0; i < requests.size(); i++) {
          send(callers.get(i), requests.get(i));
          if (sign == Sign.HANG_UP) {
            callers.get(i).shutdownOutput();
          }
        }
        Thread.sleep(sign == Sign.HANG_UP ? 0 : 2_000);
      } finally {
        signal(cluster, "CONT");
      }

      for (int i = 0; i < requests.size(); i++) {
        try (Socket caller = callers.get(i)) {
          assertThat(statusAt(caller)).as(requests.get(i)).isEqualTo(503);
        }
      }
      Api.eventually(() -> assertThat(stateOf(api)).isEqualTo(before));
      String extension = "{'outcomes':[{'lease':%s,'action':'extend'}]}";
      Api.eventually(() ->
          assertThat(api.post("/v1/outcomes", extension, lease).statuses()).containsOnly("ok"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRenewalThatLayThereIsTaken(Sign sign, @TempDir Path directory) throws Exception {
    assertRenewalIsTaken(sign, 0, directory);
  }

  @ParameterizedTest
  @EnumSource
  void alsoOneThatRepeatsEarlierRenewals(Sign sign, @TempDir Path directory) throws Exception {
    assertRenewalIsTaken(sign, 2, directory);
  }

  private static void assertRenewalIsTaken(Sign sign, int earlier, Path directory)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(oneNode(directory));
        Socket caller = connect(cluster)) {
      Api api = new Api(cluster);
      api.enqueue("q", "t", 1);
      JsonNode job = api.lease("q", 1).getFirst();
      String renewal =
          "{'outcomes':[{'lease':%s,'action':'extend','lease_ms':3600000}]}"
              .formatted(job.get("lease"));
      for (int i = 0; i < earlier; i++) {
        assertThat(api.post("/v1/outcomes", renewal).statuses()).containsExactly("ok");
      }
      send(caller, http("GET /healthz", ""));
      assertThat(statusAt(caller)).isEqualTo(200);

      stop(cluster);
      try {
        send(caller, http("POST /v1/outcomes", renewal));
        if (sign == Sign.HANG_UP) {
          caller.shutdownOutput();
        }
        Thread.sleep(sign == Sign.HANG_UP ? 0 : 2_000);
      } finally {
        signal(cluster, "CONT");
      }
      assertThat(statusAt(caller)).isEqualTo(200);
      assertThat(
              api.get("/v1/jobs/" + job.get("id").asString()).ok().get("lease_ends_at_ms").asLong())
          .isGreaterThan(System.currentTimeMillis() + 3_000_000);
    }
  }

  @Test
  void aLookUpThatLayThereStillWaits(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(oneNode(directory));
        Socket caller = connect(cluster)) {
      new Api(cluster).post("/v1/jobs", "{'jobs':[{'type':'t','id':'a'}]}").ok();
      send(caller, http("GET /healthz", ""));
      assertThat(statusAt(caller)).isEqualTo(200);
      long startNanos = System.nanoTime();

      stop(cluster);
      try {
        send(caller, http("GET /v1/jobs/a?wait_ms=5000", ""));
        Thread.sleep(2_000);
      } finally {
        signal(cluster, "CONT");
      }

      assertThat(statusAt(caller)).isEqualTo(200);
      assertThat(System.nanoTime() - startNanos).isGreaterThan(5_000_000_000L);
    }
  }

  @Test
  void aCallerMayNameAHostWithAnUnderscore(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(oneNode(directory).secure(true));
        Socket plain = connect(cluster);
        SSLSocket caller = secure(plain, Objects.requireNonNull(cluster.access().authority()))) {
      var parameters = caller.getSSLParameters();
      parameters.setServerNames(List.of(new SNIServerName(0, "job_queue".getBytes(UTF_8)) {}));
      caller.setSSLParameters(parameters);
      send(caller, http("GET /healthz", ""));
      assertThat(statusAt(caller)).isEqualTo(200);
    }
  }

  @Test
  void theEndOfATlsStreamIsAHangUpToo(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(oneNode(directory).secure(true));
        Socket plain = connect(cluster);
        SSLSocket caller = secure(plain, Objects.requireNonNull(cluster.access().authority()));
        Tidewater client = cluster.access().client(cluster.addresses()).connect()) {
      String authorization = "Authorization: Bearer " + cluster.access().token();
      String first = client.enqueue("t", "").id();
      send(caller, http("DELETE /v1/jobs/" + first, authorization, ""));
      assertThat(statusAt(caller)).isEqualTo(200);
      assertThat(client.admin().lookUp(first)).isEmpty();
      String second = client.enqueue("t", "").id();
      stop(cluster);
      try {
        send(caller, http("DELETE /v1/jobs/" + second, authorization, ""));
        caller.shutdownOutput();
      } finally {
        signal(cluster, "CONT");
      }
      assertThat(plain.isOutputShutdown()).isFalse();
      assertThat(statusAt(caller)).isEqualTo(503);
      assertThat(client.admin().lookUp(second)).isPresent();
    }
  }

  @Test
  void anSdksRetryShutsOutItsFirstTry(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(oneNode(directory))) {
      String queue = "q";
      Api api = new Api(cluster);
      IntFunction<Api.Reply> purge =
          attempt ->
              api.with(
                      "x-amz-target", "AmazonSQS.PurgeQueue",
                      "amz-sdk-invocation-id", "one call",
                      "amz-sdk-request", "attempt=" + attempt + "; max=3")
                  .post("/", "{'QueueUrl':%s}", "/0/" + queue);
      api.with("x-amz-target", "AmazonSQS.CreateQueue").post("/", "{'QueueName':%s}", queue).ok();
      purge.apply(2).ok();
      api.enqueue(queue, "t", 30);
      assertThat(purge.apply(1).status()).isEqualTo(503);
      // As a proxy would repeat it.
      purge.apply(2).ok();
      assertThat(api.remove("/v1/purge", "{'queue':%s}", queue).ok().get("purged").asInt())
          .isEqualTo(30);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/purge", "/v1/dead/delete"})
  void aCopyThatWasDelayedWithNoSignOfThatRemovesNoLaterJob(String path, LocalCluster cluster) {
    Api api = new Api(cluster);
    String queue = UUID.randomUUID().toString();
    IntConsumer save =
        count -> {
          if (path.contains("dead")) {
            api.bury(queue, "t", count);
          } else {
            api.enqueue(queue, "t", count);
          }
        };
    save.accept(20);
    Api.Reply refusal = api.post(path, "{'queue':%s}", queue);
    assertThat(refusal.error(400)).contains("to_ms");
    Supplier<Api.Reply> copy =
        () -> api.post(path, "{'queue':%s,'to_ms':%s}", queue, refusal.json().at("/error/to_ms"));
    assertThat(countOf(copy.get())).isEqualTo(20);

    save.accept(30);
    assertThat(countOf(copy.get())).isZero();
    assertThat(countOf(api.remove(path, "{'queue':%s}", queue))).isEqualTo(30);
  }

  @Test
  void aBoundThatIsSlightlyAheadIsWaitedOutAndOneFarAheadIsRefused(LocalCluster cluster) {
    Api api = new Api(cluster);
    String queue = UUID.randomUUID().toString();
    String purge = "{'queue':%s,'to_ms':%s}";
    long soon = System.currentTimeMillis() + 1_500;
    api.post("/v1/purge", purge, queue, soon).ok();
    api.enqueue(queue, "t", 30);
    assertThat(countOf(api.post("/v1/purge", purge, queue, soon))).isZero();
    assertThat(api.post("/v1/purge", purge, queue, soon + 3_600_000).error(400)).contains("to_ms");
    assertThat(countOf(api.remove("/v1/purge", "{'queue':%s}", queue))).isEqualTo(30);
  }

  @Test
  void aCancelThatNamesAKeySparesALaterJobWithTheId(LocalCluster cluster) {
    Api api = new Api(cluster);
    String id = UUID.randomUUID().toString();
    String job = "{'jobs':[{'id':%s,'queue':%s,'type':'t'}]}";
    api.post("/v1/jobs", job, id, id).ok();
    String byKey =
        "/v1/jobs/" + id + "?key=" + api.get("/v1/jobs/" + id).ok().get("key").asString();
    api.send("DELETE", byKey, "").ok();
    api.post("/v1/jobs", job, id, id).ok();
    api.send("DELETE", byKey, "").error(404);
    assertThat(api.send("DELETE", "/v1/jobs/" + id + "?key=", "").error(400)).contains("key");
    api.send("DELETE", "/v1/jobs/" + id, "").ok();
  }

  @Test
  @ExpectedToFail(value = "delayed-http-copy-looks-new", withExceptions = AssertionError.class)
  void soDoesALateCopyOfOneThatNamesNone(LocalCluster cluster) {
    Api api = new Api(cluster);
    String id = UUID.randomUUID().toString();
    String job = "{'jobs':[{'id':%s,'queue':%s,'type':'t'}]}";
    api.post("/v1/jobs", job, id, id).ok();
    api.send("DELETE", "/v1/jobs/" + id, "").ok();
    api.post("/v1/jobs", job, id, id).ok();

    api.send("DELETE", "/v1/jobs/" + id, "");

    assertThat(api.get("/v1/jobs/" + id).status()).isEqualTo(200);
  }

  @Test
  @ExpectedToFail(value = "delayed-http-copy-looks-new", withExceptions = AssertionError.class)
  void aLateCopyOfAnEditWithNoSenderSparesTheNewerPayload(LocalCluster cluster) {
    Api api = new Api(cluster);
    String id = UUID.randomUUID().toString();
    String edit =
        "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s,'if_running':'run_again'}]}";
    api.post("/v1/jobs", edit, id, id, "old").ok();
    api.post("/v1/jobs", edit, id, id, "new").ok();

    api.post("/v1/jobs", edit, id, id, "old");

    assertThat(api.get("/v1/jobs/" + id).ok().get("payload").asString()).isEqualTo("new");
  }

  @Test
  @ExpectedToFail(value = "delayed-http-copy-looks-new", withExceptions = AssertionError.class)
  void aLateCopyOfAPurgeQueueWithNoSdksHeadersSparesALaterJob(LocalCluster cluster) {
    Api api = new Api(cluster);
    Api purges = api.with("x-amz-target", "AmazonSQS.PurgeQueue");
    String id = UUID.randomUUID().toString();
    api.with("x-amz-target", "AmazonSQS.CreateQueue").post("/", "{'QueueName':%s}", id).ok();
    purges.post("/", "{'QueueUrl':%s}", "/0/" + id).ok();
    api.post("/v1/jobs", "{'jobs':[{'id':%s,'queue':%s,'type':'t'}]}", id, id).ok();

    purges.post("/", "{'QueueUrl':%s}", "/0/" + id);

    assertThat(api.get("/v1/jobs/" + id).status()).isEqualTo(200);
  }

  private static int countOf(Api.Reply reply) {
    return reply.ok().iterator().next().asInt();
  }

  private static List<JsonNode> stateOf(Api api) {
    return Stream.of("jobs/a", "dead", "policies", "limits", "schedules")
        .map(path -> api.get("/v1/" + path).ok())
        .toList();
  }

  private static LocalCluster.Settings oneNode(Path directory) {
    return new LocalCluster.Settings(directory)
        .nodes(1)
        .memoryBytes(512 << 20)
        .quotaBytes(300 << 20);
  }

  private static String sqs(String action, String moreFields) {
    return http(
        "POST /", "X-Amz-Target: AmazonSQS." + action, "{'QueueUrl':'/0/q'" + moreFields + "}");
  }

  private static String http(String line, String body) {
    return http(line, "Accept: */*", body);
  }

  private static String http(String line, String header, String body) {
    return "%s HTTP/1.1\r\nHost: localhost\r\n%s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(line, header, body.length(), body.replace('\'', '"'));
  }

  private static Socket connect(LocalCluster cluster) throws IOException {
    URI url = URI.create(cluster.nodes().getFirst().http());
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(60_000);
    return socket;
  }

  /** Closing it leaves the socket under it open. */
  private static SSLSocket secure(Socket plain, Path authority)
      throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trust.getTrustManagers(), null);
    return (SSLSocket)
        context.getSocketFactory().createSocket(plain, "localhost", plain.getPort(), false);
  }

  private static void send(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(UTF_8));
  }

  /** Takes one whole reply. */
  private static int statusAt(Socket socket) throws IOException {
    InputStream in = socket.getInputStream();
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = in.read();
      assertThat(next).as("after %s", head).isNotNegative();
      head.append((char) next);
    }
    in.skipNBytes(
        Long.parseLong(head.toString().replaceAll("(?s).*content-length: (\\d+).*", "$1")));
    return Integer.parseInt(head.substring(9, 12));
  }

  /** Returns once every thread has stopped. */
  private static void stop(LocalCluster cluster) throws Exception {
    signal(cluster, "STOP");
    Path threads = Path.of("/proc", Long.toString(cluster.processOf(1).pid()), "task");
    for (boolean stopped = false; !stopped; ) {
      try (Stream<Path> all = Files.list(threads)) {
        stopped = all.allMatch(AbandonedRequestsTest::hasStopped);
      }
    }
  }

  private static boolean hasStopped(Path thread) {
    try {
      return Files.readString(thread.resolve("status")).contains("State:\tT");
    } catch (IOException e) {
      return true; // It has ended.
    }
  }

  private static void signal(LocalCluster cluster, String name) throws Exception {
    String command = "kill -" + name + " " + cluster.processOf(1).pid();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }
}
