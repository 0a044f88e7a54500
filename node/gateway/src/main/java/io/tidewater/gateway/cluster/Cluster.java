package io.tidewater.gateway.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.client.Leases;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.core.Caller;
import io.tidewater.client.core.Demand;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Request;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.access.Token;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one token sees it. Nodes check rights, as they do for any client.
 *
 * @param token null if none is needed
 * @param caller of the request, whose changes are sent only while it waits
 * @param clock gives cluster time
 * @param moveBytes the memory for messages on their way to dead-letter queues
 */
public record Cluster(
    Tidewater client,
    Enqueuer enqueuer,
    @Nullable Token token,
    Caller caller,
    LongSupplier clock,
    TypeLists typeLists,
    Semaphore moveBytes) {
  /** Long enough for any failover; short enough that callers hear "unknown" before they give up. */
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  /** An election takes about a second, so statistics wait this long for a missing shard. */
  private static final Duration STATS_WAIT = Duration.ofMillis(2_500);

  private static final long STATS_PAUSE_MILLIS = 250;

  /** {@code leaseMillis} is 0 for the policy's, and {@code queues} is as in {@link WorkerTag}. */
  public record Poll(
      String queue,
      List<String> types,
      int max,
      long waitMillis,
      long leaseMillis,
      boolean visibilityTimeouts,
      String worker,
      @Nullable Integer queues) {
    /** For a worker that gives no name. */
    public Poll(
        String queue,
        List<String> types,
        int max,
        long waitMillis,
        long leaseMillis,
        boolean visibilityTimeouts) {
      this(queue, types, max, waitMillis, leaseMillis, visibilityTimeouts, "", null);
    }
  }

  public AsyncAdmin admin() {
    return client.admin().async().onBehalfOf(caller);
  }

  /**
   * For a read, or a change that names its jobs, which does no harm if it is late. Only a hang-up
   * stops it.
   */
  public AsyncAdmin adminUntilHangUp(Request request) {
    return client.admin().async().onBehalfOf(new UntilHangUp(request));
  }

  public Leases leases() {
    return client.leases().onBehalfOf(caller);
  }

  public CompletableFuture<List<Receipt>> passOn(List<NewJob> jobs, List<Origin> origins) {
    return enqueuer.passOn(jobs, origins, caller);
  }

  /** For jobs that others wait behind, and so must not wait for a shard that has no leader. */
  public CompletableFuture<List<Receipt>> passOnSlice(List<NewJob> jobs, List<Origin> origins) {
    return enqueuer.passOn(
        jobs,
        origins,
        new Caller() {
          @Override
          public boolean waits() {
            return caller.waits();
          }

          @Override
          public boolean waitsForLeaders() {
            return false;
          }
        });
  }

  /** A poll's jobs, whose leases were granted no sooner than so long after it began. */
  public record Leased(List<Delivery> jobs, long waitedMillis) {}

  /** If the caller hangs up, the poll ends with no jobs, and any on their way are given back. */
  public CompletableFuture<Leased> poll(Poll poll, Request request) {
    List<String> types = typeLists.keep(poll.types);
    var tag =
        WorkerTag.ofPoller(poll.queue, poll.worker, request.callerHost(), poll.max)
            .withQueues(poll.queues);
    var demand =
        new Demand(poll.queue, types, poll.max, poll.leaseMillis, poll.visibilityTimeouts, tag);
    Leases.Request asked = client.leases().lease(demand, poll.waitMillis);
    CompletableFuture<List<Delivery>> jobs = asked.jobs();
    // The request may outlive this poll, and must not keep its jobs.
    AtomicReference<Leases.@Nullable Request> waiting = new AtomicReference<>(asked);
    var _ =
        jobs.whenComplete((_, _) -> {
          waiting.set(null);
          typeLists.release(types);
        });
    CompletableFuture<List<Delivery>> answer =
        jobs.exceptionallyCompose(failure ->
            jobs.isCancelled()
                ? completedFuture(List.of())
                : CompletableFuture.failedFuture(failure));
    request.whenAbandoned(
        () -> Optional.ofNullable(waiting.get()).ifPresent(w -> w.jobs().cancel(false)));
    request.whenHurried(() -> Optional.ofNullable(waiting.get()).ifPresent(Leases.Request::end));
    return answer.thenApply(leased -> new Leased(leased, asked.waitedMillis()));
  }

  public CompletableFuture<List<Outcome.Status>> report(List<Outcome> outcomes) {
    return leases().report(outcomes);
  }

  /** Gives jobs back uncharged. If that fails, their leases expire. */
  public void release(List<Delivery> jobs) {
    releaseOf(jobs).run();
  }

  /** Does so when it is run, and holds no payload until then. */
  public Runnable releaseOf(List<Delivery> jobs) {
    List<Outcome> outcomes = List.copyOf(Batches.map(jobs, job -> Outcome.givingBack(job.lease())));
    return () -> {
      var _ = report(outcomes);
    };
  }

  /** Statistics that cover every shard: a sum that lacks one could pass for an empty queue. */
  public CompletableFuture<ClusterStats> wholeStats(boolean withTypes) {
    return wholeStats(() -> admin().stats(withTypes), System.nanoTime() + STATS_WAIT.toNanos());
  }

  /** Likewise, with the types of one queue. */
  public CompletableFuture<ClusterStats> wholeStatsOf(String queue) {
    return wholeStats(() -> admin().statsOf(queue), System.nanoTime() + STATS_WAIT.toNanos());
  }

  /** Likewise, with one row for each queue. */
  public CompletableFuture<ClusterStats> wholeStatsByQueue() {
    return wholeStatsOf(TypeList.BY_QUEUE);
  }

  private CompletableFuture<ClusterStats> wholeStats(
      Supplier<CompletableFuture<ClusterStats>> ask, long deadlineNanos) {
    return ask.get()
        .thenCompose(stats -> {
          if (stats.shardsMissing().isEmpty()) {
            return completedFuture(stats);
          }
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new HttpError(
                503,
                "incomplete",
                "no leader answers for shards "
                    + stats.shardsMissing()
                    + (stats.lacksMostNodes()
                        ? ", but this node may be cut off, so ask another"
                        : "")
                    + "; /v1/stats?partial=true leaves them out");
          }
          Executor later =
              CompletableFuture.delayedExecutor(
                  STATS_PAUSE_MILLIS, TimeUnit.MILLISECONDS, Runnable::run);
          return completedFuture(stats)
              .thenComposeAsync(_ -> wholeStats(ask, deadlineNanos), later);
        });
  }
}
