package io.tidewater.log.store.entry;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.State;
import io.tidewater.protocol.LastRun;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The record of a job that finished under {@code keep_finished_ms}. From cluster format 5.
 *
 * @param number its place among its shard's records, which it keeps in a split
 * @param details all that only a look-up needs, so that replicas decode none of it
 */
public record Finished(
    long number, long atMillis, long keepMillis, String queue, String id, byte[] details) {
  private static final Codec<Details> DETAILS = Codec.of(Details.class);
  private static final int OBJECT_BYTES = 160;

  /**
   * A restored job has no number, and {@code sequence} is then 0.
   *
   * @param lineage only as release 0.4.0 stored it
   */
  record Details(
      long sequence,
      boolean cancelled,
      String type,
      long ageMillis,
      long delayMillis,
      @Nullable Standing standing,
      @Nullable Long orderSequence,
      int attempts,
      String lastError,
      @Nullable LastRun run,
      byte @Nullable [] result,
      @Extension(2112) @Nullable Lineage lineage,
      @Extension(5618) @Nullable Batch batch) {}

  public static Finished of(long number, long sequence, JobView view) {
    Job job = view.job();
    JobView.End end = Objects.requireNonNull(view.end());
    var details =
        new Details(
            sequence,
            view.state() == State.CANCELLED,
            job.type(),
            view.atMillis() - job.enqueuedAtMillis(),
            job.dueAtMillis() - job.enqueuedAtMillis(),
            job.standing(),
            job.sequence(),
            view.attempts(),
            view.lastError(),
            end.run(),
            end.result(),
            null,
            job.batch());
    return new Finished(
        number,
        view.atMillis(),
        end.keptUntilMillis() - view.atMillis(),
        job.queue(),
        job.id(),
        DETAILS.encode(details));
  }

  public JobView toView() {
    Details all = DETAILS.decode(details);
    long enqueuedAt = atMillis - all.ageMillis;
    Job job =
        new Job(
            id,
            queue,
            all.type,
            enqueuedAt,
            enqueuedAt + all.delayMillis,
            Map.of(),
            new byte[0],
            0,
            null,
            null,
            null,
            null,
            all.standing,
            all.orderSequence,
            null,
            all.batch);
    return JobView.finished(
        new JobKey(JobKey.hashOf(id), all.sequence),
        job,
        all.cancelled ? State.CANCELLED : State.COMPLETED,
        all.attempts,
        atMillis,
        all.lastError,
        new JobView.End(untilMillis(), all.run, all.result));
  }

  /** Whether it came by a restore or a salvage. The details begin with the job's number. */
  public boolean isRestored() {
    return keepMillis > 0 && details[0] == 0;
  }

  public long untilMillis() {
    return atMillis + keepMillis;
  }

  /** About what it takes in memory, which is more than anywhere else. */
  public int heapBytes() {
    return OBJECT_BYTES + queue.length() + id.length() + details.length;
  }
}
