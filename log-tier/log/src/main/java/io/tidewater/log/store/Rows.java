package io.tidewater.log.store;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that a shard keeps in the index. */
final class Rows {
  static final int FORMAT = 3;

  private Rows() {}

  /** Jobs numbered below {@code coldBelow} are cold or finished; the log has the rest. */
  record Shard(
      int format,
      Checkpoint checkpoint,
      long coldBelow,
      long nextFile,
      int nextLane,
      Changes.@Nullable Range range,
      List<Changes.Holders> holders,
      List<Changes.Mark> marks) {
    /** In the present format, with these numbers yet to be used. */
    Shard next(long file, int lane) {
      return new Shard(FORMAT, checkpoint, coldBelow, file, lane, range, holders, marks);
    }
  }

  /** A type that has cold jobs. Its number stands for it in keys, and is never used again. */
  record Lane(int number, TypeName name, Tally tally) {}

  /** A spill file, with bitmaps that count from {@code first}. See {@link SpillFile}. */
  record File(
      long id,
      long first,
      long last,
      long bytes,
      long liveBytes,
      long statusIndex,
      byte[] live,
      byte[] withStatus,
      byte[] dead,
      byte[] remembered,
      @Extension(91) byte @Nullable [] expiring) {}

  /** Where a job lies in its file. {@code plain}: it had no status when the file was written. */
  record Slot(
      long sequence,
      long hash,
      int lane,
      int offset,
      int length,
      long enqueuedAtMillis,
      boolean plain) {}

  /**
   * A job as the index knows it. A status row does not follow its file, so there {@code file} is 0.
   */
  record Stored(Slot slot, long file, @Nullable Status status) {}
}
