package io.tidewater.acceptance;

import static software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName.ALL;
import static software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName.APPROXIMATE_RECEIVE_COUNT;
import static software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName.MESSAGE_GROUP_ID;
import static software.amazon.awssdk.services.sqs.model.MessageSystemAttributeName.SEQUENCE_NUMBER;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Cargo;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Standing;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.sqs.SqsClient;
import software.amazon.awssdk.services.sqs.model.Message;
import software.amazon.awssdk.services.sqs.model.MessageAttributeValue;
import software.amazon.awssdk.services.sqs.model.MessageNotInflightException;
import software.amazon.awssdk.services.sqs.model.QueueDoesNotExistException;
import software.amazon.awssdk.services.sqs.model.SqsException;

/**
 * Makes with the AWS SDK each call that SQS has. A script's IDs must start with their queue's name.
 */
final class SqsCalls implements RealDoor.Calls {
  /** A FIFO queue's script starts by setting this {@code remember_ms}, which creates the queue. */
  static final long FIFO_REMEMBERS_MILLIS = 300_000;

  private final LossyLink link;
  private final boolean fifo;
  private final RealDoor.Calls others;
  private final SqsClient sqs;

  /** The queues for which a creation or a job has been confirmed. */
  private final Set<String> used = ConcurrentHashMap.newKeySet();

  SqsCalls(LossyLink link, boolean fifo, RealDoor.Calls others) {
    this.fifo = fifo;
    this.link = link;
    this.others = others;
    sqs =
        SqsClients.of("http://" + link.address(), "any", "any", UrlConnectionHttpClient.builder());
  }

  boolean isFifo() {
    return fifo;
  }

  @Override
  public Answer make(Call any) throws IOException, InterruptedException {
    try {
      return switch (any) {
        case Call.Enqueue call
            when !call.runAgain()
                && call.standing().equals(Standing.NONE)
                && call.expiresInMillis() == null
                && (fifo ? call.delayMillis() : call.delayMillis() % 1_000) == 0 ->
            send(call);
        case Call.SetPolicy call when List.of(FIFO_REMEMBERS_MILLIS).equals(call.value()) ->
            create(call.queue());
        case Call.Poll call when call.taker() == Call.Taker.RECEIVER -> receive(call);
        case Call.Report(var offer, var action, _, String result)
            when action == Call.Action.COMPLETE && result.isEmpty() -> {
          sqs.deleteMessage(
              to -> to.queueUrl(urlOf(offer.name().queue())).receiptHandle(offer.token()));
          yield new Answer.Ok();
        }
        case Call.Report(var offer, var action, Long millis, _)
            when action == Call.Action.EXTEND && millis != null && millis % 1_000 == 0 ->
            extend(offer, millis);
        case Call.Bulk(
                var sweep,
                Call.Filter(String queue, var type, var tenant, var keys, long from, _),
                boolean dryRun)
            when sweep == Call.Sweep.PURGE
                && queue != null
                && type == null
                && tenant == null
                && keys == null
                && from == 0
                && !dryRun -> {
          purge(queue);
          yield new Answer.Ok();
        }
        case Call.FindQueue(String queue) -> find(queue);
        default -> others.make(any);
      };
    } catch (SdkClientException e) {
      throw new IOException(e);
    }
  }

  /** A queue that was never used is refused. The model still takes it to be empty from then on. */
  private void purge(String queue) {
    boolean exists = used.contains(queue);
    try {
      sqs.purgeQueue(to -> to.queueUrl(urlOf(queue)));
    } catch (QueueDoesNotExistException e) {
      if (exists) {
        throw e;
      }
    }
  }

  /** No send works without it, so it is repeated until it is known to be done. */
  private Answer create(String queue) {
    int cuts = link.cuts();
    try {
      sqs.createQueue(as -> as.queueName(queue));
      used.add(queue);
      return new Answer.Ok();
    } catch (SdkClientException e) {
      if (cuts == link.cuts()) {
        throw e;
      }
      return create(queue);
    }
  }

  private Answer find(String queue) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (true) {
      try {
        sqs.getQueueUrl(of -> of.queueName(queue));
        return new Answer.Count(1);
      } catch (QueueDoesNotExistException e) {
        return new Answer.Count(0);
      } catch (SqsException e) {
        // A busy node may not gather its statistics in time, but must do so in the end.
        if (e.statusCode() != 503 || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
    }
  }

  private Answer send(Call.Enqueue call) {
    Name name = call.name();
    Map<String, MessageAttributeValue> attributes = new HashMap<>();
    HttpCalls.headersOf(call)
        .forEach((key, text) ->
            attributes.put(
                key, MessageAttributeValue.builder().dataType("String").stringValue(text).build()));
    sqs.sendMessage(to ->
        to.queueUrl(urlOf(name.queue()))
            .messageDeduplicationId(name.id().substring(name.queue().length() + 1))
            .messageGroupId(fifo ? name.orderKey() : call.type())
            .messageBody(call.payload())
            .messageAttributes(attributes)
            .delaySeconds(secondsOf(call.delayMillis())));
    used.add(name.queue());
    return new Answer.Accepted();
  }

  private Answer receive(Call.Poll call) {
    long leaseMillis = Objects.requireNonNull(call.leaseMillis());
    return new Answer.Offers(
        sqs
            .receiveMessage(from ->
                from.queueUrl(urlOf(call.queue()))
                    .maxNumberOfMessages(call.max())
                    .visibilityTimeout(secondsOf(leaseMillis))
                    .messageSystemAttributeNames(ALL)
                    .messageAttributeNames("All"))
            .messages()
            .stream()
            .map(message -> offerOf(message, call.queue(), leaseMillis))
            .toList());
  }

  private Answer.Offer offerOf(Message message, String queue, long leaseMillis) {
    Map<String, String> headers = new HashMap<>();
    message.messageAttributes().forEach((key, value) -> headers.put(key, value.stringValue()));
    String group = Objects.requireNonNull(message.attributes().get(MESSAGE_GROUP_ID));
    return new Answer.Offer(
        new Name(queue, Objects.requireNonNull(headers.get("id")), fifo ? group : null),
        fifo ? "default" : group,
        Cargo.checked(message.body(), headers),
        Integer.parseInt(message.attributes().get(APPROXIMATE_RECEIVE_COUNT)),
        null,
        leaseMillis,
        message.receiptHandle(),
        null,
        fifo ? Long.valueOf(message.attributes().get(SEQUENCE_NUMBER)) : null);
  }

  private Answer extend(Answer.Offer offer, long millis) {
    int cuts = link.cuts();
    try {
      sqs.changeMessageVisibility(to ->
          to.queueUrl(urlOf(offer.name().queue()))
              .receiptHandle(offer.token())
              .visibilityTimeout(secondsOf(millis)));
    } catch (MessageNotInflightException e) {
      return new Answer.Stale();
    }
    // A try that is held up looks like a new extension.
    return cuts == link.cuts() ? new Answer.Ok() : new Answer.Unknown();
  }

  private String urlOf(String queue) {
    return "http://" + link.address() + "/000000000000/" + queue;
  }

  private static int secondsOf(long millis) {
    return (int) (millis / 1_000);
  }
}
