package io.tidewater.log.store;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.agrona.collections.LongArrayList;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * The numbers of the records that lately got a status or were removed, in fixed memory. With it a
 * standby is told what has changed at a cost that does not grow with the backlog.
 *
 * <p>The latest are in lists, which are cheap to add to. Older ones that a standby still needs are
 * <i>folded</i> into bitmaps, where a number takes about a bit however often it is touched. So they
 * outlast a walk of the shard.
 */
public final class TouchedJobs {
  private static final int RUN_NUMBERS_MIN = 64;

  /** What an empty one takes. */
  private static final int FOLD_BYTES = 256;

  /** How often the folds are measured while as many numbers are folded as the runs hold. */
  private static final int MEASURES_PER_TURN = 16;

  /** What some consecutive entries touched. */
  private static final class Run {
    final LongArrayList numbers = new LongArrayList();
    long lastIndex;
  }

  /** The same for many more entries. */
  private static final class Fold {
    final Roaring64Bitmap numbers = new Roaring64Bitmap();
    long lastIndex;

    /** A standby's cursor may stop at its end, so it takes no more. */
    boolean isClosed;
  }

  private final long numbersMax;
  private final long foldBytesMax;

  /** Oldest first, and before all runs. */
  private final ArrayDeque<Fold> folds = new ArrayDeque<>();

  /** Oldest first. */
  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  private long numbers;
  private long forgottenIndex;
  private long keptAfterIndex = Long.MAX_VALUE;
  private long foldedSinceMeasured;

  TouchedJobs(long bytesMax) {
    // A list that has grown is up to a third empty, and a short one has its headers.
    numbersMax = bytesMax / (2 * Long.BYTES);
    foldBytesMax = bytesMax / 2;
  }

  void add(Changes changes, long logIndex) {
    int count = changes.statuses().size() + changes.finished().length;
    if (count == 0 || logIndex <= forgottenIndex) {
      return;
    }
    if (runs.isEmpty() || runs.getLast().numbers.size() >= RUN_NUMBERS_MIN) {
      runs.add(new Run());
    }
    Run run = runs.getLast();
    for (JobRef job : changes.statuses()) {
      run.numbers.addLong(job.sequence());
    }
    for (long sequence : changes.finished()) {
      run.numbers.addLong(sequence);
    }
    run.lastIndex = logIndex;
    for (numbers += count; numbers > numbersMax; ) {
      foldOldestRun();
    }
  }

  /** One that no standby needs is only forgotten. */
  private void foldOldestRun() {
    Run oldest = runs.remove();
    numbers -= oldest.numbers.size();
    if (oldest.lastIndex <= keptAfterIndex) {
      folds.clear();
      forgottenIndex = oldest.lastIndex;
      return;
    }
    if (folds.isEmpty() || folds.getLast().isClosed) {
      folds.add(new Fold());
    }
    Fold fold = folds.getLast();
    oldest.numbers.forEachOrderedLong(fold.numbers::addLong);
    fold.lastIndex = oldest.lastIndex;
    foldedSinceMeasured += oldest.numbers.size();
    if (foldedSinceMeasured > numbersMax / MEASURES_PER_TURN) {
      foldedSinceMeasured = 0;
      while (foldBytes() > foldBytesMax) {
        forgottenIndex = folds.remove().lastIndex;
      }
    }
  }

  private long foldBytes() {
    return folds.stream().mapToLong(fold -> FOLD_BYTES + fold.numbers.getLongSizeInBytes()).sum();
  }

  /** What entries after this index touch is kept while it fits. {@code MAX_VALUE} is for none. */
  public void keepAfter(long logIndex) {
    keptAfterIndex = logIndex;
    while (!folds.isEmpty() && folds.element().lastIndex <= logIndex) {
      forgottenIndex = folds.remove().lastIndex;
    }
  }

  /** It has not seen every entry up to this one. */
  void forgetThrough(long logIndex) {
    runs.clear();
    folds.clear();
    numbers = 0;
    forgottenIndex = Math.max(forgottenIndex, logIndex);
  }

  public boolean reachesBackTo(long logIndex) {
    return logIndex >= forgottenIndex;
  }

  /**
   * A standby that is behind the runs must take them all in one stretch, or it might never get
   * ahead of their end. This may make it forget some.
   */
  public void foldAllIfBehind(long since) {
    if (reachesBackTo(since) && !folds.isEmpty() && folds.getLast().lastIndex > since) {
      while (!runs.isEmpty()) {
        foldOldestRun();
      }
      folds.forEach(fold -> fold.isClosed = true);
    }
  }

  /** A later index, such that the runs in between have about so many. At most {@code newest}. */
  public long indexAfter(long since, int count, long newest) {
    long left = count;
    for (Run run : runsAfter(since)) {
      left -= run.numbers.size();
      if (left < 0) {
        return Math.min(run.lastIndex, newest);
      }
    }
    return newest;
  }

  /**
   * Ascending: the first so many of a range that entries after one index and up to another touched.
   * Some may have been touched only by others.
   */
  public long[] between(long since, long until, long from, long below, int count) {
    LongArrayList found = new LongArrayList();
    long reached = since;
    for (Fold fold : folds) {
      if (fold.lastIndex > since && reached < until) {
        addFrom(fold.numbers, from, below, count, found);
        reached = fold.lastIndex;
      }
    }
    for (Run run : runsAfter(since)) {
      if (reached >= until) {
        break;
      }
      run.numbers.forEachOrderedLong(sequence -> {
        if (sequence >= from && sequence < below) {
          found.addLong(sequence);
        }
      });
      reached = run.lastIndex;
    }
    long[] sorted = found.toLongArray();
    Arrays.sort(sorted);
    int distinct = 0;
    for (long sequence : sorted) {
      if (distinct == 0 || sorted[distinct - 1] != sequence) {
        sorted[distinct++] = sequence;
      }
    }
    return Arrays.copyOf(sorted, Math.min(distinct, count));
  }

  private static void addFrom(
      Roaring64Bitmap numbers, long from, long below, int count, LongArrayList found) {
    LongIterator each = numbers.getLongIteratorFrom(from);
    for (int left = count; left > 0 && each.hasNext(); left--) {
      long sequence = each.next();
      if (sequence >= below) {
        return;
      }
      found.addLong(sequence);
    }
  }

  private Iterable<Run> runsAfter(long logIndex) {
    ArrayDeque<Run> later = new ArrayDeque<>();
    for (Iterator<Run> back = runs.descendingIterator(); back.hasNext(); ) {
      Run run = back.next();
      if (run.lastIndex <= logIndex) {
        break;
      }
      later.addFirst(run);
    }
    return later;
  }
}
