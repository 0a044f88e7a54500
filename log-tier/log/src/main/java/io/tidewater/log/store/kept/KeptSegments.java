package io.tidewater.log.store.kept;

import static io.tidewater.platform.Invariant.check;

import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.cold.ColdJobs;
import io.tidewater.log.store.files.Space;
import io.tidewater.log.store.hot.HotJobs;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The segments of the write-ahead log that a node keeps, so that a backlog is written only once. A
 * segment has jobs of all the node's shards, and stays until no spill of any of them lies in it.
 * Segments are judged in aligned groups, so that the shards keep them and leave them together.
 */
public final class KeptSegments {

  /** Smaller jobs are cheap to copy, and dear to read where they lie. */
  private static final int JOB_BYTES_MIN = 1_024;

  /** Segments are kept if one part in so many of them is live. */
  private static final int DENSE_PARTS = 2;

  /** Jobs that wait behind a draining backlog would be copied only to finish soon after. */
  private static final int DRAINING_DENSE_PARTS = 8;

  private static final int VERDICTS_MAX = 256;

  private static final class Segment {
    final int bytes;
    int users;

    Segment(int bytes) {
      this.bytes = bytes;
    }
  }

  /** The links that a checkpoint must make before its index may point into them. */
  public final class Links {
    private final Map<String, String> existingByName = new LinkedHashMap<>();

    /** Blocks. False if the jobs have to be copied after all. */
    public boolean make() throws IOException {
      for (Map.Entry<String, String> link : existingByName.entrySet()) {
        if (!platform.disk().link(link.getValue(), link.getKey())) {
          canLink = false;
          return false;
        }
      }
      platform.disk().syncFolder(SpillNames.FOLDER);
      return true;
    }
  }

  private final Platform platform;
  private final WalSegments wal;
  private final Space space;
  private final int segmentsPerGroup;
  private final KeptCompaction compaction;
  private final Set<HotJobs> hotJobs = new LinkedHashSet<>();
  private final Map<SpillFile, Integer> shardsByFile = new LinkedHashMap<>();
  private final Map<Integer, Rows.Kept> takenByShard = new TreeMap<>();
  private final TreeMap<Long, Segment> segments = new TreeMap<>();
  private final SegmentDeleter deleter;
  private final TreeMap<Long, Boolean> denseByGroup = new TreeMap<>();
  private volatile boolean canLink = true;
  private long heldBytes;

  /** A group is nearly one spill file for each of three shards. */
  public KeptSegments(Platform platform, WalSegments wal, Space space, int fileBytesMax) {
    this.platform = platform;
    this.wal = wal;
    this.space = space;
    segmentsPerGroup = (int) Math.max(1, 5L * fileBytesMax / 2 / wal.segmentBytes());
    compaction = new KeptCompaction(space);
    deleter = new SegmentDeleter(platform, wal);
    wal.recycle(deleter);
  }

  /** A shard's hot jobs count when a group is judged. */
  public void watch(HotJobs hot) {
    hotJobs.add(hot);
  }

  public void unwatch(HotJobs hot) {
    hotJobs.remove(hot);
  }

  public long groupOf(long segment) {
    return segment / segmentsPerGroup;
  }

  /** Whether hot jobs in this segment should turn cold where they lie. */
  public boolean wouldKeep(long segment, boolean mayTakeMore) {
    if (segments.containsKey(segment)) {
      // In a restored directory, the log's file of this number is another.
      return canLink && wal.isGivenAway(segment);
    }
    return canLink
        && mayTakeMore
        && !deleter.has(segment)
        && wal.canGiveAway(segment)
        && isDense(groupOf(segment))
        && space.canKeep(groupBytes());
  }

  /** The first shard to ask decides for all, as its own spill changes the count. */
  private boolean isDense(long group) {
    if (denseByGroup.size() > VERDICTS_MAX) {
      denseByGroup.pollFirstEntry();
    }
    return denseByGroup.computeIfAbsent(group, this::measureDense);
  }

