package io.tidewater.log.store.entry;

import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The part of a queue's quota that a shard may fill without asking. From cluster format 5.
 *
 * @param quotaBytes it is void under a lower quota
 * @param hashes it is void once the shard has others, as jobs have left with a split
 * @param epoch it is void after an accepted loss, which may have undone its recall
 * @param basis null if it is to be replaced soon
 */
@Tag(544)
public record Allowance(
    String queue, long quotaBytes, Hashes hashes, long epoch, long bytes, @Nullable Basis basis)
    implements Note {
  /** What the shard and the whole queue held when the quota was divided. */
  public record Basis(long shardBytes, long queueBytes) {}

  /** Logging this deletes the queue's allowance. */
  public static Allowance none(String queue) {
    return new Allowance(queue, 0, new Hashes(0, 0), 0, 0, null);
  }

  public boolean isNone() {
    return quotaBytes == 0;
  }
}
