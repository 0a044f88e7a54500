package io.tidewater.dispatch.state;

import io.tidewater.protocol.LastRun;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.message.RelayMessage.Report;
import org.jspecify.annotations.Nullable;

/** An outcome that awaits its shard's verdict, and the workers that wait with it. */
public final class PendingReport {
  public static final int REPEAT_BYTES = 64;

  private static final long REPEAT_FOR = 60 * Nanos.SECOND;

  private record Waiter(Answer answer, int index, @Nullable Waiter next) {}

  private final long id;
  private final Lease lease;
  private final Outcome outcome;

  /** What it holds beyond its lease's bytes. */
  private int extraBytes;

  /** Whether it is an expiry for which another job may be to blame. */
  private boolean sharedLoss;

  private @Nullable LastRun run;
  private @Nullable Long endsAtMillis;
  private int timesSent;
  private long firstSentAt;
  private boolean standsInForSent;
  private @Nullable Waiter waiters;

  public PendingReport(long id, Lease lease, Outcome outcome) {
    this.id = id;
    this.lease = lease;
    this.outcome = outcome;
  }

  public long id() {
    return id;
  }

  public Lease lease() {
    return lease;
  }

  public Outcome outcome() {
    return outcome;
  }

  public int extraBytes() {
    return extraBytes;
  }

  public int timesSent() {
    return timesSent;
  }

  /** Whether a copy other than the one that is answered may have taken effect. */
  public boolean mayRepeat() {
    return timesSent > 1 || standsInForSent;
  }

  /** Whether its shard may have taken it, and have forgotten that by the time it came again. */
  public boolean isTooOldToRepeat(long now) {
    return timesSent > 0 && now - firstSentAt > REPEAT_FOR;
  }

  /** An extension names the time that remains, however late it is sent. */
  Report toSend(long now) {
    firstSentAt = timesSent++ == 0 ? now : firstSentAt;
    boolean isExtension = outcome.action() == Outcome.Action.EXTEND;
    // A completion, a failure or a snooze settles the matter of its expiry by itself.
    Boolean begun = (!outcome.holdsJobBack() && lease.isBegunAfter(isExtension)) ? true : null;
    if (!isExtension) {
      boolean isSuspects = outcome.action() == Outcome.Action.EXPIRE && lease.isSuspect();
      return new Report(
          id,
          outcome,
          sharedLoss,
          isSuspects ? lease.sharedLosses() : null,
          null,
          begun,
          run,
          null,
          null);
    }
    long millis = Math.max(0, Math.ceilDiv(lease.deadline() - now, Nanos.MILLI));
    return new Report(
        id,
        new Outcome(lease.token(), Outcome.Action.EXTEND, "", millis),
        /* sharedLoss= */ false,
        null,
        lease.lengthMillis(),
        begun,
        null,
        lease.revision().equals(Revision.FIRST) ? null : lease.revision(),
        endsAtMillis);
  }

  public void await(Answer answer, int index) {
    waiters = new Waiter(answer, index, waiters);
  }

  public boolean isAwaited() {
    return waiters != null;
  }

  /** Acts once the latest request for it is answered, which may wait for other reports too. */
  public void afterAnswer(Runnable action) {
    if (waiters == null) {
      action.run();
    } else {
      waiters.answer().afterReply(action);
    }
  }

  public void hold(int moreBytes) {
    extraBytes += moreBytes;
  }

  public void describe(LastRun completed) {
    run = completed;
  }

  /** See {@link Report#endsAtMillis}. */
  public void confirmEnd(long clusterMillis) {
    endsAtMillis = clusterMillis;
  }

  public void setSharedLoss(boolean shared) {
    sharedLoss = shared;
  }

  /** Takes over its waiters and its memory. */
  public void standInFor(PendingReport earlier) {
    extraBytes = earlier.extraBytes;
    standsInForSent = earlier.standsInForSent || earlier.timesSent > 0;
    answerFor(earlier);
  }

  /** Takes over its waiters, before this has any. */
  public void answerFor(PendingReport earlier) {
    waiters = earlier.waiters;
    earlier.waiters = null;
  }

  public void answer(Outcome.Status status) {
    for (Waiter waiter = waiters; waiter != null; waiter = waiter.next()) {
      waiter.answer().set(waiter.index(), status);
    }
    waiters = null;
  }
}
