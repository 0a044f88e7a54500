package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One node with the least memory that a node may have, which exits if its heap runs out. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HttpLimitsTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private LocalCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory)
                .nodes(1)
                .memoryBytes(384 << 20)
                .dispatchBytes(8 << 20)
                .quotaBytes(1 << 30));
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void moreLargeEnqueuesThanFitInMemoryAreAllSaved() {
    assertThat(
            sendAtOnce(
                12, batch(16, "{\"type\":\"t\",\"payload\":\"" + Api.noise(1_040_000) + "\"}")))
        .allSatisfy(reply -> assertThat(count(reply, "\"saved\"")).isEqualTo(16));
  }

  @Test
  void jobsThatCompressWellDoNotBurstMemoryWhenLeasedOrListed() {
    sendAtOnce(
        12,
        batch(
            16,
            "{\"queue\":\"flat\",\"type\":\"t\",\"payload\":\"" + "x".repeat(1_040_000) + "\"}"));
    Api api = new Api(cluster);
    for (int left = 12 * 16; left > 0; ) {
      var leases =
          api.post("/v1/leases", "{'queue':'flat','max':1000}").ok().findValuesAsString("lease");
      api.post(
              "/v1/outcomes",
              "{'outcomes':%s}",
              leases.stream()
                  .map(lease -> Map.of("lease", lease, "action", "fail", "permanent", true))
                  .toList())
          .ok();
      assertThat(leases).isNotEmpty();
      left -= leases.size();
    }
    assertThat(api.get("/v1/dead?queue=flat&limit=1000").ok().get("jobs").size()).isPositive();
  }

  @Test
  void theLongestBatchIsSaved() {
    assertThat(count(sendAtOnce(1, batch(100_000, "{\"type\":\"t\"}")).getFirst(), "\"saved\""))
        .isEqualTo(100_000);
  }

  @Test
  void smallBodiesWithHugeRepliesAreAllAnswered() {
    assertThat(sendAtOnce(12, batch(100_000, "{}")))
        .allSatisfy(
            reply -> assertThat(count(reply, "type is required")).isGreaterThanOrEqualTo(100_000));
  }

  @Test
  void hugeStringsAndMyriadFieldsAreRefused() {
    assertThat(
            sendAtOnce(
                3, batch(1, "{\"type\":\"t\",\"payload\":\"" + "x".repeat(16_000_000) + "\"}")))
        .allMatch(reply -> reply.contains("payload must be at most"));
    String headers =
        IntStream.range(0, 16)
            .mapToObj(i -> "\"" + i + "\":\"v\"")
            .collect(Collectors.joining(","));
    assertThat(sendAtOnce(3, batch(99_000, "{\"type\":\"t\",\"headers\":{" + headers + "}}")))
        .allMatch(reply -> reply.contains("past a limit"));
  }

  @Test
  void manyListingsAtOnceAreAllAnswered() {
    new Api(cluster).post("/v1/jobs", batch(1_000, jobOf("listed", Api.noise(6_000)))).ok();
    HttpRequest list = request("/v1/waiting?queue=listed&limit=1000").build();
    assertThat(atOnce(100, list, HttpResponse.BodyHandlers.discarding()))
        .allMatch(reply -> reply.statusCode() == 200 || reply.statusCode() == 503)
        .anyMatch(reply -> reply.statusCode() == 200);
  }

  @Test
  void aWaitingReceiveKeepsNoLargeBody() {
    String large = String.join(",", Collections.nCopies(7, '"' + "a".repeat(2_000_000) + '"'));
    String receive = "{\"QueueUrl\":\"/0/idle\",\"WaitTimeSeconds\":10,\"%s\":[%s]}";
    assertThat(sqsAtOnce(16, "ReceiveMessage", receive.formatted("TagKeys", large)))
        .containsOnly("{}");
    assertThat(sqsAtOnce(1, "ReceiveMessage", receive.formatted("MessageAttributeNames", large)))
        .allMatch(reply -> reply.contains("names of attributes must be at most"));
  }

  @Test
  void aBacklogOfLargeMessagesMovesToItsDeadLetterQueue() throws InterruptedException {
    Api api = new Api(cluster);
    String redrive =
        "{'deadLetterTargetArn':'arn:aws:sqs:r:0:moved','maxReceiveCount':1}".replace("'", "\\\"");
    String create =
        "{\"QueueName\":\"spent\",\"Attributes\":{\"RedrivePolicy\":\"" + redrive + "\"}}";
    sqsAtOnce(1, "CreateQueue", create);
    // They are small until a gateway has received them.
    sendAtOnce(20, batch(15, jobOf("spent", "x".repeat(1_000_000))));
    List<String> leases = new ArrayList<>();
    while (leases.size() < 300) {
      String poll = "{'queue':'spent','max':10,'lease_ms':600000}";
      leases.addAll(api.post("/v1/leases", poll).ok().findValuesAsString("lease"));
    }
    var failures =
        leases.stream().map(lease -> Map.of("lease", lease, "action", "fail", "retry_in_ms", 0));
    api.post("/v1/outcomes", "{'outcomes':%s}", failures.toList()).ok();

    String receive = "{\"QueueUrl\":\"/0/spent\",\"WaitTimeSeconds\":2,\"MaxNumberOfMessages\":10}";
    Api.eventually(() -> {
      sqsAtOnce(100, "ReceiveMessage", receive);
      assertThat(
              api.post("/v1/purge", "{'queue':'moved','dry_run':true}").ok().get("purged").asInt())
          .isEqualTo(300);
    });
    api.remove("/v1/purge", "{'queue':'moved'}").ok();
  }

  private static String jobOf(String queue, String payload) {
    return "{\"queue\":\"%s\",\"type\":\"t\",\"payload\":\"%s\"}".formatted(queue, payload);
  }

  private static String batch(int jobs, String job) {
    return "{\"jobs\":[" + String.join(",", Collections.nCopies(jobs, job)) + "]}";
  }

  private static long count(String text, String word) {
    return Pattern.compile(word).matcher(text).results().count();
  }

  private List<String> sendAtOnce(int times, String body) {
    return postAtOnce(times, request("/v1/jobs"), body);
  }

  private List<String> sqsAtOnce(int times, String action, String body) {
    return postAtOnce(times, request("/").header("x-amz-target", "AmazonSQS." + action), body);
  }

  private List<String> postAtOnce(int times, HttpRequest.Builder request, String body) {
    request.POST(HttpRequest.BodyPublishers.ofByteArray(body.getBytes(UTF_8)));
    return atOnce(times, request.build(), HttpResponse.BodyHandlers.ofString()).stream()
        .map(HttpResponse::body)
        .toList();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(cluster.nodes().getFirst().http() + path));
  }

  private <T> List<HttpResponse<T>> atOnce(
      int times, HttpRequest request, HttpResponse.BodyHandler<T> reader) {
    return Stream.generate(() -> http.sendAsync(request, reader)).limit(times).toList().stream()
        .map(CompletableFuture::join)
        .toList();
  }
}