  private boolean measureDense(long group) {
    long first = group * segmentsPerGroup;
    long[] bytes = new long[segmentsPerGroup];
    long[] jobs = new long[segmentsPerGroup];
    hotJobs.forEach(hot -> hot.countBySegment(first, bytes, jobs));
    long liveBytes = 0;
    long liveJobs = 0;
    long keptBytes = 0;
    for (int place = 0; place < segmentsPerGroup; place++) {
      if (jobs[place] > 0 && wal.canGiveAway(first + place)) {
        liveBytes += bytes[place];
        liveJobs += jobs[place];
        keptBytes += wal.segmentBytes();
      }
    }
    int parts =
        compaction.isDraining() && space.canKeep(DRAINING_DENSE_PARTS * groupBytes())
            ? DRAINING_DENSE_PARTS
            : DENSE_PARTS;
    return parts * liveBytes >= keptBytes && liveBytes >= liveJobs * JOB_BYTES_MIN;
  }

  public int segmentBytes() {
    return wal.segmentBytes();
  }

  /** Holds segments for a shard's checkpoint, until {@link #endCheckpoint}. */
  public Links take(int shard, Rows.Kept kept) {
    takenByShard.put(shard, kept);
    Links links = new Links();
    for (long segment : kept.segments()) {
      links.existingByName.put(SpillNames.ofKept(segment), wal.giveAway(segment));
    }
    hold(kept);
    return links;
  }

  public void endCheckpoint(int shard) {
    Rows.Kept taken = takenByShard.remove(shard);
    if (taken != null) {
      release(taken);
    }
  }

  public void add(int shard, SpillFile file) {
    if (file.kept() != null) {
      hold(file.kept());
      shardsByFile.put(file, shard);
      compaction.add(groupOf(file.kept().segments()[0]), file);
    }
  }

  /** No read of the file may be under way. */
  public void remove(SpillFile file) {
    if (file.kept() != null && shardsByFile.remove(file) != null) {
      compaction.remove(groupOf(file.kept().segments()[0]), file);
      release(file.kept());
    }
  }

  /** Follows the erasure of a shard's index. */
  public void removeShard(int shard) {
    endCheckpoint(shard);
    shardsByFile.keySet().stream()
        .filter(file -> Objects.equals(shardsByFile.get(file), shard))
        .toList()
        .forEach(this::remove);
  }

  private void hold(Rows.Kept kept) {
    for (long number : kept.segments()) {
      Segment segment = segments.computeIfAbsent(number, _ -> new Segment(kept.segmentBytes()));
      heldBytes += segment.users++ == 0 ? segment.bytes : 0;
    }
  }

  private void release(Rows.Kept kept) {
    for (long number : kept.segments()) {
      check(segments.containsKey(number), "a segment is released as often as held", number);
      Segment segment = Objects.requireNonNull(segments.get(number));
      if (--segment.users == 0) {
        segments.remove(number);
        heldBytes -= segment.bytes;
        deleter.add(number, segment.bytes);
      }
    }
  }

  public void tick() {
    compaction.tick(platform.clock().monotonicMillis(), this::firstHotSegment);
    deleter.tick(() -> space.isShort() || !space.canKeep(2 * groupBytes()));
  }

  private long groupBytes() {
    return (long) segmentsPerGroup * wal.segmentBytes();
  }

  private long firstHotSegment() {
    return hotJobs.stream().mapToLong(HotJobs::firstSegment).min().orElse(Long.MAX_VALUE);
  }

  /** A file of this shard that is to be copied out of its segments. */
  public List<SpillFile> condemnedIn(ColdJobs cold) {
    return compaction.condemned().stream().filter(cold::has).limit(1).toList();
  }

  /** The stores leave these out of their own usage. */
  public long heldBytes() {
    return heldBytes;
  }

  public long deletingBytes() {
    return deleter.bytes();
  }

  /** The part of {@link #heldBytes} that copying could free. */
  public long reclaimableBytes() {
    return compaction.reclaimableBytes();
  }

  /** The part of {@link #heldBytes} that is being copied out now. */
  public long vacatingBytes() {
    return compaction.condemnedBytes();
  }
}
