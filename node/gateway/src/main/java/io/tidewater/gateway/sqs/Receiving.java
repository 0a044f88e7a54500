package io.tidewater.gateway.sqs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.Receipt;
import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** ReceiveMessage. As in SQS, this is also when a message moves to its dead-letter queue. */
final class Receiving {
  private static final long MOVE_AGAIN_MILLIS = 10_000;

  private Receiving() {}

  static CompletableFuture<Response> receive(SqsCall call) {
    String queue = call.queue();
    SqsInput input = call.input();
    int max = (int) input.number("MaxNumberOfMessages", 1, SqsInput.ENTRIES_MAX, 1);
    long leaseMillis =
        input.has("VisibilityTimeout")
            ? Math.max(
                1,
                1000
                    * input.number("VisibilityTimeout", 0, QueueSettings.VISIBILITY_SECONDS_MAX, 0))
            : 0;
    return call.settings(queue)
        .thenCompose(settings -> {
          long waitMillis =
              1000
                  * input.number(
                      "WaitTimeSeconds", 0, QueueSettings.WAIT_SECONDS_MAX, settings.waitSeconds());
          return poll(
              call,
              new Cluster.Poll(queue, List.of(), max, waitMillis, leaseMillis, true),
              settings);
        })
        .thenApply(jobs ->
            SqsReplies.ok(
                    jobs.isEmpty()
                        ? SqsReplies.EMPTY
                        : JsonObject.listing(
                            "Messages", jobs, job -> Messages.toMessage(job, input)))
                .ifUndelivered(() -> call.cluster().release(jobs)));
  }

  private static CompletableFuture<List<Delivery>> poll(
      SqsCall call, Cluster.Poll poll, QueueSettings settings) {
    long startNanos = System.nanoTime();
    return call.cluster()
        .poll(poll, call.request())
        .thenCompose(jobs -> {
          QueueSettings.Redrive redrive =
              jobs.stream().anyMatch(job -> job.lease().attempt() > 1) ? settings.redrive() : null;
          if (redrive == null) {
            return completedFuture(jobs);
          }
          List<Delivery> kept = new ArrayList<>();
          List<Delivery> spent = new ArrayList<>();
          jobs.forEach(
              job -> (job.lease().attempt() > redrive.receivesMax() ? spent : kept).add(job));
          CompletableFuture<?> moved =
              spent.isEmpty()
                  ? completedFuture(spent)
                  : move(call.cluster(), spent, redrive.target());
          if (!kept.isEmpty()) {
            return completedFuture(kept);
          }
          return moved.thenCompose(_ -> {
            long leftMillis = poll.waitMillis() - (System.nanoTime() - startNanos) / 1_000_000;
            return leftMillis <= 0
                ? completedFuture(kept)
                : poll(
                    call,
                    new Cluster.Poll(
                        poll.queue(),
                        poll.types(),
                        poll.max(),
                        leftMillis,
                        poll.leaseMillis(),
                        true),
                    settings);
          });
        });
  }

  /** The original is completed only once its copy is saved; otherwise it is retried. */
  private static CompletableFuture<?> move(Cluster cluster, List<Delivery> jobs, String target) {
    return cluster
        .client()
        .submitAll(Batches.map(jobs, job -> Messages.movedTo(target, job)))
        .thenCompose(copies ->
            cluster.report(
                IntStream.range(0, jobs.size())
                    .mapToObj(i -> outcomeOf(jobs.get(i).lease(), copies.get(i), target))
                    .toList()));
  }

  private static Outcome outcomeOf(LeaseToken lease, Receipt copy, String target) {
    return Failures.of(copy) == null
        ? Outcome.of(lease, Action.COMPLETE)
        : new Outcome(
            lease,
            Action.FAIL,
            "not moved to " + target + ": " + copy.message(),
            MOVE_AGAIN_MILLIS);
  }
}
