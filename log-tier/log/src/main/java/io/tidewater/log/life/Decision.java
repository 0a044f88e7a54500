package io.tidewater.log.life;

import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.StandIn;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.batch.PartEnd;
import org.jspecify.annotations.Nullable;

/**
 * What follows from an event. All of it goes into one log entry, and the reply waits for that.
 *
 * @param accepted the reply. A refusal may still change the job, as when it finds a lease run out
 * @param leaseEnd to be remembered for a while, so that later word of that lease is known as late
 */
public record Decision(boolean accepted, Change change, Count count, @Nullable LeaseEnd leaseEnd) {
  public static final Decision REFUSED = new Decision(false, new Stay(), Count.NOTHING, null);

  /** A completion that leaves nothing behind, which is how nearly every job ends. */
  public static final Decision COMPLETED = to(Exit.TRACELESS).counting(Count.COMPLETED);

  static final Decision UNCHANGED = to(new Stay());
  static final Decision GONE = to(Exit.TRACELESS);

  /** What becomes of the job. */
  public sealed interface Change {
    /** Whether it stores no status and no record. */
    default boolean isTraceless() {
      return this instanceof Stay || equals(Exit.TRACELESS);
    }
  }

  public record Stay() implements Change {}

  public record Become(JobState state) implements Change {}

  /** The payload gets a record of its own, which the state names. */
  public record TakePayload(Job payload, Whole state) implements Change {}

  /**
   * The one way out, whatever the reason. It may leave any of four things behind.
   *
   * @param ending for a run that may go on
   * @param standIn for the job's ID
   * @param successor a new job that carries on for it
   * @param epitaph for look-ups
   */
  public record Exit(
      @Nullable Ending ending,
      @Nullable StandIn standIn,
      @Nullable Job successor,
      @Nullable Epitaph epitaph)
      implements Change {
    static final Exit TRACELESS = new Exit(null, null, null, null);
  }

  /** What a look-up says of a job for a while after it has finished. */
  public record Epitaph(
      boolean cancelled, int attempts, String lastError, long atMillis, long keepMillis) {}

  /** What it adds to the statistics of the job's type. */
  public enum Count {
    NOTHING,
    COMPLETED,
    FAILED,
    REMOVED
  }

  public record LeaseEnd(long leaseId, Action action) {}

  /** The job leaves no trace but this copy of itself. */
  public static Decision replacingWith(Job copy) {
    return to(new Exit(null, null, copy, null));
  }

  static Decision to(Change change) {
    return new Decision(true, change, Count.NOTHING, null);
  }

  static Decision become(JobState state) {
    return to(new Become(state));
  }

  Decision making(Change other) {
    return new Decision(accepted, other, count, leaseEnd);
  }

  Decision counting(Count counted) {
    return new Decision(accepted, change, counted, leaseEnd);
  }

  Decision endingLease(long leaseId, Action action) {
    return new Decision(accepted, change, count, new LeaseEnd(leaseId, action));
  }

  Decision replying(boolean accepts) {
    return new Decision(accepts, change, count, leaseEnd);
  }

  /** What its batch is to hear, if the job is a part and was in this state. Mostly nothing. */
  public @Nullable PartEnd endOfPart(JobState before) {
    return switch (change) {
      case Become(JobState.Dead _) -> before instanceof JobState.Unfinished ? PartEnd.DEAD : null;
      // An SQS redrive policy moves the messages that keep failing.
      case Exit exit when count == Count.COMPLETED ->
          exit.successor() == null ? PartEnd.COMPLETED : PartEnd.DEAD;
      case Exit exit when exit.successor() != null -> PartEnd.PENDING;
      case Exit _ when count == Count.REMOVED && before instanceof JobState.Unfinished ->
          PartEnd.CANCELLED;
      default -> null;
    };
  }

  /** If so, proposing it takes the job's ID, which only its record has. */
  public boolean leavesStandIn() {
    return change instanceof Exit exit && exit.standIn() != null;
  }

  /** If there is one, proposing it takes the job's record. */
  public @Nullable Epitaph epitaph() {
    return change instanceof Exit exit ? exit.epitaph() : null;
  }
}
