package io.tidewater.gateway.sqs;

import io.tidewater.client.Receipt;
import io.tidewater.client.core.Caller;
import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.cluster.Tracing;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.gateway.sqs.SqsReplies.Done;
import io.tidewater.gateway.sqs.SqsReplies.Failed;
import io.tidewater.gateway.sqs.SqsReplies.Result;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** SendMessage, single and batched. */
final class Sending {
  private record Message(NewJob job, Origin origin, JsonObject checksums) {}

  private Sending() {}

  static CompletableFuture<List<Result>> send(SqsCall call, List<SqsInput> entries) {
    String queue = call.queue();
    Map<String, String> trace = Tracing.headersOf(call.request());
    String awsTraceId = call.request().header("x-amzn-trace-id");
    Invocation invocation = Invocation.of(call.request(), queue);
    return call.settings(queue)
        .thenCompose(cached -> ofCreated(call, queue, cached))
        .thenCompose(settings -> {
          call.known().noteUse(call, queue, settings);
          return SqsCall.forEach(
              entries,
              entry -> {
                NewJob job = Messages.toJob(entry, queue, settings, trace, awsTraceId);
                JsonObject checksums = Messages.checksumsOf(entry, job);
                if (invocation == null) {
                  return new Message(job, Origin.NONE, checksums);
                }
                int place = entries.indexOf(entry);
                Origin origin = invocation.originOf(place);
                return new Message(invocation.named(job, place), origin, checksums);
              },
              messages -> enqueue(call.cluster(), messages));
        });
  }

  /** A FIFO queue deduplicates by its policy, which this gateway may not have heard of yet. */
  private static CompletableFuture<QueueSettings> ofCreated(
      SqsCall call, String queue, QueueSettings cached) {
    if (!Fifo.is(queue) || cached.isCreated()) {
      return CompletableFuture.completedFuture(cached);
    }
    return StoredSettings.of(call, queue)
        .thenApply(settings -> {
          if (!settings.isCreated()) {
            throw SqsError.queueDoesNotExist("the FIFO queue " + queue + " has not been created");
          }
          return settings;
        });
  }

  private static CompletableFuture<List<Result>> enqueue(Cluster cluster, List<Message> messages) {
    return cluster
        .enqueuer()
        .passOn(
            Batches.map(messages, Message::job),
            Batches.map(messages, Message::origin),
            Caller.PATIENT)
        .thenApply(answers ->
            IntStream.range(0, messages.size())
                .mapToObj(i -> resultOf(messages.get(i), answers.get(i)))
                .toList());
  }

  private static Result resultOf(Message message, Receipt answer) {
    HttpError failure = Failures.of(answer);
    return failure != null
        ? new Failed(SqsError.of(failure))
        : new Done(
            message
                .checksums()
                .and(out -> {
                  out.writeStringProperty("MessageId", Messages.messageIdOf(answer.id()));
                  if (answer.sequence() != null) {
                    out.writeStringProperty("SequenceNumber", answer.sequence().toString());
                  }
                }));
  }
}
