package io.tidewater.log.quota;

import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * One shard's report on a queue.
 *
 * @param wantedBytes of the jobs that wait there for room
 */
public record Holding(
    Hashes hashes,
    long heldBytes,
    long wantedBytes,
    long allowedBytes,
    @Extension(value = 6340, advisory = true) @Nullable Surrender surrender) {
  long neededBytes() {
    return heldBytes + wantedBytes;
  }

  /** The most that the shard can come to hold, if it gets just what it wants. */
  long reservedBytes() {
    return Math.max(neededBytes(), allowedBytes);
  }
}
