package io.tidewater.gateway.sqs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tidewater.client.TidewaterException;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UsedQueues;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Reads and changes a queue's settings at the control group, so that no change undoes another. */
final class StoredSettings {
  private static final int TRIES_MAX = 20;
  private static final int OLD_DELETIONS_KEPT = 256;

  private StoredSettings() {}

  static CompletableFuture<QueueSettings> of(SqsCall call, String queue) {
    return call.cluster()
        .admin()
        .policy(queue, TypeName.ANY)
        .thenApply(state -> new QueueSettings(state.own()));
  }

  /** Tools that have deleted a queue wait to be told that it is gone. */
  static CompletableFuture<QueueSettings> ofExisting(SqsCall call, String queue) {
    return of(call, queue)
        .thenApply(settings -> {
          if (settings.isJustDeleted(call.nowMillis())) {
            throw SqsError.queueDoesNotExist("the queue " + queue + " has been deleted");
          }
          return settings;
        });
  }

  /** {@code edit} is called again whenever another change has come first. */
  static CompletableFuture<QueueSettings> update(
      SqsCall call, String queue, UnaryOperator<QueueSettings> edit) {
    return update(call, queue, edit, true);
  }

  /**
   * With {@code mayBeRepeat}, settings that are already stored are awaited until they are in force.
   */
  static CompletableFuture<QueueSettings> update(
      SqsCall call, String queue, UnaryOperator<QueueSettings> edit, boolean mayBeRepeat) {
    return update(call, queue, edit, mayBeRepeat, TRIES_MAX);
  }

  private static CompletableFuture<QueueSettings> update(
      SqsCall call,
      String queue,
      UnaryOperator<QueueSettings> edit,
      boolean mayBeRepeat,
      int tries) {
    return of(call, queue)
        .thenCompose(before -> {
          QueueSettings after = edit.apply(before);
          return mayBeRepeat || !after.equals(before)
              ? replace(call, queue, before, after)
              : completedFuture(after);
        })
        .exceptionallyCompose(failure ->
            tries > 1 && hasCode(failure, PolicyChange.CONFLICT)
                ? update(call, queue, edit, mayBeRepeat, tries - 1)
                : failedFuture(failure));
  }

  private static CompletableFuture<QueueSettings> replace(
      SqsCall call, String queue, QueueSettings before, QueueSettings after) {
    return call.cluster()
        .admin()
        .changePolicy(queue, TypeName.ANY, PolicyChange.replacing(before.policy(), after.policy()))
        .thenApply(_ -> after)
        // A caller without the right to change them has no change to wait for.
        .exceptionallyCompose(failure ->
            after.equals(before) && hasCode(failure, "forbidden")
                ? completedFuture(after)
                : failedFuture(failure));
  }

  static boolean hasCode(Throwable failure, String code) {
    return Failures.causeOf(failure) instanceof TidewaterException e && e.code().equals(code);
  }

  /**
   * Keeps the marks of deleted queues from piling up. The latest stay, since IDs outlast a {@code
   * remember_ms} that was lowered. One that fails is tried the next time.
   */
  static void forgetDeleted(SqsCall call, ClusterMap map) {
    map.policies().entrySet().stream()
        .filter(own ->
            own.getKey().type().equals(TypeName.ANY)
                && new QueueSettings(own.getValue()).mayBeForgotten(call.nowMillis()))
        .sorted(Comparator.comparingLong(own -> -UsedQueues.deletedAtMillis(own.getValue())))
        .skip(OLD_DELETIONS_KEPT)
        .forEach(own -> {
          QueueSettings settings = new QueueSettings(own.getValue());
          var _ = replace(call, own.getKey().queue(), settings, settings.withoutDeletions());
        });
  }
}
