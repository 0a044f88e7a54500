package io.tidewater.dispatch.state;

import io.tidewater.protocol.message.RelayMessage.Relayed;

/**
 * The crash suspects of one type that have completed lately. Workers that died or were late for
 * another reason leave many, so once some have proved harmless the rest run in growing groups.
 */
public final class Acquittals {
  private static final int SINGLY_JOBS = 32;

  /** So many slow jobs would take too long, but this is believed only until a group is lost. */
  private static final long SINGLY_FOR = 5 * Nanos.SECOND;

  private static final long FORGET_AFTER = 60 * Nanos.SECOND;

  /** A job's last losses before it is charged regardless are never those of a group. */
  private static final int GROUP_LOSSES_MAX = Relayed.SHARED_LOSSES_MAX - 3;

  private int count;
  private long runNanos;
  private long lastAt = Nanos.NEVER;
  private boolean groupWasLost;

  public void completed(Lease lease, long now) {
    if (lease.isSuspect()) {
      boolean recent = now - lastAt < FORGET_AFTER;
      count = Math.min((recent ? count : 0) + 1, Short.MAX_VALUE);
      runNanos = Math.min((recent ? runNanos : 0) + now - lease.startedAt(), SINGLY_FOR);
      lastAt = now;
    }
  }

  public void expired(Lease lease, long now) {
    if (lease.isSuspect() && groupSize(lease.sharedLosses(), now) > 1) {
      groupWasLost = true;
      count = 0;
    }
  }

  /** How many with so many losses may run together. */
  public int groupSize(int losses, long now) {
    boolean harmless = count >= SINGLY_JOBS || (runNanos >= SINGLY_FOR && !groupWasLost);
    return harmless && losses <= GROUP_LOSSES_MAX && now - lastAt < FORGET_AFTER ? 2 * count : 1;
  }
}
