package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.resend.SqsCalls;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Keeps an SQS call's other tries from saving its job again, whichever of them comes first. */
final class SqsRetries {
  private final SqsCalls applied;
  private final Proposals proposals;

  private final LongHashSet unapplied = new LongHashSet();

  SqsRetries(SqsCalls applied, Proposals proposals) {
    this.applied = applied;
    this.proposals = proposals;
  }

  /** Null if none of its jobs came by such a call. */
  SqsCalls.@Nullable Lookup lookUp(Enqueue request) {
    List<Origin> origins = request.origins();
    return origins == null || origins.stream().noneMatch(Origin::isOfCall)
        ? null
        : applied.lookUp(origins.stream().filter(Origin::isOfCall).mapToLong(Origin::serial));
  }

  boolean isSaved(Origin origin, SqsCalls.Lookup lookup) {
    long call = origin.serial();
    return origin.isOfCall()
        && (unapplied.contains(call)
            || lookup.has(call)
            || proposals.notes().formatFour().hasSqsCall(call));
  }

  /** Follows the job's addition, so as to commit with it. A duplicate counts as saved too. */
  void saved(Origin origin) {
    if (origin.isOfCall()) {
      long call = origin.serial();
      proposals.note(new Note.SqsSend(proposals.nextSequence() - 1, call));
      unapplied.add(call);
      proposals.afterCommit(() -> unapplied.remove(call));
    }
  }
}
