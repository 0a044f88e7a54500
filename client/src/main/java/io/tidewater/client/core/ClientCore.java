package io.tidewater.client.core;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.RowReceipt;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.access.FinishedOperation;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A whole client on one thread. Its driver makes calls and hands over what links deliver, then
 * calls {@link #flush}; and calls {@link #tick} by {@link #nextTickMillis}, or simply every few
 * milliseconds. Callbacks run and futures complete inside those two, and may call the core again. A
 * future fails with a {@link Failure}.
 */
public final class ClientCore {
  /** A shard knows a resend for a minute, so no call goes on for longer. */
  public static final long TIMEOUT_MILLIS_MAX = 60_000;

  public static final int CONNECTIONS_DEFAULT = 512;

  /** A driver may tick this much later than it is asked to, so that clients share wake-ups. */
  public static final long TIMER_GRID_MILLIS = 10;

  /** Hears the result of one enqueue, once. */
  public interface EnqueueListener {
    /** The result is {@code SAVED} or {@code DUPLICATE}. */
    void saved(String id, EnqueueResult result);

    void failed(String id, Failure failure);
  }

  private final Scheduler scheduler;
  private final Cluster cluster;
  private final RunningSuspects suspects = new RunningSuspects();
  private final Enqueues enqueues;
  private final Settlements workerRenewals;
  private final Settlements workerOutcomes;
  private final Settlements timedOutcomes;
  private final ShardCalls shardCalls;
  private final ShardCalls endWaits;
  private final ShardCalls followUps;
  private final ControlCalls controlCalls;
  private final MapWatch mapWatch;
  private final Polls polls;
  private final Bounds bounds;
  private final Sweeps sweeps;

  /** Those that give rise to outcomes come before those that send them. */
  private final List<Part> parts = new ArrayList<>();

  /** Most clients use two or three, and a look at each of the others would be a cache miss. */
  private Part[] partsInUse = {};

  /**
   * @param seeds the addresses of some nodes
   * @param timeoutMillis how long a call is tried; a worker's outcomes are tried for ever
   */
  public ClientCore(
      Clock clock, RandomGenerator random, Dialer dialer, List<String> seeds, long timeoutMillis) {
    if (seeds.isEmpty() || timeoutMillis < 1 || timeoutMillis > TIMEOUT_MILLIS_MAX) {
      throw new IllegalArgumentException(
          seeds.isEmpty()
              ? "servers must name at least one node"
              : "timeout must be from 1 to " + TIMEOUT_MILLIS_MAX + " ms, got " + timeoutMillis);
    }
    scheduler = new Scheduler(clock);
    cluster = new Cluster(scheduler, random, dialer, seeds, this::unclaimed);
    enqueues = new Enqueues(cluster, timeoutMillis);
    workerRenewals =
        new Settlements(cluster, Scheduler.NEVER, Call.Kind.URGENT, /* ordersExtensions= */ false);
    workerOutcomes =
        new Settlements(cluster, Scheduler.NEVER, Call.Kind.PROMPT, /* ordersExtensions= */ false);
    timedOutcomes =
        new Settlements(cluster, timeoutMillis, Call.Kind.PROMPT, /* ordersExtensions= */ true);
    shardCalls = new ShardCalls(cluster, timeoutMillis, Call.Kind.PROMPT);
    endWaits = new ShardCalls(cluster, EndWait.PATIENCE_MILLIS, Call.Kind.PATIENT);
    // These wait for room as enqueues do, so they keep off the connections of other outcomes.
    followUps = new ShardCalls(cluster, timeoutMillis, Call.Kind.BULK);
    controlCalls = new ControlCalls(cluster, timeoutMillis);
    mapWatch = new MapWatch(cluster, timeoutMillis);
    polls = new Polls(cluster, timedOutcomes);
    bounds = new Bounds(this, cluster, shardCalls);
    sweeps = new Sweeps(cluster, shardCalls, bounds);
    parts.addAll(
        List.of(
            polls,
            enqueues,
            workerRenewals,
            workerOutcomes,
            timedOutcomes,
            shardCalls,
            endWaits,
            followUps,
            controlCalls,
            mapWatch));
  }

  /** What a job counts for in batches and buffers: no less than its size on the wire. */
  public static int bytesOf(NewJob job) {
    int chars = job.id().length() + job.queue().length() + job.type().length();
    for (Map.Entry<String, String> header : job.headers().entrySet()) {
      chars += 4 + header.getKey().length() + header.getValue().length();
    }
    return 128 + 3 * chars + job.payload().length;
  }

  /** Replaces {@link #CONNECTIONS_DEFAULT} as the number at which idle connections make way. */
  public void limitConnections(int count) {
    cluster.channels.limit(count);
    limitLeaders(count);
  }

  /** Among more leaders than this, requests go by way of a few nodes that pass them on. */
  public void limitLeaders(int count) {
    cluster.proxies.useBeyond(count);
  }

  /** Saves a job. An empty ID is replaced by a generated one. */
  public void enqueue(NewJob job, EnqueueListener listener) {
    enqueues.enqueue(job, listener);
  }

  /** Saves jobs in order. Each has a listener at its place, and an origin if it is passed on. */
  public void enqueueAll(
      List<NewJob> jobs,
      @Nullable List<Origin> origins,
      Caller caller,
      IntFunction<EnqueueListener> listeners) {
    enqueues.enqueueAll(jobs, origins, caller, listeners);
  }

  /** An ID such as {@link #enqueue} would generate for the job. */
  public String newIdFor(NewJob job) {
    return enqueues.newIdFor(job);
  }

  /** Completes once every enqueue and {@link #report} so far has its result. */
  public CompletableFuture<?> drained() {
    return CompletableFuture.allOf(enqueues.inFlight.drained(), timedOutcomes.inFlight.drained());
  }

  /** Starts a worker. The demand must pass its own check. */
  public Subscription subscribe(Demand demand, Subscription.Listener listener) {
    Subscription subscription =
        new Subscription(cluster, workerRenewals, workerOutcomes, suspects, demand, listener);
    parts.removeIf(part -> part instanceof Subscription old && old.hasEnded());
    parts.add(0, subscription);
    cluster.noteFirstUse();
    mapWatch.keepFresh();
    subscription.reconsider();
    return subscription;
  }

  public Poll poll(Demand demand, long waitMillis) {
    mapWatch.keepFresh();
    return polls.start(demand, waitMillis);
  }

  /** Completes once no job is on its way to a poll, and every report until then has its result. */
  public CompletableFuture<?> pollsSettled() {
    return polls.quiet().thenCompose(quiet -> timedOutcomes.inFlight.drained());
  }

  /** Reports the outcome of a polled job. The result is {@code OK} or {@code STALE}. */
  public CompletableFuture<Outcome.Status> report(Outcome outcome) {
    return report(outcome, Caller.PATIENT);
  }

  public CompletableFuture<Outcome.Status> report(Outcome outcome, Caller caller) {
    return timedOutcomes.report(outcome, caller);
  }

  /**
   * As in {@link io.tidewater.protocol.message.ShardRequest.Move}. False if this try moved none.
   */
  public CompletableFuture<Boolean> move(
      LeaseToken lease, String queue, Map<String, String> headers, @Nullable String redrivePolicy) {
    return shardCalls.move(lease, queue, headers, redrivePolicy);
  }

  /** Completes a polled job, and in the same step enqueues these. */
  @SuppressWarnings("FutureReturnValueIgnored") // Unless that report arrives, the lease runs out.
  public CompletableFuture<Completed> complete(Outcome completion, List<NewJob> jobs) {
    return followUp(completion, jobs)
        .thenCompose(made -> {
          // The job is finished, or this cannot finish it. It frees the slot.
          CompletableFuture<Outcome.Status> plain = report(completion);
          return made.ids().isEmpty()
              ? plain.thenApply(
                  status -> Completed.withNone(made.isInDoubt() ? Outcome.Status.UNKNOWN : status))
              : CompletableFuture.completedFuture(
                  new Completed(Outcome.Status.OK, made.ids(), made.batches()));
        });
  }

  /** As in {@link ShardRequest.FollowUp}. */
  public CompletableFuture<ShardReply.FollowedUp> followUp(Outcome completion, List<NewJob> jobs) {
    String problem = Limits.check(completion);
    problem = problem != null ? problem : Limits.checkFollowUps(jobs);
    return problem != null
        ? CompletableFuture.failedFuture(new Failure(Failure.INVALID, problem, false))
        : followUps.ask(
            ShardReply.FollowedUp.class,
            completion.lease().key().hash(),
            Caller.PATIENT,
            (request, shard) -> new ShardRequest.FollowUp(request, shard, completion, jobs));
  }

  /** The batch's final job, while that is unfinished or dead. */
  public CompletableFuture<Optional<JobView>> lookUp(BatchHandle batch) {
    return shardCalls
        .ask(batch.hash(), (request, shard) -> new ShardRequest.FindBatch(request, shard, batch))
        .thenApply(page -> page.jobs().stream().findFirst());
  }

  /** Sends a {@link ShardRequest.ReleaseReceipts} to the shard that owns the hash. */
  public CompletableFuture<ShardReply.ReceiptsReleased> releaseReceipts(
      long hash, List<RowReceipt> receipts) {
    return shardCalls.ask(
        ShardReply.ReceiptsReleased.class,
        hash,
        Caller.PATIENT,
        (request, shard) -> new ShardRequest.ReleaseReceipts(request, shard, receipts));
  }

  /** Gives an open batch its count. False if its final job is gone. */
  public CompletableFuture<Boolean> closeBatch(BatchHandle batch, int parts) {
    return shardCalls
        .ask(
            batch.hash(),
            (request, shard) -> new ShardRequest.CloseBatch(request, shard, batch, parts))
        .thenApply(page -> page.count() > 0);
  }

  /** With no queue, it fails as {@code ambiguous} if several have the ID. */
  public CompletableFuture<Optional<JobView>> lookUp(@Nullable String queue, String id) {
    return shardCalls.lookUp(queue, id, true);
  }

  /**
   * Likewise, but an unfinished job is shown only once it has finished or died, or after the wait.
   */
  public CompletableFuture<Optional<JobView>> lookUp(
      @Nullable String queue, String id, @Nullable JobKey only, long waitMillis, Caller caller) {
    if (waitMillis == 0 && only == null) {
      return lookUp(queue, id);
    }
    return topology()
        .thenCompose(known -> {
          String problem = Limits.checkRange("wait_ms", waitMillis, 0, Limits.DELAY_MILLIS_MAX);

          if (problem != null) {
            return CompletableFuture.failedFuture(new Failure(Failure.INVALID, problem, false));
          }
          var wait = new EndWait(scheduler, shardCalls, endWaits, id, waitMillis, caller);
          wait.start(queue, only);
          return wait.result;
        });
  }

  /** Gives the job that was removed, or nothing if no unfinished job has the ID. */
  public CompletableFuture<Optional<JobView>> cancel(@Nullable String queue, String id) {
    return cancel(queue, id, null, Caller.PATIENT);
  }

  public CompletableFuture<Optional<JobView>> cancel(
      @Nullable String queue, String id, @Nullable JobKey only, Caller caller) {
    return shardCalls.cancel(queue, id, only, caller);
  }

  /** A time that is later than that of every job so far, for a sweep of this queue or of all. */
  public CompletableFuture<Long> bound(String queue) {
    return bounds.of(queue);
  }

  /** The same, but from the shards that answer if any is silent for longer than a failover. */
  public CompletableFuture<SweepStart> sweepStart(String queue) {
    return bounds
        .take(queue, Bounds.FAILOVER_MILLIS)
        .thenApply(bound ->
            new SweepStart(
                bound.millis(),
                bound.silent().isEmpty() ? null : SweepCursor.START.under(bound).print()));
  }

  public CompletableFuture<List<TenantCount>> topTenants(TenantQuery query) {
    return topology().thenCompose(topology -> TopTenants.ask(shardCalls, topology, query));
  }

  /** Takes one step, of at most {@code limit} jobs. The first has no cursor. */
  public CompletableFuture<JobPage> sweep(Sweep sweep, int limit, @Nullable String cursor) {
    return sweeps.step(sweep, limit, cursor, null);
  }

  /** For a bulk change that is to get past silent shards. */
  public SweepRun sweepRun(Sweep sweep, @Nullable String cursor) {
    return new SweepRun(sweeps, sweep, cursor);
  }

  /** For a standby's shard. */
  public CompletableFuture<ShardReply.Pulled> pull(ShardRequest.Pull request) {
    return followUps.ask(ShardReply.Pulled.class, request.firstHash(), Caller.PATIENT, request::to);
  }

  public BackupCalls backups() {
    return new BackupCalls(cluster, shardCalls, this::topology);
  }

  /**
   * Starts a restore or a merge.
   *
   * @param sender a random number, by which shards know its resends
   * @param backup as in {@link ShardRequest.Restore}
   */
  public Import startImport(long sender, @Nullable String backup) {
    return new Import(shardCalls, this::topology, sender, backup);
  }

  /** A page of the workers of a queue, or of all if its name is empty. The first has no cursor. */
  public CompletableFuture<WorkerView.Page> workers(
      String queue, int limit, @Nullable String cursor) {
    return refreshTopology()
        .thenCompose(map -> {
          WorkerListing listing = new WorkerListing(cluster, queue, limit, cursor);
          parts.removeIf(part -> part instanceof WorkerListing old && old.isDone());
          parts.add(listing);
          cluster.noteFirstUse();
          return listing.result;
        });
  }

  /** Sends any node the request that the function makes from a request ID. */
  public CompletableFuture<ControlReply> control(LongFunction<ControlRequest> request) {
    return control(request, Caller.PATIENT);
  }

  public CompletableFuture<ControlReply> control(
      LongFunction<ControlRequest> request, Caller caller) {
    return controlCalls.ask(request, caller);
  }

  public CompletableFuture<?> report(FinishedOperation finished, Caller caller) {
    return controlCalls.report(finished, caller);
  }

  /** The cached map, once there is one. Like any call, it waits for a cluster that is down. */
  public CompletableFuture<Topology> topology() {
    return mapWatch.first(/* waitsForCluster= */ true);
  }

  /** Likewise, but it fails as soon as every seed has. */
  public CompletableFuture<Topology> connected() {
    return mapWatch.first(/* waitsForCluster= */ false);
  }

  /** The map as some node has it now. */
  public CompletableFuture<Topology> refreshTopology() {
    return controlCalls.refreshMap();
  }

  /** Unlike {@link #refreshTopology}, it is not content with a cut-off node's map. */
  public CompletableFuture<Topology> presentTopology() {
    return controlCalls.presentMap();
  }

  /** Makes the cached map follow changes within a second or so, as it does for a worker. */
  public void watchTopology() {
    mapWatch.keepFresh();
  }

  /** The cached map, or null unless there is one and it follows changes. */
  public @Nullable Topology watchedTopology() {
    return mapWatch.ifFresh();
  }

  /** Fails the open polls, enqueues, reports and calls to shards as if their time were up. */
  public void giveUp(String code, String reason) {
    List.of(polls, enqueues, timedOutcomes, shardCalls, followUps)
        .forEach(part -> part.abandon(code, reason));
  }

  /** Drops every connection and fails every call, now and later. Follow it with a flush. */
  public void close() {
    cluster.close();
  }

  public boolean isClosed() {
    return cluster.isClosed();
  }

  /** The monotonic time at which {@link #tick} next has work, or {@link Long#MAX_VALUE}. */
  public long nextTickMillis() {
    return cluster.isClosed() ? Scheduler.NEVER : scheduler.nextDueMillis();
  }

  /** Acts on the passing of time, and flushes. */
  public void tick() {
    if (!cluster.isClosed()) {
      scheduler.ringDueAlarms();
    }
    flush();
  }

  /** Runs callbacks, and sends together what the calls and events since the last flush need. */
  public void flush() {
    do {
      scheduler.runDeferred();
      if (cluster.isClosed()) {
        parts.forEach(part -> part.abandon(Failure.CLOSED, "the client is closed"));
        continue;
      }
      if (cluster.takeChange()) {
        reconsider();
      }
      takeUpNewParts();
      for (Part part : partsInUse) {
        part.flush();
      }
    } while (takeUpNewParts() || scheduler.hasDeferred());
  }

  private boolean takeUpNewParts() {
    boolean any = cluster.takeFirstUse();
    if (any) {
      partsInUse = parts.stream().filter(Part::hasBeenUsed).toArray(Part[]::new);
    }
    return any;
  }

  private void reconsider() {
    parts.forEach(Part::reconsider);
    Failure failure = cluster.seedFailure();
    if (failure != null && !failure.code().equals(Failure.UNAVAILABLE)) {
      parts.forEach(part -> part.abandon(failure.code(), failure.reason()));
    }
  }

  private void unclaimed(Reply reply) {
    if (reply instanceof WorkerReply.Deliveries deliveries) {
      polls.giveBack(deliveries.jobs());
    } else if (reply instanceof WorkerReply.Recheck recheck) {
      Peer changed = cluster.peer(recheck.node());
      if (changed != null && changed.isConnected()) {
        changed.probe();
      }
    }
  }
}
