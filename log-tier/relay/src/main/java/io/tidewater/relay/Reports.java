package io.tidewater.relay;

import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.outcomes.Reporter;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Takes one dispatcher's reports to the shard, and queues the verdicts on them. */
final class Reports {
  private final Session session;
  private final ShardLeader leader;
  private final InFlight inFlight;
  private final DrainMeter meter;
  private final LongPredicate holds;

  Reports(Session session, ShardLeader leader, InFlight inFlight, DrainMeter meter) {
    this.session = session;
    this.leader = leader;
    this.inFlight = inFlight;
    this.meter = meter;
    // A report can still wait at the shard when a write-off makes the shard the lease's judge.
    holds = sequence -> !session.isWrittenOff() && inFlight.heldBy(session, sequence) != null;
  }

  void settle(List<Report> reports) {
    long reportRound = session.round();
    List<RelayMessage.Verdict> completions = new ArrayList<>(reports.size());
    // Each report is a chain of cache misses. In short loops, those of many overlap.
    long[] sequences = new long[reports.size()];
    for (int i = 0; i < sequences.length; i++) {
      sequences[i] = reports.get(i).outcome().lease().key().sequence();
    }
    @Nullable Dispatched[] held = new Dispatched[sequences.length];
    for (int i = 0; i < held.length; i++) {
      held[i] = inFlight.heldBy(session, sequences[i]);
    }
    for (int i = 0; i < held.length; i++) {
      Report report = reports.get(i);
      boolean completes = report.outcome().action() == Outcome.Action.COMPLETE;
      Dispatched out = held[i];
      if (out != null && completes) {
        out.markCompleting();
        meter.jobFinished();
        JobRef job = out.job();
        if (job != null && leader.settlement().tryComplete(job)) {
          completions.add(new RelayMessage.Verdict(report.id(), Outcome.Status.OK));
          continue;
        }
      }

      // A lease that has ended would pass for one that was never recorded.
      boolean mayHaveEnded =
          out != null
              && out.isFromEarlierRound()
              && !completes
              && session.mayPredateRound(report.outcome().lease())
              && leader.settlement().mayHaveForgottenEndOf(report.outcome().lease());
      var source = Reporter.dispatcher(mayHaveEnded ? _ -> false : holds, report);
      leader
          .settlement()
          .settle(report.outcome(), source, status -> settled(reportRound, report, status));
    }
    if (!completions.isEmpty()) {
      leader.afterCommit(() -> {
        if (session.round() == reportRound) {
          session.answer(completions);
        }
      });
    }
  }

  /** After a change of round the dispatcher repeats the report, and that copy gets the verdict. */
  private void settled(long reportRound, Report report, Outcome.Status status) {
    if (session.round() == reportRound) {
      Outcome.Status verdict = status == Outcome.Status.OK ? status : Outcome.Status.STALE;
      session.answer(List.of(new RelayMessage.Verdict(report.id(), verdict)));
      if (report.outcome().action() != Outcome.Action.EXTEND) {
        long sequence = report.outcome().lease().key().sequence();
        countIfDead(inFlight.heldBy(session, sequence));
        inFlight.takeBack(session, sequence);
      }
    }
  }

  private void countIfDead(@Nullable Dispatched out) {
    JobRef job = out == null ? null : out.job();
    if (job != null && job.isDead()) {
      meter.jobFinished();
    }
  }
}
