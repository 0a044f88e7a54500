package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/**
 * Every worker starts only the jobs that it may, and tells the cluster of the starts that matter.
 */
@ExtendWith(SharedCluster.class)
class ConformanceStartsTest extends Conformance {
  ConformanceStartsTest(LocalCluster cluster) {
    super(cluster);
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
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
  @ClientsWith(WORKER)
  void norDoesOneWhoseProcessDiesAsItsHandlerBegins(Client client) throws Exception {
    String queue = UUID.randomUUID().toString();
    String job = "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s}]}";
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'expires_in_ms':3600000}").ok();
    // A loss that cost an attempt would itself keep the job from expiring.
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
  @ClientsWith({HTTP, WORKER})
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

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aJobThatExpiresOnItsWayFromTheGatewayNeverStarts(Client client) throws Exception {
    assertExpiresUnstarted(client, 1_600, 0);
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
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

  private JsonNode deadLettersOf(String queue) {
    return api.call("GET", "/v1/dead?queue=" + queue, "").ok().get("jobs");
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
  @ClientsWith({HTTP, WORKER})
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
}
