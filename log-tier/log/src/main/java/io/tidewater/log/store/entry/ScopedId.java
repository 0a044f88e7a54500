package io.tidewater.log.store.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.OrderedId;

/**
 * An ID within its queue, which is what one unfinished job has to itself.
 *
 * @param hash chooses the shard
 * @param ownHash differs from that only for an {@link OrderedId}, whose key's jobs share their hash
 */
public record ScopedId(String queue, String id, long hash, long ownHash) {
  public ScopedId(String queue, String id, long hash) {
    this(queue, id, hash, OrderedId.isOne(id) ? ownHashOf(id.getBytes(UTF_8), hash) : hash);
  }

  public static long ownHashOf(byte[] id, long hash) {
    return OrderedId.isOne(id) ? JobKey.hashOf(id, 0, id.length) : hash;
  }

  public boolean isOrdered() {
    return hash != ownHash;
  }

  /** What must be saved in the order in which it was sent: one ID's jobs, or one order key's. */
  public ScopedId strand() {
    return isOrdered() ? new ScopedId(queue, "", hash, hash) : this;
  }

  public static ScopedId of(String queue, String id) {
    return new ScopedId(queue, id, JobKey.hashOf(id));
  }

  /** For a search for whichever IDs have the hash. */
  public static ScopedId ofHash(String queue, long hash) {
    return new ScopedId(queue, "", hash, hash);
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
