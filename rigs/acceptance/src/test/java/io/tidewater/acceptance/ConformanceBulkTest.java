package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Every worker's bulk handler. Its program gives the job {@code dies} a failure of its own, and
 * fails a call that has the job {@code throws}.
 */
@ExtendWith(SharedCluster.class)
class ConformanceBulkTest extends Conformance {
  private final String queue = UUID.randomUUID().toString();

  ConformanceBulkTest(LocalCluster cluster) {
    super(cluster);
  }

  /** The clients wait side by side. */
  @Test
  void aBulkCallLeavesOutWhatWasCancelledOrExpiredInItsWait() throws Exception {
    String job = "{'jobs':[{'id':%s,'queue':%s,'type':'t','expires_in_ms':%s}]}";
    Map<Client, Program> workers = new EnumMap<>(Client.class);
    try {
      for (Client client : Client.with(WORKER)) {
        String own = queue + client;
        for (String id : List.of("completes", "dies", "cancelled")) {
          api.post("/v1/jobs", job, id, own, 3_600_000).ok();
        }
        // The wait is longer than a lease, so the jobs keep their first attempt only by renewals.
        workers.put(client, startBulk(client, own, 15_000, 10_000));
        Api.eventually(
            () -> assertThat(job(own, "cancelled").get("state").asString()).isEqualTo("leased"));
        api.call("DELETE", "/v1/jobs/cancelled?queue=" + own, "").ok();
        api.post("/v1/jobs", job, "expires", own, 2_000).ok();
      }
      for (Client client : workers.keySet()) {
        Api.eventually(() -> {
          assertThat(api.get("/v1/jobs/completes?queue=" + queue + client).status()).isEqualTo(404);
          assertThat(api.get("/v1/dead?queue=" + queue + client).ok().findValuesAsString("error"))
              .as(client.name())
              .containsExactlyInAnyOrder("its own", "expired");
        });
      }
      workers.forEach((client, worker) ->
          assertThat(worker.said("start"))
              .as(client.name())
              .containsExactlyInAnyOrder("completes 1", "dies 1"));
    } finally {
      workers.values().forEach(Program::close);
    }
  }

  @Test
  @ExpectedToFail(
      value = "bulk-call-starts-replaced-payload",
      withExceptions = AssertionError.class)
  void aBulkCallLeavesOutAPayloadThatWasReplacedInItsWait() throws Exception {
    String edit =
        "{'jobs':[{'id':'doc','queue':%s,'type':'t','if_running':'run_again','delay_ms':%s}]}";
    Map<Client, Program> workers = new EnumMap<>(Client.class);
    try {
      for (Client client : Client.with(WORKER)) {
        String own = queue + client;
        api.post("/v1/jobs", edit, own, 0).ok();
        workers.put(client, startBulk(client, own, 8_000, 600_000));
        awaitState(own, "doc", "leased");
        api.post("/v1/jobs", edit, own, 3_600_000).ok();
      }
      for (Client client : workers.keySet()) {
        awaitState(queue + client, "doc", "delayed");
      }
      workers.forEach(
          (client, worker) -> assertThat(worker.said("start")).as(client.name()).isEmpty());
    } finally {
      workers.values().forEach(Program::close);
    }
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void aJobThatIsEditedMoreOftenThanItsWaitStillRuns(Client client) throws Exception {
    String edit = "{'jobs':[{'id':'doc','queue':%s,'type':'t','if_running':'run_again'}]}";
    try (Program worker = startBulk(client, queue, 2_000, 600_000)) {
      Api.eventually(() -> {
        api.post("/v1/jobs", edit, queue).ok();
        assertThat(worker.said("start")).isNotEmpty();
      });
    }
  }

  @Test
  void aJobWhoseWorkerDiesInItsWaitIsNotChargedAndCanStillExpire() throws Exception {
    for (Client client : Client.with(WORKER)) {
      String own = queue + client;
      api.call("PUT", "/v1/policies/" + own + "/t", "{'retry_ms':[],'expires_in_ms':3600000}").ok();
      api.post("/v1/jobs", "{'jobs':[{'id':'j','queue':%s,'type':'t'}]}", own).ok();
      try (Program worker = startBulk(client, own, 600_000, 5_000)) {
        awaitState(own, "j", "leased");
        worker.process().destroyForcibly().waitFor();
      }
      api.call("PUT", "/v1/policies/" + own + "/t", "{'expires_in_ms':1}").ok();
    }
    for (Client client : Client.with(WORKER)) {
      awaitState(queue + client, "j", "dead");
      assertThat(job(queue + client, "j").get("error").asString())
          .as(client.name())
          .isEqualTo("expired");
    }
  }

  private void awaitState(String own, String id, String state) throws InterruptedException {
    Api.eventually(() -> assertThat(job(own, id).get("state").asString()).as(own).isEqualTo(state));
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void bulkCallsRunEachJobOfABacklogOnceAndKeepToTheirMax(Client client) throws Exception {
    api.enqueue(queue, "t", 1_000);
    try (Program worker = startBulk(client, queue, 500, 600_000)) {
      Api.eventually(() -> assertThat(worker.said("start")).hasSize(1_000).doesNotHaveDuplicates());
      assertThat(worker.said("call")).contains("10").allMatch(size -> Integer.parseInt(size) <= 10);
    }
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void aCallsFailureCountsForItsJobsAndAStopGivesBackThoseThatWait(Client client) throws Exception {
    String job = "{'jobs':[{'id':%s,'queue':%s,'type':'t'}]}";
    api.post("/v1/jobs", job, "throws", queue).ok();
    api.post("/v1/jobs", job, "dies", queue).ok();
    api.enqueue(queue, "t", 8);
    try (Program worker = startBulk(client, queue, 600_000, 600_000)) {
      Api.eventually(() ->
          assertThat(api.get("/v1/dead?queue=" + queue).ok().findValuesAsString("error"))
              .hasSize(10)
              .containsOnly("its own", "the call's")
              .containsOnlyOnce("its own"));
      api.post("/v1/jobs", job, "waits", queue).ok();
      Api.eventually(
          () -> assertThat(job(queue, "waits").get("state").asString()).isEqualTo("leased"));
      worker.process().toHandle().destroy();
      worker.awaitExit();
      assertThat(worker.said("call")).containsExactly("10");
    }
    assertThat(api.lease(queue, 1).getFirst().get("attempt").asInt()).isEqualTo(1);
  }

  private Program startBulk(Client client, String own, int waitMillis, int leaseMillis)
      throws IOException {
    String node = cluster.nodes().getFirst().http();
    return client == Client.JAVA
        ? start(client, "bulk", own, 10, waitMillis, leaseMillis)
        : client.start("batches", "bulk", node, own, 10, waitMillis, leaseMillis);
  }
}
