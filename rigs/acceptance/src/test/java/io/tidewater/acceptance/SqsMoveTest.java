package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A gateway is lost after it has saved a message's copy, and before it ends the original. */
@ExtendWith(SharedCluster.class)
class SqsMoveTest {
  @Test
  @ExpectedToFail(value = "sqs-message-moved-twice", withExceptions = AssertionError.class)
  void aCopyThatWasDeletedDoesNotReturn(LocalCluster cluster) {
    Api api = new Api(cluster);
    String source = UUID.randomUUID().toString();
    String target = source + "-dead";
    String redrive =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:r:0:" + target + "\",\"maxReceiveCount\":1}";
    sqs(cluster, "CreateQueue")
        .post("/", "{'QueueName':%s,'Attributes':%s}", source, Map.of("RedrivePolicy", redrive))
        .ok();
    api.post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'t','payload':'x'}]}", source).ok();
    JsonNode original = lease(api, source);
    String copyId = target + ":" + original.get("key").asString();
    api.post("/v1/jobs", "{'jobs':[{'queue':%s,'id':%s,'type':'t','payload':'x'}]}", target, copyId)
        .ok();
    api.post(
            "/v1/outcomes",
            "{'outcomes':[{'lease':%s,'action':'fail','retry_in_ms':0}]}",
            original.get("lease").asString())
        .ok();
    api.post(
            "/v1/outcomes",
            "{'outcomes':[{'lease':%s,'action':'complete'}]}",
            lease(api, target).get("lease").asString())
        .ok();

    sqs(cluster, "ReceiveMessage")
        .post("/", "{'QueueUrl':%s,'WaitTimeSeconds':3}", "/0/" + source)
        .ok();

    assertThat(api.get("/v1/waiting?queue=" + target).json().findValuesAsString("id"))
        .doesNotContain(copyId);
  }

  private static JsonNode lease(Api api, String queue) {
    return api.post("/v1/leases", "{'queue':%s,'wait_ms':10000}", queue).ok().get("jobs").get(0);
  }

  private static Api sqs(LocalCluster cluster, String action) {
    return new Api(
        HttpClient.newHttpClient(),
        List.of(cluster.nodes().getFirst().http()),
        List.of("X-Amz-Target", "AmazonSQS." + action));
  }
}
