package io.tidewater.gateway.sqs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.gateway.cluster.Batches;
import io.tidewater.gateway.cluster.Cluster;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** ReceiveMessage. As in SQS, this is also when a message moves to its dead-letter queue. */
final class Receiving {
  private static final long MOVE_AGAIN_MILLIS = 10_000;
  private static final long NO_ROOM_MILLIS = 500;

  private Receiving() {}

  static CompletableFuture<Response> receive(SqsCall whole) {
    String queue = whole.queue();
    SqsInput input = whole.input();
    int max = (int) input.number("MaxNumberOfMessages", 1, SqsInput.ENTRIES_MAX, 1);
    long leaseMillis =
        input.has("VisibilityTimeout")
            ? Math.max(
                QueueSettings.leaseMillisMin(queue),
                1000
                    * input.number("VisibilityTimeout", 0, QueueSettings.VISIBILITY_SECONDS_MAX, 0))
            : 0;
    long askedSeconds = input.number("WaitTimeSeconds", 0, QueueSettings.WAIT_SECONDS_MAX, -1);
    SqsCall call =
        new SqsCall(
            whole.request(), whole.cluster(), input.wantedNames(), whole.clock(), whole.known());
    return call.settings(queue)
        .thenCompose(settings -> {
          long waitMillis = 1000 * (askedSeconds < 0 ? settings.waitSeconds() : askedSeconds);
          return poll(call, new Cluster.Poll(queue, List.of(), max, waitMillis, leaseMillis, true))
              .thenApply(leased -> {
                if (!leased.isEmpty()) {
                  call.known().noteUse(call, queue, settings);
                }
                return leased;
              });
        })
        .thenApply(leased -> keepWhatFits(call, leased))
        .thenApply(jobs ->
            SqsReplies.ok(
                    jobs.isEmpty()
                        ? SqsReplies.EMPTY
                        : JsonObject.listing(
                            "Messages",
                            jobs,
                            job -> Messages.toMessage(job, call.input(), call.nowMillis())))
                .ifUndelivered(call.cluster().releaseOf(jobs)));
  }

  private static List<Delivery> keepWhatFits(SqsCall call, List<Delivery> leased) {
    int fit = JobForms.countThatFit(leased, Delivery::job, call.request().replyRoomBytes());
    if (fit < leased.size()) {
      call.cluster().release(leased.subList(fit, leased.size()));
    }
    return leased.subList(0, fit);
  }

  private static CompletableFuture<List<Delivery>> poll(SqsCall call, Cluster.Poll poll) {
    long startNanos = System.nanoTime();
    return call.cluster()
        .poll(poll, call.request())
        .thenApply(Cluster.Leased::jobs)
        .thenCompose(jobs -> keepUnspent(call, poll, startNanos, jobs, redrivePolicyOf(jobs)));
  }

  /** Empty for none. The dispatcher names it, since this node's map may be old. */
  private static String redrivePolicyOf(List<Delivery> jobs) {
    return jobs.stream().map(Delivery::redrivePolicy).filter(Objects::nonNull).findAny().orElse("");
  }

  /** Moves the others, and polls again if that leaves none. */
  private static CompletableFuture<List<Delivery>> keepUnspent(
      SqsCall call, Cluster.Poll poll, long startNanos, List<Delivery> jobs, String policy) {
    if (policy.isEmpty()) {
      return completedFuture(jobs);
    }
    QueueSettings.Redrive redrive = QueueSettings.Redrive.parse(policy);
    List<Delivery> kept = new ArrayList<>();
    List<Delivery> spent = new ArrayList<>();
    jobs.forEach(job -> (job.lease().attempt() > redrive.receivesMax() ? spent : kept).add(job));
    CompletableFuture<?> moved =
        spent.isEmpty()
            ? completedFuture(spent)
            : moveWhatFits(call.cluster(), spent, redrive.target(), policy);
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
                  poll.queue(), poll.types(), poll.max(), leftMillis, poll.leaseMillis(), true));
    });
  }

  /** The others go back, and then this takes a moment, so that the poll does not fetch more. */
  private static CompletableFuture<?> moveWhatFits(
      Cluster cluster, List<Delivery> jobs, String target, @Nullable String policy) {
    List<Delivery> moving = new ArrayList<>();
    List<Outcome> later = new ArrayList<>();
    for (Delivery job : jobs) {
      if (cluster.moveBytes().tryAcquire(bytesOf(job))) {
        moving.add(job);
      } else {
        later.add(new Outcome(job.lease(), Action.RELEASE, "", NO_ROOM_MILLIS));
      }
    }
    int bytes = moving.stream().mapToInt(Receiving::bytesOf).sum();
    CompletableFuture<?> moved =
        (moving.isEmpty() ? completedFuture(moving) : move(cluster, moving, target, policy))
            .whenComplete((_, _) -> cluster.moveBytes().release(bytes));
    return later.isEmpty()
        ? moved
        : CompletableFuture.allOf(
            moved,
            cluster.report(later),
            new CompletableFuture<>()
                .completeOnTimeout(later, NO_ROOM_MILLIS, TimeUnit.MILLISECONDS));
  }

  /** A message, its compressed copy, and their headers. */
  private static int bytesOf(Delivery job) {
    return job.job().weightBytes() + job.job().payload().length + 2 * Limits.HEADER_BYTES_MAX;
  }

  private static CompletableFuture<?> move(
      Cluster cluster, List<Delivery> jobs, String target, @Nullable String policy) {
    return cluster
        .admin()
        .cachedTopology()
        .thenCompose(topology -> moveInOneStep(cluster, topology.map(), jobs, target, policy))
        .thenCompose(cluster::report);
  }

  /** Gives the outcomes for the leases. One whose job was not moved must not end it. */
  private static CompletableFuture<List<Outcome>> moveInOneStep(
      Cluster cluster,
      ClusterMap map,
      List<Delivery> jobs,
      String target,
      @Nullable String policy) {
    List<CompletableFuture<Outcome>> outcomes =
        Batches.map(
            jobs,
            job ->
                cluster
                    .client()
                    .leases()
                    .move(job.lease(), target, Messages.headersIn(target, job, map), policy)
                    .thenApply(
                        moved -> Outcome.of(job.lease(), moved ? Action.COMPLETE : Action.RELEASE))
                    .exceptionally(
                        thrown -> notMoved(job.lease(), target, Failures.explain(thrown))));
    return CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> Batches.map(outcomes, CompletableFuture::join));
  }

  private static Outcome notMoved(LeaseToken lease, String target, HttpError why) {
    return new Outcome(
        lease, Action.FAIL, "not moved to " + target + ": " + why.message(), MOVE_AGAIN_MILLIS);
  }
}
