package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.REMOVALS;
import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** No odd argument or dead connection hangs or misleads an HTTP client. */
@ExtendWith(SharedCluster.class)
class HttpMishapsTest {
  private static final String JOB =
      """
      {"id":"j","lease":"lease-#","queue":"q","type":"t","payload":"","attempt":1,
       "lease_ms":3000,"max_run_ms":600000}\
      """;

  private final String queue = UUID.randomUUID().toString();
  private final String node;
  private final Api api;

  HttpMishapsTest(LocalCluster cluster) {
    node = cluster.nodes().getFirst().http();
    api = new Api(cluster);
  }

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aCallEndsAtItsTimeoutThoughTheNodeAnswersProbes(Client client) throws Exception {
    CountDownLatch over = new CountDownLatch(1);
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(_ -> {
        over.await();
        return null;
      });
      assertThat(resultsOf(start(client, "timeout", proxy.address())))
          .containsExactly("Unknown", "Unknown");
    } finally {
      over.countDown();
    }
  }

  /** An empty queue is refused, as by an enqueue, and does not stand for every queue. */
  @ParameterizedTest
  @ClientsWith({HTTP, REMOVALS})
  void nullMeansTheSameToACancelAsToAnEnqueue(Client client) throws Exception {
    assertThat(resultsOf(start(client, "nulls", node))).containsExactly("NotDone", "true");
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aClosedClientStartsNoWorkerAndMakesNoCall(Client client) throws Exception {
    assertThat(resultsOf(start(client, "closed", node))).containsExactly("NotDone", "NotDone");
  }

  /** A job's ID says how it fails. The worker's grace is endless. */
  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aFailureWithAnOddWaitOrTextStillSettlesItsJob(Client client) throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'retry_ms':[]}").ok();
    for (String id : List.of("NaN", "Infinity", "object")) {
      api.post("/v1/jobs", "{'jobs':[{'id':%s,'queue':%s,'type':'t'}]}", id, queue).ok();
    }
    try (Program worker = start(client, "failures", node)) {
      Api.eventually(() -> {
        // A Go program cannot give a wait that is not a number.
        if (client != Client.GO) {
          assertThat(job("NaN").path("error").asString("")).contains("the wait must be a number");
        }
        assertThat(job("Infinity").get("state").asString()).isEqualTo("delayed");
        assertThat(job("object").path("error").asString("")).containsAnyOf("no text", "be shown");
      });
      assertThat(resultsOf(worker)).isEmpty();
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, REMOVALS})
  void connectionsThatARestartHasClosedCostNoTries(Client client) throws Exception {
    CountDownLatch allOpen = new CountDownLatch(40);
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        allOpen.countDown();
        allOpen.await();
        return post.deliver();
      });
      try (Program program = start(client, "restart", proxy.address())) {
        Api.eventually(() -> assertThat(program.said("result")).isNotEmpty());
        proxy.restart();
        assertThat(resultsOf(program)).containsExactly("idle", "saved");
      }
    }
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aBurstFitsAProxysUsualLimitAndIsSplitForALowerOne(Client client) throws Exception {
    try (var proxy = new ReverseProxy(node)) {
      String address = proxy.atRoot();
      assertThat(resultsOf(start(client, "burst", address))).containsExactly("2000");
      assertThat(proxy.hasRefused).isFalse();
      proxy.bodyBytesMax = 400_000;
      assertThat(resultsOf(start(client, "burst", address))).containsExactly("2000");
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, REMOVALS})
  void aProxyThatRepeatsDeletesDoesNotMakeACancelDenyItsRemoval(Client client) throws Exception {
    try (var proxy = new ReverseProxy(node)) {
      proxy.repeatsDeletes = true;
      assertThat(resultsOf(start(client, "nulls", proxy.atRoot()))).endsWith("true");
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, REMOVALS})
  void aCancelWorksBehindAProxyThatDropsItsHeader(Client client) throws Exception {
    try (var proxy = new ReverseProxy(node)) {
      proxy.droppedHeader = "Tidewater-Method";
      assertThat(resultsOf(start(client, "nulls", proxy.atRoot()))).endsWith("true");
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, REMOVALS})
  void anAddressKeepsItsPathAndAWrongOneIsAnError(Client client) throws Exception {
    assertThat(resultsOf(start(client, "cancel", node + "/wrong"))).containsExactly("NotDone");
    try (var proxy = new ReverseProxy(node)) {
      assertThat(resultsOf(start(client, "nulls", proxy.underAPath()))).endsWith("true");
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, REMOVALS})
  void aProxyThatTidiesPathsTurnsNoIdIntoAnother(Client client) throws Exception {
    try (var proxy = new ReverseProxy(node)) {
      String tidying = proxy.underAPath();
      assertThat(resultsOf(start(client, "twins", tidying))).containsOnly("true");
    }
  }

  /** Unlike a half-close, at which nginx drops a reply that is on its way. */
  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aClosingWorkerEndsItsPollByARequest(Client client) throws Exception {
    var polled = new CountDownLatch(1);
    var ended = new CountDownLatch(1);
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        polled.countDown();
        FaultyProxy.Reply reply = post.deliver();
        if (Api.json(reply.body()).path("ended").asBoolean(false)) {
          ended.countDown();
        }
        return reply;
      });
      try (Program worker = start(client, "results", proxy.address())) {
        assertThat(polled.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(resultsOf(worker)).isEmpty();
        assertThat(ended.await(10, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  /** The result and the first renewal get no answer, while every probe gets one. */
  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aRenewalThatHangsBehindAProxyIsSentAgainBeforeItsTryEnds(Client client) throws Exception {
    var renewals = new CountDownLatch(2);
    try (var proxy = new FaultyProxy(node)) {
      proxy.next(_ -> new FaultyProxy.Reply(200, "{\"jobs\":[" + JOB + "]}"));
      proxy.always(post -> {
        if (post.body().contains("extend")) {
          renewals.countDown();
        }
        renewals.await();
        return null;
      });
      try (var _ = start(client, "results", proxy.address())) {
        assertThat(renewals.await(25, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  /** The lease is so long that no copy goes out beside the first try. */
  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void anOutcomeIsSentAgainThoughItsTryOutlastedTheTimeoutOfCalls(Client client) throws Exception {
    var completions = new CountDownLatch(2);
    try (var proxy = new FaultyProxy(node)) {
      proxy.next(
          _ -> new FaultyProxy.Reply(200, "{\"jobs\":[" + JOB.replace("3000", "600000") + "]}"));
      proxy.always(post -> {
        if (!Api.json(post.body()).has("outcomes")) {
          return post.deliver();
        }
        String status = "ok";
        if (post.body().contains("complete")) {
          Thread.sleep(600);
          completions.countDown();
          status = "unknown";
        }
        return new FaultyProxy.Reply(200, "{\"results\":[{\"status\":\"" + status + "\"}]}");
      });
      try (var _ = start(client, "impatient", proxy.address())) {
        assertThat(completions.await(30, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  /** No result is confirmed until a job that has ended is renewed for the second time. */
  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aWorkerWhoseResultsLagTakesNoMoreJobsAndKeepsItsLeases(Client client) throws Exception {
    var given = new AtomicInteger();
    var renewed = new CountDownLatch(2);
    var charsUnderWay = new AtomicInteger();
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        JsonNode request = Api.json(post.body());
        if (!request.has("outcomes")) {
          var jobs =
              Stream.generate(() -> JOB.replace("#", "" + given.incrementAndGet()))
                  .limit(given.get() > 200 ? 0 : request.get("max").asInt());
          return new FaultyProxy.Reply(200, "{\"jobs\":" + jobs.toList() + "}");
        }
        if (post.body().contains("complete")) {
          charsUnderWay.addAndGet(renewed.getCount() > 0 ? post.body().length() : 0);
          renewed.await();
          return null;
        }
        if (post.body().contains("\"lease-1\"")) {
          renewed.countDown();
        }
        var results = Collections.nCopies(request.get("outcomes").size(), "{\"status\":\"ok\"}");
        return new FaultyProxy.Reply(200, "{\"results\":" + results + "}");
      });
      try (var _ = start(client, "results", proxy.address())) {
        boolean wasRenewed = renewed.await(30, TimeUnit.SECONDS);
        assertThat(given.get()).isLessThan(200);
        assertThat(charsUnderWay.get()).as("on a link that may be thin").isLessThan(500_000);
        assertThat(wasRenewed).isTrue();
      }
    }
  }

  @Test
  void aJobForAStoppedShardHoldsUpNoOtherEnqueue() throws Exception {
    CountDownLatch others = new CountDownLatch(2);
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        if (post.body().contains("stuck")) {
          boolean _ = others.await(15, TimeUnit.SECONDS);
          return null;
        }
        others.countDown();
        return post.deliver();
      });
      try (var _ = start(Client.NODE, "stuck", proxy.address());
          var _ = start(Client.PYTHON, "stuck", proxy.address())) {
        assertThat(others.await(5, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"NODE, passed", "PYTHON, passed", "NODE, passed-whole", "PYTHON, passed-whole"})
  void aHungJobThatOthersHavePassedIsStillSavedAndBeforeThoseOfItsKey(Client client, String mishap)
      throws Exception {
    CountDownLatch passed = new CountDownLatch(1);
    List<String> bodies = new CopyOnWriteArrayList<>();
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        if (post.body().contains("first")) {
          boolean _ = passed.await(15, TimeUnit.SECONDS);
        }
        FaultyProxy.Reply reply = post.deliver();
        bodies.add(post.body() + reply.body());
        passed.countDown();
        return reply;
      });
      resultsOf(start(client, mishap, proxy.address()));
    }
    assertThat(bodies).hasSize(3).allMatch(body -> body.contains("saved"));
    assertThat(bodies.get(0)).contains("other").doesNotContain("second");
    assertThat(bodies.get(1)).contains("first");
    assertThat(bodies.get(2)).contains("second").doesNotContain("other");
  }

  /** The proxy answers as a gateway does beside a shard with no leader, until another job comes. */
  @ParameterizedTest
  @EnumSource(names = {"NODE", "PYTHON"})
  void moreThanABatchOfSuchJobsHoldsUpOnlyThoseThatMustFollowThem(Client client) throws Exception {
    List<String> saved = new CopyOnWriteArrayList<>();
    List<String> pastTheFloor = new CopyOnWriteArrayList<>();
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        boolean isStopped = !saved.contains("other");
        long floor =
            Long.parseLong(
                post.headers().firstValue("Tidewater-Serials").orElseThrow().split("[,;]", 2)[0]);
        Set<String> done = Set.copyOf(saved);
        LongStream.range(0, Math.min(floor - 1, 1_500))
            .mapToObj(job -> "stuck" + job)
            .filter(id -> !done.contains(id))
            .forEach(pastTheFloor::add);
        List<String> results = new ArrayList<>();
        for (JsonNode job : JsonMapper.shared().readTree(post.body()).get("jobs")) {
          String id = job.get("id").asString();
          boolean saves = !isStopped || id.equals("other");
          saved.addAll(saves ? List.of(id) : List.of());
          results.add(
              "{\"id\":\"%s\",\"status\":\"%s\"}".formatted(id, saves ? "saved" : "unknown"));
        }
        return new FaultyProxy.Reply(200, "{\"results\":" + results + "}");
      });
      resultsOf(start(client, "crowded", proxy.address()));
    }
    assertThat(saved).hasSize(1_502).startsWith("other").containsSubsequence("stuck900", "tied");
    assertThat(pastTheFloor).isEmpty();
  }

  @Test
  void aPythonWorkerThatLosesAThreadStopsAndGivesItsJobsBack() throws Exception {
    assertThat(resultsOf(start(Client.PYTHON, "breakdown", node))).containsExactly("MemoryError");
    assertThat(api.lease(queue, 1).getFirst().get("attempt").asInt()).isOne();
  }

  @Test
  void aNodeWorkerOutlastsAListenerThatThrows() throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'retry_ms':[],'max_run_ms':50}").ok();
    api.post("/v1/jobs", "{'jobs':[{'id':'j','queue':%s,'type':'t'}]}", queue).ok();
    try (var _ = start(Client.NODE, "listener", node)) {
      Api.eventually(() -> assertThat(job("j").path("error").asString("")).contains("max_run_ms"));
    }
  }

  private Program start(Client client, String mishap, String server) throws IOException {
    return client.start("mishaps", mishap, server, queue);
  }

  /** Lets it go on to its end, which must come sooner than one unanswered try would end. */
  private static List<String> resultsOf(Program program) throws Exception {
    try (program) {
      program.process().getOutputStream().close();
      assertThat(program.process().waitFor(25, TimeUnit.SECONDS)).as(program::text).isTrue();
      assertThat(program.awaitExit()).as(program::text).isZero();
      return program.said("result");
    }
  }

  private JsonNode job(String id) {
    return api.get("/v1/jobs/" + id + "?queue=" + queue).ok();
  }
}
