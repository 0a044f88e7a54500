package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.LocalCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.QueueDoesNotExistException;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchRequestEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageBatchResultEntry;
import software.amazon.awssdk.services.sqs.model.SendMessageResponse;

/** FIFO queues, through the AWS SDK for Java. */
@ExtendWith(SharedCluster.class)
class SqsFifoTest {
  private final SqsClient sqs;
  private final String queue = UUID.randomUUID() + ".fifo";

  SqsFifoTest(LocalCluster cluster) {
    sqs =
        SqsClients.of(
            cluster.nodes().getLast().http(), "dummy", "dummy", UrlConnectionHttpClient.builder());
  }

  @AfterEach
  void close() {
    sqs.close();
  }

  @Test
  void aGroupsMessagesComeInOrderWithTheNumbersThatTheirSendsGave() {
    String url = create(queue, Map.of());
    List<SendMessageBatchRequestEntry> entries =
        IntStream.range(0, 10)
            .mapToObj(i ->
                SendMessageBatchRequestEntry.builder()
                    .id("e" + i)
                    .messageBody("m" + i)
                    .messageGroupId("g")
                    .messageDeduplicationId("d" + i)
                    .build())
            .toList();
    List<SendMessageBatchResultEntry> sent =
        sqs.sendMessageBatch(r -> r.queueUrl(url).entries(entries)).successful();
    assertThat(sent).map(each -> Long.valueOf(each.sequenceNumber())).hasSize(10).isSorted();

    for (int i = 0; i < 10; i++) {
      Message message = receiveOne(url);
      assertThat(message.body()).isEqualTo("m" + i);
      assertThat(message.messageId()).isEqualTo(sent.get(i).messageId());
      assertThat(message.attributesAsStrings())
          .containsEntry("MessageGroupId", "g")
          .containsEntry("MessageDeduplicationId", "d" + i)
          .containsEntry("SequenceNumber", sent.get(i).sequenceNumber());
      delete(url, message);
    }
  }

  @Test
  void aMessageInFlightHoldsBackItsGroupAloneAndReturnsFirst() {
    String url = create(queue, Map.of("ContentBasedDeduplication", "true"));
    send(url, "g", "first");
    send(url, "g", "second");
    Message first = receiveOne(url);
    send(url, "h", "other");
    assertThat(receiveOne(url).body()).isEqualTo("other");
    sqs.changeMessageVisibility(
        r -> r.queueUrl(url).receiptHandle(first.receiptHandle()).visibilityTimeout(0));
    assertThat(receiveOne(url).body()).isEqualTo("first");
  }

  @Test
  void aReceiveWithNoVisibilityTimeoutShowsTheMessageAndLeavesIt() {
    String url = create(queue, Map.of("ContentBasedDeduplication", "true"));
    send(url, "g", "first");
    send(url, "g", "second");
    for (int i = 0; i < 2; i++) {
      assertThat(
              sqs.receiveMessage(r -> r.queueUrl(url).waitTimeSeconds(20).visibilityTimeout(0))
                  .messages())
          .map(Message::body)
          .containsExactly("first");
    }
  }

  @Test
  void aRepeatMakesNoSecondMessageEvenAfterTheFirstIsDeleted() {
    String url = create(queue, Map.of("ContentBasedDeduplication", "true"));
    String id = send(url, "g", "once").messageId();
    delete(url, receiveOne(url));
    SendMessageResponse repeat = send(url, "g", "once");
    assertThat(repeat.messageId()).isEqualTo(id);
    assertThat(repeat.sequenceNumber()).isNotNull();
    send(url, "g", "next");
    assertThat(receiveOne(url).body()).isEqualTo("next");
  }

