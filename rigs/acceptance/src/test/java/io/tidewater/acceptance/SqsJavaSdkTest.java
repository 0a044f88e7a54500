package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.LocalCluster;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Records;
import java.io.StringReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.DeleteMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.MessageNotInflightException;
import software.amazon.awssdk.services.sqs.model.QueueDoesNotExistException;
import software.amazon.awssdk.services.sqs.model.QueueNameExistsException;
import software.amazon.awssdk.services.sqs.model.ReceiptHandleIsInvalidException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.TooManyEntriesInBatchRequestException;

/** The SDK itself verifies the MD5 of every body and of every set of attributes. */
@ExtendWith(SharedCluster.class)
class SqsJavaSdkTest {
  private final Api api;
  private final SqsClient sqs;
  private final String queue = UUID.randomUUID().toString();
  private final String url;

  SqsJavaSdkTest(LocalCluster cluster) {
    api = new Api(cluster);
    sqs =
        SqsClients.of(
            cluster.nodes().getLast().http(), "dummy", "dummy", UrlConnectionHttpClient.builder());
    url = cluster.nodes().getLast().http() + "/000000000000/" + queue;
  }

  @AfterEach
  void close() {
    sqs.close();
  }

  @Test
  void aMessageKeepsItsBodyIdAndAttributes() {
    Map<String, MessageAttributeValue> attributes =
        Map.of(
            "text", MessageAttributeValue.builder().dataType("String").stringValue("é 😀").build(),
            "size",
                MessageAttributeValue.builder().dataType("Number.int").stringValue("42").build(),
            "blob",
                MessageAttributeValue.builder()
                    .dataType("Binary")
                    .binaryValue(SdkBytes.fromByteArray(new byte[] {0, -1}))
                    .build());
    String id =
        sqs.sendMessage(r ->
                r.queueUrl(url)
                    .messageBody("héllo\n<😀>")
                    .messageGroupId("mail")
                    .messageAttributes(attributes))
            .messageId();
    assertThat(api.get("/v1/jobs/" + UUID.fromString(id)).ok().get("type").asString())
        .isEqualTo("mail");

    Message message = receive(url);
    assertThat(message.messageId()).isEqualTo(id);
    assertThat(message.body()).isEqualTo("héllo\n<😀>");
    assertThat(message.messageAttributes()).isEqualTo(attributes);
    assertThat(message.attributesAsStrings())
        .containsEntry("ApproximateReceiveCount", "1")
        .containsEntry("MessageGroupId", "mail");
    sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(message.receiptHandle()));
    api.get("/v1/jobs/" + id).error(404);
    assertThatThrownBy(() ->
            sqs.changeMessageVisibility(
                r -> r.queueUrl(url).receiptHandle(message.receiptHandle()).visibilityTimeout(9)))
        .isInstanceOf(MessageNotInflightException.class);
  }

  @Test
  void aDeduplicationIdHoldsWithinItsQueue() {
    List<String> ids =
        Stream.of(url, url, url + "-other")
            .map(target ->
                sqs.sendMessage(
                        r -> r.queueUrl(target).messageBody("x").messageDeduplicationId("once"))
                    .messageId())
            .toList();
    assertThat(ids.get(1)).isEqualTo(ids.get(0)).isNotEqualTo(ids.get(2));
    assertThat(receive(url).messageId()).isEqualTo(ids.get(0));
    assertThat(receive(url + "-other").messageId()).isEqualTo(ids.get(2));
    assertThat(sqs.receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(1)).messages()).isEmpty();
  }

  @Test
  void eachEntryOfABatchHasItsOwnResult() {
    List<SendMessageBatchRequestEntry> entries =
        IntStream.range(0, 11)
            .mapToObj(i ->
                SendMessageBatchRequestEntry.builder()
                    .id("e" + i)
                    .messageBody(i == 3 ? "\0" : "m" + i)
                    .build())
            .toList();
    assertThatThrownBy(() -> sqs.sendMessageBatch(r -> r.queueUrl(url).entries(entries)))
        .isInstanceOf(TooManyEntriesInBatchRequestException.class);
    var sent = sqs.sendMessageBatch(r -> r.queueUrl(url).entries(entries.subList(0, 10)));
    assertThat(sent.successful()).hasSize(9);
    assertThat(sent.failed())
        .singleElement()
        .matches(failure -> failure.id().equals("e3") && failure.senderFault());

    var deleted =
        sqs.deleteMessageBatch(r ->
            r.queueUrl(url)
                .entries(
                    DeleteMessageBatchRequestEntry.builder()
                        .id("good")
                        .receiptHandle(receive(url).receiptHandle())
                        .build(),
                    DeleteMessageBatchRequestEntry.builder().id("bad").receiptHandle("?").build()));
    assertThat(deleted.successful()).singleElement().matches(entry -> entry.id().equals("good"));
    assertThat(deleted.failed())
        .singleElement()
        .matches(entry -> entry.code().equals("ReceiptHandleIsInvalid"));
    assertThatThrownBy(() -> sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle("?")))
        .isInstanceOf(ReceiptHandleIsInvalidException.class);
  }

  /** A promoted standby has its primary's messages under the same keys. */
  @Test
  void anotherClustersReceiptHandleIsRefused() {
    sqs.sendMessage(r -> r.queueUrl(url).messageBody("m"));
    LeaseToken own = LeaseToken.parse(receive(url).receiptHandle());
    String foreign =
        Records.with(LeaseToken.class, own, "cluster", Objects.requireNonNull(own.cluster()) + 1)
            .toString();

    assertThatThrownBy(() -> sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(foreign)))
        .isInstanceOf(ReceiptHandleIsInvalidException.class);
  }

  @Test
  void aMessageReceivedTooOftenMovesToItsDeadLetterQueue() throws InterruptedException {
    String redrive =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:us-east-1:000000000000:"
            + queue
            + "-dead\",\"maxReceiveCount\":\"2\"}";
    sqs.createQueue(r ->
        r.queueName(queue)
            .attributesWithStrings(Map.of("VisibilityTimeout", "2", "RedrivePolicy", redrive)));
    String id = sqs.sendMessage(r -> r.queueUrl(url).messageBody("poison")).messageId();
    Message first = receive(url);
    sqs.changeMessageVisibility(
        r -> r.queueUrl(url).receiptHandle(first.receiptHandle()).visibilityTimeout(0));
    assertThat(receive(url).attributesAsStrings()).containsEntry("ApproximateReceiveCount", "2");
    Api.eventually(() -> {
      assertThat(sqs.receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(1)).messages()).isEmpty();
      api.get("/v1/jobs/" + id).error(404);
    });
    Message moved = receive(url + "-dead");
    assertThat(moved).extracting(Message::messageId, Message::body).containsExactly(id, "poison");
    assertThat(moved.attributesAsStrings())
        .containsEntry("SentTimestamp", first.attributesAsStrings().get("SentTimestamp"))
        .containsEntry("DeadLetterQueueSourceArn", "arn:aws:sqs:us-east-1:000000000000:" + queue);
  }

  @Test
  void anOpenReceiveMovesNothingByAPolicyThatHasBeenRemoved() {
    String redrive =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:r:0:" + queue + "-dead\",\"maxReceiveCount\":1}";
    sqs.createQueue(
        r -> r.queueName(queue).attributesWithStrings(Map.of("RedrivePolicy", redrive)));
    sqs.sendMessage(r -> r.queueUrl(url).messageBody("moved"));
    Message moved = receive(url);
    sqs.sendMessage(r -> r.queueUrl(url).messageBody("kept"));
    Message first = receive(url);
    var open =
        CompletableFuture.supplyAsync(
            () -> sqs.receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(20)).messages());
    sqs.changeMessageVisibility(
        r -> r.queueUrl(url).receiptHandle(moved.receiptHandle()).visibilityTimeout(3));
    assertThat(receive(url + "-dead").body()).as("so the receive is open").isEqualTo("moved");

    sqs.setQueueAttributes(r -> r.queueUrl(url).attributesWithStrings(Map.of("RedrivePolicy", "")));
    sqs.changeMessageVisibility(
        r -> r.queueUrl(url).receiptHandle(first.receiptHandle()).visibilityTimeout(3));

    assertThat(open.join()).extracting(Message::body).containsExactly("kept");
  }

  @Test
  void eachPayloadOfAJobThatIsMovedGetsItsOwnCopy() throws InterruptedException {
    String redrive =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:us-east-1:000000000000:"
            + queue
            + "-dead\",\"maxReceiveCount\":\"1\"}";
    sqs.createQueue(
        r -> r.queueName(queue).attributesWithStrings(Map.of("RedrivePolicy", redrive)));
    String enqueue =
        "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s,'if_running':'run_again'}]}";
    api.post("/v1/jobs", enqueue, "doc", queue, "old").ok();
    // What the move of the first payload leaves, if the edit comes before it has completed the job.
    String key = api.get("/v1/jobs/doc?queue=" + queue).ok().get("key").asString();
    api.post("/v1/jobs", enqueue, queue + "-dead:" + key, queue + "-dead", "old").ok();
    api.post("/v1/jobs", enqueue, "doc", queue, "new").ok();

    Message failed = receive(url);
    sqs.changeMessageVisibility(
        r -> r.queueUrl(url).receiptHandle(failed.receiptHandle()).visibilityTimeout(0));
    Api.eventually(() -> {
      sqs.receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(1).visibilityTimeout(0));
      api.get("/v1/jobs/doc?queue=" + queue).error(404);
    });

    assertThat(api.get("/v1/waiting?queue=" + queue + "-dead").ok().get("jobs"))
        .map(job -> job.get("payload").asString())
        .containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void withNoRedrivePolicyAMessageStaysHoweverOftenItComesBack() {
    sqs.sendMessage(r -> r.queueUrl(url).messageBody("again"));
    for (int count = 1; count <= 30; count++) {
      boolean timesOut = count % 2 == 0;
      Message message =
          sqs.receiveMessage(r ->
                  r.queueUrl(url)
                      .waitTimeSeconds(20)
                      .visibilityTimeout(timesOut ? 0 : 600)
                      .messageSystemAttributeNamesWithStrings("All"))
              .messages()
              .getFirst();
      assertThat(message.attributesAsStrings())
          .containsEntry("ApproximateReceiveCount", "" + count);
      if (!timesOut) {
        sqs.changeMessageVisibility(
            r -> r.queueUrl(url).receiptHandle(message.receiptHandle()).visibilityTimeout(0));
      }
    }
  }

  @Test
  void aRequestsTraceReachesTheJobButIsNoAttribute() {
    String trace = "00-" + "a".repeat(32) + "-" + "b".repeat(16) + "-01";
    var sent =
        sqs.sendMessage(r ->
            r.queueUrl(url)
                .messageBody("m")
                .overrideConfiguration(c -> c.putHeader("traceparent", trace)));
    assertThat(sent.sdkHttpResponse().firstMatchingHeader("Date").orElseThrow()).endsWith(" GMT");
    assertThat(api.get("/v1/jobs/" + sent.messageId()).ok().at("/headers/traceparent").asString())
        .isEqualTo(trace);
    assertThat(receive(url).messageAttributes()).isEmpty();

    var own =
        Map.of(
            "traceparent",
            MessageAttributeValue.builder().dataType("String").stringValue("own").build());
    sqs.sendMessage(r ->
        r.queueUrl(url)
            .messageBody("m")
            .messageAttributes(own)
            .overrideConfiguration(c -> c.putHeader("traceparent", trace)));
    assertThat(receive(url).messageAttributes()).isEqualTo(own);
  }

  @Test
  void ofCreationsWithDifferentAttributesOnlyOneSucceeds() {
    List<CompletableFuture<Boolean>> tries =
        IntStream.rangeClosed(1, 8)
            .mapToObj(seconds ->
                CompletableFuture.supplyAsync(
                        () ->
                            sqs.createQueue(r ->
                                r.queueName(queue)
                                    .attributesWithStrings(Map.of("DelaySeconds", "" + seconds))),
                        Thread::startVirtualThread)
                    .handle((_, failure) -> failure == null))
            .toList();
    List<Boolean> created = tries.stream().map(CompletableFuture::join).toList();
    assertThat(created).containsOnlyOnce(true);
    assertThat(attributes()).containsEntry("DelaySeconds", "" + (created.indexOf(true) + 1));
  }

  @Test
  void aProvisioningToolReadsBackWhatItSetAndSeesTheQueueGo() {
    Map<String, String> attributes =
        Map.of("MessageRetentionPeriod", "345600", "MaximumMessageSize", "262144");
    sqs.createQueue(
        r -> r.queueName(queue).attributesWithStrings(attributes).tags(Map.of("a", "1", "b", "2")));
    sqs.tagQueue(r -> r.queueUrl(url).tags(Map.of("c", "")));
    sqs.untagQueue(r -> r.queueUrl(url).tagKeys("a"));
    assertThat(attributes()).containsAllEntriesOf(attributes);
    assertThat(sqs.listQueueTags(r -> r.queueUrl(url)).tags()).isEqualTo(Map.of("b", "2", "c", ""));

    sqs.deleteQueue(r -> r.queueUrl(url));
    assertThatThrownBy(this::attributes).isInstanceOf(QueueDoesNotExistException.class);
    sqs.createQueue(r -> r.queueName(queue));
    assertThat(attributes()).containsEntry("MessageRetentionPeriod", "1209600");
    assertThat(sqs.listQueueTags(r -> r.queueUrl(url)).tags()).isEmpty();
  }

  @Test
  void queuesAreCreatedListedCountedPurgedAndDeleted() throws InterruptedException {
    Map<String, String> attributes = Map.of("VisibilityTimeout", "600", "DelaySeconds", "900");
    sqs.createQueue(r -> r.queueName(queue).attributesWithStrings(attributes));
    assertThat(
            sqs.createQueue(r -> r.queueName(queue).attributesWithStrings(attributes)).queueUrl())
        .isEqualTo(url);
    assertThatThrownBy(() ->
            sqs.createQueue(
                r -> r.queueName(queue).attributesWithStrings(Map.of("DelaySeconds", "1"))))
        .isInstanceOf(QueueNameExistsException.class);
    assertThat(sqs.listQueues(r -> r.queueNamePrefix(queue)).queueUrls()).containsExactly(url);

    sqs.sendMessage(r -> r.queueUrl(url).messageBody("later"));
    for (int i = 0; i < 3; i++) {
      sqs.sendMessage(r -> r.queueUrl(url).messageBody("now").delaySeconds(0));
    }
    receive(url);
    Api.eventually(() ->
        assertThat(attributes())
            .containsAllEntriesOf(attributes)
            .containsEntry("ApproximateNumberOfMessages", "2")
            .containsEntry("ApproximateNumberOfMessagesNotVisible", "1")
            .containsEntry("ApproximateNumberOfMessagesDelayed", "1"));
    sqs.purgeQueue(r -> r.queueUrl(url));
    Api.eventually(() ->
        assertThat(attributes())
            .containsEntry("ApproximateNumberOfMessages", "0")
            .containsEntry("ApproximateNumberOfMessagesDelayed", "0"));
    sqs.deleteQueue(r -> r.queueUrl(url));
    Api.eventually(
        () -> assertThat(sqs.listQueues(r -> r.queueNamePrefix(queue)).queueUrls()).isEmpty());
  }

  @Test
  void bytesThatAreNotTextArriveInBase64() {
    api.post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'t','payload_base64':'/wA='}]}", queue).ok();
    Message message = receive(url);
    assertThat(message.body()).isEqualTo("/wA=");
    assertThat(message.messageAttributes()).containsKey("tidewater.encoding");
  }

  @Test
  void aQueueIsFoundFromItsCreationUntilItsDeletion() {
    sqs.receiveMessage(r -> r.queueUrl(url));
    assertThatThrownBy(this::find).isInstanceOf(QueueDoesNotExistException.class);
    sqs.createQueue(r -> r.queueName(queue));
    assertThat(find()).isEqualTo(url);
    sqs.sendMessage(r -> r.queueUrl(url).messageBody("m"));
    sqs.deleteQueue(r -> r.queueUrl(url));
    assertThatThrownBy(this::find).isInstanceOf(QueueDoesNotExistException.class);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void aQueueThatWasOnlyUsedIsFoundWhenItIsDrained(boolean sentBySqs, boolean deletedBefore)
      throws InterruptedException {
    if (deletedBefore) {
      sqs.createQueue(r -> r.queueName(queue));
      sqs.deleteQueue(r -> r.queueUrl(url));
    }
    assertThatThrownBy(this::find).isInstanceOf(QueueDoesNotExistException.class);
    if (sentBySqs) {
      sqs.sendMessage(r -> r.queueUrl(url).messageBody("m"));
      assertThat(api.report(api.lease(queue, 1).getFirst(), "complete", "")).isEqualTo("ok");
    } else {
      api.enqueue(queue, "t", 1);
      sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(receive(url).receiptHandle()));
    }
    assertThat(find()).isEqualTo(url);
    Api.eventually(() ->
        assertThat(sqs.listQueues(r -> r.queueNamePrefix(queue)).queueUrls()).containsExactly(url));
  }

  @Test
  void aQueueWithAJobFromAnotherInterfaceIsFound() {
    api.enqueue(queue, "t", 1);
    assertThat(find()).isEqualTo(url);
    sqs.purgeQueue(r -> r.queueUrl(url));
    assertThat(find()).isEqualTo(url);
  }

  @ParameterizedTest
  @ValueSource(ints = {9_000, (1 << 20) - 100})
  void attributesMayTakeWhatTheBodyLeavesAndMoveWithIt(int bytes) throws InterruptedException {
    String redrive =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:r:0:" + queue + "-dead\",\"maxReceiveCount\":1}";
    sqs.createQueue(
        r -> r.queueName(queue).attributesWithStrings(Map.of("RedrivePolicy", redrive)));
    var trace = MessageAttributeValue.builder().dataType("String").stringValue(Api.noise(bytes));
    var attributes = Map.of("trace", trace.build());
    assertThatThrownBy(() ->
            sqs.sendMessage(r ->
                r.queueUrl(url).messageBody("m".repeat(1 << 20)).messageAttributes(attributes)))
        .hasMessageContaining("headers and payload");
    String id =
        sqs.sendMessage(r -> r.queueUrl(url).messageBody("m").messageAttributes(attributes))
            .messageId();
    Message first = receive(url);
    assertThat(first.messageAttributes()).isEqualTo(attributes);

    sqs.changeMessageVisibility(
        r -> r.queueUrl(url).receiptHandle(first.receiptHandle()).visibilityTimeout(0));
    Api.eventually(() -> {
      sqs.receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(1).visibilityTimeout(0));
      api.get("/v1/jobs/" + id).error(404);
    });
    assertThat(receive(url + "-dead").messageAttributes()).isEqualTo(attributes);
  }

  @ParameterizedTest
  @CsvSource({"POST, /", "POST, /000000000000/mail", "GET, /?Version=2012-11-05&Action=ListQueues"})
  void theQueryProtocolIsRefusedInItsOwnXml(String method, String path) throws Exception {
    Api.Reply reply = api.send(method, path, method.equals("POST") ? "Action=ListQueues" : "");
    assertThat(reply.status()).isEqualTo(400);
    assertThat(
            XPathFactory.newInstance()
                .newXPath()
                .evaluate(
                    "/ErrorResponse/Error[Type='Sender' and Code]/Message",
                    DocumentBuilderFactory.newInstance()
                        .newDocumentBuilder()
                        .parse(new InputSource(new StringReader(reply.text())))))
        .contains("Query protocol");
  }

  private String find() {
    return sqs.getQueueUrl(r -> r.queueName(queue)).queueUrl();
  }

  private Map<String, String> attributes() {
    return sqs.getQueueAttributes(r -> r.queueUrl(url).attributeNamesWithStrings("All"))
        .attributesAsStrings();
  }

  private Message receive(String from) {
    return sqs.receiveMessage(r ->
            r.queueUrl(from)
                .waitTimeSeconds(20)
                .messageAttributeNames("All")
                .messageSystemAttributeNamesWithStrings("All"))
        .messages()
        .getFirst();
  }
}
