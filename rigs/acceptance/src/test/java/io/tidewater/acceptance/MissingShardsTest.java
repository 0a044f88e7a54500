package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node answers while it can reach no leader. */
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
}
