package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.resend.SenderMarks;
import io.tidewater.protocol.CancelCall;
import io.tidewater.protocol.EnqueueResult;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which calls have cancelled their jobs, among the marks of enqueues. A call with no mark
 * is merely left in doubt, so these take only room that enqueues do not need.
 */
final class CancelMarks {
  /** Each is half of what the smallest node has for enqueues. */
  private static final int SENDERS_MAX = 2_000;

  private static final long SERIAL_BYTES_MAX = 1 << 20;

  /** Stands for a token, so that no caller can choose the number of a producer's mark. */
  private static final long OWNER = 0xCA9CE1;

  private final Proposals proposals;
  private final OwnedNumbers numbers = new OwnedNumbers();

  CancelMarks(Proposals proposals) {
    this.proposals = proposals;
  }

  /** Follows the job's removal, so that it cannot commit without it. */
  void note(CancelCall call) {
    SenderMarks marks = proposals.marks();
    long sender = senderOf(call);
    if ((marks.size() < SENDERS_MAX || marks.knows(sender))
        && marks.serialBytes() < SERIAL_BYTES_MAX) {
      proposals.beginAnswer(EnqueueResult.SAVED);
      proposals.mark(
          new Changes.Mark(sender, Math.max(0, call.floor()), 0, new long[] {call.serial()}));
    }
  }

  boolean has(@Nullable CancelCall call) {
    return call != null && proposals.marks().isSaved(senderOf(call), call.serial());
  }

  /** A negative number is never a lasting sender's. */
  private long senderOf(CancelCall call) {
    return numbers.keysOf(OWNER, call.sender() | Long.MIN_VALUE).owned();
  }
}
