package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SqsHeldFormatTest {
  private LocalCluster cluster;

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    var settings =
        new LocalCluster.Settings(directory)
            .nodes(1)
            .memoryBytes(512 << 20)
            .quotaBytes(300 << 20)
            .serverFlags(List.of("--hold-format"));
    cluster = LocalCluster.start(settings);
  }

  @AfterAll
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void queuesAreListedAndLargeAttributesAreTaken() {
    Api api = new Api(cluster);
    api.enqueue("waits", "t", 1);
    assertThat(api.with("x-amz-target", "AmazonSQS.ListQueues").post("/", "{}").text())
        .contains("/waits");

    Api send = api.with("x-amz-target", "AmazonSQS.SendMessage");
    String message =
        "{'QueueUrl':'/0/q','MessageBody':'m','MessageAttributes':{'a':{'DataType':'String','StringValue':%s}}}";
    send.post("/", message, "x".repeat(9_000)).ok();
  }

  @Test
  @ExpectedToFail(
      value = "recreated-fifo-queue-drops-messages",
      withExceptions = AssertionError.class)
  void aQueueThatIsCreatedAgainRemembersNoIdThoughItsLabelsAreGone() {
    String queue = "again.fifo";
    create(queue);
    send(queue, "d");
    String receipt = receive(queue).get(0).get("ReceiptHandle").asString();
    sqs("DeleteMessage").post("/", "{'QueueUrl':%s,'ReceiptHandle':%s}", queue, receipt).ok();
    sqs("DeleteQueue").post("/", "{'QueueUrl':%s}", queue).ok();
    new Api(cluster).call("DELETE", "/v1/policies/" + queue + "/*", "").ok();
    create(queue);
    send(queue, "d");
    send(queue, "next");

    assertThat(receive(queue).get(0).get("Body").asString()).isEqualTo("d");
  }

  @Test
  @ExpectedToFail(value = "fifo-message-id-repeats", withExceptions = AssertionError.class)
  void aDuplicateIsAnsweredWithTheNumberOfItsMessage() {
    String queue = "numbers.fifo";
    create(queue);
    String first = send(queue, "1");
    send(queue, "2");

    assertThat(send(queue, "1")).isEqualTo(first);
  }

  private void create(String queue) {
    sqs("CreateQueue").post("/", "{'QueueName':%s}", queue).ok();
  }

  /** Returns the message's number. */
  private String send(String queue, String name) {
    String message =
        "{'QueueUrl':%s,'MessageBody':%s,'MessageGroupId':'g','MessageDeduplicationId':%s}";
    return sqs("SendMessage")
        .post("/", message, queue, name, name)
        .ok()
        .get("SequenceNumber")
        .asString();
  }

  private JsonNode receive(String queue) {
    return sqs("ReceiveMessage")
        .post("/", "{'QueueUrl':%s,'WaitTimeSeconds':20}", queue)
        .ok()
        .path("Messages");
  }

  private Api sqs(String action) {
    return new Api(cluster).with("x-amz-target", "AmazonSQS." + action);
  }
}
