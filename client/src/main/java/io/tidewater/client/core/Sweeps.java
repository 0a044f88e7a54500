package io.tidewater.client.core;

import io.tidewater.client.core.SweepCursor.Mark;
import io.tidewater.client.core.SweepCursor.Position;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a {@link Sweep} one bounded step further, across as many shards as that needs. */
final class Sweeps {
  private static final int REQUESTS_PER_STEP_MAX = 256;
  private static final long BYTES_PER_STEP_MAX = 4 << 20;

  private final ArrayDeque<CallName> freeNames = new ArrayDeque<>();
  private final Cluster cluster;
  private final ShardCalls shards;
  private final Bounds bounds;

  Sweeps(Cluster cluster, ShardCalls shards, Bounds bounds) {
    this.bounds = bounds;
    this.cluster = cluster;
    this.shards = shards;
  }

  /** With a {@code run}, it puts off a shard that is silent and goes on with the others. */
  CompletableFuture<JobPage> step(
      Sweep sweep, int limit, @Nullable String cursor, @Nullable SweepRun run) {
    SweepCursor left = SweepCursor.parse(cursor);
    if (left == null || limit < 1) {
      String problem =
          limit < 1
              ? "limit must be at least 1, got " + limit
              : "cursor is not from an earlier page";
      return CompletableFuture.failedFuture(new Failure(Failure.INVALID, problem, false));
    }
    if (!sweep.needsBound() || left.boundMillis() != null) {
      return new Step(sweep, left, limit, run).from(left);
    }
    long patienceMillis =
        left.first(Mark.LEFT_OUT) == null ? ClientCore.TIMEOUT_MILLIS_MAX : Bounds.BRIEF_MILLIS;
    return bounds
        .take(sweep.selection().queue(), patienceMillis)
        .thenApply(left::under)
        .thenCompose(bounded -> new Step(sweep, bounded, limit, run).from(bounded));
  }

  private CallName freeName() {
    return freeNames.isEmpty() ? new CallName(cluster.random.nextLong()) : freeNames.pop();
  }

  private static long bytesOf(JobView view) {
    byte[] result = view.end() == null ? null : view.end().result();
    return (long) view.job().weightBytes()
        + view.job().plainBytes()
        + view.lastError().length()
        + (view.facts() == null ? 0 : view.facts().bytes())
        + (result == null ? 0 : result.length);
  }

  private final class Step {
    private final Sweep sweep;
    private final int limit;
    private final @Nullable SweepRun run;
    private final List<JobKey> keys;
    private final List<JobView> jobs = new ArrayList<>();
    private int count;
    private int skipped;
    private long bytes;
    private int requests;

    /** Of the shard last asked, which answers only if it agrees. */
    private long lastHash;

    private int jobsPerRequestMax = Integer.MAX_VALUE;

    Step(Sweep sweep, SweepCursor start, int limit, @Nullable SweepRun run) {
      Long boundMillis = start.boundMillis();
      this.run = run;
      this.sweep = boundMillis == null ? sweep : sweep.boundedAt(boundMillis);
      this.limit = limit;
      keys =
          sweep.selection().keys().stream().sorted(Comparator.comparingLong(JobKey::hash)).toList();
    }

    CompletableFuture<JobPage> from(SweepCursor left) {
      Position inTurn = left.first(null);
      Position position = inTurn != null ? inTurn : left.first(Mark.PUT_OFF);
      if (position == null) {
        return left.first(Mark.LEFT_OUT) == null ? page(null) : endShort(left);
      }
      long passedThrough = lastHashWithoutKeys(position, left.lastHashOf(position));
      if (passedThrough >= position.hash()) {
        return from(left.marked(position.hash(), passedThrough, Mark.DONE));
      }
      CallName given = sweep.caller().name();
      int requestsMax = given != null && given.isOneRequest() ? 1 : REQUESTS_PER_STEP_MAX;
      if (count >= limit || bytes >= BYTES_PER_STEP_MAX || requests++ >= requestsMax) {
        return page(left.print());
      }
      // An earlier try at this step may have work there to be counted.
      boolean mayPutOff = inTurn != null && (given == null || !given.isRepeatedStep());
      if (run == null || !mayPutOff || !run.isToCheck(position.hash())) {
        return ask(left, position);
      }
      return bounds
          .answersPromptly(sweep.selection().queue(), position.hash())
          .thenCompose(answers -> answers ? ask(left, position) : from(putOff(left, position)));
    }

