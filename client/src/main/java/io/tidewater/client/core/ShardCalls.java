package io.tidewater.client.core;

import io.tidewater.protocol.CancelCall;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Look-ups, cancellations and steps of sweeps, each a request of its own to a shard's leader. */
final class ShardCalls extends Batcher<ShardCalls.Pending> {
  private static final long SEARCH_ROUND_MILLIS = 50;

  interface Question {
    ShardRequest ask(long requestId, int shard);
  }

  final class Pending extends PendingRequest {
    private final long hash;
    private final Question question;
    private final boolean repeatable;
    private final CompletableFuture<ShardReply> result = new CompletableFuture<>();

    private Pending(long hash, Question question, boolean repeatable) {
      this.hash = hash;
      this.question = question;
      this.repeatable = repeatable;
    }

    @Override
    void failed(Failure failure) {
      cluster.scheduler.fail(result, failure);
    }
  }

  private final long timeoutMillis;
  private final TreeSet<Long> openCancels = new TreeSet<>();
  private long lastCancel;

  /** Drawn at the first cancel. */
  private long cancelSender;

  ShardCalls(Cluster cluster, long timeoutMillis, Call.Kind kind) {
    super(cluster, new InFlight<>(cluster, timeoutMillis), kind, SEARCH_ROUND_MILLIS);
    this.timeoutMillis = timeoutMillis;
  }

  /** Asks the shard that owns the hash, as often as it takes. */
  CompletableFuture<ShardReply.Page> ask(long hash, Question question) {
    return ask(ShardReply.Page.class, hash, Caller.PATIENT, question);
  }

  <R extends ShardReply> CompletableFuture<R> ask(
      Class<R> replyType, long hash, Caller caller, Question question) {
    return start(new Pending(hash, question, true), caller).thenApply(replyType::cast);
  }

  CompletableFuture<Boolean> move(
      LeaseToken lease, String queue, Map<String, String> headers, @Nullable String redrivePolicy) {
    return ask(
            lease.key().hash(),
            (request, shard) ->
                new ShardRequest.Move(request, shard, lease, queue, headers, redrivePolicy))
        .thenApply(page -> page.count() > 0);
  }

  /** With no queue, it looks in all that the caller may see. */
  CompletableFuture<Optional<JobView>> lookUp(
      @Nullable String queue, String id, boolean withEnded) {
    return lookUp(queue, id, withEnded, null);
  }

  CompletableFuture<Optional<JobView>> lookUp(
      @Nullable String queue, String id, boolean withEnded, @Nullable JobKey only) {
    String problem = Limits.checkId(id);
    if (problem == null && queue != null) {
      problem = Limits.checkName("queue", queue);
    }
    List<String> queues = queue == null ? List.of() : List.of(queue);
    return problem != null
        ? CompletableFuture.failedFuture(new Failure(Failure.INVALID, problem, false))
        : ask(
                JobKey.hashOf(id),
                (request, shard) ->
                    new ShardRequest.Lookup(
                        request, shard, queues, id, withEnded, withEnded ? true : null, only))
            .thenApply(ShardCalls::firstJob);
  }

  /**
   * A blind repeat could deny that the first try worked, so each try follows a look-up that finds
   * the same job. It names that job, as it may arrive after a later one has taken the ID.
   *
   * @param only the job that is meant, or null for whichever has the ID
   */
  CompletableFuture<Optional<JobView>> cancel(
      @Nullable String queue, String id, @Nullable JobKey only, Caller caller) {
    CompletableFuture<Optional<JobView>> late = new CompletableFuture<>();
    var steps = lookUpAndCancel(queue, id, only, () -> caller.waits() && !late.isDone());
    Scheduler.Alarm timeout =
        cluster.scheduler.alarm(() ->
            cluster.scheduler.fail(
                late, new Failure(Failure.UNAVAILABLE, inFlight.lateness(), true)));
    timeout.ringWithin(timeoutMillis);
    return steps.applyToEither(late, gone -> gone).whenComplete((gone, thrown) -> timeout.cancel());
  }

