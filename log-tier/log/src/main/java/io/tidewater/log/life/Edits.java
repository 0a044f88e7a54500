package io.tidewater.log.life;

import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Waiting;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of a job that have not run, from the first of which {@code max_delay_ms} counts.
 * While a dispatcher has the job, the shard cannot know whether an older payload has started. So it
 * takes it that none has, and keeps what holds otherwise.
 *
 * @param ifStarted null unless the job was at a dispatcher when it was last edited
 */
public record Edits(long firstMillis, @Nullable IfStarted ifStarted) {
  /** The first edit since the job went to the dispatcher, and when the job is due by that. */
  public record IfStarted(long firstMillis, long dueAtMillis) {}

  /** Which of a job's payloads a dispatcher may have. */
  public enum AtDispatcher {
    NONE,
    NEWEST,
    ANY
  }

  /**
   * With one more, which would be due at {@code dueAtMillis}.
   *
   * @param enqueuedAtMillis that of the payload which it replaces
   */
  public static Edits after(
      JobState job,
      long enqueuedAtMillis,
      AtDispatcher dispatched,
      long dueAtMillis,
      long maxDelayMillis,
      long nowMillis) {
    if (!(job instanceof Waiting waiting)) {
      return job instanceof Leased leased
              && leased.rerunAtMillis() != null
              && leased.payload().edits() != null
          ? leased.payload().edits()
          : new Edits(nowMillis, null);
    }
    Edits earlier = waiting.payload().edits();
    boolean hasRun =
        waiting.past().attempts() > 0 || waiting.payload().begun() || waiting.hold() != null;
    long first = earlier != null ? earlier.firstMillis : hasRun ? nowMillis : enqueuedAtMillis;
    if (dispatched == AtDispatcher.NONE) {
      return new Edits(first, null);
    }
    long since =
        dispatched == AtDispatcher.ANY && earlier != null && earlier.ifStarted != null
            ? earlier.ifStarted.firstMillis
            : nowMillis;
    return new Edits(
        first, new IfStarted(since, bounded(dueAtMillis, since, maxDelayMillis, nowMillis)));
  }

  /** The due time of the latest, which would else be {@code dueAtMillis}. */
  public long bound(long dueAtMillis, long maxDelayMillis, long nowMillis) {
    return bounded(dueAtMillis, firstMillis, maxDelayMillis, nowMillis);
  }

  private static long bounded(
      long dueAtMillis, long fromMillis, long maxDelayMillis, long nowMillis) {
    return Math.max(nowMillis, Math.min(dueAtMillis, fromMillis + maxDelayMillis));
  }

  /** The job, now that an older payload is known to have started. */
  static Unfinished afterOlderStart(Unfinished job) {
    Payload payload = job.payload();
    IfStarted known = payload.edits() == null ? null : payload.edits().ifStarted;
    if (known == null || !(job instanceof Waiting waiting)) {
      return job;
    }
    return new Waiting(
        Math.max(waiting.dueAtMillis(), known.dueAtMillis),
        waiting.hold(),
        waiting.past(),
        new Payload(
            payload.version(),
            payload.expiresInMillis(),
            null,
            false,
            new Edits(known.firstMillis, null)));
  }
}
