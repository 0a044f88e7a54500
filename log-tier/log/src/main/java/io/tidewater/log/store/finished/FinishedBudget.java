package io.tidewater.log.store.finished;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Keeps a node's records of finished jobs within their room. Each replica drops its own, so that
 * takes no log entry and nothing waits for it.
 */
public final class FinishedBudget {
  private final Set<FinishedJobs> members = new LinkedHashSet<>();
  private boolean hasRoom = true;

  /** What restores have added since the records last fitted. */
  private long restoredBytes;

  private boolean isOver;

  /** A shard joins with its first record, so that the others cost nothing. */
  void join(FinishedJobs shard) {
    members.add(shard);
  }

  void leave(FinishedJobs shard) {
    members.remove(shard);
  }

  boolean hasRoom() {
    return hasRoom;
  }

  /** A restore waits while older records are picked out, or it would outrun that. */
  boolean takesRestored() {
    return !isOver;
  }

  void addRestored(long bytes) {
    restoredBytes += bytes;
  }

  /** What they take of the index, with the tables that are yet to be deleted. */
  public long diskBytes() {
    return members.stream().mapToLong(FinishedJobs::diskBytes).sum();
  }

  /**
   * Drops the oldest records until the rest fit. While some are picked out, they may be over by
   * half and by a restore's last writes.
   */
  public void trimTo(long bytesMax) {
    hasRoom = bytesMax > 0;
    long bytes = 0;
    for (FinishedJobs shard : members) {
      bytes += shard.tableBytes();
    }
    for (long freed = 1; bytes > bytesMax && freed > 0; bytes -= freed) {
      freed =
          Collections.min(members, Comparator.comparingLong(FinishedJobs::oldestMillis))
              .dropOldest(hasRoom && bytes - restoredBytes - bytesMax < bytesMax / 2);
    }
    isOver = hasRoom && bytes > bytesMax;
    restoredBytes = isOver ? restoredBytes : 0;
  }
}
