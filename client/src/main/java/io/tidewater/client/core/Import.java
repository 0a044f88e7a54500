package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One restore or merge. It takes a batch of jobs at a time, and sends the shards their parts side
 * by side.
 */
public final class Import {
  private static final int REQUEST_BYTES = 512 << 10;

  private record Numbered(long serial, JobView view) {}

  private final ShardCalls shards;
  private final Supplier<CompletableFuture<Topology>> topology;
  private final long sender;
  private final @Nullable String backup;
  private long lastSerial;

  Import(
      ShardCalls shards,
      Supplier<CompletableFuture<Topology>> topology,
      long sender,
      @Nullable String backup) {
    this.shards = shards;
    this.topology = topology;
    this.sender = sender;
    this.backup = backup;
  }

  /** Completes once all are saved. The next call must wait for that. */
  public CompletableFuture<Boolean> save(List<JobView> jobs) {
    long floor = lastSerial + 1;
    List<Numbered> numbered = new ArrayList<>();
    jobs.forEach(job -> numbered.add(new Numbered(++lastSerial, job)));
    return send(numbered, floor)
        .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(asRefusalIfFull(thrown)));
  }

  /** Whatever an earlier try has saved, the rest is refused, and the next step is the same. */
  private static Throwable asRefusalIfFull(Throwable thrown) {
    Failure failure = Failure.of(thrown);
    return failure != null && failure.code().equals(Failure.QUOTA_EXHAUSTED)
        ? new Failure(failure.code(), failure.reason(), false)
        : thrown;
  }

  private CompletableFuture<Boolean> send(List<Numbered> jobs, long floor) {
    return topology
        .get()
        .thenCompose(map -> {
          Map<Integer, List<Numbered>> byShard = new HashMap<>();
          for (Numbered job : jobs) {
            ClusterMap.Shard owner = map.shardOf(job.view.key().hash());
            byShard
                .computeIfAbsent(owner == null ? 0 : owner.id(), id -> new ArrayList<>())
                .add(job);
          }
          return CompletableFuture.allOf(
                  byShard.values().stream()
                      .map(own -> sendToShard(own, floor))
                      .toArray(CompletableFuture<?>[]::new))
              .thenApply(done -> true);
        });
  }

  /** What the shard leaves is sorted again, as it may have split. */
  private CompletableFuture<Boolean> sendToShard(List<Numbered> jobs, long floor) {
    int count = 0;
    for (long bytes = 0; count < jobs.size() && bytes < REQUEST_BYTES; count++) {
      JobView view = jobs.get(count).view;
      bytes += view.job().weightBytes() + 3L * view.lastError().length();
      bytes += view.end() == null || view.end().result() == null ? 0 : view.end().result().length;
      bytes += view.facts() == null ? 0 : view.facts().bytes();
      if (count > 0 && bytes > Message.REQUEST_BYTES_MAX / 2) {
        // A large batch's bitmaps need a request of their own.
        break;
      }
    }
    long[] serials = jobs.stream().limit(count).mapToLong(Numbered::serial).toArray();
    List<JobView> views = jobs.stream().limit(count).map(Numbered::view).toList();
    return shards
        .ask(
            views.get(0).key().hash(),
            (request, shard) ->
                new ShardRequest.Restore(request, shard, sender, floor, serials, views, backup))
        .thenCompose(page -> send(jobs.subList(page.count(), jobs.size()), floor));
  }
}
