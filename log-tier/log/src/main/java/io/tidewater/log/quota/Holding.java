package io.tidewater.log.quota;

import io.tidewater.protocol.Hashes;

/**
 * One shard's report on a queue.
 *
 * @param wantedBytes of the jobs that wait there for room
 */
public record Holding(Hashes hashes, long heldBytes, long wantedBytes, long allowedBytes) {
  long neededBytes() {
    return heldBytes + wantedBytes;
  }

  /** The most that the shard can come to hold, if it gets just what it wants. */
  long reservedBytes() {
    return Math.max(neededBytes(), allowedBytes);
  }
}
