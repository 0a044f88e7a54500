package io.tidewater.log.lead;

import io.tidewater.consensus.Room;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Status.State;
import io.tidewater.log.store.resend.RecentOutcomes;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.protocol.message.RelayMessage.Report;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides outcomes, in the order in which they arrive: completions, retries, dead letters and
 * leases.
 *
 * <p>A lease has one judge at a time: its dispatcher for as long as that holds the job, and then
 * the shard. So what one has called stale, the other cannot honour.
 */
public final class Settlement {
  private static final int OUTCOMES_PER_READ = 4_096;
  private static final String NO_ROOM = "[no room]";
  private static final String EXPIRED = "the lease expired";

  /** A dispatcher's clock and this one may disagree by this much on when a lease ends. */
  private static final long EXPIRY_SLACK_MILLIS = 250;

  /** A limited job that cannot start by then is given back, before its lease runs out unused. */
  private static final long START_WAIT_MILLIS = 1_000;

  /**
   * Who sent an outcome.
   *
   * @param holds whether the sender is the dispatcher that holds a job; a client holds none
   * @param mayRepeat an earlier copy of the outcome may have taken effect
   * @param refers whether the lease's dispatcher has yet to have its say
   * @param report what a dispatcher has said of the lease; null for a worker
   */
  public record Source(
      LongPredicate holds, boolean mayRepeat, boolean refers, @Nullable Report report) {
    private static final Source DISOWNED = new Source(_ -> false, true, false, null);

    public static Source dispatcher(LongPredicate holds) {
      return dispatcher(holds, null);
    }

    public static Source dispatcher(LongPredicate holds, @Nullable Report report) {
      return new Source(holds, true, false, report);
    }

    static Source worker(boolean mayRepeat) {
      return new Source(_ -> false, mayRepeat, true, null);
    }

    boolean sharedLoss() {
      return report != null && report.sharedLoss();
    }

    /** For an extension. A dispatcher records leases by itself too. */
    boolean showsStart(Outcome extension) {
      return report == null
          ? extension.precedesStart() == null
          : Boolean.TRUE.equals(report.renewed());
    }

    @Nullable Long leaseMillisOf(Status status) {
      return report != null ? report.leaseMillis() : status.leaseMillis();
    }

    int lossesOf(Status status) {
      return report != null && report.losses() != null ? report.losses() : status.losses();
    }
  }

  private record Waiting(
      Outcome outcome, Source source, Consumer<Outcome.Status> done, long sinceMillis) {}

  private final ShardLeader leader;
  private final Proposals proposals;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final RecentOutcomes endings;
  private boolean reading;

  Settlement(ShardLeader leader) {
    this.leader = leader;
    proposals = leader.proposals;
    endings = proposals.recentOutcomes();
  }

  /** Answers after the commit; with {@code ELSEWHERE} if a split has taken the job. */
  public void settle(Outcome outcome, Source source, Consumer<Outcome.Status> done) {
    if (outcome.lease().isForeignTo(leader.topology().map())) {
      proposals.afterCommit(() -> done.accept(Outcome.Status.STALE));
      return;
    }
    waiting.add(new Waiting(outcome, source, done, leader.clock.monotonicMillis()));
  }

  /**
   * Completes a job that the caller already knows, with no read. False if it needs {@link #settle}.
   */
  public boolean tryComplete(JobRef job) {
    JobRef current = proposals.current(job);
    // Only the outcome's lease tells which version ran, or whose slot is now free.
    return current != null && current.version() == null && completeUnlessRemembered(job);
  }

  private boolean completeUnlessRemembered(JobRef job) {
    if (!leader.owns(job.hash()) || leader.policies().rememberMillis(job.name()) > 0) {
      return false;
    }
    leader.counters.of(job.name()).countCompleted();
    proposals.finish(job);
    return true;
  }

