package io.tidewater.simulator.history;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Outcome;
import io.tidewater.simulator.history.JobStory.Run;
import io.tidewater.world.Describe;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Checks each delivery against its job's earlier runs and outcomes. */
public final class RunAudit {
  /** A lease is recorded after about a second; this leaves time for the record to commit. */
  private static final long SHORT_LEASE_NANOS = 1_500 * History.MILLI;

  private final History history;
  private final World world;
  private final Map<Integer, TreeSet<Long>> dispatcherLosses = new HashMap<>();
  private final Map<Integer, Long> lastLossNotices = new HashMap<>();
  private final Set<EditAudit.Version> completionsConfirmed = new HashSet<>();
  private boolean rerunsAllowed;
  private long promptFrom = History.NEVER;

  public RunAudit(History history, World world) {
    this.history = history;
    this.world = world;
  }

  /** Faults are coming under which any job may run again. */
  public void allowReruns() {
    rerunsAllowed = true;
  }

  /** The node's short leases may end early. */
  public void dispatcherLost(int node) {
    dispatcherLosses.computeIfAbsent(node, _ -> new TreeSet<>()).add(history.now());
  }

  /** A worker has told the node that deliveries may have gone down with a connection. */
  void connectionLost(int node) {
    lastLossNotices.put(node, history.now());
  }

  /** The cluster is well, so each beacon from now on is due at a worker within a second. */
  public void expectPromptOffers() {
    promptFrom = history.now();
  }

  JobStory delivered(Delivery delivery) {
    JobStory story = history.seen(delivery.lease().key(), delivery.job());
    long now = history.now();
    Run run = new Run(delivery.lease(), now, now + delivery.leaseMillis() * History.MILLI);
    world.count("delivery");
    Submission payload = history.edits.of(delivery.lease(), story.submission);
    checkNotGone(story, run);
    checkTiming(story, payload);
    history.edits.leased(payload, now);
    checkNotExpired(story, run, delivery.job());
    checkAttempt(story, run);
    if (!story.runs.isEmpty()) {
      checkRerun(story, story.runs.getLast());
    }
    story.runs.add(run);
    if (run.lease.attempt() == story.submission.kind.attemptsMax()) {
      story.mortalAt = Math.min(story.mortalAt, now);
    }
    return story;
  }

  /** A node has heard this from a worker. */
  void reported(Outcome outcome) {
    JobStory story = history.storyOf(outcome.lease().key());
    Run run = story == null ? null : story.runOf(outcome.lease());
    if (story == null || run == null) {
      throw new IllegalStateException("a worker made up " + Describe.value(outcome));
    }
    long now = history.now();
    switch (outcome.action()) {
      case COMPLETE -> {
        story.completableAt = Math.min(story.completableAt, now);
        if (story.submission.kind == Kind.EDITED) {
          history.edits.settled(EditAudit.Version.of(outcome.lease()));
          run.givenBackAt = Math.min(run.givenBackAt, now);
        }
      }
      case FAIL_PERMANENTLY -> story.mortalAt = Math.min(story.mortalAt, now);
      case FAIL, RELEASE, EXPIRE -> run.givenBackAt = Math.min(run.givenBackAt, now);
      case EXTEND -> run.renewals += run.isRenewedBy(outcome, now) ? 1 : 0;
    }
  }

  /** A node that heard the outcome at that time has answered {@code OK}. */
  void confirmed(Outcome outcome, long heardAt) {
    JobStory story = Objects.requireNonNull(history.storyOf(outcome.lease().key()));
    Run run = Objects.requireNonNull(story.runOf(outcome.lease()));
    switch (outcome.action()) {
      case COMPLETE -> {
        story.finishedBy = Math.min(story.finishedBy, history.now());
        completionsConfirmed.add(EditAudit.Version.of(outcome.lease()));
      }
      case RELEASE -> run.releaseConfirmed = true;
      case EXTEND -> {
        run.endsAt = heardAt + outcome.millis() * History.MILLI;
        run.renewalConfirmed |= run.isRenewedBy(outcome, heardAt);
      }
      case FAIL, FAIL_PERMANENTLY, EXPIRE -> {}
    }
  }

