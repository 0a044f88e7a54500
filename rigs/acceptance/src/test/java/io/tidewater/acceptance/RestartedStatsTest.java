package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** How three leases are counted once they have outlived their dispatcher. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RestartedStatsTest {
  private LocalCluster cluster;
  private Api api;

  @BeforeAll
  void leaseAndRestart(@TempDir Path directory) throws Exception {
    var settings = new LocalCluster.Settings(directory).nodes(1).memoryBytes(512 << 20);
    cluster = LocalCluster.start(settings.quotaBytes(300 << 20));
    api = new Api(cluster);
    api.enqueue("held", "t", 3);
    for (JsonNode job : api.lease("held", 3)) {
      assertThat(api.report(job, "extend", ",'lease_ms':3600000")).isEqualTo("ok");
    }
    cluster.restart(1);
    cluster.awaitReady(1);
    api = new Api(cluster);
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void theStatisticsAndSqsCountThemAsRunning() throws InterruptedException {
    Api.eventually(() -> {
      JsonNode type = api.get("/v1/stats?types=true").ok().at("/types/0");
      assertThat(type.get("running").asInt()).isEqualTo(3);
      assertThat(type.get("waiting").asInt()).isZero();
      assertThat(type.get("cause").asString()).isEqualTo("none");
    });
    JsonNode counts =
        api.with("x-amz-target", "AmazonSQS.GetQueueAttributes")
            .post("/", "{'QueueUrl':'/0/held','AttributeNames':['All']}")
            .ok()
            .get("Attributes");
    assertThat(counts.get("ApproximateNumberOfMessagesNotVisible").asString()).isEqualTo("3");
  }

  @Test
  void theMetricsCountEachLeaseOnce() throws InterruptedException {
    api.enqueue("new", "t", 2);
    for (JsonNode job : api.lease("new", 2)) {
      assertThat(api.report(job, "extend", ",'lease_ms':3600000")).isEqualTo("ok");
    }
    Api.eventually(() ->
        assertThat(api.get("/metrics").text())
            .contains("tidewater_jobs_running{queue=\"held\"} 3")
            .contains("tidewater_jobs_running{queue=\"new\"} 2"));
  }
}
