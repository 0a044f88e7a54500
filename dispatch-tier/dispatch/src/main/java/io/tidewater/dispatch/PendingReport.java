package io.tidewater.dispatch;

import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage.Report;
import org.jspecify.annotations.Nullable;

/** An outcome that awaits its shard's verdict, and the workers that wait with it. */
final class PendingReport {
  static final int REPEAT_BYTES = 64;

  private record Waiter(Answer answer, int index, @Nullable Waiter next) {}

  final long id;
  final Lease lease;
  final Outcome outcome;

  /** What it holds beyond its lease's bytes. */
  int extraBytes;

  /** Whether it is an expiry for which another job may be to blame. */
  boolean sharedLoss;

  int timesSent;
  private @Nullable Waiter waiters;

  PendingReport(long id, Lease lease, Outcome outcome) {
    this.id = id;
    this.lease = lease;
    this.outcome = outcome;
  }

  /** An extension names the time that remains, however late it is sent. */
  Report toSend(long now) {
    timesSent++;
    if (outcome.action() != Outcome.Action.EXTEND) {
      return new Report(id, outcome, sharedLoss);
    }
    long millis = Math.max(0, Math.ceilDiv(lease.deadline - now, Nanos.MILLI));
    return new Report(
        id, new Outcome(lease.token, Outcome.Action.EXTEND, "", millis), lease.isInGroup());
  }

  void await(Answer answer, int index) {
    waiters = new Waiter(answer, index, waiters);
  }

  void hold(int moreBytes) {
    extraBytes += moreBytes;
  }

  void setSharedLoss(boolean shared) {
    sharedLoss = shared;
  }

  /** Takes over its waiters and its memory. */
  void standInFor(PendingReport earlier) {
    extraBytes = earlier.extraBytes;
    waiters = earlier.waiters;
    earlier.waiters = null;
  }

  void answer(Outcome.Status status) {
    for (Waiter waiter = waiters; waiter != null; waiter = waiter.next()) {
      waiter.answer().set(waiter.index(), status);
    }
    waiters = null;
  }
}
