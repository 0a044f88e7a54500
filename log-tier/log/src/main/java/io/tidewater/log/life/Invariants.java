package io.tidewater.log.life;

import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.Decision.Change;
import io.tidewater.log.life.Decision.Exit;
import io.tidewater.log.life.Decision.Stay;
import io.tidewater.log.life.Decision.TakePayload;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Unfinished;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.JobView.Cause;
import java.util.Objects;

/**
 * What holds for every change to a job, whatever the event. A leader checks each as it proposes.
 */
public final class Invariants {
  private record Step(JobState before, Change change) {}

  private Invariants() {}

  public static void check(JobState before, Change change) {
    Step step = new Step(before, change);
    switch (change) {
      case Stay _ -> {}
      case Become(Whole after) -> {
        checkWhole(after, step);
        Invariant.check(
            before instanceof Whole job
                && Objects.equals(job.payload().version(), after.payload().version()),
            "a job keeps its payload until it is given another",
            step);
      }
      case Become(var after) ->
          Invariant.check(
              before.equals(new Ending(null)) && after instanceof Ending,
              "a job ends only through the exit, and a removed one's lease is never renewed",
              step);
      case TakePayload(var payload, var after) -> {
        checkWhole(after, step);
        Invariant.check(
            payload.version() != null && payload.version().equals(after.payload().version()),
            "a job names the record of its newest payload",
            step);
      }
      case Exit exit -> checkExit(exit, step);
    }
  }

  private static void checkWhole(Whole after, Step step) {
    JobState before = step.before();
    Invariant.check(
        before instanceof Unfinished || (before instanceof Dead && after instanceof Dead),
        "no job comes back to life under its old number",
        step);
    Invariant.check(
        after.past().attempts() >= (after instanceof Leased ? 1 : 0),
        "a recorded lease is charged its attempt, and no more are given back than were charged",
        step);
    Invariant.check(
        !(before instanceof Leased was && after instanceof Leased is)
            || (was.lease().id() == is.lease().id()
                && was.past().attempts() == is.past().attempts()),
        "a lease ends before the next is recorded",
        step);
    Invariant.check(
        !(before instanceof Blocked && after instanceof Leased)
            && !(before instanceof Leased && after instanceof Blocked),
        "a job is leased only in its turn, and keeps that while it runs",
        step);
    Invariant.check(
        !(after instanceof Leased leased && leased.rerunAtMillis() != null)
            || after.payload().version() != null,
        "only a later payload makes a job run again",
        step);
    Invariant.check(
        !(before instanceof Unfinished job && after instanceof Dead dead)
            || dead.cause() != Cause.EXPIRED
            || (job.past().attempts() == 0 && !job.payload().begun()),
        "a job that has started does not expire",
        step);
  }

  private static void checkExit(Exit exit, Step step) {
    JobState before = step.before();
    Invariant.check(
        before instanceof Whole || exit.equals(Exit.TRACELESS),
        "only a job leaves anything behind",
        step);
    Ending ending = exit.ending();
    Invariant.check(
        ending == null || Objects.equals(ending.lease(), before.lease()),
        "a removed job keeps the lease that it had",
        step);
  }
}