  /** A node that heard the outcome at that time has answered {@code STALE}. */
  void refused(Outcome outcome, long heardAt) {
    JobStory story = Objects.requireNonNull(history.storyOf(outcome.lease().key()));
    Run run = Objects.requireNonNull(story.runOf(outcome.lease()));
    run.renewals -= run.isRenewedBy(outcome, heardAt) ? 1 : 0;
  }

  /** No job that can expire is snoozed, redriven or replaced, which would start its clock again. */
  void seenDead(JobStory story, JobView view) {
    if (view.attempts() > 0) {
      return;
    }
    long lifeMillis = view.atMillis() - view.job().dueAtMillis();
    Check.EXPIRES_ON_TIME.require(
        view.lastError().equals("expired") && lifeMillis >= story.submission.expiresInMillis(),
        () -> "dead after " + lifeMillis + " ms and no attempt: " + story);
    Check.EXPIRES_ON_TIME.require(
        story.runs.stream().noneMatch(run -> run.renewalConfirmed),
        () -> "expired after a confirmed renewal: " + story);
  }

  /** Whichever node gave the confirmation, it binds every dispatcher. */
  private void checkNotGone(JobStory story, Run run) {
    Check.COMPLETED_STAYS_COMPLETED.require(
        !completionsConfirmed.contains(EditAudit.Version.of(run.lease)),
        () -> run + " follows a confirmed completion: " + story);
    Check.CANCELLED_STAYS_CANCELLED.require(
        story.cancelledBy == History.NEVER, () -> run + " follows a confirmed cancel: " + story);
  }

  private void checkTiming(JobStory story, Submission submission) {
    long dueAt = submission.calledAt + submission.job.delayMillis() * History.MILLI;
    Check.NOTHING_EARLY.require(
        history.now() >= dueAt - history.clockToleranceNanos(),
        () -> "due at " + History.at(dueAt) + ": " + story);
    if (submission.kind == Kind.BEACON
        && story.runs.isEmpty()
        && submission.calledAt >= promptFrom
        && submission.savedAt != History.NEVER) {

      Check.OFFERED_WITHIN_A_SECOND.require(
          history.now() <= submission.savedAt + 1_000 * History.MILLI, story::toString);
    }
  }

  private void checkNotExpired(JobStory story, Run run, Job job) {
    long expiresInMillis = story.submission.expiresInMillis();
    long lateMillis = Host.EPOCH_MILLIS + world.nowMillis() - job.dueAtMillis() - expiresInMillis;
    if (expiresInMillis > 0
        && run.lease.attempt() == 1
        && lateMillis * History.MILLI > history.clockToleranceNanos()) {
      Check.EXPIRES_ON_TIME.require(
          story.runs.stream().anyMatch(earlier -> earlier.renewals > 0),
          () -> "starts " + lateMillis + " ms after it expired: " + story);
      world.count("renewed job delivered after its expiry");
    }
  }

  private void checkAttempt(JobStory story, Run run) {
    int attempt = run.lease.attempt();
    boolean earned =
        attempt == 1
            || story.runs.stream()
                .anyMatch(past -> past.lease.attempt() == attempt - 1 && !past.releaseConfirmed);
    Check.ATTEMPTS_EXACT.require(
        earned && attempt <= story.submission.kind.attemptsMax(),
        () -> "unearned " + run + " of " + story);
  }

  private void checkRerun(JobStory story, Run last) {
    long now = history.now();
    if (last.givenBackAt <= now || last.endsAt - history.clockToleranceNanos() <= now) {
      return;
    }
    if (last.lease.epoch() != null && !last.started()) {
      last.superseded = !mayRunAgain(last);
      world.count("limited job delivered again, unstarted");
      return;
    }
    if (!last.started()
        && lastLossNotices.getOrDefault(last.lease.dispatcher(), -1L) > last.sentAt) {
      last.superseded = !rerunsAllowed;
      world.count("job delivered again, as it never reached its worker");
      return;
    }
    world.count("job rerun before its lease ended");
    Check.NO_NEEDLESS_RERUN.require(
        mayRunAgain(last), () -> "still leased until " + History.at(last.endsAt) + ": " + story);
  }

  private boolean mayRunAgain(Run run) {
    TreeSet<Long> losses = dispatcherLosses.get(run.lease.dispatcher());
    Long lostAt = losses == null ? null : losses.ceiling(run.sentAt);
    return rerunsAllowed || (lostAt != null && lostAt - run.sentAt <= SHORT_LEASE_NANOS);
  }
}
