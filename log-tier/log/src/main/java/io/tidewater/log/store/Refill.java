package io.tidewater.log.store;

import io.tidewater.log.store.entry.Fence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a shard's leader needs to know of a salvage that refills its only copy. */
public interface Refill {
  /**
   * The ticks that a shard had made before it lost its state: for each schedule, those through the
   * later of two times.
   *
   * @param mapVersion the latest that it had logged with them, or for an edit; 0 if none is known
   */
  record PastTicks(Map<String, Long> lastMillis, long allThroughMillis, long mapVersion) {
    /** Any tick of the past may have been made. */
    public static final PastTicks UNKNOWN = new PastTicks(Map.of(), Long.MAX_VALUE, 0);

    public PastTicks with(PastTicks other) {
      Map<String, Long> last = new HashMap<>(lastMillis);
      other.lastMillis.forEach((name, millis) -> last.merge(name, millis, Math::max));
      return new PastTicks(
          last,
          Math.max(allThroughMillis, other.allThroughMillis),
          Math.max(mapVersion, other.mapVersion));
    }

    public boolean isUnknown() {
      return allThroughMillis == Long.MAX_VALUE;
    }

    public long lastOf(String schedule) {
      return Math.max(allThroughMillis, lastMillis.getOrDefault(schedule, 0L));
    }
  }

  /** Whether the shard takes no requests, as jobs of its only copy are on their way back. */
  boolean holdsUp(int shard);

  /** Whether jobs should wait. One that finished now could be salvaged a second time. */
  boolean holdsJobsOf(int shard);

  /** Known only for an only copy. Null until its old files have been read. */
  @Nullable PastTicks pastTicksOf(int shard);

  /** Likewise for any copy, though others may have made more. */
  @Nullable PastTicks ticksInOldFilesOf(int shard);

  /** From the old files that have been read. They keep a rate from starting afresh. */
  List<Fence> fencesInOldFilesOf(int shard);

  /** How many records of finished jobs the salvages since the start could not bring back. */
  long lostEndsOf(int shard);
}
