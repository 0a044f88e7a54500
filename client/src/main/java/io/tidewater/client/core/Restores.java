package io.tidewater.client.core;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.ShardRequest.Restore.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One restore. It takes a batch of jobs at a time, and sends the shards their parts side by side.
 */
public final class Restores {
  private static final int REQUEST_BYTES = 512 << 10;

  private record Numbered(long serial, JobView view) {}

  private record Batch(
      long floor, @Nullable Long purgedSinceMillis, @Nullable Part part, Set<Long> linesJoined) {}

  private final ShardCalls shards;
  private final Supplier<CompletableFuture<Topology>> topology;
  private final long sender;
  private long lastSerial;

  Restores(ShardCalls shards, Supplier<CompletableFuture<Topology>> topology, long sender) {
    this.shards = shards;
    this.topology = topology;
    this.sender = sender;
  }

  /**
   * Completes once all are saved. The next call must wait for that.
   *
   * @param purgedSinceMillis as in {@link ShardRequest.Restore}
   * @param linesJoined likewise. It gains those that these jobs join
   */
  public CompletableFuture<Boolean> save(
      List<JobView> jobs,
      @Nullable Long purgedSinceMillis,
      @Nullable Part part,
      Set<Long> linesJoined) {
    Batch batch = new Batch(lastSerial + 1, purgedSinceMillis, part, linesJoined);
    List<Numbered> numbered = new ArrayList<>();
    jobs.forEach(job -> numbered.add(new Numbered(++lastSerial, job)));
    return send(numbered, batch)
        .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(asRefusalIfFull(thrown)));
  }

  /** For a restore of just one batch. */
  public CompletableFuture<Boolean> save(
      List<JobView> jobs, @Nullable Long purgedSinceMillis, @Nullable Part part) {
    return save(jobs, purgedSinceMillis, part, new HashSet<>());
  }

  /** Whatever an earlier try has saved, the rest is refused, and a merge finishes it either way. */
  private static Throwable asRefusalIfFull(Throwable thrown) {
    Failure failure = Failure.of(thrown);
    return failure != null && failure.code().equals(Failure.QUOTA_EXHAUSTED)
        ? new Failure(failure.code(), failure.reason(), false)
        : thrown;
  }

  private CompletableFuture<Boolean> send(List<Numbered> jobs, Batch batch) {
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
                      .map(own -> sendToShard(own, batch))
                      .toArray(CompletableFuture<?>[]::new))
              .thenApply(done -> true);
        });
  }

  /** What the shard leaves is sorted again, as it may have split. */
  private CompletableFuture<Boolean> sendToShard(List<Numbered> jobs, Batch batch) {
    int count = 0;
    for (long bytes = 0; count < jobs.size() && bytes < REQUEST_BYTES; count++) {
      JobView view = jobs.get(count).view;
      bytes += view.job().weightBytes() + 3L * view.lastError().length();
      bytes += view.end() == null || view.end().result() == null ? 0 : view.end().result().length;
    }
    long[] serials = jobs.stream().limit(count).mapToLong(Numbered::serial).toArray();
    List<JobView> views = jobs.stream().limit(count).map(Numbered::view).toList();
    List<Long> joined =
        ShardRequest.Restore.linesOf(views).stream().filter(batch.linesJoined::contains).toList();
    return shards
        .ask(
            views.get(0).key().hash(),
            (request, shard) ->
                new ShardRequest.Restore(
                    request,
                    shard,
                    sender,
                    batch.floor,
                    serials,
                    views,
                    batch.purgedSinceMillis,
                    batch.part,
                    joined.isEmpty() ? null : joined))
        .thenCompose(page -> {
          if (page.linesJoined() != null) {
            batch.linesJoined.addAll(page.linesJoined());
          }
          return send(jobs.subList(page.count(), jobs.size()), batch);
        });
  }
}
