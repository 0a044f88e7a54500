package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqsHeldFormatTest {
  @Test
  void queuesAreListedAndLargeAttributesAreTaken(@TempDir Path directory) throws Exception {
    var settings =
        new LocalCluster.Settings(directory)
            .nodes(1)
            .memoryBytes(512 << 20)
            .quotaBytes(300 << 20)
            .serverFlags(List.of("--hold-format"));
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      Api api = new Api(cluster);
      api.enqueue("waits", "t", 1);
      assertThat(api.with("x-amz-target", "AmazonSQS.ListQueues").post("/", "{}").text())
          .contains("/waits");

      Api send = api.with("x-amz-target", "AmazonSQS.SendMessage");
      String message =
          "{'QueueUrl':'/0/q','MessageBody':'m','MessageAttributes':{'a':{'DataType':'String','StringValue':%s}}}";
      send.post("/", message, "x".repeat(9_000)).ok();
    }
  }
}
