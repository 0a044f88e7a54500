package io.tidewater.gateway.sqs;

import static java.util.Objects.requireNonNull;

import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.http.PercentCoding;
import io.tidewater.gateway.http.Request;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.sqs.SqsReplies.Failed;
import io.tidewater.gateway.sqs.SqsReplies.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An authenticated request and its parameters. */
record SqsCall(
    Request request, Cluster cluster, SqsInput input, LongSupplier clock, KnownQueues known) {
  /** An action that has a single and a batch form. It gives a result for each entry, in order. */
  interface EntryAction {
    CompletableFuture<List<Result>> apply(SqsCall call, List<SqsInput> entries);
  }

  /** An entry as the client will take it, or else why it is refused. */
  private record Entry<T>(@Nullable T value, @Nullable Result refusal) {}

  long nowMillis() {
    return clock.getAsLong();
  }

  /** By the SDK's count of its tries. */
  boolean isRetry() {
    String tries = request.header("amz-sdk-request");
    return tries != null && tries.matches(".*\\battempt=(?!1\\b).*");
  }

  String queue() {
    String url = input.optional("QueueUrl");
    if (url == null && request.head().uri().equals("/")) {
      throw SqsError.missing("QueueUrl");
    }
    return QueueNames.fromUrl(url != null ? url : PercentCoding.pathOf(request.head().uri()));
  }

  /** From the client's cached map, so it costs no round trip. */
  CompletableFuture<QueueSettings> settings(String queue) {
    return cluster
        .admin()
        .cachedTopology()
        .thenApply(topology -> QueueSettings.of(queue, topology.map()));
  }

  CompletableFuture<Response> single(EntryAction action) {
    return action
        .apply(this, List.of(input))
        .thenApply(results -> SqsReplies.single(results.getFirst()));
  }

  CompletableFuture<Response> batch(EntryAction action) {
    List<SqsInput> entries = input.entries();
    return action.apply(this, entries).thenApply(results -> SqsReplies.batch(entries, results));
  }

  /** Sends on together the entries that {@code convert} does not refuse by throwing. */
  static <T> CompletableFuture<List<Result>> forEach(
      List<SqsInput> entries,
      Function<SqsInput, T> convert,
      Function<List<T>, CompletableFuture<List<Result>>> send) {
    List<Entry<T>> converted = new ArrayList<>();
    for (SqsInput entry : entries) {
      try {
        converted.add(new Entry<>(convert.apply(entry), null));
      } catch (SqsError e) {
        converted.add(new Entry<>(null, new Failed(e)));
      }
    }
    return Batches.<Entry<T>, Result>apply(
        converted,
        Entry::refusal,
        valid -> send.apply(Batches.map(valid, entry -> requireNonNull(entry.value()))));
  }
}
