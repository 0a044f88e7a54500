package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Holds the three clients to the same behaviour, each through its driver in {@code conformance/}.
 *
 * <p>{@code produce SERVERS QUEUE COUNT PAUSE_MS} enqueues jobs, of which the second is invalid,
 * and pauses after each twenty. {@code work SERVERS QUEUE SLOTS LEASE_MS GRACE_MS} does what each
 * payload says, until SIGTERM. Both print what happens.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConformanceTest {
  private static final int JOBS = 6_000;

  enum Client {
    JAVA,
    NODE,
    PYTHON;

    Program start(
        Path installed,
        LocalCluster cluster,
        String urls,
        String command,
        String queue,
        Object... numbers)
        throws IOException {
      String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
      Stream<String> program =
          switch (this) {
            case JAVA ->
                Stream.of(
                    java,
                    "-Xmx256m",
                    "-cp",
                    System.getProperty("java.class.path"),
                    "Driver.java",
                    command,
                    String.join(",", cluster.addresses()),
                    queue);
            case NODE -> Stream.of("node", "driver.mjs", command, urls, queue);
            case PYTHON -> Stream.of("python3", "driver.py", command, urls, queue);
          };
      return Program.start(
          installed,
          Map.of(),
          Stream.concat(program, Stream.of(numbers).map(String::valueOf)).toList());
    }
  }

  private Path installed;
  private LocalCluster cluster;
  private Api api;

  @BeforeAll
  void install(@TempDir Path directory) throws Exception {
    installed = directory;
    ClientPackages.install(installed, "driver.mjs", "driver.py", "Driver.java");
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory.resolve("cluster"))
                .memoryBytes(512 << 20)
                .quotaBytes(1 << 30));
    api = new Api(cluster);
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  /** An HTTP client picks its own node, so each node fails in turn, under all three clients. */
  @Test
  void nodesThatHangOrDieLoseAndDoubleNoJob() throws Exception {
    String queue = UUID.randomUUID().toString();
    Map<Client, Program> producers = new EnumMap<>(Client.class);
    Map<Client, Program> workers = new EnumMap<>(Client.class);
    try {
      for (Client client : Client.values()) {
        producers.put(client, start(client, "produce", queue + client, JOBS, 80));
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        awaitMore(producers.values(), "saved");
        signal(node, "STOP");
        try {
          awaitMore(producers.values(), "saved");
        } finally {
          signal(node, "CONT");
        }
        cluster.awaitReady(node.id());
      }
      for (Client client : Client.values()) {
        Program producer = producers.get(client);
        assertThat(producer.awaitExit()).as(producer::text).isZero();
        assertThat(producer.said("saved")).hasSize(JOBS - 1);
        assertThat(producer.said("NotDone")).containsExactly("invalid 1");
        assertThat(unfinishedIn(queue + client)).isEqualTo(JOBS - 1);
        api.call("PUT", "/v1/policies/" + queue + client + "/t", "{'rate_per_s':100}").ok();
      }

      for (Client client : Client.values()) {
        workers.put(client, start(client, "work", queue + client, 16, 5_000, 0));
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        awaitMore(workers.values(), "bytes");
        cluster.kill(node.id());
        awaitMore(workers.values(), "bytes");
        cluster.restart(node.id());
        cluster.awaitReady(node.id());
      }
      for (Client client : Client.values()) {
        api.call("DELETE", "/v1/policies/" + queue + client + "/t", "").ok();
      }
      for (Client client : Client.values()) {
        Api.eventually(() -> assertThat(unfinishedIn(queue + client)).isZero());
        assertThat(workers.get(client).said("bytes").stream().collect(Collectors.toSet()))
            .isEqualTo(
                producers.get(client).said("saved").stream()
                    .map(line -> line.split(" ", -1))
                    .map(saved -> "%s ff%02x".formatted(saved[0], Integer.parseInt(saved[1]) % 256))
                    .collect(Collectors.toSet()));
      }
    } finally {
      Stream.concat(producers.values().stream(), workers.values().stream()).forEach(Program::close);
    }
  }

  /** Jobs of every kind come in bursts, so that each worker is by turns full and idle. */
  @Test
  void workersUnderLoadMeetNoErrorAndRunNoJobAgain() throws Exception {
    String queue = UUID.randomUUID().toString();
    Map<Client, Program> workers = new EnumMap<>(Client.class);
    List<String> starts = new ArrayList<>();
    Random random = new Random(1);
    try {
      for (Client client : Client.values()) {
        api.call("PUT", "/v1/policies/" + queue + client + "/t", "{'retry_ms':[1]}").ok();
        workers.put(client, start(client, "work", queue + client, 16, 3_000, 60_000));
      }
      for (int burst = 0; burst < 40; burst++) {
        List<Map<String, Object>> jobs = new ArrayList<>();
        for (int i = random.nextInt(80); i >= 0; i--) {
          String id = burst + "-" + i;
          String usual = random.nextInt(50) == 0 ? "throw" : "sleep " + random.nextInt(20);
          String payload = burst == 39 && i == 0 ? "sleep 4000" : usual;
          jobs.add(new HashMap<>(Map.of("id", id, "type", "t", "payload", payload)));
          if (random.nextBoolean()) {
            jobs.getLast().put("expires_in_ms", 3_600_000);
          }
          starts.addAll(
              payload.equals("throw") ? List.of(id + " 1", id + " 2") : List.of(id + " 1"));
        }
        for (Client client : Client.values()) {
          jobs.forEach(job -> job.put("queue", queue + client));
          api.post("/v1/jobs", "{'jobs':%s}", jobs).ok();
        }
        Thread.sleep(random.nextInt(300));
      }
      for (Client client : Client.values()) {
        Api.eventually(() -> assertThat(unfinishedIn(queue + client)).isZero());
      }
      for (Program worker : workers.values()) {
        worker.process().toHandle().destroy();
        assertThat(worker.awaitExit()).isIn(0, 143);
        assertThat(worker.text().lines())
            .noneMatch(
                line -> line.matches("(?i).*(error|exception|traceback|tidewater:|confirmed).*"));
        assertThat(worker.said("start")).containsExactlyInAnyOrderElementsOf(starts);
      }
    } finally {
      workers.values().forEach(Program::close);
    }
  }

  @ParameterizedTest
  @EnumSource
  void eachWayThatAHandlerEndsHasItsEffect(Client client) throws Exception {
    String queue =
        queueOf(
            Map.of(
                "long",
                "sleep 5000",
                "throws",
                "throw",
                "dies",
                "permanent",
                "snoozes",
                "snooze 600000",
                "text",
                "é😀"));
    try (Program worker = start(client, "work", queue, 8, 2_000, 0)) {
      Api.eventually(() -> {
        assertThat(unfinishedIn(queue)).isOne();
        assertThat(job(queue, "snoozes").get("state").asString()).isEqualTo("delayed");
      });
      assertThat(worker.said("start"))
          .containsExactlyInAnyOrder(
              "long 1", "throws 1", "throws 2", "dies 1", "snoozes 1", "text 1");
      assertThat(worker.said("bytes")).containsExactly("text c3a9f09f9880");
      assertThat(job(queue, "dies").get("error").asString()).isEqualTo("no such user");
      assertThat(job(queue, "snoozes").get("attempts").asInt()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aHandlerSeesItsJobsOrderKeyAndSequence(Client client) throws Exception {
    String queue = queueOf(Map.of("other", "text"));
    String job = "{'jobs':[{'id':'a','queue':%s,'type':'t','payload':'order','order_key':'k'}]}";
    api.post("/v1/jobs", job, queue).ok();
    long sequence = api.get("/v1/jobs/a?order_key=k&queue=" + queue).ok().get("sequence").asLong();
    try (Program worker = start(client, "work", queue, 8, 600_000, 0)) {
      Api.eventually(() -> assertThat(worker.said("order")).containsExactly("k " + sequence));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aShutdownFinishesShortJobsAndGivesLongOnesBackUncharged(Client client) throws Exception {
    String queue = queueOf(Map.of("short", "sleep 1500", "endless", "sleep 600000"));
    try (Program worker = start(client, "work", queue, 8, 600_000, 3_000)) {
      Api.eventually(() -> assertThat(worker.said("start")).hasSize(2));
      worker.process().toHandle().destroy();
      assertThat(worker.awaitExit()).as(worker::text).isIn(0, 143);
    }
    api.get("/v1/jobs/short?queue=" + queue).error(404);
    assertThat(api.lease(queue, 1).getFirst().get("attempt").asInt()).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void aHandlerThatGivesUpOnALostLeaseDoesNotCompleteItsJob(Client client) throws Exception {
    String queue = queueOf(Map.of("gives-up", "watch", "runs-on", "blind 4000"));
    try (Program worker = start(client, "work", queue, 2, 2_000, 3_000)) {
      Api.eventually(() -> assertThat(worker.said("start")).hasSize(2));
      signal(worker.process().pid(), "STOP");
      Thread.sleep(3_000);
      signal(worker.process().pid(), "CONT");
      Api.eventually(() -> assertThat(worker.said("gave-up")).contains("gives-up"));
      worker.process().toHandle().destroy();
      worker.awaitExit();
    }
    assertThat(job(queue, "gives-up").get("state").asString()).isNotEqualTo("dead");
    api.get("/v1/jobs/runs-on?queue=" + queue).error(404);
  }

  @Test
  void aHandlerIsToldThatItsLeaseHasRunOutThoughNoNodeAnswers() throws Exception {
    List<Program> workers = new ArrayList<>();
    try {
      for (Client client : Client.values()) {
        workers.add(start(client, "work", queueOf(Map.of("j", "watch")), 1, 2_000, 0));
      }
      for (Program worker : workers) {
        Api.eventually(() -> assertThat(worker.said("start")).isNotEmpty());
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        signal(node, "STOP");
      }
      for (Program worker : workers) {
        Api.eventually(() -> assertThat(worker.said("gave-up")).isNotEmpty());
      }
    } finally {
      workers.forEach(Program::close);
      for (LocalCluster.Node node : cluster.nodes()) {
        signal(node, "CONT");
      }
      for (LocalCluster.Node node : cluster.nodes()) {
        cluster.awaitReady(node.id());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE", "PYTHON"})
  void aGeneratorThatNeverRanDoesNotCompleteItsJob(Client client) throws Exception {
    String queue = UUID.randomUUID().toString();
    api.post("/v1/jobs", "{'jobs':[{'id':'j','queue':%s,'type':'lazy'}]}", queue).ok();
    try (var _ = start(client, "work", queue, 1, 60_000, 0)) {
      Api.eventually(
          () -> assertThat(job(queue, "j").path("error").asString("")).contains("generator"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aJobThatAShutdownCutsShortBeforeAThirdOfItsLeaseDoesNotExpire(Client client)
      throws Exception {
    String queue = UUID.randomUUID().toString();
    String job = "{'id':'j','queue':%s,'type':'t','payload':'sleep 600000'}";
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'expires_in_ms':3600000}").ok();
    api.post("/v1/jobs", "{'jobs':[" + job + "]}", queue).ok();
    try (Program worker = start(client, "work", queue, 1, 600_000, 1_000)) {
      Api.eventually(() -> assertThat(worker.said("start")).isNotEmpty());
      api.call("PUT", "/v1/policies/" + queue + "/t", "{'expires_in_ms':1}").ok();
      worker.process().toHandle().destroy();
      worker.awaitExit();
    }

    assertThat(api.post("/v1/leases", "{'queue':%s}", queue).ok().findValuesAsString("attempt"))
        .containsExactly("1");
  }

  @ParameterizedTest
  @EnumSource
  void norDoesOneWhoseProcessDiesAsItsHandlerBegins(Client client) throws Exception {
    String queue = UUID.randomUUID().toString();
    String job = "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s}]}";
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'expires_in_ms':3600000}").ok();
    // A lease that is lost alone costs an attempt, which would itself keep the job from expiring.
    api.post("/v1/jobs", job, "company", queue, "sleep 600000").ok();
    try (Program worker = start(client, "work", queue, 8, 5_000, 0)) {
      Api.eventually(() -> assertThat(worker.said("start")).isNotEmpty());
      api.post("/v1/jobs", job, "j", queue, "crash").ok();
      worker.process().waitFor();
    }
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'expires_in_ms':1}").ok();

    var ran = new CopyOnWriteArrayList<String>();
    Api.eventually(() -> {
      for (JsonNode next :
          api.post("/v1/leases", "{'queue':%s,'wait_ms':100}", queue).ok().get("jobs")) {
        ran.add(next.get("id").asString());
        api.report(next, "complete", "");
      }
      assertThat(unfinishedIn(queue)).isZero();
    });
    assertThat(ran).contains("j");
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE", "PYTHON"})
  void aSuspectGoesBackWhileAnotherDispatchersHasItsTurn(Client client) throws Exception {
    String suspect =
        """
        {"id":"%1$s","lease":"%1$s","queue":"q","type":"t","payload":"sleep 600000","attempt":1,
         "lease_ms":600000,"max_run_ms":600000,"turn_ms":600000,"dispatcher":%2$d}\
        """;
    Queue<String> replies =
        new ConcurrentLinkedQueue<>(
            List.of(
                suspect.formatted("a", 1), suspect.formatted("b", 2), suspect.formatted("c", 1)));
    Queue<String> reports = new ConcurrentLinkedQueue<>();
    try (var node = new FaultyProxy(cluster.nodes().getFirst().http())) {
      node.always(post -> {
        String next = post.body().contains("outcomes") ? null : replies.poll();
        reports.add(post.body());
        return next == null
            ? post.deliver()
            : new FaultyProxy.Reply(200, "{\"jobs\":[" + next + "]}");
      });
      try (Program worker = startAt(node.address(), client, "work", "q", 4, 600_000, 0)) {
        Api.eventually(() -> assertThat(worker.said("start")).contains("a 1", "c 1"));
        assertThat(worker.said("start")).doesNotContain("b 1");
        Api.eventually(() ->
            assertThat(reports)
                .anyMatch(body ->
                    body.contains("\"b\"")
                        && body.contains("release")
                        && body.contains("precedes_start")));
      }
    }
  }

  @Test
  void aNodeHandlerThatBlocksAtOnceHasToldOfItsStart() throws Exception {
    String queue = UUID.randomUUID().toString();
    String job = "{'queue':%s,'type':'t','payload':'block 600000','expires_in_ms':3600000}";
    api.post("/v1/jobs", "{'jobs':[" + job + "]}", queue).ok();
    var renewed = new CountDownLatch(1);
    try (var node = new FaultyProxy(cluster.nodes().getFirst().http())) {
      node.always(post -> {
        if (post.body().contains("extend")) {
          renewed.countDown();
        }
        return post.deliver();
      });
      try (Program worker = startAt(node.address(), Client.NODE, "work", queue, 1, 600_000, 0)) {
        Api.eventually(() -> assertThat(worker.said("start")).isNotEmpty());
        boolean told = renewed.await(60, TimeUnit.SECONDS);
        worker.process().destroyForcibly();
        assertThat(told).as("the renewal has left").isTrue();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE", "PYTHON"})
  void aJobThatExpiresOnItsWayFromTheGatewayNeverStarts(Client client) throws Exception {
    assertExpiresUnstarted(client, 1_600, 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE", "PYTHON"})
  void norDoesOneThatExpiresWhileItIsChecked(Client client) throws Exception {
    assertExpiresUnstarted(client, 800, 800);
  }

  private void assertExpiresUnstarted(Client client, long deliveryMillis, long checkMillis)
      throws Exception {
    String queue = UUID.randomUUID().toString();
    String job = "{'queue':%s,'type':'t','payload':'sleep 1','expires_in_ms':1500}";
    try (var node = new FaultyProxy(cluster.nodes().getFirst().http())) {
      node.next(poll -> {
        api.post("/v1/jobs", "{'jobs':[" + job + "]}", queue).ok();
        FaultyProxy.Reply reply = poll.deliver();
        Thread.sleep(deliveryMillis);
        return reply;
      });
      node.always(post -> {
        FaultyProxy.Reply reply = post.deliver();
        Thread.sleep(post.body().contains("outcomes") ? checkMillis : deliveryMillis);
        return reply;
      });
      try (Program worker = startAt(node.address(), client, "work", queue, 1, 600_000, 0)) {
        Api.eventually(() ->
            assertThat(worker.said("start").size() + deadLettersOf(queue).size()).isPositive());
        assertThat(worker.said("start")).isEmpty();
        JsonNode letter = deadLettersOf(queue).get(0);
        assertThat(letter.get("error").asString()).isEqualTo("expired");
        assertThat(letter.get("attempts").asInt()).isZero();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"block", "block-later"})
  void aNodeHandlerThatBlocksPastItsLongestRunFailsOnlyItsOwnJob(String verb) throws Exception {
    String job =
        """
        {"id":"%1$s","lease":"%1$s","queue":"q","type":"t","payload":"%2$s","attempt":1,
         "lease_ms":600000,"max_run_ms":1500}\
        """;
    var jobs = List.of(job.formatted("quick", "await 50"), job.formatted("slow", verb + " 1600"));
    Map<String, String> actions = new ConcurrentHashMap<>();
    try (var node = new FaultyProxy(cluster.nodes().getFirst().http())) {
      node.next(_ -> new FaultyProxy.Reply(200, "{\"jobs\":" + jobs + "}"));
      node.always(post -> {
        if (!post.body().contains("outcomes")) {
          return post.deliver();
        }
        for (JsonNode outcome : Api.json(post.body()).get("outcomes")) {
          if (!outcome.has("lease_ms")) {
            actions.put(outcome.get("lease").asString(), outcome.get("action").asString());
          }
        }
        return allOk(post);
      });
      try (var _ = startAt(node.address(), Client.NODE, "work", "q", 2, 600_000, 0)) {
        Api.eventually(() -> assertThat(actions).hasSize(2));
      }
    }
    assertThat(actions).isEqualTo(Map.of("quick", "complete", "slow", "fail"));
  }

  private JsonNode deadLettersOf(String queue) {
    return api.call("GET", "/v1/dead?queue=" + queue, "").ok().get("jobs");
  }

  @Test
  void nodeHandlersThatBlockInTurnKeepTheirLeases() throws Exception {
    String queue = UUID.randomUUID().toString();
    // A type's first jobs are handed out a few at a time.
    api.enqueue(queue, "t", 50);
    for (int i = 0; i < 50; i++) {
      api.report(api.lease(queue, 1).getFirst(), "complete", "");
    }
    var job = Map.of("queue", queue, "type", "t", "payload", "block 300");
    api.post("/v1/jobs", "{'jobs':%s}", Collections.nCopies(32, job)).ok();
    try (Program worker = start(Client.NODE, "work", queue, 32, 5_000, 0)) {
      Api.eventually(() -> assertThat(worker.said("start").size()).isGreaterThan(24));
      String poll = "{'queue':%s,'max':32,'wait_ms':0}";
      assertThat(api.post("/v1/leases", poll, queue).ok().findValuesAsString("attempt"))
          .doesNotContain("2");
      assertThat(unfinishedIn(queue)).as("those that have ended are reported").isLessThan(16);
    }
  }

  @Test
  void soDoShortOnesWhoseJobsCanExpire() throws Exception {
    String queue = UUID.randomUUID().toString();
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'expires_in_ms':3600000}").ok();
    var quick = Map.of("queue", queue, "type", "t", "payload", "block 0");
    var slow = Map.of("queue", queue, "type", "t", "payload", "block 90");
    try (Program worker = start(Client.NODE, "work", queue, 100, 5_000, 0)) {
      // These leave idle connections, and a write to one does not yield.
      api.post("/v1/jobs", "{'jobs':%s}", Collections.nCopies(3_000, quick)).ok();
      Api.eventually(() -> assertThat(unfinishedIn(queue)).isZero());
      int before = worker.said("start").size();
      api.post("/v1/jobs", "{'jobs':%s}", Collections.nCopies(100, slow)).ok();
      Api.eventually(() -> assertThat(worker.said("start").size()).isGreaterThan(before + 62));
      String poll = "{'queue':%s,'max':100,'wait_ms':0}";
      var taken = api.post("/v1/leases", poll, queue).ok().get("jobs");
      taken.forEach(job -> api.report(job, "complete", ""));
      Api.eventually(() -> assertThat(unfinishedIn(queue)).isZero());
      Api.eventually(
          () -> assertThat(worker.said("start").size() - before + taken.size()).isEqualTo(100));
    }
  }

  @Test
  @ExpectedToFail(value = "node-blocking-handler-expires", withExceptions = AssertionError.class)
  void aNodeWorkerTellsOfManyStartsOverAFewConnections() throws Exception {
    assertThat(connectionsToTellOfFiftyStarts(Client.NODE)).isLessThanOrEqualTo(16);
  }

  @Test
  @ExpectedToFail(value = "node-blocking-handler-expires", withExceptions = AssertionError.class)
  void soDoesAPythonWorker() throws Exception {
    assertThat(connectionsToTellOfFiftyStarts(Client.PYTHON)).isLessThanOrEqualTo(16);
  }

  @ParameterizedTest
  @EnumSource(names = {"NODE", "PYTHON"})
  void aBurstOfStartsIsToldInAFewRequests(Client client) throws Exception {
    var open = new AtomicInteger();
    var openMax = new AtomicInteger();
    try (var node = new FaultyProxy(cluster.nodes().getFirst().http())) {
      node.next(_ -> madeUpJobs(60, "sleep 600000", 600_000, true));
      node.always(post -> {
        if (!post.body().contains("outcomes")) {
          return post.deliver();
        }
        openMax.accumulateAndGet(open.incrementAndGet(), Math::max);
        Thread.sleep(200);
        open.decrementAndGet();
        return allOk(post);
      });
      try (Program worker = startAt(node.address(), client, "work", "q", 60, 600_000, 0)) {
        Api.eventually(() -> assertThat(worker.said("start")).hasSize(60));
      }
    }
    assertThat(openMax.get()).isLessThanOrEqualTo(16);
  }

  @Test
  void aPythonHandlerInALongNativeCallKeepsItsLease() throws Exception {
    assertThat(renewsInTime(Client.PYTHON, 1, "native 600000")).isTrue();
  }

  @Test
  void nodeHandlersThatResumeTogetherAndBlockKeepTheirLeases() throws Exception {
    assertThat(renewsInTime(Client.NODE, 60, "block-later 500")).isTrue();
  }

  private boolean renewsInTime(Client client, int jobs, String payload) throws Exception {
    var renewals = new Semaphore(0);
    try (var node = new FaultyProxy(cluster.nodes().getFirst().http())) {
      node.next(_ -> madeUpJobs(jobs, payload, 3_000, false));
      node.always(post -> {
        if (!post.body().contains("extend")) {
          return post.deliver();
        }
        renewals.release();
        return allOk(post);
      });
      try (Program worker = startAt(node.address(), client, "work", "q", jobs, 3_000, 0)) {
        Api.eventually(() -> assertThat(worker.said("start")).isNotEmpty());
        Thread.sleep(1_000);
        renewals.drainPermits();
        return renewals.tryAcquire(3, TimeUnit.SECONDS);
      }
    }
  }

  private static FaultyProxy.Reply madeUpJobs(
      int count, String payload, long leaseMillis, boolean canExpire) {
    String job =
        """
        {"id":"#","lease":"#","queue":"q","type":"t","payload":"%s",
         "attempt":1,"lease_ms":%d,"max_run_ms":600000,"expires":%b}\
        """
            .formatted(payload, leaseMillis, canExpire);
    var jobs = IntStream.range(0, count).mapToObj(n -> job.replace("#", "j" + n)).toList();
    return new FaultyProxy.Reply(200, "{\"jobs\":" + jobs + "}");
  }

  private static FaultyProxy.Reply allOk(FaultyProxy.Post report) {
    int count = Api.json(report.body()).get("outcomes").size();
    var results = Collections.nCopies(count, "{\"status\":\"ok\"}");
    return new FaultyProxy.Reply(200, "{\"results\":" + results + "}");
  }

  /** Each job comes while the renewals of all earlier ones await their answers. */
  private int connectionsToTellOfFiftyStarts(Client client) throws Exception {
    var jobs = new AtomicInteger();
    var turns = new Semaphore(1);
    var allGiven = new CountDownLatch(1);
    try (var node = new FaultyProxy(cluster.nodes().getFirst().http())) {
      node.always(post -> {
        if (post.body().contains("outcomes")) {
          turns.release();
          allGiven.await();
          return post.deliver();
        }
        boolean _ = turns.tryAcquire(1, TimeUnit.SECONDS);
        int job = jobs.incrementAndGet();
        if (job <= 50 && node.connectionsSoFar() <= 16) {
          return new FaultyProxy.Reply(
              200,
              """
              {"jobs":[{"id":"%1$d","lease":"%1$d","queue":"q","type":"t","payload":"sleep 600000",
               "attempt":1,"lease_ms":600000,"max_run_ms":600000,"expires":true}]}\
              """
                  .formatted(job));
        }
        allGiven.countDown();
        return post.deliver();
      });
      try (var _ = startAt(node.address(), client, "work", "q", 100, 600_000, 0)) {
        if (!allGiven.await(2, TimeUnit.MINUTES)) {
          throw new TimeoutException("the worker stopped polling after " + jobs + " jobs");
        }
        return node.connectionsSoFar();
      }
    }
  }

  @Test
  void theChildrenOfAPythonHandlerCanBeTerminated() throws Exception {
    String queue =
        queueOf(
            IntStream.range(0, 20).boxed().collect(Collectors.toMap(i -> "j" + i, _ -> "fork")));
    try (Program worker = start(Client.PYTHON, "work", queue, 1, 60_000, 0)) {
      Api.eventually(() -> assertThat(worker.said("child")).hasSize(20).containsOnly("-15"));
    }
  }

  @Test
  void aPythonWorkerStopsThoughAnotherThreadTakesTheSignal() throws Exception {
    String queue = queueOf(Map.of("job", "signal"));
    try (Program worker = start(Client.PYTHON, "work", queue, 1, 60_000, 10_000)) {
      assertThat(worker.process().waitFor(40, TimeUnit.SECONDS)).isTrue();
      assertThat(unfinishedIn(queue)).isZero();
    }
  }

  private Program start(Client client, String command, String queue, Object... numbers)
      throws IOException {
    String urls =
        cluster.nodes().stream().map(LocalCluster.Node::http).collect(Collectors.joining(","));
    return startAt(urls, client, command, queue, numbers);
  }

  private Program startAt(
      String urls, Client client, String command, String queue, Object... numbers)
      throws IOException {
    return client.start(installed, cluster, urls, command, queue, numbers);
  }

  /** Waits until each program has got on, or has nothing left to do. */
  private static void awaitMore(Collection<Program> programs, String word)
      throws InterruptedException {
    for (Program program : programs) {
      int wanted = Math.min(JOBS - 1, program.said(word).size() + 100);
      Api.eventually(() ->
          assertThat(program.said(word).size())
              .as(program.output().toString())
              .isGreaterThanOrEqualTo(wanted));
    }
  }

  private void signal(LocalCluster.Node node, String name) throws Exception {
    signal(cluster.processOf(node.id()).pid(), name);
  }

  private void signal(long process, String name) throws Exception {
    Program.run(installed, Map.of(), "sh", "-c", "kill -" + name + " " + process);
  }

  private String queueOf(Map<String, String> payloads) {
    String queue = UUID.randomUUID().toString();
    payloads.forEach((id, payload) ->
        api.post(
                "/v1/jobs",
                "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s}]}",
                id,
                queue,
                payload)
            .ok());
    return queue;
  }

  private JsonNode job(String queue, String id) {
    return api.get("/v1/jobs/" + id + "?queue=" + queue).ok();
  }

  private long unfinishedIn(String queue) {
    return api.post("/v1/purge", "{'queue':%s,'dry_run':true}", queue).ok().get("purged").asLong();
  }
}
