package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ShardReply.TenantsRanked;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks every shard for its largest tenants, and adds the answers up. */
final class TopTenants {
  private record Key(String queue, String tenant) {}

  private final ShardCalls shards;
  private final TenantQuery query;
  private final List<TenantsRanked> answers = new ArrayList<>();

  private TopTenants(ShardCalls shards, TenantQuery query) {
    this.shards = shards;
    this.query = query;
  }

  static CompletableFuture<List<TenantCount>> ask(
      ShardCalls shards, Topology topology, TenantQuery query) {
    var top = new TopTenants(shards, query);
    List<CompletableFuture<?>> asked = new ArrayList<>();
    long from = 0;
    for (ClusterMap.Shard shard : topology.shards()) {
      if (shard.firstHash() > from) {
        asked.add(top.askHashes(from, shard.firstHash() - 1));
        from = shard.firstHash();
      }
    }
    asked.add(top.askHashes(from, Long.MAX_VALUE));
    return CompletableFuture.allOf(asked.toArray(CompletableFuture[]::new))
        .thenApply(all -> sum(query, top.answers));
  }

  /** They are one shard's, unless that has been split meanwhile. */
  private CompletableFuture<Boolean> askHashes(long first, long last) {
    return shards
        .ask(
            TenantsRanked.class,
            first,
            Caller.PATIENT,
            (request, shard) -> new ShardRequest.RankTenants(request, shard, query, first, last))
        .thenCompose(answer -> {
          answers.add(answer);
          return answer.lastHash() >= last
              ? CompletableFuture.completedFuture(true)
              : askHashes(answer.lastHash() + 1, last);
        });
  }

  /** A sum is exact if every shard that may have jobs of the tenant has counted and listed them. */
  static List<TenantCount> sum(TenantQuery query, List<TenantsRanked> answers) {
    Map<Key, TenantCount> sums = new HashMap<>();
    Map<Key, Integer> cutListsWithIt = new HashMap<>();
    for (TenantsRanked answer : answers) {
      for (TenantCount part : answer.tenants()) {
        Key key = new Key(part.queue(), part.tenant());
        sums.merge(
            key,
            part,
            (one, other) ->
                new TenantCount(
                    key.queue,
                    key.tenant,
                    one.waiting() + other.waiting(),
                    one.failing() + other.failing(),
                    false));
        cutListsWithIt.merge(key, answer.unlisted() > 0 ? 1 : 0, Integer::sum);
      }
    }
    long cutLists = answers.stream().filter(answer -> answer.unlisted() > 0).count();
    boolean isSampled = answers.stream().anyMatch(TenantsRanked::isSampled);
    sums.replaceAll((key, sum) ->
        new TenantCount(
            key.queue,
            key.tenant,
            sum.waiting(),
            sum.failing(),
            isSampled || cutListsWithIt.getOrDefault(key, 0) < cutLists));
    return sums.values().stream()
        .filter(sum -> query.sizeOf(sum) > 0)
        .sorted(
            Comparator.comparingLong(query::sizeOf)
                .reversed()
                .thenComparing(TenantCount::queue)
                .thenComparing(TenantCount::tenant))
        .limit(query.count())
        .toList();
  }
}