  /**
   * Ends a recorded lease that ran out with no dispatcher watching it. Nobody knows what else its
   * worker ran, so it is charged only if it is recorded as that of a suspect that ran alone.
   */
  public void expire(JobRef job) {
    Status status = job.statusOrInitial();
    if (status.awaitsRerun()) {
      requeue(job, 0);
    } else if (LeaseToken.isVisibilityTimeout(status.leaseId())) {
      timeOut(job, status.attempts(), 0, EXPIRED, 0);
    } else if (status.losses() < Relayed.LOSSES_OF_A_SUSPECT) {
      boolean isLast = status.attempts() > leader.policies().retryMillis(job.name()).size();
      spare(job, status.attempts(), isLast ? Relayed.LOSSES_OF_A_SUSPECT : status.losses() + 1);
    } else {
      fail(job, status.attempts(), 0, EXPIRED, Outcome.BY_POLICY, false);
    }
    proposals.recordOutcome(RecentOutcomes.recordOfLapse(status.leaseId()));
  }

  /** Lets the job run again at once, and gives it the attempt back. */
  private void spare(JobRef job, int attempt, int losses) {
    proposals.setStatus(job.with(uncharged(job.statusOrInitial(), attempt).withLosses(losses)));
  }

  /** The lease may never have reached a worker, so it must not put off the job's expiry. */
  private Status uncharged(Status status, int attempt) {
    return status
        .next(State.WAITING, attempt - 1, leader.clock.wallMillis(), 0)
        .withExpiryClockOf(status);
  }

  /** Memory holds an error until a checkpoint writes it. At quota, draining goes first. */
  private boolean mustHoldErrors() {
    return !waiting.element().outcome().error().isEmpty()
        && (leader.store.isBehindOnErrors() || leader.group.majorityRoom() == Room.OVERRUN);
  }

  void flush() {
    while (!reading
        && !waiting.isEmpty()
        && proposals.roomForErrorChars() > 0
        && !mustHoldErrors()) {
      List<Waiting> batch = new ArrayList<>();
      long roomChars = proposals.roomForErrorChars();
      while (batch.size() < OUTCOMES_PER_READ && !waiting.isEmpty() && roomChars > 0) {
        batch.add(waiting.remove());
        roomChars -= batch.getLast().outcome().error().length();
      }
      if (batch.stream().allMatch(next -> knownJobOf(next) != null)) {
        List<JobRef> jobs = batch.stream().map(this::knownJobOf).toList();
        for (int i = 0; i < batch.size(); i++) {
          decide(batch.get(i), proposals.current(jobs.get(i)));
        }
        continue;
      }
      reading = true;
      leader.reads.find(
          batch.stream().mapToLong(next -> next.outcome().lease().key().sequence()).toArray(),
          jobs -> {
            reading = false;
            batch.forEach(next ->
                decide(next, proposals.current(jobs.get(next.outcome().lease().key().sequence()))));
          });
    }
  }

  /** Saves a cold job's lease or failure a read of the index. A completion may load its job. */
  private @Nullable JobRef knownJobOf(Waiting next) {
    return next.outcome().action() == Outcome.Action.COMPLETE
        ? null
        : leader.relay().dispatched(next.outcome().lease().key().sequence());
  }

  /**
   * The job may also wait at a dispatcher, even at one that has been written off, which must first
   * drop it. That also holds if an earlier copy of the completion has removed the job.
   */
  private Waiting answeredAfterDrops(Waiting next) {
    Outcome outcome = next.outcome();
    if (!outcome.holdsJobBack() || !next.source().refers()) {
      return next;
    }
    Consumer<Outcome.Status> done =
        status -> leader.relay().afterDrops(() -> next.done().accept(status));
    return new Waiting(outcome, next.source(), done, next.sinceMillis());
  }

