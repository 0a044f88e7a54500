package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.resend.SenderMarks;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.ShardRequest.Attempt;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request's other copies from having any effect, and gives an enqueue's the same answer. A
 * job that a gateway passes on has two senders that may each repeat it: the gateway, and its
 * origin.
 */
final class Resends {
  private static final EnqueueResult OVERTAKEN =
      EnqueueResult.failed(Status.UNKNOWN, "a later request of the same sender came first");

  /** Nobody waits for this, and it has to be final so that the gateway stops trying. */
  private static final EnqueueResult GIVEN_UP =
      EnqueueResult.failed(Status.INVALID, "its sender has gone on past this serial");

  private final ShardLeader leader;

  Resends(ShardLeader leader) {
    this.leader = leader;
  }

  /** The answer for a copy that must have no effect, or null if this one is to be decided. */
  @Nullable EnqueueResult recognise(Enqueue request, int i) {
    SenderMarks marks = leader.proposals.marks();
    long serial = request.serials()[i];
    Origin origin = originOf(request, i);
    if (marks.isSaved(request.sender(), serial)
        || (origin != null && marks.isSaved(origin.sender(), origin.serial()))) {
      return EnqueueResult.SAVED;
    }
    if (origin != null && marks.isOvertaken(origin.sender(), Long.MAX_VALUE, origin.serial())) {
      return GIVEN_UP;
    }
    return marks.isOvertaken(request.sender(), request.requestId(), serial) ? OVERTAKEN : null;
  }

  /**
   * Records and returns the answer, straight after the job's own change so as to commit with it.
   */
  EnqueueResult stored(Enqueue request, int i, EnqueueResult result) {
    remember(request, i, true);
    return result;
  }

  /** Records and returns the answer to a job that changed nothing, and whose copies must not. */
  EnqueueResult turnedDown(Enqueue request, int i, EnqueueResult result) {
    remember(request, i, false);
    return result;
  }

  /** Whether no later try at the same call has been heard. From now on no earlier one will be. */
  boolean isLatest(Attempt attempt) {
    if (leader.proposals.marks().isOvertaken(attempt.call(), Long.MAX_VALUE, attempt.number())) {
      return false;
    }
    if (attempt.number() > 1) {
      mark(attempt.call(), attempt.number(), 0, 0, false);
    }
    return true;
  }

  private void remember(Enqueue request, int i, boolean tookEffect) {
    mark(
        request.sender(),
        request.floor(),
        tookEffect ? 0 : request.requestId(),
        request.serials()[i],
        tookEffect);
    Origin origin = originOf(request, i);
    if (origin != null) {
      mark(origin.sender(), origin.floor(), 0, origin.serial(), tookEffect);
    }
  }

  private void mark(long sender, long floor, long fence, long serial, boolean isSaved) {
    long[] serials = isSaved ? new long[] {serial} : new long[0];
    leader.proposals.mark(new Changes.Mark(sender, Math.max(0, floor), fence, serials));
  }

  private static @Nullable Origin originOf(Enqueue request, int i) {
    Origin origin = request.origins() == null ? Origin.NONE : request.origins().get(i);
    return origin.equals(Origin.NONE) ? null : origin;
  }
}
