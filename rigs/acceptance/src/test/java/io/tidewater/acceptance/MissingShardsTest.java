package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node answers while the statistics leave something out. */
class MissingShardsTest {
  @Test
  void aListOfQueuesIsWholeOrRefused(@TempDir Path directory) throws Exception {
    var settings =
        new LocalCluster.Settings(directory).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings);
        HttpClient http = HttpClient.newHttpClient()) {
      Api api = new Api(http, List.of(cluster.nodes().getFirst().http()), List.of());
      Api sqs = api.with("x-amz-target", "AmazonSQS.ListQueues");
      api.enqueue("waits", "t", 1);
      assertThat(sqs.post("/", "{}").text()).contains("/waits");
      cluster.kill(2);
      cluster.kill(3);
      Api.eventually(() -> api.get("/v1/stats").error(503));
      assertThat(sqs.post("/", "{}").status()).isEqualTo(503);
    }
  }

  @Test
  void norDoesSqsLeaveOutWhatTheStatisticsOnlySum(@TempDir Path directory) throws Exception {
    var settings = new LocalCluster.Settings(directory).nodes(1).memoryBytes(512 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings.quotaBytes(300 << 20))) {
      Api api = new Api(cluster);
      String longName = "x".repeat(80);
      for (int first = 0; first < 25_000; first += 500) {
        var jobs =
            IntStream.range(first, first + 500)
                .mapToObj(i -> Map.of("queue", longName, "type", "x".repeat(120) + i))
                .toList();
        assertThat(api.post("/v1/jobs", "{'jobs':%s}", jobs).statuses()).containsOnly("saved");
      }
      api.enqueue("zebra", "t", 1);
      Api.Reply list = api.with("x-amz-target", "AmazonSQS.ListQueues").post("/", "{}");
      assertThat(list.ok().get("QueueUrls"))
          .map(url -> url.asString().replaceFirst(".*/", ""))
          .containsExactly(longName, "zebra");
      Api attributes = api.with("x-amz-target", "AmazonSQS.GetQueueAttributes");
      String ask = "{'QueueUrl':'/0/" + longName + "','AttributeNames':['All']}";
      assertThat(attributes.post("/", ask).text())
          .contains("\"ApproximateNumberOfMessages\":\"25000\"");
    }
  }
}
