package io.tidewater.log.store.cold;

import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which jobs' statuses changed lately, in fixed memory, so that a copy can fetch only those. Older
 * changes are kept in larger runs, but no run is larger than all that follow it. An answer thus
 * takes in at most about twice as many changes as were asked for.
 */
final class StatusHistory {
  static final int RUN_CHANGES_MIN = 32;

  private static final long NUMBERS = 1L << Integer.SIZE;

  private static final class Run {
    /** The lower halves of the jobs' numbers. Two that share one only cost a needless copy. */
    final RoaringBitmap jobs = new RoaringBitmap();

    long changes;
    long lastIndex;
    long bytes;
  }

  private final long bytesMax;

  /** Oldest first. */
  private final List<Run> runs = new ArrayList<>();

  private long forgottenIndex;

  StatusHistory(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  void add(long sequence, long logIndex) {
    if (runs.isEmpty() || runs.getLast().changes == RUN_CHANGES_MIN) {
      mergeRuns();
      runs.add(new Run());
    }
    Run run = runs.getLast();
    run.jobs.add((int) sequence);
    run.changes++;
    run.lastIndex = Math.max(run.lastIndex, logIndex);
  }

  /**
   * Takes out of a bitmap some or all of the jobs that have not changed after a log index.
   *
   * @param first the number from which the bitmap counts
   */
  void keepChangedSince(long logIndex, RoaringBitmap jobs, long first) {
    long from = first % NUMBERS;
    long to = jobs.isEmpty() ? from : from + jobs.last() + 1;
    if (logIndex < forgottenIndex || to > NUMBERS) {
      return;
    }
    RoaringBitmap changed = new RoaringBitmap();
    for (Run run : runs) {
      if (run.lastIndex > logIndex) {
        changed.or(run.jobs.selectRange(from, to));
      }
    }
    jobs.and(RoaringBitmap.addOffset(changed, -from));
  }

  /** Of all runs but the newest. */
  long bytes() {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run.bytes;
    }
    return bytes;
  }

  private void mergeRuns() {
    long laterChanges = 0;
    for (int at = runs.size() - 1; at >= 0; at--) {
      Run run = runs.get(at);
      boolean merges = at > 0 && runs.get(at - 1).changes + run.changes <= laterChanges;
      if (merges) {
        Run earlier = runs.remove(--at);
        run.jobs.or(earlier.jobs);
        run.changes += earlier.changes;
        run.lastIndex = Math.max(run.lastIndex, earlier.lastIndex);
      }
      if (merges || run.bytes == 0) {
        run.bytes = run.jobs.getLongSizeInBytes();
      }
      laterChanges += run.changes;
    }
    while (bytes() > bytesMax) {
      forgottenIndex = Math.max(forgottenIndex, runs.removeFirst().lastIndex);
    }
  }
}
