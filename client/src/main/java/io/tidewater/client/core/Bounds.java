package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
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
  private static final long BRIEF_MILLIS = 1_000;

  record Answer(long firstHash, long lastHash, long millis) {}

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
    return of(queue, answer -> {});
  }

  CompletableFuture<Long> of(String queue, Consumer<Answer> heard) {
    return askAll(queue, null, heard)
        .thenCompose(bound -> askAll(queue, bound, answer -> {}).thenApply(told -> bound));
  }

  /** The answers that come promptly, in the order of their hashes. */
  CompletableFuture<List<Answer>> askBriefly(String queue, @Nullable Long taken) {
    Map<Long, Answer> answers = new TreeMap<>();
    CompletableFuture<List<Answer>> result = new CompletableFuture<>();
    CompletableFuture<Long> all =
        askAll(queue, taken, answer -> answers.put(answer.firstHash, answer));
    cluster
        .scheduler
        .alarm(() -> cluster.scheduler.complete(result, List.copyOf(answers.values())))
        .ringWithin(BRIEF_MILLIS);
    // A client that closes rings no alarm.
    return result.applyToEither(
        all.handle((bound, thrown) -> List.copyOf(answers.values())), heard -> heard);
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
