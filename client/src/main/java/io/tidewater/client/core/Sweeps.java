package io.tidewater.client.core;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a {@link Sweep} one bounded step further, across as many shards as that needs. */
final class Sweeps {
  private static final Codec<Position> POSITIONS = Codec.of(Position.class);
  private static final byte[] START = {};
  private static final int REQUESTS_PER_STEP_MAX = 256;
  private static final long BYTES_PER_STEP_MAX = 4 << 20;

  /** {@code hash} is the first that is left to do, and {@code cursor} that shard's own. */
  private record Position(long hash, byte[] cursor) {}

  private final Cluster cluster;
  private final ShardCalls shards;

  Sweeps(Cluster cluster, ShardCalls shards) {
    this.cluster = cluster;
    this.shards = shards;
  }

  CompletableFuture<Sweep.Page> step(Sweep sweep, int limit, @Nullable String cursor) {
    Position position = cursor == null || cursor.isEmpty() ? new Position(0, START) : parse(cursor);
    if (position == null || limit < 1) {
      String problem =
          limit < 1
              ? "limit must be at least 1, got " + limit
              : "cursor is not from an earlier page";
      return CompletableFuture.failedFuture(new Failure(Failure.INVALID, problem, false));
    }
    Step step = new Step(sweep, limit);
    return position.cursor.length == 0 ? step.fromHash(position.hash) : step.from(position);
  }

  private static @Nullable Position parse(String cursor) {
    try {
      Position position = POSITIONS.decode(Base64.getUrlDecoder().decode(cursor));
      return position.hash < 0 ? null : position;
    } catch (MalformedException | IllegalArgumentException e) {
      return null;
    }
  }

  private final class Step {
    private final Sweep sweep;
    private final int limit;
    private final List<JobKey> keys;
    private final List<JobView> jobs = new ArrayList<>();
    private int count;
    private long bytes;
    private int requests;

    /** Of the shard last asked, which answers only if it agrees. */
    private long lastHash;

    private int jobsPerRequestMax = Integer.MAX_VALUE;

    Step(Sweep sweep, int limit) {
      this.sweep = sweep;
      this.limit = limit;
      keys =
          sweep.selection().keys().stream().sorted(Comparator.comparingLong(JobKey::hash)).toList();
    }

    /** With keys, shards that have none of them are passed over. */
    CompletableFuture<Sweep.Page> fromHash(long hash) {
      return keys.isEmpty()
          ? from(new Position(hash, START))
          : keys.stream()
              .filter(key -> key.hash() >= hash)
              .findFirst()
              .map(key -> from(new Position(key.hash(), START)))
              .orElseGet(() -> page(null));
    }

    CompletableFuture<Sweep.Page> from(Position position) {
      if (count >= limit || bytes >= BYTES_PER_STEP_MAX || requests++ >= REQUESTS_PER_STEP_MAX) {
        return page(
            Base64.getUrlEncoder().withoutPadding().encodeToString(POSITIONS.encode(position)));
      }
      return shards
          .ask(position.hash, (requestId, shard) -> request(requestId, shard, position))
          .thenCompose(page -> after(position, page));
    }

    private ShardRequest request(long requestId, int shard, Position position) {
      ShardRequest.Selection all = sweep.selection();
      lastHash = Objects.requireNonNull(cluster.topology().shardOf(position.hash)).lastHash();
      List<JobKey> own =
          keys.stream()
              .filter(key -> key.hash() >= position.hash && key.hash() <= lastHash)
              .toList();
      // No keys would mean every job, which a cursor from another sweep must not bring about.
      ShardRequest.Selection part =
          new ShardRequest.Selection(
              all.queue(),
              all.type(),
              all.fromMillis(),
              all.toMillis(),
              own.isEmpty() ? keys : own);
      return new ShardRequest.Sweep(
          requestId,
          shard,
          sweep.operation(),
          part,
          sweep.dryRun(),
          Math.min(limit - count, jobsPerRequestMax),
          position.cursor,
          lastHash);
    }

    private CompletableFuture<Sweep.Page> after(Position position, ShardReply.Page page) {
      long pageBytes =
          page.jobs().stream()
              .mapToLong(view -> view.job().weightBytes() + view.job().plainBytes())
              .sum();
      if (sweep.operation() == ShardRequest.Operation.LIST_DEAD
          && pageBytes > 4 * BYTES_PER_STEP_MAX) {
        // A shard bounds a page by its stored size, and compressed jobs may expand far past that.
        jobsPerRequestMax = (int) Math.max(1, page.jobs().size() * BYTES_PER_STEP_MAX / pageBytes);
        return from(position);
      }
      count += page.count();
      jobs.addAll(page.jobs());
      bytes += pageBytes;
      if (page.cursor().length > 0) {
        return from(new Position(position.hash, page.cursor()));
      }
      return lastHash == Long.MAX_VALUE ? page(null) : fromHash(lastHash + 1);
    }

    private CompletableFuture<Sweep.Page> page(@Nullable String cursor) {
      return CompletableFuture.completedFuture(new Sweep.Page(count, jobs, cursor));
    }
  }
}
