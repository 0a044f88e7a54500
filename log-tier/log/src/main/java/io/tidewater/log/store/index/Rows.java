package io.tidewater.log.store.index;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.wire.Extension;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that a shard keeps in the index. */
public final class Rows {
  /** The newest, with kept segments and ID tables by queue. */
  public static final int FORMAT = 4;

  /** What is written until the cluster's format allows the newest. */
  public static final int FORMAT_MIN = 3;

  private Rows() {}

  /**
   * Jobs numbered below {@code coldBelow} are cold or finished; the log has the rest.
   *
   * @param fileSum of the numbers of its spills, which shows whether any row of one is missing
   * @param lead from cluster format 4
   */
  public record Shard(
      int format,
      Checkpoint checkpoint,
      long coldBelow,
      long nextFile,
      int nextLane,
      Changes.@Nullable Range range,
      List<Changes.Holders> holders,
      List<Changes.Mark> marks,
      @Extension(32) @Nullable Long fileSum,
      @Extension(61) @Nullable List<Changes.OutcomeBlock> outcomes,
      @Extension(107) @Nullable List<Fence> fences,
      @Extension(340) @Nullable Lead lead,
      @Extension(473) @Nullable List<Note> notes) {
    /** With these numbers yet to be used. */
    public Shard next(long file, int lane) {
      return new Shard(
          Math.max(format, FORMAT_MIN),
          checkpoint,
          coldBelow,
          file,
          lane,
          range,
          holders,
          marks,
          fileSum,
          outcomes,
          fences,
          lead,
          notes);
    }

    public Shard with(Lead ahead) {
      return new Shard(
          format,
          checkpoint,
          coldBelow,
          nextFile,
          nextLane,
          range,
          holders,
          marks,
          fileSum,
          outcomes,
          fences,
          ahead,
          notes);
    }

    public Shard withFileSum(long sum) {
      return new Shard(
          format,
          checkpoint,
          coldBelow,
          nextFile,
          nextLane,
          range,
          holders,
          marks,
          format < FORMAT ? null : sum,
          outcomes,
          fences,
          lead,
          notes);
    }
  }

  /** The store has state from this epoch that the log lacks until it has applied the index. */
  public record Lead(long epoch, long index) {}

  /**
   * A type that has cold jobs of one priority. Its number stands for it in keys, and is never used
   * again.
   */
  public record Lane(
      int number, TypeName name, Tally tally, @Extension(540) Cut.@Nullable Part part) {
    public Lane(int number, TypeName name, Tally tally) {
      this(number, name, tally, null);
    }

    public Tally above(@Nullable Cut cut) {
      return cut != null && part != null && part.cut() == cut.id() ? part.tally() : Tally.ZERO;
    }

    public Tally below(@Nullable Cut cut) {
      return cut == null ? tally : tally.minus(above(cut));
    }
  }

  /** A spill file, with bitmaps that count from {@code first}. See {@link SpillFile}. */
  public record File(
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
      @Extension(91) byte @Nullable [] expiring,
      @Extension(31) @Nullable Kept kept,
      @Extension(450) byte @Nullable [] salvaged,
      @Extension(705) byte @Nullable [] inLine,
      @Extension(706) byte @Nullable [] blocked,
      @Extension(881) byte @Nullable [] asPlain,
      @Extension(5303) @Nullable Owed owed) {}

  /** A spill's jobs whose records were put off. Its other sizes leave their bytes out. */
  public record Owed(byte[] jobs, long liveBytes) {}

  /** The segments of the log, ascending, in which a spill's jobs lie in place of a file. */
  public record Kept(long[] segments, int segmentBytes) {}

  /**
   * Where a job lies in its file. {@code plain}: it had no status when the file was written, or is
   * filed {@linkplain SpillFile#asPlain as if so}.
   */
  public record Slot(
      long sequence,
      long hash,
      int lane,
      int offset,
      int length,
      long enqueuedAtMillis,
      boolean plain,
      @Extension(745) @Nullable Long tenantIfAny) {
    public long tenant() {
      return tenantIfAny == null ? Tenants.NONE : tenantIfAny;
    }

    public Slot at(int newOffset) {
      return new Slot(
          sequence, hash, lane, newOffset, length, enqueuedAtMillis, plain, tenantIfAny);
    }
  }

  /**
   * A job as the index knows it. A status row does not follow its file, so there {@code file} is 0.
   * A negative one is a kept segment.
   */
  public record Stored(Slot slot, long file, @Nullable Status status) {}
}
