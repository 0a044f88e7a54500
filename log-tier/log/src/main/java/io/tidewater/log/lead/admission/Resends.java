package io.tidewater.log.lead.admission;

import io.tidewater.log.lead.OwnedNumbers;
import io.tidewater.log.lead.OwnedNumbers.Keys;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.resend.FormatFourMarks;
import io.tidewater.log.store.resend.SenderMarks;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request's other copies from having any effect, and gives an enqueue's the same answer. A
 * job that a gateway passes on has two senders that may each repeat it: the gateway, and its
 * origin.
 *
 * <p>Short-lived clients would fill the heap with marks. So past a count of senders, a new origin
 * with nothing in doubt gets none, and while any such job is recent, a resend that has no recorded
 * answer cannot be decided. At twice that count, every new sender that needs a mark waits, except
 * gateways, which each stand for many producers.
 *
 * <p>The serials in the marks are bounded in bytes. Past that, the shard itself raises floors, and
 * a copy of a job below them cannot be decided.
 */
public final class Resends {
  private static final EnqueueResult OVERTAKEN =
      EnqueueResult.failed(Status.UNKNOWN, "a later request of the same sender came first");

  /** Nobody waits for this, and it has to be final so that the gateway stops trying. */
  private static final EnqueueResult GIVEN_UP =
      EnqueueResult.failed(Status.INVALID, "its sender has gone on past this serial");

  private static final EnqueueResult RESERVED =
      EnqueueResult.failed(Status.INVALID, "the sender's number must be random");

  private static final EnqueueResult DUPLICATE_OF_ITS_KIND = EnqueueResult.duplicateOf("", "");

  private static final EnqueueResult MAY_BE_UNMARKED =
      EnqueueResult.failed(
          Status.UNKNOWN, "the shard has had too many new clients to know if it saved this job");
  private static final EnqueueResult NO_ROOM_FOR_SENDER =
      EnqueueResult.failed(Status.UNKNOWN, "the shard has had too many new clients");

  private static final EnqueueResult FORGOTTEN =
      EnqueueResult.failed(
          Status.UNKNOWN, "the shard has had no room to remember if it saved this job");

  private static final long SERIAL_BYTES_PER_SENDER = 512;

  /** Stands for the origins that got no mark, and is kept, copied and forgotten like any other. */
  private static final long UNMARKED = Long.MIN_VALUE;

  private final Proposals proposals;
  private final SenderMarks marks;
  private final OwnedNumbers numbers;
  private final Clock clock;
  private final int senders;

  public Resends(Proposals proposals, Clock clock, int senders) {
    this.proposals = proposals;
    this.clock = clock;
    this.senders = senders;
    marks = proposals.marks();
    numbers = new OwnedNumbers();
  }

  /** The answer for a copy that must have no effect, or null if this one is to be decided. */
  @Nullable EnqueueResult recognise(Enqueue request, int i) {
    long serial = request.serials()[i];
    Origin origin = originOf(request, i);
    if (isReserved(request.sender()) || (origin != null && isReserved(origin.sender()))) {
      return RESERVED;
    }
    makeRoomForSerials();
    Keys sender = keysOf(request, request.sender());
    EnqueueResult earlier = sender.find(key -> marks.answerTo(key, serial));
    if (earlier == null && origin != null) {
      earlier = keysOf(request, origin.sender()).find(key -> marks.answerTo(key, origin.serial()));
    }

    if (earlier != null) {
      return earlier.equals(DUPLICATE_OF_ITS_KIND) ? duplicateOf(request.jobs().get(i)) : earlier;
    }
    if (origin != null
        && keysOf(request, origin.sender())
            .any(key -> marks.isOvertaken(key, Long.MAX_VALUE, origin.serial()))) {
      return keysOf(request, origin.sender()).any(marks::isTrimmed) ? FORGOTTEN : GIVEN_UP;
    }
    if (sender.any(key -> marks.isOvertaken(key, request.requestId(), serial))) {
      return OVERTAKEN;
    }
    // Commits do this too, but there are none while every sender waits.
    marks.forgetOld(clock.monotonicMillis());
    boolean isGateway = request.origins() != null;
    if (!hasRoomFor(sender, isGateway ? 3 : 2)
        || (origin != null
            && needsMark(request, origin)
            && !hasRoomFor(keysOf(request, origin.sender()), 2))) {
      return NO_ROOM_FOR_SENDER;
    }
    return origin != null && origin.doubt() == Origin.Doubt.THIS_JOB && marks.knows(UNMARKED)
        ? MAY_BE_UNMARKED
        : null;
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
    proposals.beginAnswer(result);
    remember(request, i, result, false);
    return result;
  }

  private void remember(Enqueue request, int i, EnqueueResult result, boolean tookEffect) {
    EnqueueResult kept;
    if (result.status() == Status.UNKNOWN) {
      kept = tookEffect ? EnqueueResult.SAVED : null;
    } else {
      kept = result.equals(duplicateOf(request.jobs().get(i))) ? DUPLICATE_OF_ITS_KIND : result;
    }
    // A resend may find room, where the fence can tell it from an earlier copy.
    EnqueueResult own = result.status() == Status.QUOTA_EXHAUSTED ? null : kept;
    long fence = own == null ? request.requestId() : 0;
    mark(
        keysOf(request, request.sender()).owned(),
        request.floor(),
        fence,
        request.serials()[i],
        own);
    Origin origin = originOf(request, i);
    if (origin != null && needsMark(request, origin)) {
      mark(keysOf(request, origin.sender()).owned(), origin.floor(), 0, origin.serial(), kept);
    } else if (origin != null) {
      mark(UNMARKED, 0, 0, 0, null);
    }
  }

  private static boolean isReserved(long sender) {
    return sender == UNMARKED || FormatFourMarks.standsForNotes(sender);
  }

  private Keys keysOf(Enqueue request, long sender) {
    return numbers.keysOf(request.owner(), sender);
  }

  private void makeRoomForSerials() {
    long bytesMax = SERIAL_BYTES_PER_SENDER * senders;
    if (marks.serialBytes() > bytesMax) {
      for (Changes.Mark halving : marks.halvings(clock.monotonicMillis())) {
        if (marks.serialBytes() > bytesMax * 3 / 4) {
          proposals.beginAnswer(EnqueueResult.SAVED);
          proposals.mark(halving);
        }
      }
    }
  }

  private boolean hasRoomFor(Keys sender, int timesTheCount) {
    return marks.size() < timesTheCount * senders || sender.any(marks::knows);
  }

  private boolean needsMark(Enqueue request, Origin origin) {
    return marks.size() < senders
        || origin.doubt() != Origin.Doubt.NOTHING
        || keysOf(request, origin.sender()).any(marks::knows);
  }

  private void mark(
      long sender, long floor, long fence, long serial, @Nullable EnqueueResult kept) {
    long[] serials = kept == null ? new long[0] : new long[] {serial};
    List<Changes.Answer> answers =
        kept == null || (kept.status() == Status.SAVED && kept.batch() == null)
            ? null
            : List.of(new Changes.Answer(kept, serials));
    proposals.mark(new Changes.Mark(sender, Math.max(0, floor), fence, serials, answers));
  }

  private static EnqueueResult duplicateOf(NewJob job) {
    return EnqueueResult.duplicateOf(job.queue(), job.type());
  }

  /** Null unless it is a sender with serials. */
  private static @Nullable Origin originOf(Enqueue request, int i) {
    Origin origin = request.originOf(i);
    return origin.equals(Origin.NONE) || origin.isOfCall() || origin.row() != null ? null : origin;
  }
}
