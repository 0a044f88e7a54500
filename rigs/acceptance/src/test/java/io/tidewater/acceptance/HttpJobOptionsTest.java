package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Expiry, running again, snoozing, and the listing of jobs that wait. */
@ExtendWith(SharedCluster.class)
class HttpJobOptionsTest {
  private final Api api;
  private final String queue = UUID.randomUUID().toString();

  HttpJobOptionsTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @Test
  void aJobThatIsReleasedUnseenExpiresThoughItsLeaseWasExtended() throws InterruptedException {
    enqueue("unseen", "");
    var job = api.lease(queue, 1).getFirst();
    assertThat(api.report(job, "extend", "")).isEqualTo("ok");
    assertThat(api.report(job, "release", ",'precedes_start':true")).isEqualTo("ok");

    api.call("PUT", "/v1/policies/" + queue + "/*", "{'expires_in_ms':1}").ok();

    Api.eventually(() -> assertThat(listed("dead", "error")).containsExactly("expired"));
  }

  @Test
  void aJobExpiresWithNoWorkerAndARedriveRestartsItsClock() throws InterruptedException {
    enqueue("keeps", "");
    enqueue("later", ",'delay_ms':3600000,'expires_in_ms':1");
    enqueue("stale", ",'expires_in_ms':2000");
    Api.eventually(() -> assertThat(listed("dead", "error")).containsExactly("expired"));
    assertThat(listed("waiting", "id")).containsExactlyInAnyOrder("keeps", "later");
    api.post("/v1/dead/redrive", "{'queue':%s}", queue).ok();
    assertThat(api.lease(queue, 2)).extracting(job -> job.get("id").asString()).contains("stale");
  }

  @Test
  void aPolicyExpiresTheJobsThatAlreadyWaitButNoneThatHasStarted() throws InterruptedException {
    enqueue("started", "");
    assertThat(api.report(api.lease(queue, 1).getFirst(), "fail", ",'retry_in_ms':0"))
        .isEqualTo("ok");
    enqueue("stale", "");
    enqueue("patient", ",'expires_in_ms':3600000");
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'expires_in_ms':1}").ok();
    Api.eventually(() -> assertThat(listed("dead", "id")).containsExactly("stale"));
    assertThat(api.lease(queue, 2))
        .extracting(job -> job.get("id").asString())
        .containsExactlyInAnyOrder("started", "patient");
  }

  @Test
  void aJobThatHasNotStartedTakesTheNewestPayload() {
    assertThat(List.of(edit("1"), edit("2"), edit("3")))
        .containsExactly("saved", "duplicate", "duplicate");
    assertThat(listed("waiting", "payload")).containsExactly("3");
    runOnce("3");
  }

  @Test
  void aJobThatWaitsAtItsDispatcherTakesItToo() throws InterruptedException {
    assertThat(leaseMore()).isEmpty();
    edit("1");
    Api.eventually(() -> assertThat(listed("waiting", "state")).containsExactly("dispatched"));
    edit("2");
    // The recall is on its way when the reply comes, and a poll could overtake it.
    Thread.sleep(500);
    runOnce("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "complete|\"\"|false",
        "complete|\"\"|true",
        "fail|,'permanent':true|false",
        "release|\"\"|true"
      })
  void aJobThatHasStartedRunsOnceMoreHoweverThatRunEnds(
      String action, String more, boolean recorded) {
    edit("1");
    JsonNode first = api.lease(queue, 1).getFirst();
    if (recorded) {
      api.report(first, "extend", "");
    }
    edit("2");
    edit("3");
    assertThat(leaseMore()).isEmpty();
    assertThat(api.report(first, action, more)).isEqualTo("ok");
    assertThat(api.report(first, "complete", "")).isEqualTo("ok");
    assertThat(runOnce("3").get("key")).isEqualTo(first.get("key"));
  }

  @Test
  void aDeadLetterKeepsItsNewestPayloadThoughItsIdIsUsedAgain() {
    edit("1");
    edit("2");
    api.report(api.lease(queue, 1).getFirst(), "fail", ",'permanent':true");
    assertThat(enqueue("doc", ",'payload':'3'")).isEqualTo("saved");
    api.call("DELETE", "/v1/jobs/doc?queue=" + queue, "").ok();
    api.post("/v1/dead/redrive", "{'queue':%s}", queue).ok();
    runOnce("2");
  }

  @Test
  void aSnoozeWaitsAndCostsNoAttempt() {
    enqueue("naps", "");
    api.report(api.lease(queue, 1).getFirst(), "release", ",'retry_in_ms':3600000");
    assertThat(listed("waiting", "state")).containsExactly("delayed");
    assertThat(api.get("/v1/jobs/naps?queue=" + queue).ok().get("attempts").asInt()).isZero();
  }

  @Test
  void aPollerIsListedWhileItHoldsJobs() {
    enqueue("held", "");
    api.post("/v1/leases", "{'queue':%s,'worker':'mailer-7','max':3}", queue).ok();
    JsonNode workers = api.get("/v1/workers?queue=" + queue).ok().get("workers");
    assertThat(workers).hasSize(1);
    assertThat(List.of("name", "address", "slots", "running"))
        .extracting(field -> workers.get(0).get(field).asString())
        .containsExactly("mailer-7", "127.0.0.1", "3", "1");
    assertThat(workers.findValuesAsString("type")).containsExactly("t");
  }

  @Test
  void mistakesAreNamed() {
    edit("1");
    for (String fields :
        List.of(
            "'type':'t','if_running':'skip'",
            "'type':'t','expires_in_ms':0",
            "'type':'other','if_running':'run_again'")) {
      assertThat(
              api.post("/v1/jobs", "{'jobs':[{'id':'doc','queue':%s," + fields + "}]}", queue)
                  .error(400))
          .containsAnyOf("if_running", "expires_in_ms");
    }
  }

  private JsonNode runOnce(String payload) {
    JsonNode job = api.lease(queue, 1).getFirst();
    assertThat(job.get("payload").asString()).isEqualTo(payload);
    assertThat(job.get("attempt").asInt()).isEqualTo(1);
    assertThat(api.report(job, "complete", "")).isEqualTo("ok");
    assertThat(leaseMore()).isEmpty();
    api.get("/v1/jobs/doc?queue=" + queue).error(404);
    return job;
  }

  private String edit(String payload) {
    return enqueue("doc", ",'if_running':'run_again','payload':'" + payload + "'");
  }

  private String enqueue(String id, String more) {
    return api.post("/v1/jobs", "{'jobs':[{'id':%s,'queue':%s,'type':'t'" + more + "}]}", id, queue)
        .statuses()
        .getFirst();
  }

  private List<String> listed(String list, String field) {
    return api.get("/v1/" + list + "?queue=" + queue).ok().findValuesAsString(field);
  }

  private JsonNode leaseMore() {
    return api.post("/v1/leases", "{'queue':%s,'wait_ms':200}", queue).ok().get("jobs");
  }
}