  private void decide(Waiting asked, @Nullable JobRef job) {
    Waiting next = answeredAfterDrops(asked);
    JobKey key = next.outcome().lease().key();
    boolean completes = next.outcome().action() == Outcome.Action.COMPLETE;
    Outcome.Action ending = completes ? null : endings.of(next.outcome().lease());
    Outcome.Status result;
    if (ending != null) {
      boolean resent = next.source().mayRepeat() && ending == next.outcome().action();
      result = resent ? Outcome.Status.OK : Outcome.Status.STALE;
    } else if (!leader.owns(key.hash())) {
      result = Outcome.Status.ELSEWHERE;
    } else if (job == null) {
      if (next.outcome().action() != Outcome.Action.EXTEND) {
        leader.leaseCounts.kept.free(next.outcome().lease().leaseId());
      }
      result =
          completes && new Sequences(leader.store).isUsed(key.sequence())
              ? Outcome.Status.OK
              : Outcome.Status.STALE;
    } else if (job.hash() != key.hash() || job.state() == State.REMEMBERED) {
      result = Outcome.Status.STALE;
    } else if ((!completes || Versions.isOutdated(next.outcome().lease(), job))
        && refer(job, next)) {
      return;
    } else if (completes && Versions.isOutdated(next.outcome().lease(), job)) {
      // If its lease is over, the newer version already waits or runs.
      change(job, next.outcome(), next.source());
      result = Outcome.Status.OK;
    } else if (awaitsHorizon(job, next)) {
      return;
    } else if (!completes) {
      result =
          change(job, next.outcome(), next.source()) ? Outcome.Status.OK : Outcome.Status.STALE;
    } else {
      if (!job.statusOrInitial().isUnder(next.outcome().lease().leaseId())) {
        leader.leaseCounts.kept.keep(job);
      }
      if (!completeUnlessRemembered(job)) {
        leader.reads.load(
            List.of(job), loaded -> completeAndRemember(next, job, loaded.get(job.sequence())));
        return;
      }
      result = Outcome.Status.OK;
    }
    Outcome.Status answer =
        result == Outcome.Status.STALE && ending == null && mayHaveWorked(next)
            ? Outcome.Status.UNKNOWN
            : result;
    proposals.afterCommit(() -> next.done().accept(answer));
  }

  /** Holds back the extension of a limited lease until other shards know how long it may last. */
  private boolean awaitsHorizon(JobRef job, Waiting next) {
    Outcome outcome = next.outcome();
    LeaseToken lease = outcome.lease();
    if (outcome.action() != Outcome.Action.EXTEND) {
      return false;
    }
    Status status = job.statusOrInitial();
    Epoch epoch = lease.slotEpoch();
    if (epoch == null && !leader.leaseCounts.isLimited(job.name())) {
      return false;
    }
    String queue = job.name().queue();
    boolean held = next.source().holds().test(job.sequence());
    boolean worthIt =
        mayBeOpen(lease, status)
            && (status.state() == State.LEASED
                ? held || status.atMillis() > leader.clock.wallMillis()
                : held
                    && epoch != null
                    && leader.leaseCounts.admits(queue, epoch)
                    && leader.clock.monotonicMillis() - next.sinceMillis() < START_WAIT_MILLIS);
    if (!worthIt || leader.fences.allows(queue, endOf(job, outcome))) {
      return false;
    }
    leader.fences.await(queue, () -> waiting.add(next));
    return true;
  }

  private long endOf(JobRef job, Outcome extension) {
    Status status = job.statusOrInitial();
    long from = leader.clock.wallMillis() + 1 + Status.LEASE_GRACE_MILLIS;
    if (extension.millis() >= 0) {
      return from + Math.min(extension.millis(), Limits.DELAY_MILLIS_MAX);
    }
    // Where the lease's own length is not on record, the policy's may be shorter.
    return status.leaseMillis() != null
        ? from + status.leaseMillis()
        : Math.max(status.atMillis(), from + leader.policies().leaseMillis(job.name()));
  }

  private boolean mayHaveWorked(Waiting next) {
    return next.source().mayRepeat()
        && RecentOutcomes.covers(next.outcome().action())
        && endings.mayHaveForgotten(next.outcome().lease());
  }

  /** False if the shard can judge the outcome by itself. */
  private boolean refer(JobRef job, Waiting next) {
    Outcome outcome = next.outcome();
    if (!next.source().refers() || !mayBeOpen(outcome.lease(), job.statusOrInitial())) {
      return false;
    }
    return leader
        .relay()
        .refer(
            job,
            outcome,
            ruling -> {
              if (ruling == Outcome.Status.ELSEWHERE) {
                settle(outcome, Source.DISOWNED, next.done());
              } else {
                next.done().accept(ruling);
              }
            });
  }

  /** The lease is recorded, or the log shows neither its attempt nor its end. */
  private boolean mayBeOpen(LeaseToken lease, Status status) {
    return status.state() == State.LEASED
        ? status.leaseId() == lease.leaseId()
        : status.state() == State.WAITING
            && status.attempts() < lease.attempt()
            && !endings.hasEnded(lease);
  }

