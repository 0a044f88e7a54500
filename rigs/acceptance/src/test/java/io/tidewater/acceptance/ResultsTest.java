package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Finished jobs over HTTP. The reference model has the rules. */
@ExtendWith(SharedCluster.class)
class ResultsTest {
  private final LocalCluster cluster;
  private final Api api;
  private final String queue = UUID.randomUUID().toString();
  private final String path = "/v1/jobs/" + queue;

  ResultsTest(LocalCluster cluster) {
    this.cluster = cluster;
    api = new Api(cluster);
    api.call("PUT", "/v1/policies/" + queue + "/*", "{'keep_finished_ms':600000}").ok();
    enqueue(queue);
  }

  @Test
  void aLookUpWaitsForTheResultAndAKeyFindsItOnceTheIdIsUsedAgain() {
    var awaited =
        CompletableFuture.supplyAsync(
            () -> new Api(cluster).get(path + "?wait_ms=200000").ok(), Thread::startVirtualThread);
    JsonNode job = api.post("/v1/leases", "{'queue':%s,'worker':'w'}", queue).ok().at("/jobs/0");
    assertThat(api.get(path + "?wait_ms=1200").ok().has("finished_at_ms")).isFalse();
    String result = Api.noise(64 << 10);

    assertThat(api.report(job, "complete", ",'result':'" + result + "'")).isEqualTo("ok");

    JsonNode done = awaited.join();
    assertThat(done.get("state").asString()).isEqualTo("completed");
    assertThat(done.get("result").asString()).isEqualTo(result);
    assertThat(done.has("payload")).isFalse();
    enqueue(queue);
    assertThat(api.get(path).ok().has("finished_at_ms")).isFalse();
    assertThat(api.get(path + "?key=" + job.get("key").asString()).ok()).isEqualTo(done);
  }

  @Test
  void bytesComeBackInBase64AndAnotherQueuesJobMakesTheIdAmbiguous() {
    api.report(api.lease(queue, 1).getFirst(), "complete", ",'result_base64':'/wA='");

    assertThat(api.get(path).ok().get("result_base64").asString()).isEqualTo("/wA=");
    enqueue(queue + "2");
    assertThat(api.get(path).error(409)).contains(queue + "2");
  }

  @Test
  void aBadValueIsNamedAndFinishesNothing() {
    JsonNode job = api.lease(queue, 1).getFirst();

    for (String fields :
        List.of(
            "'action':'complete','result':'" + "x".repeat((64 << 10) + 1) + "'",
            "'action':'complete','result':'" + "x".repeat(8 << 20) + "'",
            "'action':'complete','result':'a','result_base64':'YQ=='",
            "'action':'complete','result_base64':'!'",
            "'action':'complete','result':{}",
            "'action':'fail','permanent':true,'result':'a'")) {
      assertThat(
              api.post(
                      "/v1/outcomes",
                      "{'outcomes':[{'lease':%s," + fields + "}]}",
                      job.get("lease"))
                  .error(400))
          .contains("result");
    }
    assertThat(api.get(path + "?wait_ms=-1").error(400)).contains("wait_ms");
    assertThat(
            api.call("PUT", "/v1/policies/" + queue + "/*", "{'keep_finished_ms':-1}").error(400))
        .contains("keep_finished_ms");
    assertThat(api.get(path).ok().get("state").asString()).isNotIn("completed", "dead");
  }

  private void enqueue(String into) {
    assertThat(
            api.post("/v1/jobs", "{'jobs':[{'id':%s,'queue':%s,'type':'t'}]}", queue, into)
                .statuses())
        .containsOnly("saved");
  }
}
