package io.tidewater.log.mirror;

/**
 * How much a standby's shard asks for in one page. Only a page that was full says anything of the
 * link, so a calm shard never asks for much more than it gets.
 */
final class PageSize {
  /** Pages shrink on a link that takes longer than this for one, or no snapshot would be fresh. */
  private static final long MILLIS_MAX = 2_000;

  /** Room for a rise of the load, as a snapshot needs all that has changed in one page. */
  private static final int HEADROOM = 8;

  /** It crosses any link that is of use before its pull fails. */
  private static final int BYTES_AFTER_FAILURE = 32 << 10;

  private static final int CALM_BYTES_MAX = 512 << 10;

  private final int bytesMax;
  private final int deltaBytesMax;
  private final int calmBytes;
  private int bytes;

  PageSize(int bytesMax, int deltaBytesMax) {
    this.bytesMax = bytesMax;
    this.deltaBytesMax = deltaBytesMax;
    calmBytes = Math.min(Math.ceilDiv(bytesMax, HEADROOM), CALM_BYTES_MAX);
    bytes = calmBytes;
  }

  int recordBytes() {
    return bytes;
  }

  int deltaBytes() {
    return bytes < calmBytes ? Math.min(deltaBytesMax, 2 * bytes) : deltaBytesMax;
  }

  /** {@code isWhole} if the page had all that was left. */
  void arrivedAfter(long millis, long pageBytes, boolean isWhole) {
    if (millis > MILLIS_MAX) {
      // The primary may be what is slow, and then small pages would never catch up.
      bytes = Math.max(bytes / 2, Math.min(bytes, Math.ceilDiv(bytesMax, 64)));
    } else if (millis < MILLIS_MAX / 2) {
      long grown = Math.min(2L * bytes, bytesMax);
      long needed = Math.max(calmBytes, HEADROOM * pageBytes);
      bytes = (int) Math.min(grown, Math.max(needed, isWhole ? 3L * bytes / 4 : bytes));
    }
  }

  /** A quick failure is a refusal. A late one may be a page that was still on its way. */
  void failedAfter(long millis) {
    if (millis > MILLIS_MAX) {
      bytes = Math.min(bytes, BYTES_AFTER_FAILURE);
    }
  }
}
