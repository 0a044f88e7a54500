package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.class)
class HttpJobsTest {
  private final LocalCluster cluster;
  private final Api api;
  private final String queue = UUID.randomUUID().toString();

  HttpJobsTest(LocalCluster cluster) {
    this.cluster = cluster;
    api = new Api(cluster);
  }

  @Test
  void anItemIsNotRefusedForWhatComesWithIt() {
    Map<String, String> headers =
        IntStream.range(0, 15).boxed().collect(Collectors.toMap(i -> "h" + i, _ -> "v"));
    Map<String, Object> job = Map.of("queue", queue, "type", "t", "headers", headers);
    Api traced =
        api.with(
            "traceparent",
            "00-%s-%s-01".formatted("a".repeat(32), "b".repeat(16)),
            "tracestate",
            "vendor=1");
    assertThat(traced.post("/v1/jobs", "{'jobs':[%s,%s]}", job, job).statuses())
        .containsExactly("saved", "saved");
    List<JsonNode> jobs = api.lease(queue, 2);
    Api.Reply reply =
        api.post(
            "/v1/outcomes",
            "{'outcomes':[{'lease':%s,'action':'complete'},{'lease':%s,'action':'extend','lease_ms':46800000}]}",
            jobs.getFirst().get("lease"),
            jobs.getLast().get("lease"));
    assertThat(reply.ok().findValuesAsString("status")).containsExactly("ok", "invalid");
  }

  @Test
  void aJobGoesFromEnqueueToCompletionThroughAnyNodes() {
    String id = "a/b +%?#é😀" + queue;
    String path = "/v1/jobs/" + URLEncoder.encode(id, UTF_8).replace("+", "%20");
    String trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
    String payload = "línea\n\"😀\"\0";
    api.with("traceparent", trace)
        .post(
            "/v1/jobs",
            "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s,'headers':{'a':'b'}}]}",
            id,
            queue,
            payload)
        .ok();
    assertThat(api.get(path).ok().get("payload").asString()).isEqualTo(payload);

    JsonNode job = api.lease(queue, 1).getFirst();
    assertThat(job.get("id").asString()).isEqualTo(id);
    assertThat(job.get("payload").asString()).isEqualTo(payload);
    assertThat(job.get("attempt").asInt()).isEqualTo(1);
    assertThat(job.get("headers")).isEqualTo(Api.json("{'a':'b','traceparent':'" + trace + "'}"));
    assertThat(api.report(job, "extend", ",'lease_ms':60000")).isEqualTo("ok");
    assertThat(api.report(job, "complete", "")).isEqualTo("ok");
    assertThat(api.report(job, "complete", "")).isEqualTo("ok");
    assertThat(api.report(job, "release", "")).isEqualTo("stale");
    api.get(path).error(404);
  }

  @Test
  void eachItemOfABatchHasItsOwnResult() {
    Api.Reply reply =
        api.post(
            "/v1/jobs",
            "{'jobs':[{'id':%s,'queue':%1$s,'type':'first'},{'queue':%1$s},{'id':%1$s,'queue':%1$s,'type':'second'},{'queue':%1$s,'type':'t'}]}",
            queue);
    assertThat(reply.statuses()).containsExactly("saved", "invalid", "duplicate", "saved");
    assertThat(reply.ok().at("/results/2/type").asString()).isEqualTo("first");
    assertThat(reply.ok().at("/results/2/queue").asString()).isEqualTo(queue);
    api.get("/v1/jobs/" + reply.ok().at("/results/3/id").asString()).ok();
  }

  @Test
  void aBatchWithNothingDoneSaysSoInItsStatus() {
    Api.Reply tooLarge =
        api.post("/v1/jobs", "{'jobs':[{'type':'t','payload':%s}]}", "x".repeat((1 << 20) + 1));
    assertThat(tooLarge.error(400)).startsWith("jobs[0]: payload");
    assertThat(tooLarge.statuses()).containsExactly("invalid");
    Api.Reply badLease =
        api.post("/v1/outcomes", "{'outcomes':[{'lease':'?','action':'complete'}]}");
    assertThat(badLease.error(400)).contains("lease");
    assertThat(badLease.statuses()).containsExactly("invalid");
  }

