package io.tidewater.log.store.entry;

import io.tidewater.protocol.JobKey;

/**
 * An ID within its queue, which is what one unfinished job has to itself.
 *
 * @param hash of the ID alone, which chooses the shard
 */
public record ScopedId(String queue, String id, long hash) {
  public static ScopedId of(String queue, String id) {
    return new ScopedId(queue, id, JobKey.hashOf(id));
  }

  /** A shard's hashes share their top bits, so a key starts with the others. */
  public static long keyOf(long hash) {
    return Long.reverse(hash);
  }

  /** What the indexes file it under. It is part of the stored format. */
  public static long keyOf(String queue, long hash) {
    return keyOf(hash) + queue.hashCode() * 0x9E3779B97F4A7C15L;
  }
}
