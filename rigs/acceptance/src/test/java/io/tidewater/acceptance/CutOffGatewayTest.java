package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A node without its peers says so, since that is what makes a client turn to another. */
class CutOffGatewayTest {
  @Test
  void itRefusesPollsEnqueuesAndOutcomesWithoutWaitingOutTheirTime(@TempDir Path directory)
      throws Exception {
    var settings =
        new LocalCluster.Settings(directory).nodes(3).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      String survivor = cluster.nodes().getFirst().http();
      Api api = new Api(HttpClient.newHttpClient(), List.of(survivor), List.of());
      api.enqueue("q", "t", 1);
      JsonNode job = api.lease("q", 1).getFirst();
      var open =
          CompletableFuture.supplyAsync(
              () -> api.post("/v1/leases", "{'queue':'idle','wait_ms':20000}"));
      cluster.kill(2);
      cluster.kill(3);
      assertThat(api.get("/v1/policies").error(503)).isNotEmpty();

      assertThat(open.join().error(503)).contains("cut off");
      assertThat(api.post("/v1/leases", "{'queue':'q','wait_ms':0}").error(503))
          .contains("cut off");
      assertThat(api.post("/v1/jobs", "{'jobs':[{'type':'t'}]}").error(503)).contains("cut off");
      assertThat(api.report(job, "extend", "")).isEqualTo("unknown");
      assertThat(api.get("/v1/policies").error(503)).contains("cut off");
      assertThat(api.get("/v1/policies/q/t").error(503)).contains("cut off");
      assertThat(api.call("PUT", "/v1/policies/q/t", "{'paused':true}").error(503))
          .contains("cut off");
      assertThat(api.get("/v1/limits").error(503)).contains("cut off");
      assertThat(
              api.with("x-amz-target", "AmazonSQS.SetQueueAttributes")
                  .post("/", "{'QueueUrl':'/0/q','Attributes':{'DelaySeconds':'1'}}")
                  .text())
          .contains("cut off");
      assertThat(api.get("/v1/stats?partial=true").ok().get("missing_shards")).isNotEmpty();
      assertThat(api.get("/v1/stats").text()).contains("may be cut off");

      cluster.restart(2);
      cluster.restart(3);
      cluster.awaitReady(1);
      Api.eventually(() -> api.enqueue("q", "t", 1));
    }
  }
}
