package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.client.Leases;
import io.tidewater.client.Tidewater;
import io.tidewater.client.core.Demand;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import java.net.http.HttpClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/**
 * A gateway is lost after it has saved a message's copy, and before it reports on the original's
 * lease.
 */
@ExtendWith(SharedCluster.class)
class SqsMoveTest {
  @Test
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
    try (Tidewater gateway = Tidewater.builder(cluster.addresses().getFirst()).build()) {
      Leases leases = gateway.leases();
      var demand = new Demand(source, List.of(), 1, 1_000, true);
      LeaseToken lease = leases.lease(demand, 10_000).jobs().join().getFirst().lease();
      assertThat(leases.move(lease, target, Map.of()).join()).isTrue();
    }
    api.post(
            "/v1/outcomes",
            "{'outcomes':[{'lease':%s,'action':'complete'}]}",
            lease(api, target).get("lease").asString())
        .ok();

    JsonNode received =
        sqs(cluster, "ReceiveMessage")
            .post("/", "{'QueueUrl':%s,'WaitTimeSeconds':3}", "/0/" + source)
            .ok();

    assertThat(received.has("Messages")).isFalse();
    for (String queue : List.of(source, target)) {
      assertThat(api.get("/v1/waiting?queue=" + queue).ok().get("jobs")).isEmpty();
    }
  }

  @Test
  void aMessageWithNoRoomForMoreHeadersKeepsItsIdAndTellsItsSource(LocalCluster cluster) {
    String source = UUID.randomUUID().toString();
    String target = source + "-dead";
    String redrive =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:r:0:" + target + "\",\"maxReceiveCount\":1}";
    sqs(cluster, "CreateQueue")
        .post("/", "{'QueueName':%s,'Attributes':%s}", source, Map.of("RedrivePolicy", redrive))
        .ok();
    Map<String, String> headers = new HashMap<>();
    IntStream.range(0, Limits.HEADERS_MAX).forEach(i -> headers.put("h" + i, "v"));
    new Api(cluster)
        .post(
            "/v1/jobs",
            "{'jobs':[{'queue':%s,'type':'t','payload':'x','headers':%s}]}",
            source,
            headers)
        .ok();
    JsonNode first = receive(cluster, source, 10).at("/Messages/0");
    assertThat(receive(cluster, source, 4).has("Messages")).isFalse();

    JsonNode moved = receive(cluster, target, 10).at("/Messages/0");

    assertThat(moved.get("MessageId")).isEqualTo(first.get("MessageId"));
    assertThat(moved.at("/Attributes/SentTimestamp"))
        .isEqualTo(first.at("/Attributes/SentTimestamp"));
    assertThat(moved.at("/Attributes/ApproximateReceiveCount").asString()).isEqualTo("2");
    assertThat(moved.at("/Attributes/DeadLetterQueueSourceArn").asString()).endsWith(source);
  }

  private static JsonNode receive(LocalCluster cluster, String queue, int waitSeconds) {
    return sqs(cluster, "ReceiveMessage")
        .post(
            "/",
            "{'QueueUrl':%s,'WaitTimeSeconds':%s,'VisibilityTimeout':1,'AttributeNames':['All']}",
            "/0/" + queue,
            waitSeconds)
        .ok();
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
