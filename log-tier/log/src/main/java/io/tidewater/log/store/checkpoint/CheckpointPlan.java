package io.tidewater.log.store.checkpoint;

import io.tidewater.log.store.cold.DueCounts;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.hot.Spill;
import io.tidewater.log.store.ids.ColdIds;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SlotTables;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.kept.KeptSegments;
import io.tidewater.log.store.lines.ColdLines;
import io.tidewater.log.store.resend.SqsCalls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint's work, fixed on the state-machine thread.
 *
 * @param spill hot jobs for one new file
 * @param links set if they stay in their segments instead
 * @param statuses cold jobs with new statuses
 * @param touched files with finished jobs or new statuses, and those to rewrite
 * @param rewrite neighbouring files to be replaced by one
 * @param onlyCopy no peer could supply a record that it fails to read
 * @param mends see {@link Compaction#mends}
 */
record CheckpointPlan(
    Rows.Shard shard,
    Spill spill,
    KeptSegments.@Nullable Links links,
    List<JobRef> statuses,
    List<Touched> touched,
    List<SpillFile> rewrite,
    SlotTables.Step slots,
    ColdIds.Step ids,
    ColdLines.Step lines,
    DueCounts.Step due,
    SqsCalls.Step sqsCalls,
    boolean onlyCopy,
    boolean mends) {
  /** Only the final numbers of {@code file} may be read in the background. */
  record Touched(SpillFile file, SpillFile copy) {}
}
