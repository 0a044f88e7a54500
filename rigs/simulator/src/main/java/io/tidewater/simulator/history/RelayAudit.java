package io.tidewater.simulator.history;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.simulator.history.JobStory.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Checks that what one leader confirmed binds it and every later one. A deposed leader may still
 * relay what it believes, so time alone does not say who is bound.
 */
public final class RelayAudit {
  /** Tells the term of a node's replica. */
  public interface Terms {
    long of(int node, int shard);
  }

  /** A split's child has a higher number than its parent, and inherits its duties. */
  private record Reign(int shard, long term) {
    boolean binds(Reign other) {
      return shard == other.shard ? term <= other.term : shard < other.shard;
    }
  }

  private record Confirmed(Outcome outcome, long reportedAt, long at, Reign reign) {}

  private record ReportName(int dispatcher, int shard, long id) {}

  private record Reported(Outcome outcome, long at) {}

  private record Trip(long boot, long number) {}

  private record PassedOn(ShardRequest.Settle settle, long at) {}

  private final Map<Trip, PassedOn> trips = new HashMap<>();
  private final Set<LeaseToken> sharedLosses = new HashSet<>();
  final LossAudit losses;
  private final History history;
  private final Terms terms;
  private final StaleAudit stale;
  private final Map<ReportName, Reported> reports = new HashMap<>();
  private final Map<JobKey, List<Confirmed>> confirmations = new HashMap<>();

  /** The earliest end that anyone ever asked a shard to give a lease, since its latest record. */
  private final Map<LeaseToken, Long> leaseEnds = new HashMap<>();

  public RelayAudit(History history, Terms terms) {
    this.history = history;
    this.terms = terms;
    stale = new StaleAudit(history);
    losses = new LossAudit(history);
  }

  /** Sees a message between nodes as it is sent. */
  public void sent(int from, int to, Message message) {
    if (message instanceof RelayMessage.Demand demand) {
      for (RelayMessage.Report report : demand.reports()) {
        ReportName name = new ReportName(from, demand.shard(), report.id());
        Reported known = reports.get(name);
        if (known == null || !known.outcome.lease().equals(report.outcome().lease())) {
          reports.put(name, new Reported(report.outcome(), history.now()));
        }
        if (report.outcome().action() == Action.EXPIRE) {
          losses.expired(report.outcome().lease(), report.sharedLoss(), report.losses() != null);
          if (report.sharedLoss()) {
            sharedLosses.add(report.outcome().lease());
          }
        }
        asked(report.outcome());
      }
    } else if (message
        instanceof RouteMessage.Ask(long boot, long number, _, ShardRequest.Settle settle)) {
      trips.put(new Trip(boot, number), new PassedOn(settle, history.now()));
    } else if (message instanceof RouteMessage.Answer answer) {
      answered(from, answer);
    } else if (message instanceof RelayMessage.Feed feed) {
      // A round has its term in its upper half.
      Reign reign = new Reign(feed.shard(), feed.round() >>> Integer.SIZE);
      for (RelayMessage.Verdict verdict : feed.verdicts()) {
        Reported reported = reports.get(new ReportName(to, feed.shard(), verdict.id()));
        if (reported != null && verdict.status() == Outcome.Status.OK) {
          confirmed(reign, reported.outcome, reported.at);
        }
      }
      feed.fresh().forEach(job -> relayed(from, reign, job));
      feed.pulled().forEach(pull -> pull.jobs().forEach(job -> relayed(from, reign, job)));
    }
  }

  /** A dispatcher may have had the job since before its shard recorded another's lease. */
  void delivered(Delivery delivery, JobStory story) {
    long latest = history.now() + history.clockToleranceNanos();
    for (Confirmed confirmed : confirmations.getOrDefault(delivery.lease().key(), List.of())) {
      LeaseToken lease = confirmed.outcome.lease();
      Check.LONG_LEASE_SURVIVES.require(
          confirmed.outcome.action() != Action.EXTEND
              || latest >= leaseEnds.getOrDefault(lease, 0L),
          () -> "delivered beside the recorded " + story.runOf(lease) + ": " + story);
    }
  }

  public void closed(Link client) {
    losses.closed(client);
  }

  private void answered(int leader, RouteMessage.Answer answer) {
    PassedOn asked = trips.remove(new Trip(answer.boot(), answer.number()));
    if (asked != null && answer.reply() instanceof WorkerReply.Settled settled) {
      for (int i = 0; i < settled.results().size(); i++) {
        if (settled.results().get(i) == Outcome.Status.OK) {
          confirmed(leader, asked.settle.shard(), asked.settle.outcomes().get(i), asked.at);
        }
      }
    }
  }

