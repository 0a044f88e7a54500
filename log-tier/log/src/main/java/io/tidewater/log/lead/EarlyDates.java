package io.tidewater.log.lead;

import io.tidewater.log.lead.Proposals.Unapplied;
import io.tidewater.log.life.Decision;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.Past;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import java.util.Objects;

/**
 * Dates a leader's uncommitted jobs and completions again once its clock has caught up after a
 * pause. Nobody has been told of those yet, so the present is a right date for each. It spares
 * plain enqueues and completions a round trip to confirm the time.
 */
final class EarlyDates {
  private final Proposals proposals;
  private final Transitions transitions;
  private final Clock cluster;
  private long catchUpsSeen;

  EarlyDates(Proposals proposals, Transitions transitions, Clock cluster) {
    this.proposals = proposals;
    this.transitions = transitions;
    this.cluster = cluster;
    catchUpsSeen = cluster.catchUps();
  }

  /** It must come before an entry is applied, as its jobs can then be relayed. */
  void mend() {
    if (catchUpsSeen == cluster.catchUps()) {
      return;
    }
    catchUpsSeen = cluster.catchUps();
    if (proposals.isEmpty()) {
      return;
    }
    long nowMillis = cluster.wallMillis();
    proposals.unappliedEnds().forEach(end -> keepFrom(nowMillis, end));
    proposals.unappliedRecords().forEach(record -> dateAt(nowMillis, record));
    proposals.putOffAnswers();
  }

  private void keepFrom(long nowMillis, Finished record) {
    if (record.keepMillis() > 0 && !record.isRestored()) {
      JobView shown = record.toView();
      JobView.End end = Objects.requireNonNull(shown.end());
      proposals.beginChange();
      proposals.keep(
          JobView.finished(
              shown.key(),
              shown.job(),
              shown.state(),
              shown.attempts(),
              nowMillis,
              shown.lastError(),
              new JobView.End(nowMillis + record.keepMillis(), end.run(), end.result())));
    }
  }

  /** A record's date never changes, so a copy takes the job's place, as after a redrive. */
  private void dateAt(long nowMillis, Unapplied record) {
    JobRef ref = record.ref();
    Job job = record.job();
    Waiting waiting = ref.state().asWaiting();
    if (waiting != null
        && waiting.past().equals(Past.NONE)
        && ref.version() == null
        && job.batch() == null) {
      Job copy =
          job.enqueuedAt(nowMillis, Math.max(nowMillis, job.dueAtMillis()))
              .redrivenFrom(job.redrivenFromMillis());
      transitions.propose(ref, Decision.replacingWith(copy));
    } else if (ref.state() instanceof Remembered(long untilMillis, var after)
        && after == Remembered.After.COMPLETION) {
      long dueUntilMillis = nowMillis + transitions.policies().rememberMillis(ref.name());
      if (dueUntilMillis > untilMillis) {
        proposals.prolong(record, new Remembered(dueUntilMillis, after));
      }
    }
  }
}
