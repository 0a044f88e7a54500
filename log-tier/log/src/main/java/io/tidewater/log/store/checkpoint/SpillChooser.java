package io.tidewater.log.store.checkpoint;

import io.tidewater.consensus.StateMachine;
import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.hot.Spill;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.kept.KeptSegments;
import java.util.TreeSet;

/** Chooses the hot jobs that a shard's next checkpoint turns cold, and whether it copies them. */
final class SpillChooser {
  static final int JOBS_PER_FILE_MAX = 50_000;
  private static final int SMALL_JOB_BYTES = 512;
  private static final int SMALL_HOT_JOBS_MAX = 60_000;

  /**
   * Memory swings by what a spill of small jobs takes, and the log's thread pauses for it. Only a
   * deep backlog needs large files, so that it has few.
   */
  private static final int SMALL_JOBS_PER_FILE_MIN = 16_384;

  /** A job with a status takes ten times as long to leave memory. */
  private static final int STATUSES_PER_FILE_MIN = 4_096;

  private static final int STATUSES_PER_FILE_MAX = 16_384;
  private static final int BACKLOG_PARTS = 64;

  /** The disk may be short of inodes, and each was counted as this much room. */
  private static final int FILE_BYTES_WHEN_FULL = 1 << 20;

  private final ShardStore store;
  private long throughIndex;
  private long belowSequence;
  private boolean pinched;

  SpillChooser(ShardStore store) {
    this.store = store;
  }

  void wantThrough(long logIndex) {
    throughIndex = Math.max(throughIndex, logIndex);
  }

  void wantAll() {
    belowSequence = store.nextSequence();
  }

  /** Whether enqueues will soon have to wait for a spill. */
  boolean isPressed() {
    return store.storage().wal().isFillingUp()
        || store.storage().space().isShort()
        || belowSequence > store.durable().coldBelow();
  }

  /** How far the log waits to be freed. */
  long throughIndex() {
    return throughIndex;
  }

  /**
   * As many as the disk has room for, but at least one if any is wanted.
   *
   * @param emptying whether every hot job is wanted
   */
  Spill choose(boolean emptying) {
    boolean pinchedNow = store.storage().space().isPinched();
    if (pinchedNow && !pinched) {
      // The log asks again, and for less now that it knows that the disk is full.
      throughIndex = 0;
    }
    pinched = pinchedNow;
    int bytesMax = store.storage().fileBytesMax();
    Spill spill = oldest(nextSpillJobsMax(), bytesMax, emptying);
    int bytesMin = Math.min(bytesMax, FILE_BYTES_WHEN_FULL);
    if (store.storage().space().isFull() && spill.bytesToCopy() > 0 && spill.bytes() < bytesMin) {
      Spill larger = oldest(JOBS_PER_FILE_MAX, bytesMin, /* emptying= */ true);
      if (larger.size() > spill.size() && fits(larger)) {
        return larger;
      }
    }
    while (spill.size() > 1 && !fits(spill)) {
      spill = oldest(spill.size() / 2, bytesMax, emptying);
    }
    return spill;
  }

  boolean fits(Spill spill) {
    boolean freesLog = spill.lastAddedIndex() <= throughIndex;
    return spill.kept() != null || store.storage().space().canSpill(spill.bytes(), freesLog);
  }

  /** Small jobs cost about as much to describe in memory as to write out, so they go early. */
  private boolean isCrowded() {
    Tally hot = store.hot().lanes().total();
    return hot.jobs() >= SMALL_HOT_JOBS_MAX && hot.bytes() / hot.jobs() < SMALL_JOB_BYTES;
  }

  /**
   * Shards fill at one rate, so all their replicas would spill at the same moments. A first spill
   * of random size sets them apart for good.
   */
  private int nextSpillJobsMax() {
    if (!isCrowded()) {
      return JOBS_PER_FILE_MAX;
    }
    int jobs = shareOfBacklog(SMALL_JOBS_PER_FILE_MIN, JOBS_PER_FILE_MAX);
    return store.cold().filesByFirst().isEmpty()
        ? 1 + store.storage().platform().random().nextInt(jobs)
        : jobs;
  }

  private int shareOfBacklog(int least, int most) {
    return Math.clamp(store.cold().total().jobs() / BACKLOG_PARTS, least, most);
  }

  private Spill oldest(int jobsMax, int bytesMax, boolean emptying) {
    boolean all = emptying || isCrowded();
    // Only this shard empties, so a segment would be kept for a part of it.
    Placement placement = new Placement(!emptying);
    Spill spill =
        store
            .hot()
            .choose(
                all ? Spill.Aged.ALL : new Spill.Aged(throughIndex, belowSequence),
                new Spill.Limits(
                    bytesMax,
                    jobsMax,
                    shareOfBacklog(STATUSES_PER_FILE_MIN, STATUSES_PER_FILE_MAX),
                    store.errorBytesPerWrite(),
                    placement::admits));
    placement.applyTo(spill);
    return spill;
  }

  /** A spill's jobs are either all copied, or all stay in one group of segments. */
  private final class Placement {
    private final KeptSegments node = store.storage().kept();
    private final TreeSet<Long> kept = new TreeSet<>();
    private final boolean mayTakeMore;
    private long lastSegment = -1;

    Placement(boolean mayTakeMore) {
      this.mayTakeMore = mayTakeMore;
    }

    boolean admits(long segment) {
      if (segment == WalSegments.segmentOf(StateMachine.UNWRITTEN)) {
        return false;
      }
      boolean keeps = node.wouldKeep(segment, mayTakeMore);
      boolean alike =
          kept.isEmpty() ? !keeps : keeps && node.groupOf(segment) == node.groupOf(lastSegment);
      if (lastSegment >= 0 && !alike) {
        return false;
      }
      if (keeps) {
        kept.add(segment);
      }
      lastSegment = segment;
      return true;
    }

    void applyTo(Spill spill) {
      if (!kept.isEmpty()) {
        spill.keepIn(
            new Rows.Kept(kept.stream().mapToLong(Long::longValue).toArray(), node.segmentBytes()));
      }
    }
  }
}
