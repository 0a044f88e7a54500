package io.tidewater.gateway.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.UsedQueues;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Tells a misspelt queue from an empty one, for every operation that would otherwise pass for done.
 */
public final class UnknownQueues {
  public static final String FIELD = "unknown_queue";

  /** Such an operation must not wait long for a silent node. */
  private static final long WAIT_MILLIS_MAX = 2_000;

  private UnknownQueues() {}

  /** True only if the queue is sure to have no job and no policy, and no use on record. */
  public static CompletableFuture<Boolean> includes(AsyncAdmin admin, String queue) {
    if (queue.isEmpty() || queue.equals(Tidewater.DEFAULT_QUEUE)) {
      return completedFuture(false);
    }
    return admin
        .topology()
        .thenCompose(known ->
            mayKnow(known.map(), queue) ? completedFuture(false) : hasNoTrace(admin, queue))
        .exceptionally(_ -> false)
        .completeOnTimeout(false, WAIT_MILLIS_MAX, TimeUnit.MILLISECONDS);
  }

  public static String describe(String queue) {
    return "the queue "
        + Text.printable(queue)
        + " has never had a job or a policy; check its name";
  }

  /**
   * Adds {@code unknown_queue} to the answer to a pause of such a queue. It asks first, as the
   * pause is a policy. Other settings often come before a queue's first job.
   */
  public static CompletableFuture<JsonObject> flagPause(
      AsyncAdmin admin,
      String queue,
      PolicyChange change,
      Supplier<CompletableFuture<JsonObject>> make) {
    if (!Boolean.TRUE.equals(change.set().paused())) {
      return make.get();
    }
    return includes(admin, queue)
        .thenCompose(isUnknown ->
            make.get()
                .thenApply(answer ->
                    out -> {
                      answer.writeFields(out);
                      if (isUnknown) {
                        out.writeBooleanProperty(FIELD, true);
                      }
                    }));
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
