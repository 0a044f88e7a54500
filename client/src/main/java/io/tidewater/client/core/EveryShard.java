package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Asks all shards side by side. Each says where its range ends, so that one which the map lacks is
 * asked too.
 */
record EveryShard<R extends ShardReply>(
    ShardCalls shards, Class<R> replyType, ToLongFunction<R> lastHashOf, Question question) {
  interface Question {
    ShardRequest ask(long requestId, int shard, long firstHash);
  }

  record Answer<R>(Hashes hashes, R reply) {}

  /** They cover all hashes, also if the map is from before the cluster had its shards. */
  static List<Hashes> rangesOf(Topology topology) {
    List<Hashes> ranges = new ArrayList<>();
    long first = 0;
    for (ClusterMap.Shard shard : topology.shards()) {
      if (shard.firstHash() > first) {
        ranges.add(new Hashes(first, shard.firstHash() - 1));
        first = shard.firstHash();
      }
    }
    ranges.add(new Hashes(first, Long.MAX_VALUE));
    return ranges;
  }

  /** The answers are in the order of the ranges. */
  CompletableFuture<List<Answer<R>>> ask(List<Hashes> ranges) {
    List<CompletableFuture<List<Answer<R>>>> all = ranges.stream().map(this::ask).toList();
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> all.stream().flatMap(some -> some.join().stream()).toList());
  }

  private CompletableFuture<List<Answer<R>>> ask(Hashes range) {
    return shards
        .ask(
            replyType,
            range.first(),
            Caller.PATIENT,
            (request, shard) -> question.ask(request, shard, range.first()))
        .thenCompose(reply -> {
          long last = Math.min(range.last(), lastHashOf.applyAsLong(reply));
          var answer = new Answer<>(new Hashes(range.first(), last), reply);
          return last == range.last()
              ? CompletableFuture.completedFuture(List.of(answer))
              : ask(new Hashes(last + 1, range.last()))
                  .thenApply(rest -> Stream.concat(Stream.of(answer), rest.stream()).toList());
        });
  }
}