  /** An outcome is on its way to a shard, and may shorten its lease from now on. */
  void asked(Outcome outcome) {
    stale.asked(outcome);
    long lengthNanos = outcome.action() == Action.EXTEND ? outcome.millis() * History.MILLI : 0;
    JobStory story = history.storyOf(outcome.lease().key());
    boolean mayRunAgain = story != null && story.submission.kind == Kind.EDITED;
    if (outcome.action() != Action.COMPLETE || mayRunAgain) {
      leaseEnds.merge(outcome.lease(), history.now() + lengthNanos, Math::min);
    }
  }

  void refused(Outcome outcome, boolean resent) {
    stale.refused(outcome, resent);
  }

  void confirmed(int node, int shard, Outcome outcome, long reportedAt) {
    confirmed(new Reign(shard, terms.of(node, shard)), outcome, reportedAt);
  }

  private void confirmed(Reign reign, Outcome outcome, long reportedAt) {
    stale.confirmed(outcome, reportedAt);
    confirmations
        .computeIfAbsent(outcome.lease().key(), _ -> new ArrayList<>(2))
        .add(new Confirmed(outcome, reportedAt, history.now(), reign));
  }

  private void relayed(int node, Reign reign, RelayMessage.Relayed job) {
    if (History.isScripted(job.job().queue())) {
      return;
    }
    JobStory story = history.seen(job.key(), job.job());
    List<Confirmed> earlier = confirmations.get(job.key());
    if (earlier == null) {
      return;
    }
    for (Confirmed confirmed : earlier) {
      if (confirmed.reign.binds(reign)) {
        checkHonoured(confirmed, story, job, "n" + node + " in " + reign);
      }
    }
  }

  private void checkHonoured(
      Confirmed confirmed, JobStory story, RelayMessage.Relayed job, String relay) {
    Outcome outcome = confirmed.outcome;
    int attempts = job.attempts();
    EditAudit.Version ran = EditAudit.Version.of(outcome.lease());
    var relayed = new EditAudit.Version(job.key(), job.job().version());
    // A newer payload may start from its first attempt, but keeps to leases and waits.
    boolean isNewer = relayed.isAfter(ran);
    Supplier<String> evidence =
        () ->
            "%s relays with %d attempts, after %s of attempt %d was confirmed at %s in %s: %s"
                .formatted(
                    relay,
                    attempts,
                    outcome.action(),
                    outcome.lease().attempt(),
                    History.at(confirmed.at),
                    confirmed.reign,
                    story);
    Check.NEWEST_PAYLOAD_RUNS.require(!ran.isAfter(relayed), evidence);
    long latest = history.now() + history.clockToleranceNanos();
    switch (outcome.action()) {
      case COMPLETE, FAIL_PERMANENTLY -> Check.COMPLETED_STAYS_COMPLETED.require(isNewer, evidence);
      case EXPIRE -> {
        int spared = sharedLosses.contains(outcome.lease()) ? 1 : 0;
        Check.ATTEMPTS_EXACT.require(
            isNewer || attempts >= outcome.lease().attempt() - spared, evidence);
      }
      case FAIL -> {
        Check.ATTEMPTS_EXACT.require(isNewer || attempts >= outcome.lease().attempt(), evidence);
        Check.NOTHING_EARLY.require(latest >= retryDueAt(story, confirmed), evidence);
      }
      case EXTEND -> {
        long endsAt = leaseEnds.getOrDefault(outcome.lease(), 0L);
        Check.LONG_LEASE_SURVIVES.require(latest >= endsAt, evidence);
      }
      case RELEASE -> Check.NOTHING_EARLY.require(latest >= retryDueAt(story, confirmed), evidence);
    }
  }

  private long retryDueAt(JobStory story, Confirmed confirmed) {
    Outcome ending = confirmed.outcome;
    int attempt = ending.lease().attempt();
    Run run = story.runOf(ending.lease());
    Kind kind = story.submission.kind;
    // A dispatcher itself releases a lease that never reached its worker.
    if (ending.action() == Action.RELEASE && ending.millis() <= 0) {
      return 0;
    }
    long givenBackAt = Objects.requireNonNull(run).givenBackAt;
    if (ending.action() == Action.FAIL
        && (attempt >= kind.attemptsMax()
            || history.mayBeRetriedNow(story.submission, givenBackAt))) {
      return 0;
    }
    if (ending.millis() != Outcome.BY_POLICY) {
      return givenBackAt + ending.millis() * History.MILLI;
    }
    // The policy's wait is not for a payload that has yet to run.
    Submission ran = history.edits.of(ending.lease(), story.submission);
    return kind == Kind.EDITED && history.mayBeReplacedBy(ran, confirmed.at)
        ? 0
        : givenBackAt + kind.retryMillisAfter(attempt) * History.MILLI;
  }
}
