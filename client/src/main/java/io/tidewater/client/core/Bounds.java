package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the cluster for a time that is later than that of every job so far. */
final class Bounds {
  static final long BRIEF_MILLIS = 1_000;
  static final long FAILOVER_MILLIS = 5_000;

  /** The hashes of some whole shards. */
  record Span(long firstHash, long lastHash) {}

  /** A silent shard's clock may be ahead, so the bound does not hold for it. */
  record Bound(long millis, List<Span> silent) {}

  private record Answer(long firstHash, long lastHash, long millis) {}

  private final ClientCore core;
  private final Cluster cluster;
  private final ShardCalls shards;

  Bounds(ClientCore core, Cluster cluster, ShardCalls shards) {
    this.core = core;
    this.cluster = cluster;
    this.shards = shards;
  }

  /** Each leader gives jobs their times by its own clock, so each is asked, and told the result. */
  CompletableFuture<Long> of(String queue) {
    return askAll(queue, null, answer -> {})
        .thenCompose(bound -> askAll(queue, bound, answer -> {}).thenApply(told -> bound));
  }

  /** Likewise, among those that answer within that time or the client's timeout, if any does. */
  CompletableFuture<Bound> take(String queue, long patienceMillis) {
    Map<Long, Answer> answers = new TreeMap<>();
    CompletableFuture<Long> enough = new CompletableFuture<>();
    Scheduler.Alarm patience =
        cluster.scheduler.alarm(() -> {
          if (!answers.isEmpty()) {
            cluster.scheduler.complete(enough, 0L);
          }
        });
    patience.ringWithin(patienceMillis);
    return askAll(queue, null, answer -> answers.put(answer.firstHash, answer))
        .exceptionallyCompose(thrown ->
            Failure.isUnavailable(thrown) && !answers.isEmpty()
                ? CompletableFuture.completedFuture(0L)
                : CompletableFuture.failedFuture(thrown))
        .applyToEither(enough, latest -> List.copyOf(answers.values()))
        .whenComplete((heard, thrown) -> patience.cancel())
        .thenCompose(heard -> tell(queue, heard));
  }

  private CompletableFuture<Bound> tell(String queue, List<Answer> answers) {
    long millis = answers.stream().mapToLong(Answer::millis).max().orElseThrow();
    List<Span> silent = new ArrayList<>();
    List<CompletableFuture<Long>> told = new ArrayList<>();
    long through = -1;
    for (Answer answer : answers) {
      if (answer.firstHash - 1 > through) {
        silent.add(new Span(through + 1, answer.firstHash - 1));
      }
      through = Math.max(through, answer.lastHash);
      told.add(ofHashes(queue, millis, answer.firstHash, answer.lastHash, each -> {}));
    }
    if (through < Long.MAX_VALUE) {
      silent.add(new Span(through + 1, Long.MAX_VALUE));
    }
    return CompletableFuture.allOf(told.toArray(CompletableFuture[]::new))
        .thenApply(all -> new Bound(millis, silent));
  }

  /** Whether the shard that has this hash can commit now. */
  CompletableFuture<Boolean> answersPromptly(String queue, long hash) {
    CompletableFuture<Boolean> late = new CompletableFuture<>();
    Scheduler.Alarm patience =
        cluster.scheduler.alarm(() -> cluster.scheduler.complete(late, false));
    patience.ringWithin(BRIEF_MILLIS);
    return ofHashes(queue, null, hash, hash, answer -> {})
        .handle((bound, thrown) -> thrown == null || !Failure.isUnavailable(thrown))
        .applyToEither(late, answers -> answers)
        .whenComplete((answers, thrown) -> patience.cancel());
  }

  private CompletableFuture<Long> askAll(
      String queue, @Nullable Long taken, Consumer<Answer> heard) {
    return core.topology()
        .thenCompose(topology -> {
          CompletableFuture<Long> latest = CompletableFuture.completedFuture(0L);
          long from = 0;
          for (ClusterMap.Shard shard : topology.shards()) {
            if (shard.firstHash() > from) {
              latest =
                  latest.thenCombine(
                      ofHashes(queue, taken, from, shard.firstHash() - 1, heard), Math::max);
              from = shard.firstHash();
            }
          }
          return latest.thenCombine(ofHashes(queue, taken, from, Long.MAX_VALUE, heard), Math::max);
        });
  }

  /** They are one shard's, unless that has been split meanwhile. */
  private CompletableFuture<Long> ofHashes(
      String queue, @Nullable Long taken, long first, long last, Consumer<Answer> heard) {
    AtomicLong askedThrough = new AtomicLong();
    ShardCalls.Question question =
        (request, shard) -> {
          askedThrough.set(Objects.requireNonNull(cluster.topology().shardOf(first)).lastHash());
          return new ShardRequest.GetBound(request, shard, queue, askedThrough.get(), taken);
        };
    return shards
        .ask(ShardReply.Bound.class, first, Caller.PATIENT, question)
        .thenApply(bound -> {
          heard.accept(new Answer(first, askedThrough.get(), bound.millis()));
          return bound;
        })
        .thenCompose(bound ->
            askedThrough.get() >= last
                ? CompletableFuture.completedFuture(bound.millis())
                : ofHashes(queue, taken, askedThrough.get() + 1, last, heard)
                    .thenApply(rest -> Math.max(rest, bound.millis())));
  }
}
