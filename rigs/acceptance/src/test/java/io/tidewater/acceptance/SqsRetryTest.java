package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An SDK repeats a call whose reply was lost, under the same invocation ID. */
@ExtendWith(SharedCluster.class)
class SqsRetryTest {
  @Test
  @ExpectedToFail(value = "sqs-retry-makes-second-message", withExceptions = AssertionError.class)
  void aRetryWithNoDeduplicationIdMakesNoSecondMessage(LocalCluster cluster) {
    String queue = UUID.randomUUID().toString();
    call(cluster, "CreateQueue", "{'QueueName':%s}", queue);
    for (int tries = 0; tries < 2; tries++) {
      call(
          cluster, "SendMessage", "{'QueueUrl':%s,'MessageBody':'once'}", "http://host/0/" + queue);
    }
    assertThat(new Api(cluster).get("/v1/waiting?queue=" + queue).json().get("jobs")).hasSize(1);
  }

  private static void call(LocalCluster cluster, String action, String template, String value) {
    List<String> headers =
        List.of(
            "X-Amz-Target",
            "AmazonSQS." + action,
            "Content-Type",
            "application/x-amz-json-1.0",
            "amz-sdk-invocation-id",
            UUID.nameUUIDFromBytes(value.getBytes(UTF_8)).toString());
    Api.Reply reply =
        new Api(HttpClient.newHttpClient(), List.of(cluster.nodes().getFirst().http()), headers)
            .post("/", template, value);
    if (reply.status() != 200) {
      throw new IllegalStateException(reply.text());
    }
  }
}
