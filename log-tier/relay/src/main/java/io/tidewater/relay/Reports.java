package io.tidewater.relay;

import io.tidewater.log.lead.Settlement;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Takes one dispatcher's reports to the shard, and queues the verdicts on them. */
final class Reports {
  private final Session session;
  private final Relay relay;
  private final Outbox outbox;
  private final LongPredicate holds;

  Reports(Session session, Relay relay, Outbox outbox) {
    this.session = session;
    this.relay = relay;
    this.outbox = outbox;
    holds = sequence -> session.held(sequence) != null;
  }

  void settle(List<Report> reports) {
    long reportRound = session.round();
    List<RelayMessage.Verdict> completions = new ArrayList<>(reports.size());
    for (Report report : reports) {
      Dispatched out = session.held(report.outcome().lease().key().sequence());
      if (out != null && report.outcome().action() == Outcome.Action.COMPLETE) {
        out.completing = true;
        if (out.job != null && relay.leader.settlement().tryComplete(out.job)) {
          completions.add(new RelayMessage.Verdict(report.id(), Outcome.Status.OK));
          continue;
        }
      }
      var source = Settlement.Source.dispatcher(holds, report.sharedLoss());
      relay
          .leader
          .settlement()
          .settle(report.outcome(), source, status -> settled(reportRound, report, status));
    }
    if (!completions.isEmpty()) {
      relay.leader.afterCommit(() -> {
        if (session.round() == reportRound) {
          outbox.verdicts.addAll(completions);
          relay.wantsFlush(session);
        }
      });
    }
  }

  /** After a change of round the dispatcher repeats the report, and that copy gets the verdict. */
  private void settled(long reportRound, Report report, Outcome.Status status) {
    if (session.round() == reportRound) {
      outbox.verdicts.add(
          new RelayMessage.Verdict(
              report.id(), status == Outcome.Status.OK ? status : Outcome.Status.STALE));
      relay.wantsFlush(session);
      if (report.outcome().action() != Outcome.Action.EXTEND) {
        relay.takeBack(session, report.outcome().lease().key().sequence(), false);
      }
    }
  }
}
