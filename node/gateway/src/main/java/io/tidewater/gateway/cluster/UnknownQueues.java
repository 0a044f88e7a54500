package io.tidewater.gateway.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.UsedQueues;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells a misspelt queue from an empty one, after a removal has found nothing. */
public final class UnknownQueues {
  /** The removal is done, and its answer must not wait for a silent node. */
  private static final long WAIT_MILLIS_MAX = 2_000;

  private UnknownQueues() {}

  /** True only if the queue is sure to have no job and no policy, and no use on record. */
  public static CompletableFuture<Boolean> includes(AsyncAdmin admin, String queue) {
    if (queue.isEmpty()) {
      return completedFuture(false);
    }
    return admin
        .topology()
        .thenCompose(known ->
            mayKnow(known.map(), queue) ? completedFuture(false) : hasNoTrace(admin, queue))
        .exceptionally(_ -> false)
        .completeOnTimeout(false, WAIT_MILLIS_MAX, TimeUnit.MILLISECONDS);
  }

  /** A leader tells of a use until it is on record, so the record is read after the statistics. */
  private static CompletableFuture<Boolean> hasNoTrace(AsyncAdmin admin, String queue) {
    return admin
        .statsOf(queue)
        .thenCompose(stats ->
            stats.shardsMissing().isEmpty()
                    && stats.logTypes().stream()
                        .noneMatch(type -> type.name().queue().equals(queue))
                ? admin.presentTopology().thenApply(now -> !mayKnow(now.map(), queue))
                : completedFuture(false));
  }

  private static boolean mayKnow(ClusterMap map, String queue) {
    return !UsedQueues.haveRoomIn(map)
        || map.used().containsKey(queue)
        || map.policies().keySet().stream().anyMatch(name -> name.queue().equals(queue));
  }
}
