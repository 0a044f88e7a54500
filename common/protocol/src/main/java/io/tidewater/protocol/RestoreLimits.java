package io.tidewater.protocol;

import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a restored job must keep to. A shard and the check of a backup both ask here. */
public final class RestoreLimits {
  private RestoreLimits() {}

  /** What is wrong with the job, or null. */
  public static @Nullable String problemOf(JobView view) {
    Job job = view.job();

    String problem =
        Limits.checkMoved(
            new NewJob(
                job.id(),
                job.queue(),
                job.type(),
                0,
                0,
                job.headers(),
                job.payload(),
                job.plainBytes(),
                Objects.requireNonNullElse(job.expiresInMillis(), 0L),
                false,
                job.standing()));

    if (problem == null) {
      problem = Limits.checkRange("attempts", view.attempts(), 0, Integer.MAX_VALUE - 1);
    }
    if (problem == null) {
      problem =
          Limits.checkRange(
              "the last error's length", view.lastError().length(), 0, Limits.ERROR_CHARS_MAX);
    }
    if (problem == null && job.batch() != null) {
      problem =
          OrderedId.isOne(job.id()) ? "a final job has no order key" : job.batch().awaits().check();
    }
    if (problem == null && job.batch() == null && view.state() == JobView.State.AWAITING) {
      problem = "only a final job awaits parts";
    }
    if (problem == null) {
      problem = problemOfEnd(view);
    }
    for (long time : new long[] {job.enqueuedAtMillis(), job.dueAtMillis(), view.atMillis()}) {
      problem = problem != null ? problem : Limits.checkRange("a time", time, 0, 1L << 48);
    }
    return problem;
  }

  private static @Nullable String problemOfEnd(JobView view) {
    JobView.End end = view.end();
    if ((end != null)
        != (view.state() == JobView.State.COMPLETED || view.state() == JobView.State.CANCELLED)) {
      return "a finished job, and no other, must have an end";
    }
    if (end == null) {
      return null;
    }
    return Stream.of(
            Limits.checkRange("a time", end.keptUntilMillis(), 0, 1L << 48),
            end.run() == null
                ? null
                : Limits.checkRange(
                    "the length of a worker's name",
                    end.run().worker().length(),
                    0,
                    Limits.NAME_BYTES_MAX),
            end.result() == null ? null : Limits.checkResult(end.result().length))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
