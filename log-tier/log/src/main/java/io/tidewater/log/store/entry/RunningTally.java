package io.tidewater.log.store.entry;

import org.jspecify.annotations.Nullable;

/** A {@link Tally} in the making. Plain jobs are counted in place, since nearly all are plain. */
public class RunningTally {
  private long plain;
  private long plainBytes;
  private Tally others = Tally.ZERO;

  public final void add(@Nullable Status status, int length, int sign) {
    if (status == null) {
      plain += sign;
      plainBytes += (long) sign * length;
    } else {
      others = others.plus(status, length, sign);
    }
  }

  public final void add(Tally more) {
    others = others.plus(more);
  }

  public final Tally tally() {
    return others.plus(new Tally(plain, 0, 0, 0, 0, plainBytes));
  }
}
