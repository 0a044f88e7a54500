package io.tidewater.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import io.tidewater.server.security.TokenFile;
import io.tidewater.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.SqsException;

/** One node with TLS and tokens. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TokensTest {
  private static final String PRODUCER = "the-producers-secret";
  private static final String WORKER = "the-workers-own-secret";

  private static final String SCRAPER = "the-scrapers-own-secret";

  private static final String SUPPORT = "the-support-desks-secret";
  private static final String LEAD = "the-team-leads-own-secret";
  private static final String OWNER = "the-owners-own-secret";
  private static final String HISTORIAN = "the-historians-own-secret";
  private static final String SELDOM = "a-secret-that-is-seldom-used";
  private static final String LEAVER = "a-secret-that-is-removed";

  private Path directory;
  private LocalCluster cluster;
  private TrustManager[] trust;
  private SSLContext tls;
  private Api anonymous;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    this.directory = directory;
    List<String> all = List.of("*");
    List<String> mail = List.of("mail", "sqs");
    List<String> owned = List.of("owned");
    new TokenFile(
            TokenFile.newSecret(),
            List.of(
                new TokenFile.Entry("dev", TokenFile.newSecret(), all, all, all, all, List.of()),
                new TokenFile.Entry(
                    "producer", PRODUCER, mail, List.of(), List.of(), List.of(), List.of()),
                new TokenFile.Entry(
                    "worker", WORKER, List.of(), mail, List.of(), List.of(), List.of()),
                new TokenFile.Entry(
                    "lead",
                    LEAD,
                    List.of("led"),
                    List.of(),
                    List.of("led"),
                    List.of(),
                    List.of("watched")),
                new TokenFile.Entry(
                    "support",
                    SUPPORT,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of("seen")),
                new TokenFile.Entry(
                    "historian",
                    HISTORIAN,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of("bygone"),
                    List.of()),
                new TokenFile.Entry("owner", OWNER, owned, owned, owned, owned, List.of()),
                new TokenFile.Entry(
                    "seldom", SELDOM, all, List.of(), List.of(), List.of(), List.of()),
                new TokenFile.Entry(
                    "leaver", LEAVER, List.of(), all, List.of(), List.of(), List.of()),
                new TokenFile.Entry(
                    "scraper", SCRAPER, List.of(), List.of(), List.of(), all, List.of())))
        .write(directory.resolve("tokens.json"));
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory)
                .nodes(1)
                .secure(true)
                .memoryBytes(512 << 20)
                .quotaBytes(300 << 20));

    trust = Api.trustIn(requireNonNull(cluster.access().authority()));
    tls = SSLContext.getInstance("TLS");
    tls.init(null, trust, null);
    anonymous =
        new Api(
            HttpClient.newBuilder().sslContext(tls).build(),
            List.of(cluster.nodes().getFirst().http()),
            List.of());
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aQueuesAdminMaySendBackItsQuotaButNotChangeIt() {
    String path = "/v1/policies/owned/*";
    Api admin = as(cluster.access().token());
    String read = admin.call("PUT", path, "{'queue_quota_bytes':90000000}").ok().toString();
    as(OWNER).send("PUT", path, read).ok();
    as(OWNER).send("PUT", path, read.replace("90000000", "90000001")).error(403);
    admin.call("PUT", path, "{'queue_quota_bytes':null}").ok();
  }

  @Test
  void onlyPagesWithNoDataAreOpen() {
    anonymous.get("/healthz").ok();
    anonymous.get("/readyz").ok();
    assertThat(anonymous.get("/").status()).isEqualTo(200);
    anonymous.get("/v1/stats").error(401);
    anonymous.get("/metrics").error(401);
    as("wrong").get("/v1/dead").error(401);
    as(WORKER).get("/metrics").error(403);
    as(SCRAPER).get("/v1/backup").error(403);
    as(PRODUCER).post("/v1/restore", "").error(403);
    assertThat(as(cluster.access().token()).get("/metrics").text()).contains("tidewater_ready 1");
  }

  @Test
  void aTokenDoesOnlyWhatItsRightsAllow() {
    assertThat(
            as(PRODUCER)
                .post(
                    "/v1/jobs",
                    "{'jobs':[{'queue':'mail','type':'t'},{'queue':'bills','type':'t'}]}")
                .statuses())
        .containsExactly("saved", "invalid");
    as(PRODUCER).post("/v1/jobs", "{'jobs':[{'queue':'bills','type':'t'}]}").error(403);
    as(WORKER).post("/v1/jobs", "{'jobs':[{'queue':'mail','type':'t'}]}").error(403);
    as(PRODUCER).post("/v1/leases", "{'queue':'mail'}").error(403);
    as(WORKER).post("/v1/purge", "{'queue':'mail'}").error(403);
    as(WORKER).call("PUT", "/v1/policies/mail/t", "{'paused':true}").error(403);
    assertThat(as(WORKER).report(as(WORKER).lease("mail", 1).getFirst(), "complete", ""))
        .isEqualTo("ok");
  }

  @Test
  void theHistoryHasOnlyATokensOwnQueues() throws Exception {
    Api operator = as(cluster.access().token());
    operator
        .post("/v1/jobs", "{'jobs':[{'queue':'bygone','type':'t'},{'queue':'foreign','type':'t'}]}")
        .ok();
    Api.eventually(() ->
        assertThat(operator.get("/v1/history").ok().get("episodes").toString())
            .contains("bygone", "foreign"));

    anonymous.get("/v1/history").error(401);
    operator.get("/v1/history?after_ms=yesterday").error(400);
    assertThat(as(HISTORIAN).get("/v1/history").text())
        .contains("bygone")
        .doesNotContain("foreign");
    try (Tidewater client =
        Tidewater.builder(cluster.addresses()).token(HISTORIAN).tls(tls).connect()) {
      assertThat(client.admin().async().history(0).get().toString())
          .contains("bygone")
          .doesNotContain("foreign");
    }
  }

  @Test
  void aTokenThatOnlyReadsChangesNothingAndSeesNoJob() {
    assertThat(as(SCRAPER).get("/metrics").text()).contains("tidewater_ready 1");
    as(SCRAPER).get("/v1/stats?types=true").ok();
    as(SCRAPER).get("/v1/policies/mail/t").ok();
    as(SCRAPER).post("/v1/jobs", "{'jobs':[{'type':'t'}]}").error(403);
    as(SCRAPER).post("/v1/leases", "{}").error(403);
    as(SCRAPER).post("/v1/purge", "{'queue':'mail'}").error(403);
    as(SCRAPER).call("PUT", "/v1/policies/mail/t", "{'paused':true}").error(403);
    as(SCRAPER).get("/v1/dead").error(403);
  }

  @Test
  void aCancelLooksOnlyWhereItMayCancelAndForTheJobThatItNames() {
    Api admin = as(cluster.access().token());
    String both =
        "{'jobs':[{'id':'x','queue':'led','type':'t'},{'id':'x','queue':'watched','type':'t'}]}";
    admin.post("/v1/jobs", both).ok();

    as(LEAD).call("DELETE", "/v1/jobs/x", "").ok();
    as(LEAD).call("DELETE", "/v1/jobs/x", "").error(404);

    String key = admin.get("/v1/jobs/x?queue=watched").ok().get("key").asString();
    admin.post("/v1/jobs", both).ok();
    admin.call("DELETE", "/v1/jobs/x?key=" + key, "").ok();
    assertThat(admin.get("/v1/jobs/x").ok().get("queue").asString()).isEqualTo("led");
  }

  @Test
  void aTokenThatHasLearntAnothersSenderCannotHaveItsJobDropped() {
    Api admin = as(cluster.access().token());
    Function<String, Api> numbered =
        secret ->
            anonymous.with(
                "authorization",
                "Bearer " + secret,
                "tidewater-sender",
                "0123456789abcdef",
                "tidewater-serials",
                "1");
    numbered
        .apply(cluster.access().token())
        .post("/v1/jobs", "{'jobs':[{'id':'resent','queue':'first','type':'t'}]}")
        .ok();

    numbered
        .apply(LEAD)
        .post("/v1/jobs", "{'jobs':[{'id':'resent','queue':'led','type':'t'}]}")
        .ok();
    admin.get("/v1/jobs/resent?queue=led").ok();
  }

  @Test
  void aTokenReadsOnlyItsOwnQueuesPoliciesOnEveryInterface() throws InterruptedException {
    Api admin = as(cluster.access().token());
    admin.call("PUT", "/v1/policies/foreign/before", "{'weight':2}").ok();
    admin.enqueue("foreign-and-used", "t", 1);
    String address = cluster.addresses().getFirst();
    try (Tidewater client = Tidewater.builder(address).token(PRODUCER).tls(tls).connect();
        SqsClient producer = sqs("producer", PRODUCER);
        SqsClient dev = sqs("dev", cluster.access().token())) {
      // These reach the client as steps of its map.
      admin.call("PUT", "/v1/limits/foreign-limit", "{'concurrency':2}").ok();
      admin.call("PUT", "/v1/policies/foreign/after", "{'limit':'foreign-limit'}").ok();
      admin.call("PUT", "/v1/policies/mail/own", "{'weight':2}").ok();
      Api.eventually(() -> assertThat(dev.listQueues().toString()).contains("foreign-and-used"));

      assertThat(client.admin().policies()).containsKey(new TypeName("mail", "own"));
      assertThat(client.admin().async().cachedTopology().join().map().toString())
          .doesNotContain("foreign");
      assertThat(as(PRODUCER).get("/v1/policies").ok().toString())
          .contains("mail")
          .doesNotContain("foreign");
      assertThat(as(PRODUCER).get("/v1/stats?types=true").ok().toString())
          .doesNotContain("foreign");
      assertThat(producer.listQueues().toString()).contains("/mail").doesNotContain("foreign");
      as(PRODUCER).get("/v1/policies/foreign/after").error(403);
      as(PRODUCER).get("/v1/limits").error(403);
      as(PRODUCER).get("/v1/schedules").error(403);
      assertThat(as(SCRAPER).get("/v1/policies").ok().toString()).contains("foreign");
    }
  }

  @Test
  void aTokenWhoseRightsChangeReadsThePoliciesOfItsPresentQueues() throws Exception {
    Api admin = as(cluster.access().token());
    admin.call("PUT", "/v1/policies/former/t", "{'weight':2}").ok();
    admin.call("PUT", "/v1/policies/latter/t", "{'weight':2}").ok();
    String secret = "a-secret-whose-rights-change";
    for (String queue : List.of("former", "latter")) {
      Path file = directory.resolve("tokens.json");
      TokenFile before = TokenFile.read(file);
      var entry =
          new TokenFile.Entry(
              "mover", secret, List.of(queue), List.of(), List.of(), List.of(), List.of());
      var others = before.tokens().stream().filter(token -> !token.name().equals("mover"));
      new TokenFile(before.clusterSecret(), Stream.concat(others, Stream.of(entry)).toList())
          .write(file);

      Api.eventually(() ->
          assertThat(as(secret).get("/v1/policies").ok().findValuesAsString("queue"))
              .containsExactly(queue));
    }
  }

  @Test
  void aTokenThatInspectsSeesItsQueuesJobsAndChangesNone() {
    as(cluster.access().token())
        .post(
            "/v1/jobs",
            "{'jobs':[{'id':'one','queue':'seen','type':'t'},{'id':'two','queue':'unseen','type':'t'}]}")
        .ok();
    Api support = as(SUPPORT);

    support.get("/v1/jobs/one").ok();
    assertThat(support.get("/v1/waiting?queue=seen").ok().get("jobs")).hasSize(1);
    support.get("/v1/dead?queue=seen").ok();
    support.get("/v1/workers?queue=seen").ok();
    support.get("/v1/jobs/two").error(404);
    support.get("/v1/jobs/two?queue=unseen").error(403);
    support.get("/v1/waiting").error(403);
    support.get("/v1/backup").error(403);
    support.call("DELETE", "/v1/jobs/one?queue=seen", "").error(403);
    support.call("DELETE", "/v1/jobs/one", "").error(403);
    support.post("/v1/purge", "{'queue':'seen','to_ms':1}").error(403);
    support.post("/v1/dead/redrive", "{'queue':'seen'}").error(403);
    support.post("/v1/leases", "{'queue':'seen'}").error(403);
    support.get("/v1/jobs/one").ok();
  }

  @Test
  void theLogSaysWhoPurgedRedroveOrChangedAPolicy() throws IOException {
    Api admin = as(cluster.access().token());
    admin.remove("/v1/purge", "{'queue':%s}", "odd\nname").ok();
    admin.post("/v1/dead/redrive", "{'queue':'audited','type':'t'}").ok();
    admin.remove("/v1/purge", "{'queue':'audited','tenant':'acme'}").ok();
    admin.call("PUT", "/v1/policies/audited/t", "{'concurrency':7}").ok();
    as(WORKER).post("/v1/purge", "{'queue':'refused'}").error(403);
    assertThat(Files.readString(directory.resolve("node1.log")))
        .containsPattern("token dev at \\S+ asks to purge .* queue odd\\\\nname")
        .containsPattern("token dev at \\S+ asks to redrive .* type t of queue audited")
        .containsPattern("token dev at \\S+ asks to purge .* queue audited, tenant acme")
        .containsPattern(
            "token dev at \\S+ asks to change the policy of type t in queue audited.*concurrency=7")
        .containsPattern(
            "audit - token dev at \\S+ outcome=done count=0 action=POST /v1/purge: purge")
        .containsPattern(
            "audit - token \\S+ at \\S+ outcome=forbidden count=0 action=POST /v1/purge")
        .doesNotContainPattern("asks to .*queue refused")
        .doesNotContain(cluster.access().token());
  }

  @Test
  void eachOperationLeavesOneAuditLineWhateverItsInterface(@TempDir Path folder) throws Exception {
    Api admin = as(cluster.access().token());
    admin.enqueue("counted", "a", 2_500);
    admin.enqueue("counted", "b", 3);
    admin.post("/v1/purge", "{'queue':'counted','type':'b','dry_run':true}").ok();
    try (Tidewater client =
            Tidewater.builder(cluster.addresses())
                .token(cluster.access().token())
                .tls(tls)
                .connect();
        Tidewater worker =
            Tidewater.builder(cluster.addresses()).token(WORKER).tls(tls).connect()) {
      Selection selection = new Selection("counted", "a", 0, Long.MAX_VALUE, List.of());
      assertThatThrownBy(() -> worker.admin().purge(selection).run()).hasMessageContaining("right");
      client.admin().purge(selection).run();
      client.admin().deletePolicy("counted", "a");
      client.admin().cancel("counted", "none");
      client.admin().deleteSchedule("misspelt");
      client.admin().backups().write(folder.resolve("backup"), _ -> {});
    }

    Api.eventually(() -> {
      List<String> lines =
          assertDoesNotThrow(() -> Files.readAllLines(cluster.logOf(1))).stream()
              .filter(line -> line.contains(" audit - "))
              .toList();
      assertThat(lines).filteredOn(line -> line.endsWith("action=back up")).hasSize(1);
      assertThat(auditLinesWith("delete the schedule misspelt"))
          .singleElement()
          .asString()
          .contains("outcome=done count=0");
      assertThat(
              lines.stream()
                  .filter(line -> line.contains("queue counted"))
                  .map(line -> line.replaceAll(".* outcome=(.*) action=(\\w+).*", "$2 $1")))
          .containsExactly(
              "POST dry_run count=3",
              "purge forbidden count=0",
              "purge done count=2500",
              "change done count=1",
              "cancel done count=0");
    });
  }

  @Test
  void foundingTheClusterLeavesAnAuditLine() throws InterruptedException {
    Api.eventually(() ->
        assertThat(auditLinesWith("change the cluster: Init"))
            .singleElement()
            .asString()
            .contains("token dev", "outcome=done"));
  }

  @Test
  void deletingAnSqsQueueLeavesOneAuditLine() throws InterruptedException {
    try (SqsClient dev = sqs("dev", cluster.access().token())) {
      String url = dev.createQueue(r -> r.queueName("shortlived")).queueUrl();
      dev.sendMessage(r -> r.queueUrl(url).messageBody("unread"));
      dev.deleteQueue(r -> r.queueUrl(url));
    }
    Api.eventually(() ->
        assertThat(auditLinesWith("queue shortlived"))
            .satisfiesExactly(
                line -> assertThat(line).contains("action=SQS CreateQueue"),
                line -> assertThat(line).contains("outcome=done count=1 action=SQS DeleteQueue")));
  }

  private List<String> auditLinesWith(String text) {
    return assertDoesNotThrow(() -> Files.readAllLines(cluster.logOf(1))).stream()
        .filter(line -> line.contains(" audit - ") && line.contains(text))
        .toList();
  }

  @Test
  void aPurgeThatStartsFromADryRunsCursorIsLoggedToo() throws IOException {
    as(cluster.access().token()).enqueue("resumed", "t", 2_500);
    Selection queue = new Selection("resumed", "", 0, Long.MAX_VALUE, List.of());
    try (Tidewater client =
        Tidewater.builder(cluster.addresses()).token(cluster.access().token()).tls(tls).connect()) {
      var admin = client.admin().async();
      String cursor = admin.step(Operation.PURGE, queue, true, 10, "").join().cursor();
      assertThat(admin.bulk(Operation.PURGE, queue).from(cursor).run()).isEqualTo(2_490);
    }
    assertThat(Files.readString(cluster.logOf(1)))
        .containsOnlyOnce(": every type of queue resumed");
  }

  @Test
  void theJavaClientTakesTheJdksOwnTlsContextAndChecksTheHost() throws IOException {
    String address = cluster.addresses().getFirst();
    try (Tidewater client = Tidewater.builder(address).token(PRODUCER).tls(tls).connect()) {
      assertThat(client.admin().policy("mail", "t").inForce().paused()).isFalse();
    }
    // The same node, at an address that its certificate lacks.
    try (ServerSocket door = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.2"));
        Socket node =
            new Socket(InetAddress.ofLiteral("127.0.0.1"), Addresses.parse(address).getPort());
        Tidewater client = Tidewater.builder("127.0.0.2:" + door.getLocalPort()).tls(tls).build()) {
      CompletableFuture<?> connected = client.connected();
      try (Socket caller = door.accept()) {
        forward(caller, node);
        forward(node, caller);
        assertThatThrownBy(connected::join).hasMessageContaining("subject alternative names");
      }
    }
  }

  private static void forward(Socket from, Socket to) {
    Thread.startVirtualThread(
        new FutureTask<>(() -> from.getInputStream().transferTo(to.getOutputStream())));
  }

  @Test
  void anSqsRequestIsSignedWithATokenAndHasItsRights() {
    try (SqsClient producer = sqs("producer", PRODUCER);
        SqsClient worker = sqs("worker", WORKER);
        SqsClient mistyped = sqs("producer", WORKER);
        SqsClient unknown = sqs("nobody", PRODUCER)) {
      String url = "/000000000000/sqs";
      assertRefused(mistyped, url, "SignatureDoesNotMatch");
      assertRefused(unknown, url, "InvalidClientTokenId");
      assertRefused(worker, url, "AccessDenied");
      producer.sendMessage(r -> r.queueUrl(url).messageBody("signed é"));
      assertThat(
              worker
                  .receiveMessage(r -> r.queueUrl(url).maxNumberOfMessages(10).waitTimeSeconds(20))
                  .messages())
          .singleElement()
          .matches(message -> message.body().equals("signed é"));
      as(cluster.access().token()).remove("/v1/purge", "{'queue':'sqs'}").ok();
      assertThat(producer.getQueueUrl(r -> r.queueName("sqs")).queueUrl()).endsWith(url);
    }
    assertThat(anonymous.with("x-amz-target", "AmazonSQS.ListQueues").post("/", "{}").status())
        .isEqualTo(403);
  }

  @Test
  void aQueuesAdminDeletesItAndItsQuotaStays() {
    Api dev = as(cluster.access().token());
    dev.call("PUT", "/v1/policies/owned/*", "{'queue_quota_bytes':100000000}").ok();
    try (SqsClient owner = sqs("owner", OWNER)) {
      String url = owner.getQueueUrl(r -> r.queueName("owned")).queueUrl();
      assertThatNoException().isThrownBy(() -> owner.deleteQueue(r -> r.queueUrl(url)));
    }
    assertThat(dev.get("/v1/policies/owned/*").ok().at("/own/queue_quota_bytes").asLong())
        .isEqualTo(100_000_000);
  }

  @Test
  void creatingAQueueThatHasAPolicyNeedsNoRightAndReplacesNothing() {
    Api api = as(cluster.access().token());
    api.call("PUT", "/v1/policies/preset/*", "{'lease_ms':600000}").ok();
    try (SqsClient dev = sqs("dev", cluster.access().token());
        SqsClient producer = sqs("seldom", SELDOM)) {
      assertThat(producer.createQueue(r -> r.queueName("preset")).queueUrl()).endsWith("/preset");
      assertThatThrownBy(() -> producer.createQueue(r -> r.queueName("unheard-of")))
          .hasMessageContaining("403");
      Map<String, String> shorter = Map.of("VisibilityTimeout", "30");
      assertThatThrownBy(
              () -> dev.createQueue(r -> r.queueName("preset").attributesWithStrings(shorter)))
          .hasMessageContaining("exists with other attributes");
    }
    assertThat(api.get("/v1/policies/preset/*").ok().at("/own/lease_ms").asLong())
        .isEqualTo(600_000);
  }

  /** So many that they travel in parts, some of which are wholly forbidden. */
  @Test
  void forbiddenOutcomesDoNotHideOneThatTookEffect() {
    Api dev = as(cluster.access().token());
    List<Map<String, Object>> outcomes = new ArrayList<>();
    for (String queue : List.of("owned", "foreign")) {
      dev.enqueue(queue, "t", 1);
      Object lease = dev.lease(queue, 1).getFirst().get("lease");
      Map<String, Object> outcome = Map.of("lease", lease, "action", "complete");
      outcomes.addAll(Collections.nCopies(outcomes.isEmpty() ? 1 : 10_000, outcome));
    }
    Api.Reply reply = as(OWNER).post("/v1/outcomes", "{'outcomes':%s}", outcomes);
    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.statuses())
        .containsOnlyOnce("ok")
        .startsWith("ok")
        .containsOnly("ok", "stale");
  }

  @Test
  void aTokensFirstSqsCallSeesTheQueuesPresentAttributes() throws InterruptedException {
    // Each thread of the gateway has its own client for a token.
    for (int i = 0; i < 16; i++) {
      try (HttpClient fresh = HttpClient.newBuilder().sslContext(tls).build()) {
        new Api(fresh, List.of(cluster.nodes().getFirst().http()), List.of())
            .with("authorization", "Bearer " + SELDOM)
            .enqueue("earlier", "t", 1);
      }
    }
    try (SqsClient dev = sqs("dev", cluster.access().token());
        SqsClient seldom = sqs("seldom", SELDOM)) {
      Map<String, String> delay = Map.of("DelaySeconds", "300");
      String url =
          dev.createQueue(r -> r.queueName("late").attributesWithStrings(delay)).queueUrl();
      Thread.sleep(3_000);
      String id = seldom.sendMessage(r -> r.queueUrl(url).messageBody("wait")).messageId();
      assertThat(as(cluster.access().token()).get("/v1/jobs/" + id).ok().get("state").asString())
          .isEqualTo("delayed");
    }
  }

  @Test
  void aWaitingPollIsToldThatItsTokenWasRemoved() throws Exception {
    var poll =
        CompletableFuture.supplyAsync(
            () -> as(LEAVER).post("/v1/leases", "{'queue': 'left', 'wait_ms': 20000}"));
    Api.eventually(() ->
        assertThat(as(cluster.access().token()).get("/v1/workers?queue=left").ok().get("workers"))
            .hasSize(1));

    Path file = directory.resolve("tokens.json");
    TokenFile before = TokenFile.read(file);
    var rest = before.tokens().stream().filter(token -> !token.name().equals("leaver")).toList();
    new TokenFile(before.clusterSecret(), rest).write(file);

    poll.get().error(401);
  }

  private static void assertRefused(SqsClient sqs, String url, String code) {
    assertThatThrownBy(() -> sqs.sendMessage(r -> r.queueUrl(url).messageBody("refused")))
        .isInstanceOfSatisfying(
            SqsException.class, e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo(code));
  }

  private Api as(String secret) {
    return anonymous.with("authorization", "Bearer " + secret);
  }

  private SqsClient sqs(String name, String secret) {
    return SqsClients.of(
        cluster.nodes().getFirst().http(),
        name,
        secret,
        UrlConnectionHttpClient.builder().tlsTrustManagersProvider(() -> trust));
  }

  @Test
  void neitherAHandleNorALeaseGivesARightThatTheTokenLacks() {
    Api owner = anonymous.with("Authorization", "Bearer " + OWNER);
    Api producer = anonymous.with("Authorization", "Bearer " + PRODUCER);
    String batch =
        owner
            .post("/v1/jobs", "{'jobs':[{'queue':'owned','id':'final','type':'f','parts':'open'}]}")
            .ok()
            .at("/results/0/batch")
            .asString();
    String part = "{'jobs':[{'queue':%s,'type':'part','batch':%s,'part':0}]}";

    producer.post("/v1/jobs", part, "mail", batch).error(403);
    owner.post("/v1/jobs", part, "mail", batch).error(403);
    producer.call("PUT", "/v1/batches/" + batch, "{'parts':0}").error(403);
    producer.get("/v1/batches/" + batch).error(403);
    owner.get("/v1/waiting?batch=" + batch).error(403);

    owner.post("/v1/jobs", part, "owned", batch).ok();
    String lease =
        owner
            .post("/v1/leases", "{'queue':'owned','types':['part']}")
            .ok()
            .at("/jobs/0/lease")
            .asString();
    String completion =
        "{'outcomes':[{'lease':%s,'action':'complete','enqueue':[{'queue':%s,'type':'next'}]}]}";
    owner.post("/v1/outcomes", completion, lease, "mail").error(403);
    producer.post("/v1/outcomes", completion, lease, "mail").error(403);
    assertThat(
            owner.post("/v1/outcomes", completion, lease, "owned").ok().at("/results/0/enqueued"))
        .hasSize(1);
    for (String type : List.of("f", "next")) {
      owner.remove("/v1/purge", "{'queue':'owned','type':%s}", type).ok();
    }
  }
}
