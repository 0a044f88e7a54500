package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An SDK repeats a call whose reply was lost, under the same invocation ID. */
@ExtendWith(SharedCluster.class)
class SqsRetryTest {
  @ParameterizedTest(name = "the first has been deleted: {0}")
  @ValueSource(booleans = {false, true})
  void aRetryWithNoDeduplicationIdMakesNoSecondMessage(boolean deleted, LocalCluster cluster) {
    Api api = new Api(cluster);
    String queue = UUID.randomUUID().toString();
    JsonNode first = send(cluster.nodes().getFirst(), queue, "call", "once");
    if (deleted) {
      JsonNode job =
          api.post("/v1/leases", "{'queue':%s,'wait_ms':10000}", queue).ok().get("jobs").get(0);
      api.post(
              "/v1/outcomes",
              "{'outcomes':[{'lease':%s,'action':'complete'}]}",
              job.get("lease").asString())
          .ok();
    }

    JsonNode second = send(cluster.nodes().getLast(), queue, "call", "once");

    assertThat(api.get("/v1/waiting?queue=" + queue).json().get("jobs")).hasSize(deleted ? 0 : 1);
    assertThat(second).isEqualTo(first);
  }

  @Test
  void noOtherMessageIsTakenForARetry(LocalCluster cluster) {
    String queue = UUID.randomUUID().toString();
    LocalCluster.Node node = cluster.nodes().getFirst();
    send(node, queue, "call", "same");
    send(node, queue, "another call", "same");
    send(node, queue, "call", "another body");
    String twins =
        "{'QueueUrl':%s,'Entries':[{'Id':'a','MessageBody':'same'},{'Id':'b','MessageBody':'same'}]}";
    sdk(node, "SendMessageBatch", "call").post("/", twins, "/0/" + queue).ok();

    assertThat(new Api(cluster).get("/v1/waiting?queue=" + queue).json().get("jobs")).hasSize(5);
  }

  private static JsonNode send(LocalCluster.Node node, String queue, String call, String body) {
    return sdk(node, "SendMessage", call)
        .post("/", "{'QueueUrl':%s,'MessageBody':%s}", "/0/" + queue, body)
        .ok();
  }

  private static Api sdk(LocalCluster.Node node, String action, String call) {
    String invocation = UUID.nameUUIDFromBytes(call.getBytes(UTF_8)).toString();
    return new Api(
        HttpClient.newHttpClient(),
        List.of(node.http()),
        List.of("X-Amz-Target", "AmazonSQS." + action, "amz-sdk-invocation-id", invocation));
  }
}