  private CompletableFuture<Optional<JobView>> lookUpAndCancel(
      @Nullable String queue, String id, @Nullable JobKey only, Caller caller) {
    return lookUp(queue, id, false, only)
        .thenCompose(found ->
            found
                .map(job -> cancelOrLookAgain(job, id, only, caller))
                .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
  }

  private CompletableFuture<Optional<JobView>> cancelOrLookAgain(
      JobView job, String id, @Nullable JobKey only, Caller caller) {
    long serial = ++lastCancel;
    openCancels.add(serial);
    cancelSender = cancelSender != 0 ? cancelSender : cluster.random.nextLong();
    var call =
        new CancelCall(
            cancelSender, openCancels.first(), serial, job.state(), job.attempts(), job.atMillis());
    return remove(job, id, call, caller)
        .whenComplete((gone, thrown) -> openCancels.remove(serial))
        .thenCompose(gone ->
            gone.isPresent()
                ? CompletableFuture.completedFuture(gone)
                : lookUpAndCancel(job.job().queue(), id, only, caller));
  }

  private CompletableFuture<Optional<JobView>> remove(
      JobView job, String id, CancelCall call, Caller caller) {
    Question question =
        (request, shard) ->
            new ShardRequest.Cancel(request, shard, job.job().queue(), id, job.key(), call);
    return start(new Pending(job.key().hash(), question, false), caller)
        .thenApply(reply -> (ShardReply.Page) reply)
        .thenApply(page -> isConfirmation(page) ? Optional.of(job) : firstJob(page))
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          return failure == null || !failure.mayBeDone()
              ? CompletableFuture.failedFuture(thrown)
              : settleDoubt(job, id, call, caller)
                  .exceptionally(unanswered -> Optional.empty())
                  .thenCompose(gone ->
                      gone.isPresent()
                          ? CompletableFuture.completedFuture(gone)
                          : CompletableFuture.failedFuture(failure));
        });
  }

  /** Empty if the job has gone, and its shard does not know whether this call removed it. */
  private CompletableFuture<Optional<JobView>> settleDoubt(
      JobView job, String id, CancelCall call, Caller caller) {
    List<String> queues = List.of(job.job().queue());
    return ask(
            JobKey.hashOf(id),
            (request, shard) ->
                new ShardRequest.Lookup(request, shard, queues, id, false, null, null, call))
        .thenCompose(page ->
            firstJob(page).filter(found -> found.key().equals(job.key())).isPresent()
                ? remove(job, id, call, caller)
                : CompletableFuture.completedFuture(
                    isConfirmation(page) ? Optional.of(job) : Optional.empty()));
  }

  private static boolean isConfirmation(ShardReply.Page page) {
    return page.count() > 0 && page.jobs().isEmpty();
  }

  @Override
  long hashOf(Pending pending) {
    return pending.hash;
  }

  /** An allowance for the answer, which keeps the window to about a hundred requests. */
  @Override
  int bytesOf(Pending pending) {
    return BATCH_BYTES / 16;
  }

  @Override
  boolean mayShare(Pending first, Pending next) {
    return false;
  }

  @Override
  Request pack(long requestId, int shard, List<Pending> items) {
    return items.get(0).question.ask(requestId, shard);
  }

  @Override
  void unpack(Reply reply, List<Pending> items) {
    if (reply instanceof ShardReply answer && inFlight.finish(items.get(0))) {
      cluster.scheduler.complete(items.get(0).result, answer);
    }
  }

  @Override
  void beforeResend(Pending pending) {
    if (!pending.repeatable && pending.mayHaveLanded()) {
      inFlight.fail(pending, Failure.UNAVAILABLE, "the shard's leader was lost before it answered");
    }
  }

  private CompletableFuture<ShardReply> start(Pending pending, Caller caller) {
    pending.sendFor(caller);
    inFlight.add(pending);
    carry(pending);
    return pending.result;
  }

  private static Optional<JobView> firstJob(ShardReply.Page page) {
    return page.jobs().stream().findFirst();
  }
}
