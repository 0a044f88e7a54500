package io.tidewater.log.store;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.agrona.collections.LongArrayList;

/**
 * The numbers of the records that lately got a status or were removed, in fixed memory. With it a
 * standby is told what has changed at a cost that does not grow with the backlog.
 */
public final class TouchedJobs {
  private static final int RUN_NUMBERS_MIN = 64;

  /** What some consecutive entries touched. */
  private static final class Run {
    final LongArrayList numbers = new LongArrayList();
    long lastIndex;
  }

  private final long numbersMax;

  /** Oldest first. */
  private final ArrayDeque<Run> runs = new ArrayDeque<>();

  private long numbers;
  private long forgottenIndex;

  TouchedJobs(long bytesMax) {
    // A list that has grown is up to a third empty, and a short one has its headers.
    numbersMax = bytesMax / (2 * Long.BYTES);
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
      Run oldest = runs.remove();
      numbers -= oldest.numbers.size();
      forgottenIndex = oldest.lastIndex;
    }
  }

  /** It has not seen every entry up to this one. */
  void forgetThrough(long logIndex) {
    runs.clear();
    numbers = 0;
    forgottenIndex = Math.max(forgottenIndex, logIndex);
  }

  public boolean reachesBackTo(long logIndex) {
    return logIndex >= forgottenIndex;
  }

  /** A later index, such that about so many were touched in between. At most {@code newest}. */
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

  /** Ascending: all of a range that entries after one index and up to another touched, and more. */
  public long[] between(long since, long until, long from, long below) {
    LongArrayList found = new LongArrayList();
    for (Run run : runsAfter(since)) {
      run.numbers.forEachOrderedLong(sequence -> {
        if (sequence >= from && sequence < below) {
          found.addLong(sequence);
        }
      });
      if (run.lastIndex >= until) {
        break;
      }
    }
    long[] sorted = found.toLongArray();
    Arrays.sort(sorted);
    int distinct = 0;
    for (long sequence : sorted) {
      if (distinct == 0 || sorted[distinct - 1] != sequence) {
        sorted[distinct++] = sequence;
      }
    }
    return Arrays.copyOf(sorted, distinct);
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
