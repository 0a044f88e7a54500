package io.tidewater.log.mirror;

import io.tidewater.log.store.TouchedJobs;
import io.tidewater.log.store.entry.Mirrored;
import org.jspecify.annotations.Nullable;

/**
 * Where a standby's shard has got to in the primary's.
 *
 * @param source null at first
 * @param haveBelow it has been sent each record below this that still exists
 * @param finishedBelow likewise, for the records of finished jobs
 * @param sinceIndex it has been sent every change to those up to this index of the source's log
 * @param untilIndex and up to this one for the numbers below {@code changedBelow}
 * @param changedBelow 0 between two stretches of the log
 */
public record Cursor(
    Mirrored.@Nullable Source source,
    long haveBelow,
    long finishedBelow,
    long sinceIndex,
    long untilIndex,
    long changedBelow) {

  /** The index after which the primary must remember what is touched, or it would walk again. */
  public long needsAfter(TouchedJobs touched, long appliedIndex) {
    if (touched.reachesBackTo(sinceIndex)) {
      return sinceIndex;
    }
    return changedBelow > 0 ? untilIndex : appliedIndex;
  }

  Cursor since(long index) {
    return new Cursor(source, haveBelow, finishedBelow, index, 0, 0);
  }
}
