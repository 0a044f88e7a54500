package io.tidewater.log.lead.admission;

import io.tidewater.log.lead.OwnedNumbers;
import io.tidewater.log.lead.OwnedNumbers.Keys;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.resend.SqsCalls;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.SqsMessage.Name;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an SQS call's other tries from saving its job again, whichever of them comes first, and
 * gives them its answer.
 */
public final class SqsRetries {
  /** A job that is no SQS message has no name, so any name in its record marks a duplicate. */
  private static final Name DUPLICATE = Name.AS_SENT;

  private final SqsCalls applied;
  private final Proposals proposals;
  private final OwnedNumbers numbers;
  private final Long2ObjectHashMap<Note.SqsSend> unapplied = new Long2ObjectHashMap<>();

  public SqsRetries(SqsCalls applied, Proposals proposals) {
    this.applied = applied;
    this.proposals = proposals;
    numbers = new OwnedNumbers();
  }

  /** Null if none of its jobs came by such a call. */
  SqsCalls.@Nullable Lookup lookUp(Enqueue request) {
    List<Origin> origins = request.origins();
    return origins == null || origins.stream().noneMatch(Origin::isOfCall)
        ? null
        : applied.lookUp(
            IntStream.range(0, origins.size())
                .filter(i -> origins.get(i).isOfCall())
                .mapToObj(i -> callOf(request, i))
                .flatMapToLong(Keys::all));
  }

  /** Null unless another try of the job's call has saved it. */
  @Nullable EnqueueResult recognise(Enqueue request, int i, SqsCalls.@Nullable Lookup lookup) {
    if (lookup == null || !request.originOf(i).isOfCall()) {
      return null;
    }
    Keys call = callOf(request, i);
    Note.SqsSend send =
        call.find(key -> unapplied.containsKey(key) ? unapplied.get(key) : lookup.get(key));
    if (send == null && !proposals.notes().formatFour().hasSqsCall(call.plain())) {
      return null;
    }
    Name name = send == null ? null : send.answer();
    NewJob job = request.jobs().get(i);
    if (job.sqs() == null) {
      return name == null
          ? EnqueueResult.SAVED
          : EnqueueResult.duplicateOf(job.queue(), job.type());
    }
    return EnqueueResult.SAVED.named(name != null ? name : Name.BY_JOB_ID);
  }

  /** An SDK may sign a retry with another token, so a call belongs to its queue. */
  private Keys callOf(Enqueue request, int i) {
    Long owner = request.owner() == null ? null : JobKey.hashOf(request.jobs().get(i).queue());
    return numbers.keysOf(owner, request.originOf(i).serial());
  }

  /** Follows the job's addition, so as to commit with it. */
  void saved(Enqueue request, int i) {
    NewJob job = request.jobs().get(i);
    Name name = null;
    if (job.sqs() != null && OrderedId.isOne(job.id())) {
      name = new Name(null, proposals.lastOrderSequence());
    } else if (job.sqs() != null && job.headers().containsKey(SqsMessage.ID_HEADER)) {
      name = Name.AS_SENT;
    }
    if (request.originOf(i).isOfCall()) {
      file(proposals.nextSequence() - 1, callOf(request, i).owned(), name);
    }
  }

  /**
   * A duplicate counts as saved too. It takes a number of its own, as pages go by numbers both to
   * bound their calls and to tell which a peer lacks.
   */
  void answered(Enqueue request, int i, @Nullable Name name) {
    if (request.originOf(i).isOfCall()) {
      file(proposals.skipSequence(), callOf(request, i).owned(), name != null ? name : DUPLICATE);
    }
  }

  private void file(long sequence, long call, @Nullable Name name) {
    var send = new Note.SqsSend(sequence, call, name);
    proposals.note(send);
    unapplied.put(call, send);
    proposals.afterCommit(() -> unapplied.remove(call));
  }
}
