package io.tidewater.cli.outbox;

import org.jspecify.annotations.Nullable;

/**
 * A row of the outbox. A place is given out again after {@code RESTART IDENTITY}, so it names a row
 * only with the time.
 *
 * @param addedAtMicros as PostgreSQL stores it
 * @param json null if it was not asked for, or is longer than {@link #BYTES_MAX}
 */
record Row(long place, long addedAtMicros, String queue, int bytes, byte @Nullable [] json) {
  /** As for an HTTP request. */
  static final int BYTES_MAX = 16 << 20;
}
