package io.tidewater.client.core;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation on many jobs, taken through the shards in the order of their hashes. A split only
 * ever hands the top of a range to a new shard, so that order misses nothing.
 */
public record Sweep(
    ShardRequest.Operation operation, ShardRequest.Selection selection, boolean dryRun) {
  /**
   * What one step did.
   *
   * @param jobs empty unless the operation lists them
   * @param cursor where to go on from; null after the last step
   */
  public record Page(int count, List<JobView> jobs, @Nullable String cursor) {}
}
