package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Batches, chains and debouncing over HTTP. {@code BatchTest} has the rules for counting parts. */
@ExtendWith(SharedCluster.class)
class HttpBatchesTest {
  private final Api api;
  private final String queue = UUID.randomUUID().toString();
  private final String parts = queue + "-parts";

  HttpBatchesTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  private JsonNode enqueue(String fields, Object... values) {
    return api.post("/v1/jobs", "{'jobs':[{'type':'t'," + fields + "}]}", values)
        .ok()
        .at("/results/0");
  }

  private void addPart(String batch, int part) {
    enqueue("'queue':%s,'batch':%s,'part':%s", parts, batch, part);
  }

  private JsonNode show(String batch) {
    return api.get("/v1/batches/" + batch).ok();
  }

  @Test
  void aTreeOfBatchesRunsFromItsLeaves() {
    String root = enqueue("'queue':%s,'id':'root','parts':2", queue).get("batch").asString();
    assertThat(enqueue("'queue':%s,'id':'root','parts':2", queue).get("batch").asString())
        .isEqualTo(root);
    String inner =
        enqueue("'queue':%s,'batch':%s,'part':0,'parts':'open'", queue, root)
            .get("batch")
            .asString();
    assertThat(show(inner).get("state").asString()).isEqualTo("awaiting");
    assertThat(show(inner).at("/progress/parts").isNull()).isTrue();
    addPart(root, 1);
    addPart(inner, 0);
    assertThat(api.get("/v1/waiting?batch=" + root).ok().get("jobs")).hasSize(2);
    api.lease(parts, 2).forEach(job -> api.report(job, "complete", ""));
    api.call("PUT", "/v1/batches/" + inner, "{'parts':1}").ok();

    JsonNode first = api.lease(queue, 1).getFirst();
    assertThat(first.get("batch").asString()).isEqualTo(root);
    assertThat(first.get("own_batch").asString()).isEqualTo(inner);
    api.report(first, "complete", "");
    JsonNode last = api.lease(queue, 1).getFirst();
    assertThat(last.get("progress"))
        .isEqualTo(Api.json("{\"parts\":2,\"completed\":2,\"dead\":0,\"cancelled\":0}"));
    api.report(last, "complete", "");
    api.get("/v1/batches/" + root).error(404);
  }

  @Test
  void aBatchsPartsCanBeRedrivenAndPurged() throws InterruptedException {
    String batch = enqueue("'queue':%s,'parts':1", queue).get("batch").asString();
    addPart(batch, 0);
    api.bury(parts + "-other", "t", 1);
    api.report(api.lease(parts, 1).getFirst(), "fail", ",'permanent':true");
    Api.eventually(
        () -> assertThat(show(batch).path("error").asString()).startsWith("1 of 1 parts failed"));

    assertThat(api.post("/v1/dead/redrive", "{'batch':%s}", batch).ok().get("redriven").asInt())
        .isOne();
    assertThat(api.remove("/v1/purge", "{'batch':%s}", batch).ok().get("purged").asInt()).isOne();

    Api.eventually(() -> assertThat(show(batch).at("/progress/cancelled").asInt()).isOne());
  }

  @Test
  void aBadFieldIsNamed() {
    String batch = enqueue("'queue':%s,'parts':2", queue).get("batch").asString();
    Map.of(
            "'parts':0",
            "parts",
            "'parts':10000001",
            "parts",
            "'parts':1,'order_key':'k'",
            "order_key",
            "'after':'finished'",
            "after",
            "'parts':1,'parts_timeout_ms':0",
            "parts_timeout_ms",
            "'batch':'nonsense','part':0",
            "batch",
            "'batch':'" + batch + "','part':2",
            "part",
            "'batch':'" + batch + "','part':0,'id':'x'",
            "id",
            "'part':0",
            "batch",
            "'max_delay_ms':5",
            "max_delay_ms")
        .forEach((fields, named) ->
            assertThat(api.post("/v1/jobs", "{'jobs':[{'type':'t'," + fields + "}]}").error(400))
                .contains(named));
    assertThat(api.get("/v1/batches/nonsense").error(400)).contains("batch");
    assertThat(api.call("PUT", "/v1/batches/" + batch, "{'parts':3}").error(400))
        .contains("already 2");
  }

  private Api.Reply completeWith(JsonNode job, String followUp) {
    return api.post(
        "/v1/outcomes",
        "{'outcomes':[{'lease':%s,'action':'complete','enqueue':[{'type':'next','queue':%s"
            + followUp
            + "}]}]}",
        job.get("lease").asString(),
        parts);
  }

  @Test
  void followUpsAreMadeOnceAndNotAfterACancel() {
    api.enqueue(queue, "t", 2);
    List<JsonNode> jobs = api.lease(queue, 2);
    assertThat(completeWith(jobs.getFirst(), ",'id':'x'").error(400)).contains("enqueue[0]");

    JsonNode made = completeWith(jobs.getFirst(), "").ok().at("/results/0");
    assertThat(completeWith(jobs.getFirst(), "").ok().at("/results/0")).isEqualTo(made);
    api.post("/v1/purge", "{'keys':[%s]}", jobs.getLast().get("key").asString()).ok();
    assertThat(completeWith(jobs.getLast(), "").ok().at("/results/0").has("enqueued")).isFalse();

    assertThat(api.get("/v1/waiting?queue=" + parts).ok().get("jobs"))
        .map(job -> job.get("id"))
        .containsExactly(made.at("/enqueued/0"));
  }

  @Test
  void aFollowUpWithPartsGetsItsHandle() {
    api.enqueue(queue, "t", 1);
    JsonNode made =
        completeWith(api.lease(queue, 1).getFirst(), ",'parts':3").ok().at("/results/0");

    assertThat(show(made.at("/batches/0").asString()).get("id")).isEqualTo(made.at("/enqueued/0"));
  }

  @Test
  void editsPutAJobOffNoFurtherThanItsBound() {
    String edit =
        "'queue':%s,'id':'doc','if_running':'run_again','delay_ms':%s,'max_delay_ms':600000";
    enqueue(edit, queue, 500_000);
    long first = api.get("/v1/jobs/doc?queue=" + queue).ok().get("enqueued_at_ms").asLong();
    enqueue(edit, queue, 700_000);

    assertThat(api.get("/v1/jobs/doc?queue=" + queue).ok().get("next_attempt_at_ms").asLong())
        .isEqualTo(first + 600_000);
  }
}
