package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.UUID;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.class)
class SqsRetentionTest {
  private final Api api;
  private final String queue = UUID.randomUUID().toString();

  SqsRetentionTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @ParameterizedTest(name = "kept for {0} s, with the retries {1}")
  @CsvSource({"1, [], true", "1, [0], false", "3600, [], false"})
  void aMessageThatTimesOutDiesOnceItIsOldAndHasUsedItsAttempts(
      String seconds, String retries, boolean dies) throws InterruptedException {
    sqs(
        "CreateQueue",
        "{'QueueName':%s,'Attributes':{'MessageRetentionPeriod':%s}}",
        queue,
        seconds);
    api.call("PUT", "/v1/policies/" + queue + "/*", "{'retry_ms':" + retries + "}").ok();
    String id =
        sqs("SendMessage", "{'QueueUrl':%s,'MessageBody':'x'}", "/0/" + queue)
            .get("MessageId")
            .asString();
    sqs(
        "ReceiveMessage",
        "{'QueueUrl':%s,'WaitTimeSeconds':20,'VisibilityTimeout':2}",
        "/0/" + queue);
    Api.eventually(() -> {
      JsonNode job = api.get("/v1/jobs/" + id).ok();
      assertThat(job.path("error").asString("")).contains("expired");
      assertThat(job.get("state").asString().equals("dead")).isEqualTo(dies);
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "-1", "abc", "1.5", "99999999999999"})
  void aPeriodThatIsNoneIsRefused(String seconds) {
    Api.Reply reply =
        api.with("x-amz-target", "AmazonSQS.CreateQueue")
            .post(
                "/", "{'QueueName':%s,'Attributes':{'MessageRetentionPeriod':%s}}", queue, seconds);
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.text()).contains("InvalidAttributeValue", "MessageRetentionPeriod");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "abc"})
  void oneThatWasStoredUncheckedCountsAsAbsent(String seconds) {
    api.call(
            "PUT",
            "/v1/policies/" + queue + "/*",
            "{'labels':{'sqs:MessageRetentionPeriod':%s}}",
            seconds)
        .ok();
    assertThat(
            sqs(
                    "GetQueueAttributes",
                    "{'QueueUrl':%s,'AttributeNames':['MessageRetentionPeriod']}",
                    "/0/" + queue)
                .at("/Attributes/MessageRetentionPeriod")
                .asString())
        .isEqualTo("1209600");
  }

  private JsonNode sqs(String action, String template, Object... values) {
    return api.with("x-amz-target", "AmazonSQS." + action).post("/", template, values).ok();
  }
}
