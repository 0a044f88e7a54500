package io.tidewater.log.store.entry;

import io.tidewater.protocol.wire.Extension;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a log entry does besides adding jobs. Every part is a blind write that the leader has
 * already decided, so replaying entries over a state that is newer in places ends in the same
 * state. Checkpoints, catch-up and splits all rest on that.
 *
 * @param nextSequence no later job has a lower number
 */
public record Changes(
    List<JobRef> statuses,
    long[] finished,
    List<Mark> marks,
    List<Holders> holders,
    @Nullable Range range,
    long nextSequence) {

  /** The same changes, after which no job gets a number below the given one. */
  Changes usingUp(long sequencesBelow) {
    return new Changes(
        statuses, finished, marks, holders, range, Math.max(nextSequence, sequencesBelow));
  }

  /**
   * A sender's jobs that this shard has saved, from the lowest serial that it may still resend.
   * With a negative floor it is a block of {@code RecentOutcomes}.
   *
   * @param fence its latest request in which a job was answered without being saved
   */
  public record Mark(long sender, long floor, long fence, long[] serials) {}

  /** The dispatchers that may hold jobs of a queue. */
  public record Holders(String queue, List<Holder> holders) {}

  public record Holder(int node, long epoch) {}

  /**
   * The hashes that a shard serves.
   *
   * @param strays jobs that a split gave away are still here
   * @param ticked goes with the hashes, so that a split hands over both at once
   */
  public record Range(
      long firstHash, long lastHash, boolean strays, @Extension(85) @Nullable Ticked ticked) {
    public boolean contains(long hash) {
      return hash >= firstHash && hash <= lastHash;
    }

    public Range with(Ticked later) {
      return new Range(firstHash, lastHash, strays, later);
    }
  }

  /** The last tick of each schedule that made a job here, among the schedules of a map. */
  public record Ticked(long mapVersion, Map<String, Long> lastMillis) {}
}