    /** With keys, shards that have none of them are passed over. */
    private long lastHashWithoutKeys(Position position, long lastOfPosition) {
      return keys.isEmpty()
          ? -1
          : keys.stream()
              .filter(key -> key.hash() >= position.hash())
              .mapToLong(key -> Math.min(key.hash() - 1, lastOfPosition))
              .findFirst()
              .orElse(lastOfPosition);
    }

    private SweepCursor putOff(SweepCursor left, Position position) {
      ClusterMap.Shard shard = cluster.topology().shardOf(position.hash());
      long last =
          Math.min(left.lastHashOf(position), shard == null ? Long.MAX_VALUE : shard.lastHash());
      return left.marked(position.hash(), last, Mark.PUT_OFF);
    }

    /** Only shards that the bound does not cover are left. What was done is first handed over. */
    private CompletableFuture<JobPage> endShort(SweepCursor left) {
      String reason = "a shard gave no answer, so its jobs were left as they are; run this again";
      return requests > 0
          ? page(left.print())
          : CompletableFuture.failedFuture(new Failure(Failure.UNAVAILABLE, reason, false));
    }

    private CompletableFuture<JobPage> ask(SweepCursor left, Position position) {
      CallName given = sweep.caller().name();
      CallName name = given != null ? given : freeName();
      name.startRequest();
      return shards
          .ask(
              ShardReply.Page.class,
              position.hash(),
              sweep.changesJobs() ? sweep.caller() : Caller.PATIENT,
              (requestId, shard) -> request(requestId, shard, position, name))
          .whenComplete((page, failure) -> {
            if (given == null) {
              freeNames.push(name);
            }
          })
          .<Supplier<CompletableFuture<JobPage>>>handle((page, thrown) ->
              () -> thrown == null ? after(left, position, page) : goPast(left, position, thrown))
          .thenCompose(Supplier::get);
    }

    private CompletableFuture<JobPage> goPast(
        SweepCursor left, Position position, Throwable thrown) {
      SweepCursor rest = putOff(left, position);
      CallName given = sweep.caller().name();
      if (run == null
          || !Failure.isUnavailable(thrown)
          || !sweep.caller().waits()
          || (given != null && given.isOneRequest())
          || rest.first(null) == null) {
        return CompletableFuture.failedFuture(thrown);
      }
      run.noteUnanswered(Objects.requireNonNull(Failure.of(thrown)));
      return from(rest);
    }

    private ShardRequest request(long requestId, int shard, Position position, CallName name) {
      Selection all = sweep.selection();
      lastHash = Objects.requireNonNull(cluster.topology().shardOf(position.hash())).lastHash();
      List<JobKey> own =
          keys.stream()
              .filter(key -> key.hash() >= position.hash() && key.hash() <= lastHash)
              .toList();
      // No keys would mean every job, which a cursor from another sweep must not bring about.
      // A purged part must know whether its final job is among the keys, whichever shard has that.
      Selection part =
          new Selection(
              all.queue(),
              all.type(),
              all.fromMillis(),
              all.toMillis(),
              own.isEmpty() || sweep.operation() == Operation.PURGE ? keys : own,
              all.salvagedFromMillis(),
              all.tenant(),
              all.batch());
      return new ShardRequest.Sweep(
          requestId,
          shard,
          sweep.operation(),
          part,
          sweep.dryRun(),
          Math.min(limit - count, jobsPerRequestMax),
          position.cursor(),
          lastHash,
          sweep.changesJobs() ? name.nextTry() : null);
    }

    private CompletableFuture<JobPage> after(
        SweepCursor left, Position position, ShardReply.Page page) {
      long pageBytes = page.jobs().stream().mapToLong(Sweeps::bytesOf).sum();
      if (sweep.operation().lists() && pageBytes > 4 * BYTES_PER_STEP_MAX) {
        // A shard bounds a page by its stored size, and compressed jobs may expand far past that.
        jobsPerRequestMax = (int) Math.max(1, page.jobs().size() * BYTES_PER_STEP_MAX / pageBytes);
        return from(left);
      }
      count += page.count();
      skipped += Objects.requireNonNullElse(page.skipped(), 0);
      jobs.addAll(page.jobs());
      bytes += pageBytes;
      return from(
          page.cursor().length > 0
              ? left.advanced(position, lastHash, page.cursor())
              : left.marked(position.hash(), lastHash, Mark.DONE));
    }

    private CompletableFuture<JobPage> page(@Nullable String cursor) {
      return CompletableFuture.completedFuture(new JobPage(count, jobs, cursor, skipped));
    }
  }
}