  @Test
  void spentMessagesMoveToTheDeadLetterQueueInOrderAndKeepTheirGroup() {
    String target = create("dead-" + queue, Map.of());
    String policy =
        "{\"deadLetterTargetArn\":\"arn:aws:sqs:us-east-1:0:dead-"
            + queue
            + "\",\"maxReceiveCount\":1}";
    String url =
        create(queue, Map.of("ContentBasedDeduplication", "true", "RedrivePolicy", policy));
    List.of("a", "b", "c").forEach(body -> send(url, "g", body));
    List<String> received = new ArrayList<>();
    Map<String, Long> sentAt = new HashMap<>();
    // The policy may take a moment to reach the gateway.
    while (!received.contains("c")) {
      Message message = receiveOne(url);
      received.add(message.body());
      sentAt.put(message.body(), sentAtOf(message));
      sqs.changeMessageVisibility(
          r -> r.queueUrl(url).receiptHandle(message.receiptHandle()).visibilityTimeout(0));
    }
    assertThat(received).isSorted().containsOnly("a", "b", "c");
    for (String body : List.of("a", "b")) {
      Message moved = receiveOne(target);
      assertThat(moved.body()).isEqualTo(body);
      assertThat(moved.attributesAsStrings()).containsEntry("MessageGroupId", "g");
      assertThat(sentAtOf(moved)).isGreaterThan(sentAt.get(body));
      delete(target, moved);
    }
  }

  @Test
  void itsAttributesAreReadBackAndItMayBeCreatedAgain() {
    String url = create(queue, Map.of("DeduplicationScope", "messageGroup"));
    assertThat(create(queue, Map.of())).isEqualTo(url);
    assertThat(
            sqs.getQueueAttributes(r -> r.queueUrl(url).attributeNamesWithStrings("All"))
                .attributesAsStrings())
        .containsEntry("FifoQueue", "true")
        .containsEntry("ContentBasedDeduplication", "false");
    assertThat(sqs.listQueues(r -> r.queueNamePrefix(queue)).queueUrls()).containsExactly(url);
  }

  @Test
  void whatSqsRefusesIsRefused() {
    assertThatThrownBy(() -> sqs.getQueueUrl(r -> r.queueName(queue)))
        .isInstanceOf(QueueDoesNotExistException.class);
    String url = "/000000000000/" + queue;
    assertThatThrownBy(() -> send(url, "g", "m")).isInstanceOf(QueueDoesNotExistException.class);
    create(queue, Map.of());
    assertThatThrownBy(() -> send(url, "g", "m")).hasMessageContaining("MessageDeduplicationId");
    assertThatThrownBy(() ->
            sqs.sendMessage(r -> r.queueUrl(url).messageBody("m").messageDeduplicationId("d")))
        .hasMessageContaining("MessageGroupId");
    assertThatThrownBy(() ->
            sqs.sendMessage(r ->
                r.queueUrl(url)
                    .messageBody("m")
                    .messageGroupId("g")
                    .messageDeduplicationId("d")
                    .delaySeconds(1)))
        .hasMessageContaining("DelaySeconds");
    assertThatThrownBy(() -> create("standard", Map.of())).hasMessageContaining(".fifo");
    assertThatThrownBy(
            () -> create("a" + queue, Map.of("RedrivePolicy", "{\"deadLetterTargetArn\":\"d\"}")))
        .hasMessageContaining("both be FIFO");
  }

  private static long sentAtOf(Message message) {
    return Long.parseLong(message.attributesAsStrings().getOrDefault("SentTimestamp", ""));
  }

  private String create(String name, Map<String, String> more) {
    Map<String, String> attributes = new HashMap<>(more);
    attributes.put("FifoQueue", "true");
    attributes.put("VisibilityTimeout", "600");
    return sqs.createQueue(r -> r.queueName(name).attributesWithStrings(attributes)).queueUrl();
  }

  private SendMessageResponse send(String url, String group, String body) {
    return sqs.sendMessage(r -> r.queueUrl(url).messageGroupId(group).messageBody(body));
  }

  private Message receiveOne(String url) {
    List<Message> messages =
        sqs.receiveMessage(r ->
                r.queueUrl(url)
                    .waitTimeSeconds(20)
                    .maxNumberOfMessages(10)
                    .messageSystemAttributeNamesWithStrings("All"))
            .messages();
    assertThat(messages).hasSize(1);
    return messages.getFirst();
  }

  private void delete(String url, Message message) {
    sqs.deleteMessage(r -> r.queueUrl(url).receiptHandle(message.receiptHandle()));
  }
}
