package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.resend.SenderMarks;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.ShardRequest.Attempt;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.List;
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

  private static final EnqueueResult DUPLICATE_OF_ITS_KIND = EnqueueResult.duplicateOf("", "");

  private final ShardLeader leader;

  Resends(ShardLeader leader) {
    this.leader = leader;
  }

  /** The answer for a copy that must have no effect, or null if this one is to be decided. */
  @Nullable EnqueueResult recognise(Enqueue request, int i) {
    SenderMarks marks = leader.proposals.marks();
    long serial = request.serials()[i];
    Origin origin = originOf(request, i);
    EnqueueResult earlier = marks.answerTo(request.sender(), serial);
    if (earlier == null && origin != null) {
      earlier = marks.answerTo(origin.sender(), origin.serial());
    }
    if (earlier != null) {
      return earlier.equals(DUPLICATE_OF_ITS_KIND) ? duplicateOf(request.jobs().get(i)) : earlier;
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
    remember(request, i, result, true);
    return result;
  }

  /** Records and returns the answer to a job that changed nothing, and whose copies must not. */
  EnqueueResult turnedDown(Enqueue request, int i, EnqueueResult result) {
    remember(request, i, result, false);
    return result;
  }

  /** Whether no later try at the same call has been heard. From now on no earlier one will be. */
  boolean isLatest(Attempt attempt) {
    if (leader.proposals.marks().isOvertaken(attempt.call(), Long.MAX_VALUE, attempt.number())) {
      return false;
    }
    if (attempt.number() > 1) {
      mark(attempt.call(), attempt.number(), 0, 0, null);
    }
    return true;
  }

  private void remember(Enqueue request, int i, EnqueueResult result, boolean tookEffect) {
    boolean keepsAnswers = leader.topology().map().hasFormat(4);
    EnqueueResult kept;
    if (!keepsAnswers || result.status() == Status.UNKNOWN) {
      kept = tookEffect ? EnqueueResult.SAVED : null;
    } else {
      kept = result.equals(duplicateOf(request.jobs().get(i))) ? DUPLICATE_OF_ITS_KIND : result;
    }
    // A resend may find room, where the fence can tell it from an earlier copy.
    EnqueueResult own = result.status() == Status.QUOTA_EXHAUSTED ? null : kept;
    long fence = own == null ? request.requestId() : 0;
    mark(request.sender(), request.floor(), fence, request.serials()[i], own);
    Origin origin = originOf(request, i);
    if (origin != null) {
      mark(origin.sender(), origin.floor(), 0, origin.serial(), kept);
    }
  }

  private void mark(
      long sender, long floor, long fence, long serial, @Nullable EnqueueResult kept) {
    long[] serials = kept == null ? new long[0] : new long[] {serial};
    List<Changes.Answer> answers =
        kept == null || kept.status() == Status.SAVED
            ? null
            : List.of(new Changes.Answer(kept, serials));
    leader.proposals.mark(new Changes.Mark(sender, Math.max(0, floor), fence, serials, answers));
  }

  private static EnqueueResult duplicateOf(NewJob job) {
    return EnqueueResult.duplicateOf(job.queue(), job.type());
  }

  private static @Nullable Origin originOf(Enqueue request, int i) {
    Origin origin = request.origins() == null ? Origin.NONE : request.origins().get(i);
    return origin.equals(Origin.NONE) ? null : origin;
  }
}
