package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.swagger.v3.parser.OpenAPIV3Parser;
import io.tidewater.cli.LocalCluster;
import io.tidewater.gateway.api.Endpoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.class)
class MonitoringTest {
  private final Api api;

  MonitoringTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @Test
  void theOpenApiFileIsServedAndNamesExactlyTheEndpoints() {
    assertThat(api.get("/openapi.yaml").text()).isEqualTo(Api.SPECIFICATION);
    List<String> described = new ArrayList<>();
    new OpenAPIV3Parser()
        .readContents(Api.SPECIFICATION)
        .getOpenAPI()
        .getPaths()
        .forEach((path, item) ->
            item.readOperationsMap()
                .keySet()
                .forEach(method -> described.add(method + " " + path)));
    List<String> served = new ArrayList<>(List.of("GET /healthz", "GET /readyz", "GET /metrics"));
    Endpoint.all(Runnable::run)
        .forEach(endpoint -> served.add(endpoint.method() + " " + endpoint.path()));
    assertThat(described).containsExactlyInAnyOrderElementsOf(served);
    api.get("/readyz").ok();
  }

  @Test
  void statisticsSayWhyATypeWaits() throws InterruptedException {
    api.enqueue("unattended", "t", 7);
    Api.eventually(() -> {
      JsonNode stats = api.get("/v1/stats?types=true").ok();
      assertThat(stats.get("nodes")).hasSize(3);
      assertThat(stats.get("unfinished").asLong()).isGreaterThanOrEqualTo(7);
      assertThat(stats.get("types"))
          .filteredOn(type -> type.get("queue").asString().equals("unattended"))
          .singleElement()
          .satisfies(type -> {
            assertThat(type.get("waiting").asInt()).isEqualTo(7);
            assertThat(type.get("cause").asString()).isEqualTo("no_workers");
            assertThat(type.get("oldest_age_ms").asLong()).isPositive();
          });
    });
  }

  @Test
  void aJobThatWaitsAndRunsIsCountedInEachHistogram() throws InterruptedException {
    List<String> names = List.of("enqueue", "wait", "run");
    List<Double> before = names.stream().map(name -> total(name + "_seconds_count")).toList();
    double ranBefore = total("run_seconds_sum");
    api.enqueue("timed", "t", 1);
    JsonNode job = api.lease("timed", 1).getFirst();
    Thread.sleep(300);
    assertThat(api.report(job, "complete", "")).isEqualTo("ok");
    assertThat(names.stream().map(name -> total(name + "_seconds_count")))
        .isEqualTo(before.stream().map(count -> count + 1).toList());
    assertThat(total("run_seconds_sum") - ranBefore).isGreaterThan(0.29);
  }

  /** The calls go to the three nodes in turn. */
  private double total(String name) {
    return Stream.generate(() -> api.get("/metrics").text())
        .limit(3)
        .flatMap(String::lines)
        .filter(line -> line.startsWith("tidewater_" + name + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }

  @Test
  void metricsStayFewAndHaveAllThatTheAlertRulesUse() throws Exception {
    var jobs =
        IntStream.range(0, 2_000)
            .mapToObj(i -> Map.of("queue", "m" + i % 400, "type", "\"\n" + i))
            .toList();
    api.post("/v1/jobs", "{'jobs':%s}", jobs).ok();
    List<String> wanted =
        Pattern.compile("tidewater_(?!outbox_)\\w+")
            .matcher(Files.readString(Path.of("../../deploy/alerts.yml")))
            .results()
            .map(match -> "\n" + match.group())
            .toList();
    Api.eventually(() -> {
      List<String> scrapes = Stream.generate(() -> api.get("/metrics").text()).limit(3).toList();
      assertThat(String.join("", scrapes))
          .contains(wanted)
          .contains("tidewater_type_oldest_job_age_seconds{", "\ntidewater_counts_lag 0");
      List<String> samples =
          scrapes.getFirst().lines().filter(line -> !line.startsWith("#")).toList();
      assertThat(samples).hasSizeLessThan(1_800).allMatch(line -> line.startsWith("tidewater_"));
    });
    api.remove("/v1/purge", "{'all':true}").ok();
  }
}
