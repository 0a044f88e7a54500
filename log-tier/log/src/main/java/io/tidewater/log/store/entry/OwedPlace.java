package io.tidewater.log.store.entry;

import io.tidewater.consensus.wal.WalSegments;

/** Where a record that was put off is said to lie. No other can, as a file starts with a header. */
public final class OwedPlace {
  public static final int OFFSET = 0;

  private OwedPlace() {}

  /** Of a position in the log, or an offset in a file. */
  public static boolean is(long position) {
    return position >= 0 && WalSegments.offsetOf(position) == OFFSET;
  }

  /** For a job whose cut entry lies there. It names the same segment. */
  public static long beside(long walPosition) {
    return walPosition - WalSegments.offsetOf(walPosition) + OFFSET;
  }
}
