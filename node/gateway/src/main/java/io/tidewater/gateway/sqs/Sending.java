package io.tidewater.gateway.sqs;

import io.tidewater.client.Receipt;
import io.tidewater.client.core.Caller;
import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.cluster.Tracing;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.gateway.sqs.SqsReplies.Done;
import io.tidewater.gateway.sqs.SqsReplies.Failed;
import io.tidewater.gateway.sqs.SqsReplies.Result;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.SqsMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** SendMessage, single and batched. */
record Sending(SqsCall call, @Nullable Invocation invocation, QueueSettings settings) {
  private record Message(NewJob job, Origin origin, JsonObject checksums) {}

  static CompletableFuture<List<Result>> send(SqsCall call, List<SqsInput> entries) {
    String queue = call.queue();
    Invocation invocation = Invocation.of(call.request(), queue);
    return call.cluster()
        .admin()
        .cachedTopology()
        .thenCompose(topology -> {
          QueueSettings settings = QueueSettings.of(queue, topology.map());
          call.known().noteUse(call, queue, settings);
          Sending sending = new Sending(call, invocation, settings);
          return SqsCall.forEach(
              entries,
              entry -> sending.messageOf(entry, entries.indexOf(entry)),
              messages -> enqueue(call, messages));
        });
  }

  private Message messageOf(SqsInput entry, int place) {
    String queue = call.queue();
    NewJob plain =
        Messages.toJob(
            entry,
            queue,
            settings,
            Tracing.headersOf(call.request()),
            call.request().header("x-amzn-trace-id"));
    SqsMessage left = Messages.whatIsLeftToQueue(entry, queue);
    NewJob job = withOwnMessageId(plain, left, place);
    JsonObject checksums = Messages.checksumsOf(entry, job);
    return invocation == null
        ? new Message(job, ownOriginOf(job), checksums)
        : new Message(invocation.named(job, place), invocation.originOf(place), checksums);
  }

  /** This gateway may resend it, and only a call's answer is kept with a message's name. */
  private static Origin ownOriginOf(NewJob job) {
    return job.sqs() == null || job.id().isEmpty()
        ? Origin.NONE
        : Origin.ofCall(UUID.randomUUID().getLeastSignificantBits());
  }

  /** A deduplication ID may be used again, so the message's own cannot be made from it. */
  private NewJob withOwnMessageId(NewJob job, SqsMessage left, int place) {
    if (job.id().isEmpty()) {
      return job.sentAs(left, job.headers());
    }
    Map<String, String> headers = new LinkedHashMap<>(job.headers());
    UUID own = invocation == null ? UUID.randomUUID() : invocation.uuidOf(place);
    headers.put(SqsMessage.ID_HEADER, own.toString());
    NewJob named = job.sentAs(left, headers);
    return Limits.check(named) == null ? named : job.sentAs(left, job.headers());
  }

  /** A FIFO queue must be created before it is sent to. */
  private static CompletableFuture<QueueSettings> ofCreated(SqsCall call, String queue) {
    if (!Fifo.is(queue)) {
      return CompletableFuture.completedFuture(QueueSettings.NONE);
    }
    return StoredSettings.of(call, queue)
        .thenApply(settings -> {
          if (!settings.isCreated()) {
            throw SqsError.queueDoesNotExist(SqsMessage.NO_QUEUE);
          }
          return settings;
        });
  }

  private static CompletableFuture<List<Result>> enqueue(SqsCall call, List<Message> messages) {
    return call.cluster()
        .enqueuer()
        .passOn(
            Batches.map(messages, Message::job),
            Batches.map(messages, Message::origin),
            Caller.PATIENT)
        .thenCompose(answers -> ifQueueExists(call, answers))
        .thenApply(answers ->
            IntStream.range(0, messages.size())
                .mapToObj(i -> resultOf(messages.get(i), answers.get(i)))
                .toList());
  }

  private static boolean foundNoQueue(Receipt answer) {
    return answer.message().equals(SqsMessage.NO_QUEUE);
  }

  /** A shard may not have heard of a creation that another caller still waits for. */
  private static CompletableFuture<List<Receipt>> ifQueueExists(
      SqsCall call, List<Receipt> answers) {
    return !answers.isEmpty() && answers.stream().allMatch(Sending::foundNoQueue)
        ? ofCreated(call, call.queue()).thenApply(_ -> answers)
        : CompletableFuture.completedFuture(answers);
  }

  private static Result resultOf(Message message, Receipt answer) {
    if (foundNoQueue(answer)) {
      return new Failed(
          SqsError.of(new HttpError(503, "unavailable", "the queue is being created or deleted")));
    }
    String ownId =
        answer.messageId() != null
            ? answer.messageId()
            : message.job().headers().get(SqsMessage.ID_HEADER);
    HttpError failure = Failures.of(answer);
    return failure != null
        ? new Failed(SqsError.of(failure))
        : new Done(
            message
                .checksums()
                .and(out -> {
                  out.writeStringProperty("MessageId", Messages.messageIdOf(answer.id(), ownId));
                  if (answer.sequence() != null) {
                    out.writeStringProperty("SequenceNumber", answer.sequence().toString());
                  }
                }));
  }
}
