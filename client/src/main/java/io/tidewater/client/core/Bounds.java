package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Asks the cluster for a time that is later than that of every job so far. */
final class Bounds {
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
    return askAll(queue, null)
        .thenCompose(bound ->
            cluster.topology().map().hasFormat(6)
                ? askAll(queue, bound).thenApply(told -> bound)
                : CompletableFuture.completedFuture(bound));
  }

  private CompletableFuture<Long> askAll(String queue, @Nullable Long taken) {
    return core.topology()
        .thenCompose(topology -> {
          if (!topology.map().hasFormat(5)) {
            return afterEveryNodesTime();
          }
          CompletableFuture<Long> latest = CompletableFuture.completedFuture(0L);
          long from = 0;
          for (ClusterMap.Shard shard : topology.shards()) {
            if (shard.firstHash() > from) {
              latest =
                  latest.thenCombine(
                      ofHashes(queue, taken, from, shard.firstHash() - 1), Math::max);
              from = shard.firstHash();
            }
          }
          return latest.thenCombine(ofHashes(queue, taken, from, Long.MAX_VALUE), Math::max);
        });
  }

  /** They are one shard's, unless that has been split meanwhile. */
  private CompletableFuture<Long> ofHashes(
      String queue, @Nullable Long taken, long first, long last) {
    AtomicLong askedThrough = new AtomicLong();
    ShardCalls.Question question =
        (request, shard) -> {
          askedThrough.set(Objects.requireNonNull(cluster.topology().shardOf(first)).lastHash());
          return new ShardRequest.GetBound(request, shard, queue, askedThrough.get(), taken);
        };
    return shards
        .ask(ShardReply.Bound.class, first, Caller.PATIENT, question)
        .thenCompose(bound ->
            askedThrough.get() >= last
                ? CompletableFuture.completedFuture(bound.millis())
                : ofHashes(queue, taken, askedThrough.get() + 1, last)
                    .thenApply(rest -> Math.max(rest, bound.millis())));
  }

  private CompletableFuture<Long> afterEveryNodesTime() {
    return core.control(request -> new ControlRequest.GetStats(request, true, false))
        .thenApply(reply -> ((ControlReply.Stats) reply).stats().timeMillis() + 1);
  }
}