  private void completeAndRemember(Waiting next, JobRef job, @Nullable Job loaded) {
    if (loaded == null || !leader.owns(job.hash())) {
      proposals.afterCommit(() -> next.done().accept(Outcome.Status.ELSEWHERE));
      return;
    }
    // It may have got a newer version during the read.
    leader.reads.findWithVersions(
        new long[] {job.sequence()},
        found -> {
          JobRef current = proposals.current(found.get(job.sequence()));
          if (!leader.owns(job.hash())
              || (current != null && Versions.isOutdated(next.outcome().lease(), current))) {
            waiting.add(next);
            return;
          }
          if (current != null) {
            leader.counters.of(job.name()).countCompleted();
            leader.finish(CurrentJob.of(proposals, current, found::get), loaded.id());
          }
          proposals.afterCommit(() -> next.done().accept(Outcome.Status.OK));
        });
  }

  private boolean change(JobRef job, Outcome outcome, Source source) {
    LeaseToken lease = outcome.lease();
    Status status = job.statusOrInitial();
    long now = leader.clock.wallMillis();
    boolean sameLease = status.leaseId() == lease.leaseId() && lease.leaseId() != 0;
    boolean recorded = sameLease && status.state() == State.LEASED;
    if (sameLease && !recorded) {
      return source.mayRepeat() && isFailure(outcome.action());
    }
    boolean held = source.holds().test(job.sequence());
    boolean extendsLimited = outcome.action() == Outcome.Action.EXTEND && lease.slotEpoch() != null;
    boolean mayRevive =
        held && !(extendsLimited && leader.fences.hasLapsed(job.name().queue(), status.atMillis()));
    if (!mayRevive && recorded && status.atMillis() <= now) {
      // Otherwise a later leader with a slower clock could honour the lease after all.
      expire(job);
      return false;
    }
    if (held ? !mayBeOpen(lease, status) : !recorded || outcome.action() == Outcome.Action.EXPIRE) {
      return false;
    }
    long millis = Math.min(outcome.millis(), Limits.DELAY_MILLIS_MAX);
    int attempt = recorded ? status.attempts() : lease.attempt();
    boolean outdated = outcome.action() != Outcome.Action.EXTEND && Versions.isOutdated(lease, job);
    switch (outcome.action()) {
      case Outcome.Action action when outdated -> {
        if (action == Outcome.Action.EXPIRE
            && recorded
            && status.shownAtMillis() > now + EXPIRY_SLACK_MILLIS) {
          return false;
        }
        if (action == Outcome.Action.COMPLETE) {
          leader.counters.of(job.name()).countCompleted();
        }
        requeue(job, millis);
      }
      case FAIL, FAIL_PERMANENTLY ->
          fail(
              job,
              attempt,
              lease.leaseId(),
              outcome.error(),
              millis,
              outcome.action() == Outcome.Action.FAIL_PERMANENTLY);
      case EXTEND -> {
        long endsAt = endOf(job, outcome);
        String queue = job.name().queue();
        // A limited job has yet to start, and does so only if this is recorded.
        if (lease.slotEpoch() != null
            && !recorded
            && !(leader.leaseCounts.admits(queue, lease.slotEpoch())
                && leader.fences.allows(queue, endsAt)
                && !leader.expiry().isOverdue(job))) {
          return false;
        }
        if (lease.slotEpoch() == null && leader.leaseCounts.isLimited(job.name())) {
          leader.fences.cover(queue, endsAt);
        }
        Status leased =
            Versions.beforeRecording(lease, job)
                .next(State.LEASED, attempt, endsAt, lease.leaseId());
        leased = leased.withExpiryClockOf(status).withLeaseLength(source.leaseMillisOf(status));
        if (attempt == 1 && source.showsStart(outcome) && !Versions.isOutdated(lease, job)) {
          leased = leased.begun();
        }
        if (source.sharedLoss()) {
          // Without its dispatcher, a suspect would be taken to have run alone.
          leased = leased.withLosses(Math.min(leased.losses(), Relayed.LOSSES_OF_A_SUSPECT - 1));
        }
        proposals.setStatus(job.with(leased));
      }
      case RELEASE -> {
        if (millis > 0) {
          proposals.setStatus(job.with(Versions.snoozed(status, attempt, now + millis + 1)));
        } else if (recorded) {
          proposals.setStatus(job.with(uncharged(status, attempt)));
        }
      }
      case EXPIRE -> {
        // The recorded end binds, even if the dispatcher's clock is ahead.
        if (recorded && status.shownAtMillis() > now + EXPIRY_SLACK_MILLIS) {
          return false;
        }
        int losses = source.lossesOf(status);
        if (LeaseToken.isVisibilityTimeout(lease.leaseId())) {
          timeOut(job, attempt, 0, EXPIRED, 0);
        } else if (source.sharedLoss() && losses < Relayed.SHARED_LOSSES_MAX) {
          spare(job, attempt, losses + 1);
        } else {
          fail(job.with(status.withLosses(losses)), attempt, 0, EXPIRED, Outcome.BY_POLICY, false);
        }
      }
      case COMPLETE -> throw new IllegalStateException("a completion is not a change");
    }
    if (outcome.action() != Outcome.Action.EXTEND) {
      proposals.recordOutcome(RecentOutcomes.recordOf(lease, outcome.action()));
    }
    return true;
  }

