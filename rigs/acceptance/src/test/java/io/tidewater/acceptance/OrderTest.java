package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Order keys over HTTP. */
@ExtendWith(SharedCluster.class)
class OrderTest {
  private final Api api;
  private final String queue = UUID.randomUUID().toString();

  OrderTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @Test
  void aRetryHoldsItsKeyADeadLetterFreesItAndARedriveJoinsTheTail() {
    List<String> ids = enqueue("chat/1~é", "a", "b", "c");
    JsonNode first = leaseOnly(ids.get(0));
    assertThat(first.get("order_key").asString()).isEqualTo("chat/1~é");
    assertThat(api.report(first, "fail", ",'retry_in_ms':0")).isEqualTo("ok");
    JsonNode retry = leaseOnly(ids.get(0));
    assertThat(retry.get("sequence")).isEqualTo(first.get("sequence"));
    assertThat(api.report(retry, "fail", ",'permanent':true")).isEqualTo("ok");
    api.post("/v1/dead/redrive", "{'queue':%s}", queue).ok();

    long sequence = first.get("sequence").asLong();
    for (int place : List.of(1, 2)) {
      JsonNode job = leaseOnly(ids.get(place));
      assertThat(job.get("sequence").asLong()).isGreaterThan(sequence).isLessThan(1L << 53);
      sequence = job.get("sequence").asLong();
      assertThat(api.report(job, "complete", "")).isEqualTo("ok");
    }
    assertThat(leaseOnly(ids.get(0)).get("sequence")).isEqualTo(first.get("sequence"));
  }

  @Test
  void aBlockedJobSaysWhatItWaitsBehindAndHoldsUpNoOtherKey() throws InterruptedException {
    List<String> ids = enqueue("one", "a", "b");
    leaseOnly(ids.getFirst());
    leaseOnly(enqueue("two", "b").getFirst());

    JsonNode job = api.get("/v1/jobs/b?order_key=one&queue=" + queue).ok();
    assertThat(job.get("state").asString()).isEqualTo("blocked");
    assertThat(job.get("behind").asString()).isEqualTo(ids.getFirst());
    assertThat(api.get(pathOf(ids.getLast())).ok()).isEqualTo(job);
    assertThat(api.get("/v1/waiting?queue=" + queue).ok().findValuesAsString("state"))
        .containsExactly("blocked");
    Api.eventually(() ->
        assertThat(api.get("/v1/stats?types=true").ok().get("types"))
            .filteredOn(type -> type.get("queue").asString().equals(queue))
            .map(type -> type.get("blocked").asInt())
            .containsExactly(1));

    api.send("DELETE", "/v1/jobs/b?order_key=one&queue=" + queue, "").ok();
    api.get(pathOf(ids.getLast())).error(404);
  }

  @Test
  void aKeysConcurrencyIsExact() {
    List<String> ids = enqueue("workspace", "a", "b", "c", "d");
    api.call("PUT", "/v1/policies/" + queue + "/*", "{'key_concurrency':3}").ok();
    List<JsonNode> three = api.lease(queue, 3);
    assertThat(three)
        .map(job -> job.get("id").asString())
        .containsExactlyInAnyOrderElementsOf(ids.subList(0, 3));
    assertNoJob();
    assertThat(api.report(three.get(1), "complete", "")).isEqualTo("ok");
    leaseOnly(ids.getLast());
  }

  @Test
  void anIdIsMadeIfThereIsNoneAndAWholeOneNeedsNoKey() {
    String job = "{'jobs':[{'queue':%s,'type':'t',%s:%s}]}";
    String id =
        api.post("/v1/jobs", job, queue, "order_key", "k").ok().at("/results/0/id").asString();
    assertThat(api.post("/v1/jobs", job, queue, "id", id).statuses()).containsExactly("duplicate");
    assertThat(leaseOnly(id).get("order_key").asString()).isEqualTo("k");
  }

  @Test
  void theLongestKeyGoesWithTheLongestId() {
    leaseOnly(enqueue("k".repeat(128), "i".repeat(256)).getFirst());
  }

  @Test
  void whatCannotBeDoneIsRefusedByName() {
    String other = enqueue("other", "a").getFirst();
    for (Map<String, String> fields :
        List.of(
            Map.of("order_key", ""),
            Map.of("order_key", "k".repeat(129)),
            Map.of("order_key", "k", "id", other),
            Map.of("order_key", "k", "if_running", "run_again"))) {
      var job = HttpCalls.object().put("queue", queue).put("type", "t");
      fields.forEach(job::put);
      assertThat(api.post("/v1/jobs", "{'jobs':[%s]}", job).error(400)).contains("order_key");
    }
    String policy = "/v1/policies/" + queue;
    assertThat(api.call("PUT", policy + "/t", "{'key_concurrency':2}").error(400)).contains("*");
    api.call("PUT", policy + "/*", "{'key_concurrency':1001}").error(400);
    assertThat(
            api.call(
                    "PUT",
                    "/v1/schedules/" + queue,
                    "{'every_ms':60000,'job':{'type':'t','order_key':'k'}}")
                .error(400))
        .contains("order_key");
    leaseOnly(other);
  }

  private List<String> enqueue(String key, String... ids) {
    var jobs =
        Stream.of(ids)
            .map(id -> Map.of("queue", queue, "type", "t", "order_key", key, "id", id))
            .toList();
    Api.Reply reply = api.post("/v1/jobs", "{'jobs':%s}", jobs);
    assertThat(reply.statuses()).containsOnly("saved");
    return reply.json().findValuesAsString("id");
  }

  private JsonNode leaseOnly(String id) {
    JsonNode job = api.lease(queue, 1).getFirst();
    assertThat(job.get("id").asString()).isEqualTo(id);
    assertNoJob();
    return job;
  }

  private void assertNoJob() {
    assertThat(api.post("/v1/leases", "{'queue':%s,'wait_ms':100}", queue).ok().get("jobs"))
        .isEmpty();
  }

  private String pathOf(String id) {
    return "/v1/jobs/" + URLEncoder.encode(id, StandardCharsets.UTF_8) + "?queue=" + queue;
  }
}
