package io.tidewater.log.store.kept;

import io.tidewater.log.store.files.Space;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Chooses the kept segments whose jobs are to be copied out, so that they can go. A drain leaves
 * garbage all over a backlog, and copying the rest would write it twice after all. So a backlog
 * that is on its way out is left to empty by itself, unless its room is needed.
 */
final class KeptCompaction {
  private static final long REVIEW_EVERY_MILLIS = 250;
  private static final long WINDOW_MILLIS = 10_000;

  /** A backlog that would be gone within so many windows, at its present pace, is draining. */
  private static final int DRAINING_WINDOWS = 60;

  /** Garbage for each byte copied. One half keeps segments within 1.5 times their live bytes. */
  private static final double USUAL_GAIN = 0.5;

  /** Worth taking even in a drain, once a group has gone a window without a finished job. */
  private static final double LARGE_GAIN = 15;

  /** The files, of any shard, that lie in one group of segments. */
  private static final class Group {
    /** With each file's live bytes when it was last looked at. */
    final Map<SpillFile, Long> files = new LinkedHashMap<>();

    long bytes;
    long lastSegment;
    long changedAtMillis;

    boolean isUnreadable() {
      return files.keySet().stream().anyMatch(SpillFile::isUnreadable);
    }

    void recount() {
      Map<Long, Integer> sizes = new TreeMap<>();
      for (SpillFile file : files.keySet()) {
        Rows.Kept kept = Objects.requireNonNull(file.kept());
        Arrays.stream(kept.segments()).forEach(segment -> sizes.put(segment, kept.segmentBytes()));
      }
      bytes = sizes.values().stream().mapToLong(size -> size).sum();
      lastSegment = sizes.keySet().stream().mapToLong(segment -> segment).max().orElse(0);
    }
  }

  private final Space space;
  private final TreeMap<Long, Group> groups = new TreeMap<>();
  private final List<SpillFile> condemned = new ArrayList<>();
  private Group condemnedGroup = new Group();
  private long reviewAtMillis = Long.MIN_VALUE;
  private long windowEndsMillis = Long.MIN_VALUE;
  private long finishedBytes;
  private long finishedBytesLastWindow;
  private long reclaimableBytes;
  private boolean draining;

  KeptCompaction(Space space) {
    this.space = space;
  }

  void add(long number, SpillFile file) {
    Group group = groups.computeIfAbsent(number, _ -> new Group());
    group.files.put(file, file.liveBytes());
    group.changedAtMillis = file.sweptAtMillis();
    group.recount();
  }

  void remove(long number, SpillFile file) {
    Group group = Objects.requireNonNull(groups.get(number));
    finishedBytes += Objects.requireNonNull(group.files.remove(file)) - file.liveBytes();
    group.recount();
    if (group.files.isEmpty()) {
      groups.remove(number);
    }
    if (condemned.remove(file) && condemned.isEmpty()) {
      reviewAtMillis = Long.MIN_VALUE;
    }
  }

  /** The files of one group. Nothing is freed until all have been copied. */
  List<SpillFile> condemned() {
    return condemned;
  }

  /** The segments that go once they have been. */
  long condemnedBytes() {
    return condemned.isEmpty() ? 0 : condemnedGroup.bytes;
  }

  /** Whether there is a kept backlog, and it is left to empty by itself. */
  boolean isDraining() {
    return draining && !groups.isEmpty();
  }

  /** The garbage of the groups that there is room to copy. */
  long reclaimableBytes() {
    return reclaimableBytes;
  }

  void tick(long nowMillis, LongSupplier firstHotSegment) {
    if (nowMillis < reviewAtMillis) {
      return;
    }
    reviewAtMillis = nowMillis + REVIEW_EVERY_MILLIS;
    if (nowMillis >= windowEndsMillis) {
      // Nothing is known yet of a node that has just started, and its backlog may be draining.
      finishedBytesLastWindow = windowEndsMillis == Long.MIN_VALUE ? Long.MAX_VALUE : finishedBytes;
      finishedBytes = 0;
      windowEndsMillis = nowMillis + WINDOW_MILLIS;
    }
    long liveBytes = 0;
    for (Group group : groups.values()) {
      liveBytes += follow(group, nowMillis);
    }
    draining = Math.max(finishedBytes, finishedBytesLastWindow) > liveBytes / DRAINING_WINDOWS;
    review(nowMillis, groups.isEmpty() ? 0 : firstHotSegment.getAsLong());
  }

  /** Notes the jobs that have finished in a group, and returns the bytes of the others. */
  private long follow(Group group, long nowMillis) {
    long liveBytes = 0;
    for (Map.Entry<SpillFile, Long> seen : group.files.entrySet()) {
      long now = seen.getKey().liveBytes();
      if (now < seen.getValue()) {
        finishedBytes += seen.setValue(now) - now;
        group.changedAtMillis = nowMillis;
      }
      liveBytes += now;
    }
    return liveBytes;
  }

  private void review(long nowMillis, long firstHotSegment) {
    double usualGain = space.needsCompaction() ? 0 : USUAL_GAIN;
    boolean waits = draining && !space.isShort();
    long roomBytes = space.writableBytes();
    Group best = null;
    double bestGain = usualGain;
    reclaimableBytes = 0;
    for (Group group : groups.values()) {
      long liveBytes = group.files.keySet().stream().mapToLong(file -> file.liveBytes()).sum();
      // Another shard's jobs in it look like garbage for as long as they are hot.
      if (group.lastSegment < firstHotSegment && liveBytes <= roomBytes && !group.isUnreadable()) {
        reclaimableBytes += group.bytes - liveBytes;
        double gain = (group.bytes - liveBytes) / (liveBytes + 1.0);
        boolean quiet = nowMillis - group.changedAtMillis >= WINDOW_MILLIS;
        if (gain > bestGain && (!waits || (quiet && gain >= LARGE_GAIN))) {
          best = group;
          bestGain = gain;
        }
      }
    }
    // A group that no longer fits, or cannot be read, must not hold up those that do.
    if (condemned.stream().mapToLong(file -> file.liveBytes()).sum() > roomBytes
        || condemnedGroup.isUnreadable()) {
      condemned.clear();
    }
    if (best != null && condemned.isEmpty()) {
      condemned.addAll(best.files.keySet());
      condemnedGroup = best;
    }
  }
}
