package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.Base64;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.class)
class SqsLargeReplyTest {
  @Test
  void messagesThatJsonMakesSixTimesLargerComeInSeveralReplies(LocalCluster cluster) {
    Api api = new Api(cluster);
    String queue = UUID.randomUUID().toString();
    String zeros = Base64.getEncoder().encodeToString(new byte[1 << 20]);
    for (int i = 0; i < 10; i++) {
      api.post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'t','payload_base64':%s}]}", queue, zeros)
          .ok();
    }
    for (int received = 0; received < 10; ) {
      Api.Reply reply =
          api.with("x-amz-target", "AmazonSQS.ReceiveMessage")
              .post(
                  "/",
                  "{'QueueUrl':%s,'MaxNumberOfMessages':10,'WaitTimeSeconds':20,'VisibilityTimeout':600,'AttributeNames':['All']}",
                  "/0/" + queue);
      assertThat(reply.text().length()).isLessThan(9 << 20);
      JsonNode messages = reply.ok().path("Messages");
      assertThat(messages.size()).isPositive();
      for (JsonNode message : messages) {
        assertThat(message.at("/Attributes/ApproximateReceiveCount").asString()).isEqualTo("1");
        received++;
      }
    }
    api.remove("/v1/purge", "{'queue':%s}", queue).ok();
  }
}