  @Test
  void aMalformedRequestNamesItsFieldAndChangesNothing() {
    assertThat(
            api.post("/v1/jobs", "{'jobs':[{'id':%s,'type':'t'},{'type':'t','dealy_ms':1}]}", queue)
                .error(400))
        .contains("jobs[1].dealy_ms");
    api.get("/v1/jobs/" + queue).error(404);
    assertThat(api.post("/v1/jobs", "{}").error(400)).contains("jobs");
    assertThat(api.post("/v1/jobs", "[".repeat(100_000)).error(400)).isNotEmpty();
    assertThat(api.post("/v1/leases", "{'max':0}").error(400)).contains("max");
    assertThat(api.post("/v1/leases", "{'types':['*']}").error(400)).contains("types[0]");
    assertThat(api.get("/v1/dead?queu=x").error(400)).contains("queu");
    assertThat(api.get("/v1/dead?cursor=%21").error(400)).contains("cursor");
    assertThat(api.get("/v1/jobs/%FF").error(400)).contains("UTF-8");
    api.get("/v1/leases").error(405);
    api.get("/v2").error(404);
  }

  @Test
  void aRequestOfSixteenMegabytesCarriesBytesThatAreNotText() {
    byte[] payload = new byte[1 << 20];
    new Random(1).nextBytes(payload);
    String base64 = Base64.getEncoder().encodeToString(payload);
    List<Map<String, String>> jobs =
        new ArrayList<>(
            Collections.nCopies(11, Map.of("queue", queue, "type", "t", "payload_base64", base64)));
    jobs.add(Map.of("queue", queue + "-text", "type", "t", "payload", "x".repeat(1 << 20)));
    assertThat(api.post("/v1/jobs", "{'jobs':%s}", jobs).statuses())
        .hasSize(12)
        .containsOnly("saved");
    for (JsonNode job : api.lease(queue, 11)) {
      assertThat(job.get("payload_base64").asString().equals(base64)).isTrue();
      assertThat(api.report(job, "complete", "")).isEqualTo("ok");
    }
  }

  @Test
  void aFailureOrAnExpiryCostsAnAttemptAndAReleaseDoesNot() {
    api.enqueue(queue, "t", 1);
    assertThat(api.report(api.lease(queue, 1).getFirst(), "release", "")).isEqualTo("ok");
    JsonNode job = api.lease(queue, 1).getFirst();
    assertThat(job.get("attempt").asInt()).isEqualTo(1);
    assertThat(api.report(job, "fail", ",'error':'no','retry_in_ms':0")).isEqualTo("ok");
    assertThat(
            api.post("/v1/leases", "{'queue':%s,'worker':%s,'lease_ms':50}", queue, queue)
                .ok()
                .at("/jobs/0/attempt")
                .asInt())
        .isEqualTo(2);
    assertThat(api.lease(queue, 1).getFirst().get("attempt").asInt()).isEqualTo(3);
  }

  @Test
  void aPollTakesOnlyItsTypes() {
    api.enqueue(queue, "other", 3);
    assertThat(
            api.post("/v1/leases", "{'queue':%s,'types':['mine'],'wait_ms':200}", queue)
                .ok()
                .get("jobs"))
        .isEmpty();
    api.enqueue(queue, "mine", 1);
    assertThat(
            api.post("/v1/leases", "{'queue':%s,'types':['mine'],'max':9}", queue)
                .ok()
                .findValuesAsString("type"))
        .containsExactly("mine");
  }

  @Test
  void aPollThatDoesNotWaitFindsAJobThatHasBeenWaiting() throws InterruptedException {
    api.enqueue(queue, "t", 1);
    Thread.sleep(1_000);
    assertThat(api.post("/v1/leases", "{'queue':%s,'wait_ms':0}", queue).ok().get("jobs"))
        .hasSize(1);
  }

  @Test
  void aPollWhoseCallerHasGoneStrandsNoJob() throws IOException {
    URI node = URI.create(cluster.nodes().getFirst().http());
    String body = "{\"queue\":\"" + queue + "\",\"max\":10,\"lease_ms\":3600000,\"wait_ms\":60000}";
    for (int i = 0; i < 20; i++) {
      try (Socket socket = new Socket(node.getHost(), node.getPort())) {
        socket
            .getOutputStream()
            .write(
                ("POST /v1/leases HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body)
                    .getBytes(UTF_8));
        api.get("/healthz").ok();
      }
    }
    api.enqueue(queue, "t", 10);
    assertThat(api.lease(queue, 10)).allMatch(job -> job.get("attempt").asInt() == 1);
  }

  @Test
  void aPageOfAnotherOriginIsRefused() {
    api.with("origin", "http://elsewhere.test")
        .post("/v1/jobs", "{'jobs':[{'id':%s,'type':'t'}]}", queue)
        .error(403);
    api.get("/v1/jobs/" + queue).error(404);
  }
}
