package io.tidewater.log.store.entry;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.life.JobState.StandIn;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Waiting.Hold;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.life.Past;
import io.tidewater.log.life.Payload;
import io.tidewater.log.life.PayloadRules;
import io.tidewater.protocol.Excerpt;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.State;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.SqsMessage;
import java.util.Objects;

/** A job's state outside its shard: as users see it, and as a backup or a salvage carries it. */
public final class JobViews {
  private static final String SALVAGED = "salvaged: it may have finished elsewhere since";

  private JobViews() {}

  public static JobView shown(JobRef job, Job stored) {
    Job record = job.shown(stored);
    return switch (job.state()) {
      case Waiting waiting ->
          view(job.key(), record, State.WAITING, waiting, waiting.dueAtMillis());
      case Blocked blocked ->
          view(job.key(), record, State.WAITING, blocked, blocked.next().dueAtMillis())
              .blockedBehind("");
      case Awaiting awaiting ->
          view(job.key(), record, State.AWAITING, awaiting, awaiting.timesOutAtMillis());
      case Leased leased ->
          view(job.key(), record, State.LEASED, leased, leased.lease().endsAtMillis());
      case Dead dead ->
          view(job.key(), record, State.DEAD, dead, dead.diedAtMillis()).withCause(dead.cause());
      case Ending _, Owing _, StandIn _, LaterPayload _ ->
          throw new IllegalArgumentException("users see only jobs, and not " + job);
    };
  }

  private static JobView view(JobKey key, Job record, State shown, Whole job, long atMillis) {
    return new JobView(key, record, shown, job.past().attempts(), atMillis, job.past().error());
  }

  /** Whether a record is {@link #exported} by itself. A later payload goes as its job. */
  public static boolean travels(JobRef record) {
    JobState state = record.state();
    return state instanceof Whole || state instanceof StandIn || record.facts().owed() != null;
  }

  /** What goes with a job's newest payload into another shard, where no older one runs. */
  public static JobView exported(JobKey key, Job record, Status status) {
    if (status.kind() == Status.Kind.ENDING) {
      // A backup may have a step run again, and so gets all of it.
      return status.facts().isKeptStep()
          ? new JobView(key, record, State.REMEMBERED, 0, 0, "").with(status.facts())
          : JobView.ofDebt(key, record, status.facts().owed());
    }
    return status.state() instanceof Leased job && job.rerunAtMillis() != null
        ? Status.of(PayloadRules.rerunElsewhere(job)).with(status.facts()).toView(key, record)
        : status.toView(key, record);
  }

  /** An exported job that may have finished elsewhere, so that it must not run unasked. */
  public static JobView inDoubt(JobView view, long nowMillis) {
    if (!(imported(view, nowMillis) instanceof Unfinished job)) {
      return view;
    }
    String error = SALVAGED + (view.lastError().isEmpty() ? "" : "; " + view.lastError());
    Dead letter =
        Dead.of(job, Cause.SALVAGED, Excerpt.of(error, Limits.ERROR_CHARS_MAX), nowMillis);
    return exported(view.key(), view.job(), Status.of(letter)).with(view.facts());
  }

  /** The state in which an exported job arrives. */
  public static JobState imported(JobView view, long nowMillis) {
    Payload payload = Payload.first(view.job().expiresInMillis());
    if (view.state() == State.REMEMBERED && view.facts() != null && view.facts().owed() != null) {
      return new Owing();
    }
    return switch (Status.ofView(view).state()) {
      case Awaiting sent -> new Awaiting(ownDueAtMillis(view), sent.timesOutAtMillis(), payload);
      case Waiting sent -> imported(sent, view, nowMillis);
      case Dead sent -> {
        Long dueAt = sent.cause() == Cause.SALVAGED ? ownDueAtMillis(view) : null;
        yield new Dead(
            sent.cause(), sent.diedAtMillis(), dueAt, null, sent.past(), payload, view.sequel());
      }
      case JobState standIn -> standIn;
    };
  }

  private static long ownDueAtMillis(JobView view) {
    Long dueAt = view.heldUntilMillis();
    return dueAt == null ? view.job().dueAtMillis() : Math.clamp(dueAt, 0, Status.MILLIS_MAX);
  }

  private static Waiting imported(Waiting sent, JobView view, long nowMillis) {
    Job job = view.job();
    // A replaced job had its first payload's place in line, which it keeps if it is due. In a
    // backup
    // of an earlier version it may also have that payload's lease.
    boolean keepsPlace =
        job.dueAtMillis() <= job.enqueuedAtMillis()
            && sent.dueAtMillis() <= nowMillis
            && view.expiresFromMillis() != null;
    // A message does not fall due when its record says if its queue's delay is changed.
    boolean isDelayedMessage =
        job.dueAtMillis() > job.enqueuedAtMillis()
            && job.headers().containsKey(SqsMessage.ID_HEADER);
    boolean hadEarlierPlace =
        job.dueAtMillis() > sent.dueAtMillis()
            && !isDelayedMessage
            && ((view.attempts() == 0 && !keepsPlace) || view.state() == State.LEASED);
    long dueAt = hadEarlierPlace ? job.dueAtMillis() : sent.dueAtMillis();
    Past past = hadEarlierPlace ? new Past(0, 0, view.lastError(), null, null) : sent.past();
    boolean isUnstarted = past.attempts() == 0;

    Long fellDueAt = sent.payload().fellDueAtMillis();
    Payload payload =
        isUnstarted && !Objects.equals(fellDueAt, dueAt)
            ? new Payload(null, job.expiresInMillis(), fellDueAt, sent.payload().begun())
            : Payload.first(job.expiresInMillis());

    // Like a snooze, the wait for a lease to end is no backoff: the job may still be running.
    boolean isSnooze = view.snoozed() != null || (view.state() == State.LEASED && !hadEarlierPlace);
    // Earlier backups have no holds. A retry also needs one, to keep to the payload's delay.
    boolean isHeld =
        view.heldUntilMillis() != null
            || isSnooze
            || (isUnstarted
                ? dueAt > job.dueAtMillis() && !isDelayedMessage
                : job.dueAtMillis() > nowMillis);
    long heldUntil =
        Math.clamp(Objects.requireNonNullElse(view.heldUntilMillis(), dueAt), 0, dueAt);
    Hold hold = isHeld ? new Hold(heldUntil, isSnooze) : null;
    Long place = hadEarlierPlace ? null : view.placeMillis();
    return new Waiting(
            dueAt,
            hold,
            place == null ? past : past.withPlace(Math.clamp(place, 0, dueAt)),
            payload)
        .placedAt(nowMillis);
  }
}
