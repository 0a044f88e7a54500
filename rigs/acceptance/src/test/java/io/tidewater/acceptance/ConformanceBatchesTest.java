package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.BatchWriter;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.client.TidewaterException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;

/**
 * Batches and chains in every HTTP client. The program {@code batches} takes {@code COMMAND SERVER
 * QUEUE COUNT WAIT_MS LEASE_MS}. With {@code produce} it enqueues a bounded edit, a batch of COUNT
 * parts and an inner batch, and two batches with an invalid part. With {@code work} it runs those,
 * and chains. {@code bulk} is for {@link ConformanceBulkTest}.
 */
@ExtendWith(SharedCluster.class)
class ConformanceBatchesTest extends Conformance {
  private static final int PARTS = 1_200;

  private final String queue = UUID.randomUUID().toString();
  private final String node;

  ConformanceBatchesTest(LocalCluster cluster) {
    super(cluster);
    node = cluster.nodes().getFirst().http();
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aTreeOfBatchesIsExactThoughRepliesAreLostAndItsProducerRunsTwice(Client client)
      throws Exception {
    try (var proxy = losingFirstReplies()) {
      for (String server : List.of(proxy.address(), node)) {
        try (Program producer = run(client, "produce", server)) {
          assertThat(producer.awaitExit()).as(producer::text).isZero();
          assertThat(producer.said("refused")).containsExactly("invalid", "invalid");
        }
      }
    }
    assertThat(job(queue, "edit").get("due_at_ms").asLong() - System.currentTimeMillis())
        .isLessThan(61_000);
    assertThat(job(queue, "outer").get("after").asString()).isEqualTo("finished");
    assertThat(job(queue, "outer").get("parts_timeout_ms").asLong()).isEqualTo(600_000);
    try (Program worker = run(client == Client.PHP ? Client.GO : client, "work", node)) {
      Api.eventually(() -> assertThat(worker.said("final")).containsExactly("1 1", "1201 1201"));
      assertThat(worker.said("part"))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.rangeClosed(0, PARTS).mapToObj(i -> i % PARTS + " " + i % PARTS).toList());
      assertThat(worker.text().strip()).endsWith("final 1201 1201");
    }
    assertThat(job(queue, "broken").get("state").asString()).isEqualTo("awaiting");
    assertThat(job(queue, "holed").get("state").asString()).isEqualTo("awaiting");
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aChainMakesEachStepOnceAndAnInvalidFollowUpFailsItsJob(Client client) throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/step", "{'retry_ms':[]}").ok();
    enqueueStep("a");
    enqueueStep("bad");
    try (var proxy = losingFirstReplies();
        Program worker = run(client, "work", proxy.address())) {
      Api.eventually(() -> {
        assertThat(worker.said("step")).containsExactlyInAnyOrder("a 1", "a+ 1", "a++ 1", "bad 1");
        assertThat(unfinishedIn(queue)).isZero();
      });
    }
    assertThat(job(queue, "bad").get("error").asString()).contains("enqueue[0]", "type");
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aJobWhoseFollowUpHasNoRoomWaitsUncharged(Client client) throws Exception {
    // An order key puts both on one shard, whose reserve for follow-ups the first uses up.
    String keyed = "{'jobs':[{'queue':%s,'type':%s,'payload':'large','order_key':'k'}]}";
    api.post("/v1/jobs", keyed, queue, "first").ok();
    String id = api.post("/v1/jobs", keyed, queue, "step").ok().findValuesAsString("id").getFirst();
    api.call("PUT", "/v1/policies/" + queue + "/*", "{'queue_quota_bytes':1048576}").ok();
    String filler = "{'jobs':[{'queue':%s,'type':'filler','payload':%s}]}";
    for (int bytes : List.of(100_000, 5_000, 200, 1)) {
      Api.eventually(() ->
          assertThat(
                  IntStream.range(0, 40)
                      .map(_ -> api.post("/v1/jobs", filler, queue, Api.noise(bytes)).status()))
              .contains(507));
    }
    var first = api.post("/v1/leases", "{'queue':%s,'types':['first']}", queue).ok();
    api.post(
            "/v1/outcomes",
            "{'outcomes':[{'lease':%s,'action':'complete','enqueue':[%s]}]}",
            first.findValuesAsString("lease").getFirst(),
            Map.of("queue", queue, "type", "filler", "payload", Api.noise(400_000)))
        .ok();
    try (Program worker = run(client, "work", node)) {
      Api.eventually(() -> assertThat(job(queue, id).get("state").asString()).isEqualTo("delayed"));
      assertThat(job(queue, id).get("attempts").asInt()).isZero();
      assertThat(worker.said("step")).containsOnly("large 1");
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void soDoesOneWhoseFollowUpAProxyWillNotPassOn(Client client) throws Exception {
    enqueueLargeStep();
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post ->
          post.body().length() > 5_000 ? new FaultyProxy.Reply(413, "<html>") : post.deliver());
      try (Program worker = run(client, "work", proxy.address())) {
        Api.eventually(
            () -> assertThat(job(queue, "a").get("state").asString()).isEqualTo("delayed"));
        assertThat(job(queue, "a").get("attempts").asInt()).isZero();
        proxy.always(FaultyProxy.Post::deliver);
        Api.eventually(
            () -> assertThat(api.get("/v1/jobs/a?queue=" + queue).status()).isEqualTo(404));
        assertThat(worker.said("step")).containsOnly("large 1");
      }
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void followUpsThatNoNodeWouldReadFailTheAttempt(Client client) throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/step", "{'retry_ms':[]}").ok();
    enqueueStep("huge");
    try (Program worker = run(client, "work", node)) {
      Api.eventually(
          () -> assertThat(job(queue, "huge").get("state").asString()).isEqualTo("dead"));
      assertThat(worker.said("step")).containsExactly("huge 1");
    }
    assertThat(job(queue, "huge").get("error").asString()).contains("at most 1048576 bytes");
  }

  @Test
  void aJavaWriterFailsAfterAnInnerBatchHas() {
    try (Tidewater client = Tidewater.builder(String.join(",", cluster.addresses())).build()) {
      BatchWriter holed = client.batch(JobRequest.of("final", "").queue(queue));
      assertThatThrownBy(() -> holed.addBatch(JobRequest.of("*", "").queue(queue)))
          .isInstanceOf(TidewaterException.class);
      assertThatThrownBy(holed::finish).isInstanceOf(TidewaterException.class);
    }
  }

  private void enqueueLargeStep() {
    String step = "{'jobs':[{'id':'a','queue':%s,'type':'step','payload':'large'}]}";
    api.post("/v1/jobs", step, queue).ok();
  }

  private void enqueueStep(String id) {
    api.post(
            "/v1/jobs", "{'jobs':[{'id':%s,'queue':%s,'type':'step','payload':%s}]}", id, queue, id)
        .ok();
  }

  /** Of requests with a count, a final job or follow-ups. */
  private FaultyProxy losingFirstReplies() throws IOException {
    Set<String> seen = ConcurrentHashMap.newKeySet();
    var proxy = new FaultyProxy(node);
    proxy.always(post -> {
      FaultyProxy.Reply reply = post.deliver();
      boolean matters = post.body().contains("\"parts\"") || post.body().contains("\"enqueue\"");
      return matters && seen.add(post.body()) ? null : reply;
    });
    return proxy;
  }

  private Program run(Client client, String command, String server) throws IOException {
    return client.start("batches", command, server, queue, PARTS, 0, 0);
  }
}
