package io.tidewater.gateway.sqs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.client.AsyncAdmin;
import io.tidewater.client.core.Caller;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UseMarks;
import io.tidewater.protocol.UsedQueues;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Which queues exist, as SQS callers see it. One that was never created is {@linkplain UseMarks
 * marked} when it is used, so that it does not vanish once it is drained. Uses through other
 * interfaces are among the {@link UsedQueues}. Thread-safe.
 */
public final class KnownQueues {
  private static final int MARKINGS_MAX = 1_024;
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

  private final Map<String, CompletableFuture<Boolean>> markings = new ConcurrentHashMap<>();

  CompletableFuture<Boolean> has(SqsCall call, String queue) {
    CompletableFuture<Boolean> found =
        isOnRecord(call, queue, 0)
            .thenCompose(known ->
                known || Fifo.is(queue) ? completedFuture(known) : findByItsJobs(call, queue));
    // Some callers ask before each send, which must go on without the control group. The send has
    // the last word.
    AFTER_A_PAUSE.execute(() -> {
      if (!found.isDone()) {
        var _ =
            call.cluster()
                .admin()
                .cachedTopology()
                .thenAccept(topology -> {
                  if (isOn(topology.map(), queue)) {
                    found.complete(true);
                  }
                });
      }
    });
    return found;
  }

  static boolean isOn(ClusterMap map, String queue) {
    QueueSettings settings = QueueSettings.of(queue, map);
    return Fifo.is(queue)
        ? settings.isCreated()
        : settings.provesQueue() || (!settings.isDeleted() && map.used().containsKey(queue));
  }

  /** Nothing waits for the mark, so sends and receives do not need the control group. */
  void noteUse(SqsCall call, String queue, QueueSettings cached) {
    if (Fifo.is(queue) || cached.provesQueue() || markings.size() >= MARKINGS_MAX) {
      return;
    }
    CompletableFuture<Boolean> marking = new CompletableFuture<>();
    if (markings.putIfAbsent(queue, marking) != null) {
      return;
    }
    var _ =
        mark(
                call.cluster().client().admin().async().onBehalfOf(Caller.OF_STEPS),
                queue,
                call.nowMillis())
            .exceptionally(_ -> false)
            .thenAccept(done -> {
              Executor beforeNextTry = done ? Runnable::run : AFTER_A_PAUSE;
              beforeNextTry.execute(() -> markings.remove(queue));
              marking.complete(done);
            });
  }

  private CompletableFuture<Boolean> findByItsJobs(SqsCall call, String queue) {
    return call.cluster()
        .wholeStatsOf(queue)
        .thenCompose(stats -> {
          if (stats.logTypes().stream().noneMatch(type -> type.unfinished() > 0)) {
            // A leader tells of a use until it is on record, so the record must be read after it.
            return isOnRecord(
                call,
                queue,
                stats.logTypes().stream().mapToLong(NodeStats.LogType::newUse).max().orElse(0));
          }
          noteUse(call, queue, QueueSettings.NONE);
          return completedFuture(true);
        });
  }

  private CompletableFuture<Boolean> isOnRecord(SqsCall call, String queue, long newUseAtMillis) {
    return markings
        .getOrDefault(queue, completedFuture(true))
        .thenCompose(_ -> StoredSettings.of(call, queue))
        .thenCompose(settings -> {
          if (Fifo.is(queue)) {
            return completedFuture(settings.isCreated());
          }
          if (settings.provesQueue()
              || newUseAtMillis > UsedQueues.deletedAtMillis(settings.policy())) {
            return completedFuture(true);
          }
          return call.cluster()
              .admin()
              .presentTopology()
              .thenApply(now -> !settings.isDeleted() && now.map().used().containsKey(queue));
        });
  }

  /** False if there is no room. */
  private static CompletableFuture<Boolean> mark(
      AsyncAdmin admin, String queue, long usedAtMillis) {
    return admin
        .cachedTopology()
        .thenCompose(topology ->
            UseMarks.haveRoomIn(topology.map())
                ? markUnlessDeletedSince(admin, queue, usedAtMillis)
                : completedFuture(false));
  }

  private static CompletableFuture<Boolean> markUnlessDeletedSince(
      AsyncAdmin admin, String queue, long usedAtMillis) {
    return admin
        .policy(queue, TypeName.ANY)
        .thenCompose(state -> {
          QueueSettings settings = new QueueSettings(state.own());
          return settings.provesQueue() || settings.isDeletedSince(usedAtMillis)
              ? completedFuture(true)
              : admin
                  .changePolicy(queue, TypeName.ANY, UseMarks.addingTo(state.own()))
                  .thenApply(_ -> true);
        });
  }
}
