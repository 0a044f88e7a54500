package io.tidewater.cli.outbox;

import java.time.Duration;

/** How many bytes of rows a relay reads and sends at once, which follows what its links carry. */
final class RoundSize {
  private static final int BYTES_MIN = 16 << 10;
  private static final int BYTES_AT_FIRST = 256 << 10;
  private static final int BYTES_MAX = 4 << 20;

  /** Far less than the time after which a send or a connection is given up. */
  private static final long STEP_NANOS_MAX = Duration.ofSeconds(2).toNanos();

  private int bytes = BYTES_AT_FIRST;

  int bytes() {
    return bytes;
  }

  /** A round moved so many bytes, and its slowest step took so long. */
  void follow(long movedBytes, long stepNanos) {
    if (stepNanos > STEP_NANOS_MAX) {
      bytes = (int) Math.max(BYTES_MIN, bytes * STEP_NANOS_MAX / stepNanos);
    } else if (movedBytes >= bytes && stepNanos < STEP_NANOS_MAX / 2) {
      bytes = Math.min(BYTES_MAX, 2 * bytes);
    }
  }
}
