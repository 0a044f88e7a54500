package io.tidewater.server.security;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.UseMarks;
import io.tidewater.protocol.access.Right;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.mirror.Replaced;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which right a request needs, for those requests that are allowed or refused as a whole. */
final class Rules {
  private Rules() {}

  /** Why the token may not make the request, or null. Anything not listed is for operators. */
  static @Nullable String objection(Token token, Message request) {
    if (isOfStandby(request) && token.allows(Right.MIRROR, Token.EVERY_QUEUE)) {
      return null;
    }
    return switch (request) {
      case ControlRequest.FetchMap _,
          ControlRequest.GetStats _,
          ControlRequest.GetHistory _,
          WorkerRequest.EndPoll _,
          Routing _ ->
          null;
      case WorkerRequest.Subscribe subscribe -> need(token, Right.WORK, subscribe.queue());
      case ControlRequest.AnnounceWorker worker -> need(token, Right.WORK, worker.queue());
      case WorkerRequest.Lost lost -> need(token, Right.WORK, lost.queue());
      case WorkerRequest.Poll poll -> need(token, Right.WORK, poll.queue());
      case WorkerRequest.ListWorkers list -> needToRead(token, list.queue());
      case ShardRequest.Lookup lookup ->
          token.queuesSeen().isEmpty()
              ? token + " has no admin right, nor an inspect right"
              : lookup.queues().stream()
                  .map(queue -> needToSee(token, queue))
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null);
      case ShardRequest.RankTenants rank -> needToRead(token, rank.query().queue());
      case ShardRequest.AwaitEnd wait -> needToSee(token, wait.queue());
      case ShardRequest.FindBatch find -> needToSee(token, find.batch().queue());
      case ShardRequest.CloseBatch close -> need(token, Right.PRODUCE, close.batch().queue());
      // Only a reader of a row can name its receipt, and it may have lost the right to that queue.
      case ShardRequest.ReleaseReceipts _ ->
          token.queuesOf(Right.PRODUCE).isEmpty() ? token + " has no produce right" : null;
      case ShardRequest.Cancel cancel -> need(token, Right.ADMIN, cancel.queue());
      case ShardRequest.Sweep sweep
          when sweep.operation() == Operation.LIST_DEAD
              || sweep.operation() == Operation.LIST_WAITING
              || sweep.operation() == Operation.LIST_FAILING ->
          needToSee(
              token,
              sweep.selection().queue().isEmpty() ? Token.EVERY_QUEUE : sweep.selection().queue());
      case ShardRequest.Sweep sweep -> needToSweep(token, sweep.selection().queue());
      case ShardRequest.GetBound bound -> needToSweep(token, bound.queue());
      // No definition has this name, so the answer is only the version of the map.
      case ControlRequest.GetDefinitions get when get.name().equals(TypeName.ANY) -> null;
      case ControlRequest.GetPolicy get ->
          token.allowsAnything(get.name().queue())
              ? null
              : token + " has no right on queue " + get.name().queue();
      case ControlRequest.ChangePolicy change when marksOwnUse(token, change) -> null;
      case ControlRequest.ChangePolicy change ->
          need(
              token,
              Right.ADMIN,
              isBeyondAQueue(change) ? Token.EVERY_QUEUE : change.name().queue());
      default -> need(token, Right.ADMIN, Token.EVERY_QUEUE);
    };
  }

  /** None of these changes or removes a job. */
  private static boolean isOfStandby(Message request) {
    return request instanceof ShardRequest.Pull
        || request instanceof ControlRequest.GetDefinitions
        || (request instanceof ControlRequest.ChangePolicy change
            && change.name().equals(Replaced.POLICY));
  }

  private static boolean marksOwnUse(Token token, ControlRequest.ChangePolicy request) {
    String queue = request.name().queue();
    return (token.allows(Right.PRODUCE, queue) || token.allows(Right.WORK, queue))
        && UseMarks.isOnlyAddedBy(request.change(), request.name());
  }

  private static @Nullable String needToSee(Token token, String queue) {
    return token.seesJobsOf(queue)
        ? null
        : need(token, Right.ADMIN, queue) + ", nor an inspect right";
  }

  private static @Nullable String needToRead(Token token, String queueOrAll) {
    String queue = queueOrAll.isEmpty() ? Token.EVERY_QUEUE : queueOrAll;
    return token.seesJobsOf(queue) ? null : need(token, Right.READ, queue);
  }

  private static @Nullable String needToSweep(Token token, String queue) {
    return need(token, Right.ADMIN, queue.isEmpty() ? Token.EVERY_QUEUE : queue);
  }

  /**
   * A queue's quota protects the other queues, so it is not for its own admin to lift. Nor is a
   * restore, which passes some limits.
   */
  private static boolean isBeyondAQueue(ControlRequest.ChangePolicy request) {
    return Boolean.TRUE.equals(request.change().restored())
        || (request.name().type().equals(TypeName.ANY) && request.change().changesQuota());
  }

  /** A part can make its final job due, so it needs the right on that one's queue too. */
  static @Nullable String needToEnqueue(Token token, NewJob job) {
    String objection = need(token, Right.PRODUCE, job.queue());
    PartId part = objection == null ? PartId.parse(job.id()) : null;
    return part == null ? objection : need(token, Right.PRODUCE, part.batch().queue());
  }

  static @Nullable String need(Token token, Right right, String queue) {
    return token.allows(right, queue)
        ? null
        : "%s has no %s right on %s"
            .formatted(
                token,
                right.name().toLowerCase(Locale.ROOT),
                queue.equals(Token.EVERY_QUEUE) ? "every queue" : "queue " + queue);
  }
}
