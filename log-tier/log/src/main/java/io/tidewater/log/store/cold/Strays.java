package io.tidewater.log.store.cold;

import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.index.Cut;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.protocol.ClusterMap;
import java.io.IOException;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Has checkpoints count apart the cold jobs that a split gives away, which take long to remove.
 * Each replica begins while the child is being filled, and so knows them as the range is handed
 * over.
 */
public final class Strays {
  private static final int JOBS_PER_STEP = 50_000;
  private static final long NO_CUT = Long.MAX_VALUE;

  /** One checkpoint's work. Its background task has the only use of it. */
  public final class Step {
    private final LongArrayList sequences = new LongArrayList();
    private final LongHashSet withStatus = new LongHashSet();
    private final @Nullable Cut cut;

    private Step() {
      Cut last = cold.lanes().cut();
      if (wantedHash == NO_CUT) {
        cut = null;
      } else if (last != null && last.lastHash() == wantedHash) {
        cut = new Cut(last.id(), wantedHash, listFrom(last.countedBelow()), last.salvagedKept());
      } else {
        cut = new Cut(random.nextLong(), wantedHash, listFrom(0), 0);
      }
    }

    /** Returns where the next step goes on. */
    private long listFrom(long from) {
      for (SpillFile file : cold.filesFrom(from)) {
        if (sequences.size() >= JOBS_PER_STEP) {
          return file.first();
        }
        for (long sequence : file.last() < from ? new long[0] : file.sequencesOf(file.counted())) {
          if (sequence >= from) {
            sequences.addLong(sequence);
            if (file.withStatus().contains(file.bit(sequence))) {
              withStatus.add(sequence);
            }
          }
        }
      }
      return Long.MAX_VALUE;
    }

    public @Nullable Cut cut() {
      return cut;
    }

    public boolean isAboveCut(Rows.Slot slot) {
      return cut != null && slot.hash() > cut.lastHash();
    }

    /** Blocks. It counts the next jobs as the index has them before this checkpoint. */
    public void count(ColdLanes.Step lanes) throws IOException {
      for (Rows.Stored job : index.slots().locate(sequences.toLongArray())) {
        Rows.Slot slot = job.slot();
        Rows.Stored row =
            withStatus.contains(slot.sequence()) ? index.readStatus(slot.sequence()) : null;
        lanes.countBySide(
            slot.sequence(),
            isAboveCut(slot),
            slot.lane(),
            slot.length(),
            row == null ? index.slots().statusWithoutRow(slot.sequence()) : row.status(),
            1);
      }
    }

    /** Blocks. Those of these jobs that lie above the cut, which a brief slot does not tell. */
    public LongHashSet among(long[] finished) throws IOException {
      LongHashSet above = new LongHashSet();
      if (cut != null) {
        for (Rows.Stored job : index.slots().locate(finished)) {
          if (isAboveCut(job.slot())) {
            above.add(job.slot().sequence());
          }
        }
      }
      return above;
    }
  }

  private final int shard;
  private final ShardIndex index;
  private final ColdJobs cold;
  private final RandomGenerator random;
  private long wantedHash = NO_CUT;

  public Strays(int shard, ShardIndex index, ColdJobs cold, RandomGenerator random) {
    this.shard = shard;
    this.index = index;
    this.cold = cold;
    this.random = random;
  }

  /** There is one cut at a time, so the next split's waits until the last one's strays are gone. */
  public void follow(ClusterMap map, Changes.@Nullable Range range) {
    wantedHash = NO_CUT;
    if (range == null) {
      return;
    }
    if (range.strays()) {
      wantedHash = range.lastHash();
      return;
    }
    for (ClusterMap.Split split : map.splits()) {
      if (split.parent() == shard && range.contains(split.firstHash())) {
        wantedHash = split.firstHash() - 1;
      }
    }
  }

  public boolean wantsStep() {
    return wantedHash != NO_CUT && !areCountedAbove(wantedHash);
  }

  /** The next checkpoint drops such a cut. */
  public boolean hasNeedlessCut() {
    return wantedHash == NO_CUT && cold.lanes().cut() != null;
  }

  public Step nextStep() {
    return new Step();
  }

  public boolean areCountedAbove(long lastHash) {
    Cut cut = cold.lanes().cut();
    return cut != null && cut.lastHash() == lastHash && cut.isComplete();
  }
}
