package io.tidewater.log.life;

import static io.tidewater.log.life.Decision.REFUSED;
import static io.tidewater.log.life.Decision.become;

import io.tidewater.log.life.Decision.TakePayload;
import io.tidewater.log.life.JobEvent.Mend;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.life.JobEvent.RetryNow;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Waiting.Hold;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.protocol.Job;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rules for a job whose payload is replaced. The shard cannot know whether it has started, and
 * need not: a lease names the version that it runs, and however an older one ends, the job waits
 * again at its first attempt.
 */
public final class PayloadRules {
  private PayloadRules() {}

  static Decision replace(Leased job, Replace replace) {
    Payload payload = payloadOf(replace, null);
    Job newest = replace.payload();
    return take(
        newest,
        new Leased(
            job.lease(), job.renewals().notBegun(), newest.dueAtMillis(), job.past(), payload));
  }

  static Decision replace(Waiting job, Replace replace, JobPolicy policy) {
    Job newest = replace.payload();
    Hold hold =
        job.hold() == null && job.past().attempts() > 0
            ? new Hold(job.dueAtMillis(), /* isSnooze= */ false)
            : job.hold();
    long dueAt = Math.max(newest.dueAtMillis(), hold == null ? 0 : hold.untilMillis());
    // With no delay it keeps its place in line, or a job that is often replaced would never start.
    boolean isDelayed = newest.dueAtMillis() > newest.enqueuedAtMillis();
    long place = isDelayed ? dueAt : Math.min(job.dueAtMillis(), dueAt);
    // Only a first attempt can expire.
    boolean mayExpire = newest.expiresInMillis() != null || policy.expiresInMillis() > 0;
    Past past = mayExpire ? job.past().withoutAttempts() : job.past();
    return take(
        newest, new Waiting(place, hold, past, payloadOf(replace, place < dueAt ? dueAt : null)));
  }

  private static Payload payloadOf(Replace replace, @Nullable Long fellDueAtMillis) {
    Long expiresIn = replace.payload().expiresInMillis();
    return new Payload(
        replace.sequence(), expiresIn, fellDueAtMillis, /* begun= */ false, replace.edits());
  }

  static Decision mend(Mend mend) {
    Whole state = mend.state();
    Payload mended = state.payload().inRecord(mend.sequence());
    return take(mend.payload(), state.with(mended));
  }

  private static Decision take(Job payload, Whole state) {
    return Decision.to(new TakePayload(payload.asVersion(state.payload().version()), state));
  }

  static Decision endBackoff(Waiting job, RetryNow retry, long nowMillis) {
    long delayedUntil = retry.payloadDueAtMillis();
    if (!job.backsOffAt(nowMillis) || (job.hold() == null && delayedUntil >= job.dueAtMillis())) {
      return REFUSED;
    }
    Hold over = delayedUntil > nowMillis ? new Hold(nowMillis, /* isSnooze= */ false) : null;
    long dueAt = Math.max(nowMillis, delayedUntil);
    return become(new Waiting(dueAt, over, job.past(), job.payload().withClockResetUnrun()));
  }

  /** The newest payload's wait, once an older one's run has ended. Its expiry has run meanwhile. */
  static Waiting rerunFrom(Unfinished job, long endMillis, @Nullable Long placeMillis) {
    long dueAt = newestDueAtMillis(job);
    long fellDueAt =
        Math.max(dueAt, Objects.requireNonNullElse(job.payload().fellDueAtMillis(), 0L));
    return new Waiting(
        Math.max(endMillis, dueAt),
        null,
        Past.NONE.withPlace(placeMillis),
        job.payload().expiringFrom(fellDueAt));
  }

  /** The same in a shard that has no record of the lease, which a hold then stands for. */
  public static Waiting rerunElsewhere(Leased job) {
    long endMillis = job.lease().endsAtMillis();
    Waiting rerun = rerunFrom(job, endMillis, null);
    Hold hold = new Hold(endMillis, /* isSnooze= */ false);
    return new Waiting(rerun.dueAtMillis(), hold, rerun.past(), rerun.payload());
  }

  static Waiting rerunHeldUntil(Unfinished job, long untilMillis) {
    return new Waiting(
        Math.max(untilMillis, newestDueAtMillis(job)),
        new Hold(untilMillis, /* isSnooze= */ false),
        Past.NONE,
        job.payload().withClockResetUnrun());
  }

  private static long newestDueAtMillis(Unfinished job) {
    return switch (job) {
      case Waiting waiting -> waiting.dueAtMillis();
      case Blocked blocked -> blocked.next().dueAtMillis();
      case Awaiting awaiting -> awaiting.dueAtMillis();
      case Leased leased -> Objects.requireNonNullElse(leased.rerunAtMillis(), 0L);
    };
  }
}
