package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What carries over, and what does not, when a queue's name or a message's is used again. */
@ExtendWith(SharedCluster.class)
class SqsLivesTest {
  private final LocalCluster cluster;
  private String queue = UUID.randomUUID().toString();

  SqsLivesTest(LocalCluster cluster) {
    this.cluster = cluster;
  }

  @ParameterizedTest
  @ValueSource(strings = {"-standard", ".fifo"})
  void aQueueThatIsCreatedAgainRemembersNoId(String suffix) {
    create(suffix);
    remember(86_400_000);
    send("old", "d");
    delete(receive());
    deleteQueue("first");
    create("");
    send("new", "d");
    assertThat(receive().path("Body").asString()).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseLabelsAreGone(boolean dies) {
    create(".fifo");
    send("old", "d");
    if (dies) {
      failForGood(receive());
    } else {
      delete(receive());
    }
    deleteQueue("first");
    api().call("DELETE", "/v1/policies/" + queue + "/*", "").ok();
    create("");

    send("new", "d");

    assertThat(receive().path("Body").asString()).isEqualTo("new");
  }

  /** The labels are those of a deletion whose bound came before a send, and its mark after. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseMessageCameAndWentDuringItsDeletion(boolean deletionGoesOn) {
    create(".fifo");
    deleteQueue("first");
    String policy = "/v1/policies/" + queue + "/*";
    ObjectNode labels = (ObjectNode) api().get(policy).ok().at("/own/labels");
    labels.set("sqs:LastDeletedAt", labels.get("sqs:DeletedAt"));
    create("");
    send("old", "d");
    delete(receive());
    api().call("DELETE", policy, "").ok();
    api().call("PUT", policy, "{'labels':%s}", labels).ok();
    if (deletionGoesOn) {
      deleteQueue("first");
    }
    create("");

    send("new", "d");

    assertThat(receive().path("Body").asString()).isEqualTo("new");
  }

  @Test
  void sendsDuringItsDeletionLeaveNothingOfAFifoQueue() {
    create(".fifo");
    var producer =
        CompletableFuture.runAsync(() -> {
          boolean isTaken = true;
          while (isTaken) {
            isTaken = send("stray", UUID.randomUUID().toString()).has("MessageId");
          }
        });
    deleteQueue("first");
    producer.join();
    assertThat(sqs("ListQueues").post("/", "{'QueueNamePrefix':%s}", queue).ok()).isEmpty();
  }

  @Test
  void aLateCopyOfADeletionLeavesTheNewQueue() {
    create(".fifo");
    for (String call : List.of("first", "second")) {
      deleteQueue(call);
      create("");
    }
    send("new", "d");
    deleteQueue("first");
    sqs("GetQueueUrl").post("/", "{'QueueName':%s}", queue).ok();
    assertThat(receive().path("Body").asString()).isEqualTo("new");
  }

  @Test
  void aCancelledMessageInFlightStillBlocksItsGroup() {
    create(".fifo");
    send("old", "1");
    receive();
    api().call("DELETE", "/v1/jobs/" + queue + ":1?order_key=g&queue=" + queue, "").ok();
    send("new", "2");
    assertThat(api().get("/v1/waiting?queue=" + queue).ok().findValuesAsString("state"))
        .containsExactly("blocked");
  }

  @Test
  void underAConcurrencyAPurgedMessageKeepsItsSlotButNotItsGroup() {
    create(".fifo");
    api().call("PUT", "/v1/policies/" + queue + "/*", "{'concurrency':2}").ok();
    send("old", "1");
    receive();
    sqs("PurgeQueue").post("/", "{'QueueUrl':%s}", queue).ok();

    send("new", "2");

    assertThat(receive().path("Body").asString()).isEqualTo("new");
    api().post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'default'}]}", queue).ok();
    assertThat(sqs("ReceiveMessage").post("/", "{'QueueUrl':%s,'WaitTimeSeconds':1}", queue).ok())
        .isEmpty();
  }

  @Test
  void aPurgedMessageInFlightDoesNotBlockItsGroup() {
    create(".fifo");
    send("old", "1");
    receive();
    sqs("PurgeQueue").post("/", "{'QueueUrl':%s}", queue).ok();
    send("new", "2");
    assertThat(receive().path("Body").asString()).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-standard", ".fifo"})
  void aLaterMessageUnderOneDeduplicationIdHasAnIdOfItsOwn(String suffix) {
    create(suffix);
    remember(0);
    JsonNode first = send("m", "d").get("MessageId");
    delete(receive());
    JsonNode second = send("m", "d").get("MessageId");
    assertThat(second).isNotEqualTo(first).isEqualTo(receive().get("MessageId"));
  }

  @Test
  void aDuplicateIsAnsweredWithTheIdAndNumberOfItsMessage() {
    create(".fifo");
    JsonNode first = send("m", "1");
    send("m", "2");
    assertThat(send("m", "1")).isEqualTo(first);
    delete(receive());
    assertThat(send("m", "1")).isEqualTo(first);
  }

  @Test
  void soItIsOnceItsDeadLetterHasBeenDeleted() {
    create(".fifo");
    JsonNode first = send("m", "1");
    failForGood(receive());
    List<String> keys = api().get("/v1/dead?queue=" + queue).ok().findValuesAsString("key");
    api().post("/v1/dead/delete", "{'queue':%s,'keys':%s}", queue, keys).ok();

    assertThat(send("m", "1")).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-standard", ".fifo"})
  void aRetryGetsItsFirstAnswerWhoeverHoldsTheIdByThen(String suffix) {
    create(suffix);
    remember(0);
    JsonNode first = send(sdk("SendMessage", "saved"), "m", "d");
    assertThat(send(sdk("SendMessage", "duplicate"), "m", "d")).isEqualTo(first);
    delete(receive());
    send("another", "d");

    assertThat(send(sdk("SendMessage", "saved"), "m", "d")).isEqualTo(first);
    assertThat(send(sdk("SendMessage", "duplicate"), "m", "d")).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"default", "*"})
  void aStandardQueueGivesBackAnyGroup(String group) {
    sqs("SendMessage")
        .post("/", "{'QueueUrl':%s,'MessageBody':'m','MessageGroupId':%s}", queue, group)
        .ok();
    assertThat(receive().at("/Attributes/MessageGroupId").asString()).isEqualTo(group);
  }

  @Test
  void receivesCountOnInADeadLetterQueue() {
    String redrive = "{\"deadLetterTargetArn\":\"" + queue + "-dead\",\"maxReceiveCount\":1}";
    sqs("CreateQueue")
        .post(
            "/",
            "{'QueueName':%s,'Attributes':%s}",
            queue,
            Map.of("RedrivePolicy", redrive, "VisibilityTimeout", "0"))
        .ok();
    send("m", "d");
    Api api = new Api(cluster);
    int receives = 0;
    while (api.get("/v1/waiting?queue=" + queue + "-dead").ok().get("jobs").isEmpty()) {
      receives +=
          sqs("ReceiveMessage").post("/", "{'QueueUrl':%s}", queue).ok().path("Messages").size();
    }
    queue += "-dead";
    assertThat(receive().at("/Attributes/ApproximateReceiveCount").asInt())
        .isGreaterThan(Math.max(1, receives));
  }

  @Test
  void loweringAFifoQueuesDelayFreesTheMessagesThatWait() {
    create(".fifo");
    setDelay("900");
    send("first", "1");
    send("second", "2");
    setDelay("0");
    delete(receive());
    assertThat(receive().path("Body").asString()).isEqualTo("second");
  }

  @Test
  void delayedMessagesOfOneGroupAllCountAsDelayed() throws InterruptedException {
    create(".fifo");
    setDelay("900");
    List.of("1", "2", "3").forEach(name -> send("m", name));
    Api.eventually(() ->
        assertThat(
                sqs("GetQueueAttributes")
                    .post("/", "{'QueueUrl':%s,'AttributeNames':['All']}", queue)
                    .ok()
                    .at("/Attributes/ApproximateNumberOfMessagesDelayed")
                    .asString())
            .isEqualTo("3"));
  }

  private void setDelay(String seconds) {
    sqs("SetQueueAttributes")
        .post("/", "{'QueueUrl':%s,'Attributes':{'DelaySeconds':%s}}", queue, seconds)
        .ok();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PurgeQueue", "DeleteQueue"})
  void aMisspeltQueueIsNotRemoved(String action) {
    assertThat(sqs(action).post("/", "{'QueueUrl':%s}", queue).json().path("__type").asString())
        .endsWith("QueueDoesNotExist");

    api().post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'t'}]}", queue).ok();
    sqs(action).post("/", "{'QueueUrl':%s}", queue).ok();
    sqs(action).post("/", "{'QueueUrl':%s}", queue).ok();
  }

  @Test
  void aLongAccessPolicyIsReadBackWholeAndTakesLittleRoom() {
    String policy =
        IntStream.range(0, 200)
            .mapToObj(n -> "Allow topic-é-" + n + " to send;")
            .collect(Collectors.joining());
    for (int creations = 0; creations < 2; creations++) {
      sqs("CreateQueue")
          .post("/", "{'QueueName':%s,'Attributes':{'Policy':%s}}", queue, policy)
          .ok();
    }

    assertThat(
            sqs("GetQueueAttributes")
                .post("/", "{'QueueUrl':%s,'AttributeNames':['Policy']}", queue)
                .ok()
                .at("/Attributes/Policy")
                .asString())
        .isEqualTo(policy);
    assertThat(api().get("/v1/policies/" + queue + "/*").ok().at("/own/labels").toString())
        .hasSizeLessThan(policy.length() / 5);
  }

  private void create(String suffix) {
    queue += suffix;
    sqs("CreateQueue")
        .post("/", "{'QueueName':%s,'Attributes':{'VisibilityTimeout':'600'}}", queue)
        .ok();
  }

  private void remember(long millis) {
    new Api(cluster).call("PUT", "/v1/policies/" + queue + "/*", "{'remember_ms':%s}", millis).ok();
  }

  private void deleteQueue(String call) {
    sdk("DeleteQueue", call).post("/", "{'QueueUrl':%s}", queue).ok();
  }

  private Api sdk(String action, String call) {
    return api(
        "X-Amz-Target",
        "AmazonSQS." + action,
        "amz-sdk-invocation-id",
        queue + call,
        "amz-sdk-request",
        "attempt=1");
  }

  private void failForGood(JsonNode message) {
    api()
        .post(
            "/v1/outcomes",
            "{'outcomes':[{'lease':%s,'action':'fail','permanent':true}]}",
            message.get("ReceiptHandle").asString())
        .ok();
  }

  private JsonNode send(String body, String name) {
    return send(sqs("SendMessage"), body, name);
  }

  private JsonNode send(Api caller, String body, String name) {
    return caller
        .post(
            "/",
            "{'QueueUrl':%s,'MessageBody':%s,'MessageGroupId':'g','MessageDeduplicationId':%s}",
            queue,
            body,
            name)
        .json();
  }

  private JsonNode receive() {
    JsonNode messages =
        sqs("ReceiveMessage")
            .post("/", "{'QueueUrl':%s,'WaitTimeSeconds':20,'AttributeNames':['All']}", queue)
            .ok()
            .path("Messages");
    assertThat(messages).hasSize(1);
    return messages.get(0);
  }

  private void delete(JsonNode message) {
    sqs("DeleteMessage")
        .post(
            "/",
            "{'QueueUrl':%s,'ReceiptHandle':%s}",
            queue,
            message.get("ReceiptHandle").asString())
        .ok();
  }

  private Api sqs(String action) {
    return api("X-Amz-Target", "AmazonSQS." + action);
  }

  private Api api(String... headers) {
    return new Api(
        HttpClient.newHttpClient(), List.of(cluster.nodes().getFirst().http()), List.of(headers));
  }
}
