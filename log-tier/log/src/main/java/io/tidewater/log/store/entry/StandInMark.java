package io.tidewater.log.store.entry;

import org.jspecify.annotations.Nullable;

/**
 * Tells the stand-ins that {@link Tally#standInBytes} sums from those of earlier formats, which the
 * stored sums lack. A stand-in has no lease, so the mark takes the place of one's ID.
 */
public final class StandInMark {
  private static final long MARK = 1;

  private StandInMark() {}

  /** From cluster format 4. */
  public static Status putOn(Status standIn) {
    return standIn
        .next(Status.State.REMEMBERED, standIn.attempts(), standIn.atMillis(), MARK)
        .expiringFrom(standIn.fellDueAtMillis());
  }

  public static boolean isOn(@Nullable Status status) {
    return status != null && status.state() == Status.State.REMEMBERED && status.leaseId() == MARK;
  }
}
