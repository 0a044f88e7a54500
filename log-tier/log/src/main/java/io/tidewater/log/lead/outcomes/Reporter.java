package io.tidewater.log.lead.outcomes;

import io.tidewater.log.life.JobEvent.Complete;
import io.tidewater.log.life.JobEvent.Extend;
import io.tidewater.log.life.JobEvent.Fail;
import io.tidewater.log.life.JobEvent.Lose;
import io.tidewater.log.life.JobEvent.OfRun;
import io.tidewater.log.life.JobEvent.Release;
import io.tidewater.log.life.Run;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.message.RelayMessage.Report;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Who sent an outcome.
 *
 * @param holds whether the sender is the dispatcher that holds a job; a client holds none
 * @param mayRepeat an earlier copy of the outcome may have taken effect
 * @param refers whether the lease's dispatcher has yet to have its say
 * @param report what a dispatcher has said of the lease; null for a worker
 */
public record Reporter(
    LongPredicate holds, boolean mayRepeat, boolean refers, @Nullable Report report) {
  /** A worker, whose dispatcher has said that it does not know the lease. */
  static final Reporter DISOWNED = new Reporter(_ -> false, true, false, null);

  public static Reporter dispatcher(LongPredicate holds) {
    return dispatcher(holds, null);
  }

  public static Reporter dispatcher(LongPredicate holds, @Nullable Report report) {
    return new Reporter(holds, true, false, report);
  }

  static Reporter worker(boolean mayRepeat) {
    return new Reporter(_ -> false, mayRepeat, true, null);
  }

  /** A dispatcher records leases by itself too, so an extension alone shows nothing. */
  boolean showsStart(Outcome outcome) {
    return report == null
        ? outcome.action() == Action.EXTEND && outcome.precedesStart() == null
        : Boolean.TRUE.equals(report.begun());
  }

  OfRun eventOf(Outcome outcome, Run run, boolean dispatched) {
    long millis = Math.clamp(outcome.millis(), 0, Limits.DELAY_MILLIS_MAX);
    Long asked = outcome.millis() < 0 ? null : millis;
    boolean inCompany = report != null && report.sharedLoss();
    return switch (outcome.action()) {
      case COMPLETE -> new Complete(run, dispatched);
      case FAIL -> new Fail(run, outcome.error(), asked, /* permanently= */ false);
      case FAIL_PERMANENTLY -> new Fail(run, outcome.error(), asked, /* permanently= */ true);
      case EXTEND ->
          new Extend(
              run,
              asked,
              report == null ? null : report.leaseMillis(),
              outcome.replacesRevision(),
              report == null
                  ? null
                  : Objects.requireNonNullElse(report.revision(), Revision.FIRST));
      case RELEASE -> new Release(run, millis, outcome.isGivingBack());
      case EXPIRE -> new Lose(run, inCompany, report == null ? null : report.losses());
    };
  }
}
