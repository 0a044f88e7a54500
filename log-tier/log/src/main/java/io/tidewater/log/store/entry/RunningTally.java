package io.tidewater.log.store.entry;

import org.jspecify.annotations.Nullable;

/** A {@link Tally} in the making. Plain jobs are counted in place, since nearly all are plain. */
public class RunningTally {
  private long plain;
  private long plainBytes;
  private Tally withStatus = Tally.ZERO;

  public final void add(@Nullable Status status, int length, int sign) {
    if (status == null) {
      plain += sign;
      plainBytes += (long) sign * length;
    } else {
      withStatus = withStatus.plus(status, length, sign);
    }
  }

  public final Tally tally() {
    return withStatus.plus(new Tally(plain, 0, 0, 0, 0, plainBytes));
  }
}
