package io.tidewater.consensus.wal;

/**
 * Decides whether the log is written past the page cache. That is faster, so it is done while the
 * log is written very fast and hardly read. A backlog reads all of it back, and then needs the
 * cache.
 */
final class CacheUse {
  private static final long WINDOW_MILLIS = 500;
  private static final long BYPASS_FROM_BYTES_PER_MILLI = 400_000;

  private long windowStartMillis;
  private long writtenBytes;
  private long readBytesAtStart;
  private boolean bypassed;

  /** Counts a write, and says whether it is to pass the cache by. */
  boolean bypasses(int bytes, long readBytesEver, long nowMillis) {
    long elapsed = nowMillis - windowStartMillis;
    if (elapsed >= WINDOW_MILLIS) {
      // Each change empties or refills the cache, so the present way gets the benefit of the doubt.
      int margin = bypassed ? 2 : 1;
      bypassed =
          margin * writtenBytes >= BYPASS_FROM_BYTES_PER_MILLI * elapsed
              && 8 * (readBytesEver - readBytesAtStart) < margin * writtenBytes;
      windowStartMillis = nowMillis;
      writtenBytes = 0;
      readBytesAtStart = readBytesEver;
    }
    writtenBytes += bytes;
    return bypassed;
  }
}
