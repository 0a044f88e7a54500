package io.tidewater.recipes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.awaitility.Awaitility.await;

import io.tidewater.client.JobFailure;
import io.tidewater.client.JobRequest;
import io.tidewater.embedded.EmbeddedTidewater;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.config.YamlPropertiesFactoryBean;
import org.springframework.core.io.ClassPathResource;
import org.yaml.snakeyaml.Yaml;

/** Has promtool evaluate the recipe's query on a real node's metrics. */
final class AutoscalingTest {
  private static final JobRequest MAIL = JobRequest.of("welcome", "").queue("mail");
  private static final JobRequest TOMORROW = MAIL.delay(Duration.ofDays(1));

  @AutoClose private final EmbeddedTidewater node = EmbeddedTidewater.start();
  private final Path folder;

  AutoscalingTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void demandRisesFromZeroWithNoWorkerAndLastsUntilTheJobsHaveEnded() throws Exception {
    awaitDemand(0);
    enqueue(96, MAIL);
    awaitDemand(96);

    CountDownLatch started = new CountDownLatch(16);
    CountDownLatch mayEnd = new CountDownLatch(1);
    for (int worker = 0; worker < 6; worker++) {
      node.client()
          .worker("mail")
          .onAny(_ -> {
            started.countDown();
            mayEnd.await();
          })
          .start();
    }
    started.await();
    awaitDemand(96);
    mayEnd.countDown();
    awaitDemand(0);
  }

  @Test
  void jobsThatNoWorkerCouldStartAreNoDemand() {
    enqueue(1, JobRequest.of("doomed", "").queue("mail"));
    node.client()
        .worker("mail")
        .on(
            "doomed",
            _ -> {
              throw JobFailure.permanent("no such address");
            })
        .start();
    Waits.untilDrained(node, "mail");
    enqueue(10, TOMORROW);
    enqueue(20, TOMORROW.orderKey("later"));
    enqueue(40, MAIL.queue("other"));
    enqueue(80, MAIL.orderKey("one at a time"));
    enqueue(1_000, MAIL);
    awaitDemand(1_001);
  }

  @Test
  void aQueueIsSeenAfterAHundredOthersAndNoneThatIsUnseenPassesForEmpty() throws IOException {
    fillQueues(100);
    scrape();
    enqueue(1, MAIL);
    assertAnswer(scrape(), List.of());
    enqueue(499, MAIL);
    awaitDemand(500);
  }

  @Test
  void everyQueueWithoutWorkersSaysSo() {
    fillQueues(90);
    await()
        .dontCatchUncaughtExceptions()
        .until(() -> scrape().lines().filter(line -> line.contains("no_workers")).count() == 90);
  }

  @Test
  void missingMetricsDoNotPassForAnEmptyQueue() throws IOException {
    assertAnswer("", List.of());
  }

  private void fillQueues(int count) {
    for (int i = 0; i < count; i++) {
      enqueue(2, MAIL.queue("import-" + i));
    }
  }

  private void enqueue(int count, JobRequest job) {
    Stream.generate(() -> node.client().enqueueAsync(job))
        .limit(count)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void awaitDemand(int jobs) {
    await()
        .atMost(Duration.ofMinutes(1))
        .dontCatchUncaughtExceptions()
        .untilAsserted(
            () -> assertAnswer(scrape(), List.of(Map.of("labels", "{}", "value", jobs))));
  }

  private String scrape() throws IOException {
    try (InputStream page = URI.create(node.httpUrl() + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }

  private void assertAnswer(String metrics, List<Map<String, Object>> samples) throws IOException {
    var series =
        metrics
            .lines()
            .filter(line -> line.startsWith("tidewater_") && !line.endsWith("Inf"))
            .map(line -> line.split(" (?=\\S+$)", 2))
            .map(parts -> Map.of("series", parts[0], "values", parts[1]))
            .toList();
    var check = Map.of("expr", query(), "exp_samples", samples);
    var test = Map.of("interval", "1m", "input_series", series, "promql_expr_test", List.of(check));
    Files.writeString(folder.resolve("test.yml"), new Yaml().dump(Map.of("tests", List.of(test))));
    Path unpacked = Programs.ROOT.resolve("build/tools/promtool");
    String promtool = Files.exists(unpacked) ? unpacked.toString() : "promtool";
    Programs.run(folder, List.of(promtool, "test", "rules", "test.yml"));
  }

  private static String query() {
    var recipe = new YamlPropertiesFactoryBean();
    recipe.setResources(new ClassPathResource("autoscaling.yaml"));
    return requireNonNull(recipe.getObject()).getProperty("spec.triggers[0].metadata.query");
  }
}
