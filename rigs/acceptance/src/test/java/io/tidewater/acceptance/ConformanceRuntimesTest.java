package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What is peculiar to one language, such as a blocked event loop, costs no lease or job. */
@ExtendWith(SharedCluster.class)
class ConformanceRuntimesTest extends Conformance {
  ConformanceRuntimesTest(LocalCluster cluster) {
    super(cluster);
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
      List<String> started =
          worker.said("start").stream().map(line -> line.split(" ", 2)[0]).toList();
      var offered = api.post("/v1/leases", poll, queue).ok();
      assertThat(offered.findValuesAsString("attempt")).doesNotContain("2");
      // A first loss costs no attempt, so it shows as a job that is offered or started again.
      assertThat(offered.findValuesAsString("id")).noneMatch(started::contains);
      assertThat(started).doesNotHaveDuplicates();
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
}
