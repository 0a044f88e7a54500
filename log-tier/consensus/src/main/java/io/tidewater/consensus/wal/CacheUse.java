package io.tidewater.consensus.wal;

/**
 * Decides whether the log is written past the page cache. That is faster, so it is done while the
 * log is written very fast and hardly read. A backlog reads all of it back, and then needs the
 * cache.
 */
final class CacheUse {
  private static final long WINDOW_MILLIS = 500;
  private static final long BYPASS_FROM_BYTES_PER_MILLI = 400_000;

  /** So large a write is behind. */
  private static final int BEHIND_FROM_BYTES = 384 << 10;

  /**
   * A growing file needs new pages. They usually take a fifth of this, but twice as much where a
   * virtual machine's host must supply them.
   */
  private static final double SLOW_NANOS_PER_BYTE = 1.5;

  private static final double SAMPLE_BYTES = 4 << 20;

  private long windowStartMillis;
  private long writtenBytes;
  private long readBytesAtStart;
  private boolean bypassed;
  private double growthNanosPerByte;
  private boolean grewInWindow;

  /** A write through the cache took so long to make a file longer, without its sync. */
  void grew(int bytes, long nanos) {
    double weight = Math.min(1, bytes / SAMPLE_BYTES);
    growthNanosPerByte += weight * ((double) nanos / bytes - growthNanosPerByte);
    grewInWindow = true;
  }

  /** Counts a write, and says whether it is to pass the cache by. */
  boolean bypasses(int bytes, boolean growsFile, long readBytesEver, long nowMillis) {
    long elapsed = nowMillis - windowStartMillis;
    if (elapsed >= WINDOW_MILLIS) {
      // Each change empties or refills the cache, so the present way gets the benefit of the doubt.
      int margin = bypassed ? 2 : 1;
      bypassed =
          margin * writtenBytes >= BYPASS_FROM_BYTES_PER_MILLI * elapsed
              && 8 * (readBytesEver - readBytesAtStart) < margin * writtenBytes;
      // Only a write through the cache can show that pages have become quick again.
      growthNanosPerByte /= grewInWindow ? 1 : 2;
      grewInWindow = false;
      windowStartMillis = nowMillis;
      writtenBytes = 0;
      readBytesAtStart = readBytesEver;
    }
    writtenBytes += bytes;
    return bypassed
        || (growsFile && bytes >= BEHIND_FROM_BYTES && growthNanosPerByte > SLOW_NANOS_PER_BYTE);
  }
}