  /** A wait that the worker asked for still holds, as it may be for the sake of a downstream. */
  private void requeue(JobRef job, long waitMillis) {
    long now = leader.clock.wallMillis();
    long earliest = waitMillis > 0 ? now + waitMillis + 1 : now;
    Status before = job.statusOrInitial();
    Status status = before.afterOutdatedRun(earliest);
    proposals.setStatus(
        job.with(
            waitMillis > 0
                ? status.heldUntil(earliest)
                : status.expiringFrom(before.rerunFallsDueAtMillis())));
  }

  private static boolean isFailure(Outcome.Action action) {
    return action == Outcome.Action.FAIL || action == Outcome.Action.FAIL_PERMANENTLY;
  }

  private void fail(
      JobRef job, int attempt, long leaseId, String error, long waitMillis, boolean permanent) {
    List<Long> retryMillis = leader.policies().retryMillis(job.name());
    if (!permanent && LeaseToken.isVisibilityTimeout(leaseId)) {
      timeOut(job, attempt, leaseId, error, Math.max(0, waitMillis));
    } else if (permanent || attempt > retryMillis.size()) {
      bury(job, attempt, leaseId, error);
    } else if (waitMillis < 0) {
      long wait = retryMillis.get(attempt - 1);
      handBack(job, attempt, leaseId, error, wait + leader.random.nextLong(wait / 4 + 1));
    } else {
      handBack(job, attempt, leaseId, error, waitMillis);
    }
  }

  /** An SQS message returns until it has used its attempts, and SQS would have deleted it. */
  private void timeOut(JobRef job, int attempt, long leaseId, String error, long wait) {
    long age = leader.clock.wallMillis() - job.enqueuedAtMillis();
    if (attempt > leader.policies().retryMillis(job.name()).size()
        && age > leader.policies().retentionMillis(job.name().queue())) {
      bury(job, attempt, leaseId, error);
    } else {
      handBack(job, attempt, leaseId, error, wait);
    }
  }

  private void bury(JobRef job, int attempt, long leaseId, String error) {
    leader.counters.of(job.name()).countFailed();
    proposals.setStatus(
        job.with(
            job.statusOrInitial()
                .next(State.DEAD, attempt, leader.clock.wallMillis(), leaseId)
                .withError(kept(error))
                .withLosses(0)));
  }

  /** The quota keeps room for every job's status, but not for its error. */
  private String kept(String error) {
    return error.length() <= NO_ROOM.length() || leader.group.majorityRoom() != Room.EXHAUSTED
        ? error
        : NO_ROOM;
  }

  /** Counts the attempt, and lets the job run again after the wait. */
  private void handBack(JobRef job, int attempt, long leaseId, String error, long wait) {
    long now = leader.clock.wallMillis();
    leader.counters.of(job.name()).countFailed();
    // A job whose worker lived to report its failure is no longer suspected of crashing workers.
    int losses = leaseId == 0 ? job.statusOrInitial().losses() : 0;
    long dueAt = wait == 0 ? now : now + wait + 1;
    proposals.setStatus(
        job.with(
            job.statusOrInitial()
                .next(State.WAITING, attempt, dueAt, leaseId)
                .withError(kept(error))
                .withLosses(losses)));
  }
}
