package io.tidewater.dispatch.state;

import io.tidewater.protocol.message.RelayMessage.Relayed;

/**
 * The crash suspects of one type that have completed lately. Workers that died for another reason
 * leave many, so where running them singly is slow they run in growing groups, until one is lost.
 */
public final class Acquittals {
  private static final long SINGLY_FOR = 5 * Nanos.SECOND;
  private static final long FORGET_AFTER = 60 * Nanos.SECOND;

  private int count;
  private long runNanos;
  private long lastAt = Nanos.NEVER;
  private boolean groupWasLost;

  public void completed(Lease lease, long now) {
    if (lease.sharedLosses() >= Relayed.LOSSES_TO_RUN_ALONE) {
      boolean recent = now - lastAt < FORGET_AFTER;
      count = (recent ? count : 0) + 1;
      runNanos = (recent ? runNanos : 0) + now - lease.startedAt();
      lastAt = now;
    }
  }

  public void expired(Lease lease) {
    groupWasLost |= lease.isInGroup();
  }

  /** How many may run together. */
  public int groupSize(long now) {
    return groupWasLost || runNanos < SINGLY_FOR || now - lastAt >= FORGET_AFTER ? 1 : 2 * count;
  }
}
