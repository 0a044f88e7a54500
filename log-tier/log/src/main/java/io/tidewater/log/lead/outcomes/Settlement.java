package io.tidewater.log.lead.outcomes;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.lead.batches.CompletedParts;
import io.tidewater.log.lead.limits.LimitGate;
import io.tidewater.log.lead.order.KeyTurns;
import io.tidewater.log.life.Decision;
import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.JobEvent.Extend;
import io.tidewater.log.life.JobEvent.OfLease;
import io.tidewater.log.life.JobEvent.OfRun;
import io.tidewater.log.life.JobEvent.TimeUp;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.Run;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.resend.RecentOutcomes;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.message.RelayMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes outcomes in the order in which they arrive, finds their jobs and their judges, and answers.
 *
 * <p>A lease has one judge at a time: its dispatcher for as long as that holds the job, and then
 * the shard. So what one has called stale, the other cannot honour.
 */
public final class Settlement {
  private static final int OUTCOMES_PER_READ = 4_096;
  private static final String NO_ROOM = "[no room]";

  /** Whoever waits for the answer to one outcome. */
  public interface Asker {
    void answer(Outcome.Status status);

    /** Before the answer to an extension that did not name the revision which is on record. */
    default void showRevision(LeaseToken lease, long revision) {}
  }

  private record Pending(Outcome outcome, Reporter reporter, Asker asker, long sinceMillis) {
    LeaseToken lease() {
      return outcome.lease();
    }

    long sequence() {
      return lease().key().sequence();
    }

    boolean is(Action action) {
      return outcome.action() == action;
    }
  }

  private final Group group;
  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final LimitGate limits;
  private final KeyTurns turns;
  private final Supplier<Policies> policies;
  private final Supplier<ShardLeader.Listener> relay;
  private final RecentOutcomes endings;
  private final RecordLoads loads;
  private final ArrayDeque<Pending> waiting = new ArrayDeque<>();
  private boolean reading;

  public Settlement(
      Group group,
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      LimitGate limits,
      KeyTurns turns,
      Supplier<Policies> policies,
      Supplier<ShardLeader.Listener> relay) {
    this.group = group;
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.limits = limits;
    this.turns = turns;
    this.policies = policies;
    this.relay = relay;
    reads = new StoreReads(store);
    loads = new RecordLoads(store, proposals);
    endings = proposals.recentOutcomes();
  }

  /** Answers after the commit; with {@code ELSEWHERE} if a split has taken the job. */
  public void settle(Outcome outcome, Reporter reporter, Asker asker) {
    var pending = new Pending(outcome, reporter, asker, store.nowMillis());
    if (outcome.lease().isForeignTo(policies.get().topology().map())) {
      answer(pending, Outcome.Status.STALE);
    } else {
      waiting.add(pending);
    }
  }

  /**
   * Completes a job for the dispatcher that holds it, with no read and no allocation. That works
   * where the decision can only be {@link Decision#COMPLETED}. False if it needs {@link #settle}.
   */
  public boolean tryComplete(JobRef dispatched) {
    JobRef job = proposals.current(dispatched);
    if (job == null
        || !job.isUnfinished()
        || job.version() != null
        || isReplaced()
        || policies.get().rememberMillis(job.name()) > 0
        || policies.get().keepsFinished(job.name())
        || transitions.mayFollowRecord(job)
        || CompletedParts.wantsIdOf(job, store)
        || !hashRange.serves(job.hash())) {
      return false;
    }
    transitions.propose(job, Decision.COMPLETED);
    return true;
  }

  public boolean mayHaveForgottenEndOf(LeaseToken lease) {
    return endings.mayHaveForgotten(lease);
  }

  public void flush() {
    takeWaiting();
    loads.flush();
  }

  private void takeWaiting() {
    while (!reading
        && !waiting.isEmpty()
        && proposals.roomForErrorChars() > 0
        && !mustHoldErrors()) {
      List<Pending> batch = new ArrayList<>();
      long roomChars = proposals.roomForErrorChars();
      while (batch.size() < OUTCOMES_PER_READ && !waiting.isEmpty() && roomChars > 0) {
        batch.add(waiting.remove());
        roomChars -= batch.getLast().outcome().error().length();
      }
      if (batch.stream().allMatch(next -> knownJobOf(next) != null)) {
        List<JobRef> jobs = batch.stream().map(this::knownJobOf).toList();
        for (int i = 0; i < batch.size(); i++) {
          take(batch.get(i), proposals.current(jobs.get(i)));
        }
        continue;
      }
      reading = true;
      reads.find(
          batch.stream().mapToLong(Pending::sequence).toArray(),
          jobs -> {
            reading = false;
            batch.forEach(next -> take(next, proposals.current(jobs.get(next.sequence()))));
          });
    }
  }

  /** Memory holds an error until a checkpoint writes it. At quota, draining goes first. */
  private boolean mustHoldErrors() {
    return !waiting.element().outcome().error().isEmpty()
        && (store.isBehindOnErrors() || group.majorityRoom() == Room.OVERRUN);
  }

  /** Saves a cold job's lease or failure a read of the index. A completion may load its job. */
  private @Nullable JobRef knownJobOf(Pending next) {
    return next.is(Action.COMPLETE) ? null : relay.get().dispatched(next.sequence());
  }

  private void take(Pending asked, @Nullable JobRef job) {
    Pending next = answeredAfterDrops(asked);
    JobKey key = next.lease().key();
    Action earlier = next.is(Action.COMPLETE) ? null : endings.of(next.lease());
    if (earlier != null) {
      boolean resent = next.reporter().mayRepeat() && next.is(earlier);
      answer(next, resent ? Outcome.Status.OK : Outcome.Status.STALE);
    } else if (!hashRange.serves(key.hash())) {
      answer(next, Outcome.Status.ELSEWHERE);
    } else if (job == null) {
      if (!next.is(Action.EXTEND)) {
        transitions.runEndedWithoutJob(next.lease());
      }
      reply(next, next.is(Action.COMPLETE) && new Sequences(store).isUsed(key.sequence()));
    } else if (job.hash() != key.hash()) {
      reply(next, false);
    } else {
      judge(next, job);
    }
  }

  /**
   * The job may also wait at a dispatcher, even at one that has been written off, which must first
   * drop it. That also holds if an earlier copy of the completion has removed the job.
   */
  private Pending answeredAfterDrops(Pending next) {
    if (!next.outcome().holdsJobBack() || !next.reporter().refers()) {
      return next;
    }
    Asker later = status -> relay.get().afterDrops(() -> next.asker().answer(status));
    return new Pending(next.outcome(), next.reporter(), later, next.sinceMillis());
  }

  private void judge(Pending next, JobRef job) {
    OfRun event = eventOf(next, job);
    Long revision = unexpectedRevision(event, job.state());
    if (revision != null) {
      // It also serves if the dispatcher refuses, as the record soon has that one's revision.
      next.asker().showRevision(next.lease(), revision);
    }
    if (isForDispatcher(next, event, job.state()) && refer(next, job)) {
      return;
    }
    if (revision != null) {
      answer(next, Outcome.Status.UNKNOWN);
      return;
    }
    if (!event.run().isOfThisCluster(job.state())) {
      reply(next, false);
      return;
    }
    Decision decision = transitions.decide(job, event);
    if (decision.accepted() && asksForSlowStart(next, job)) {
      answer(next, Outcome.Status.UNKNOWN);
      return;
    }
    if (needsRecord(job, decision)) {
      loads.add(new Completion(next, job));
      return;
    }
    switch (checkLimits(next, job, decision)) {
      case PASS -> {
        transitions.propose(job, decision);
        reply(next, decision.accepted());
      }
      case REFUSE -> reply(next, false);
      case WAIT -> {}
    }
  }

  private static @Nullable Long unexpectedRevision(OfRun event, JobState job) {
    return event instanceof Extend extend
            && job instanceof Leased leased
            && extend.isOutOfOrder(leased)
        ? leased.renewals().revision().number()
        : null;
  }

  /** A dispatcher takes such a start for unused, unless it has itself let the job start. */
  private boolean asksForSlowStart(Pending next, JobRef job) {
    return next.is(Action.EXTEND)
        && next.outcome().precedesStart() != null
        && next.lease().epoch() != null
        && policies.get().hasSlowRate(job);
  }

  private OfRun eventOf(Pending next, JobRef job) {
    Reporter reporter = next.reporter();
    LeaseToken lease = next.lease();
    // Not even its dispatcher may revive a lease that has lost its slot.
    boolean fromHolder =
        reporter.holds().test(job.sequence())
            && !(next.is(Action.EXTEND) && limits.hasLostSlot(job, lease));
    boolean begun = reporter.showsStart(next.outcome());
    var run = new Run(lease, fromHolder, reporter.mayRepeat(), endings.hasEnded(lease), begun);
    return reporter.eventOf(
        withinQuota(next.outcome()), run, relay.get().mayBeDispatched(job.sequence()));
  }

  /** The quota keeps room for every job's status, but not for its error. */
  private Outcome withinQuota(Outcome outcome) {
    return outcome.error().length() <= NO_ROOM.length() || group.majorityRoom() != Room.EXHAUSTED
        ? outcome
        : new Outcome(outcome.lease(), outcome.action(), NO_ROOM, outcome.millis());
  }

  /** The completion of a job's newest payload counts whatever has become of its lease. */
  private static boolean isForDispatcher(Pending next, OfRun event, JobState job) {
    return next.reporter().refers()
        && event.run().mayBeOpen(job)
        && (event instanceof OfLease
            || event.run().isOutdated(job)
            || !event.run().isOfThisCluster(job));
  }

  /** False if the lease's dispatcher no longer holds the job. */
  private boolean refer(Pending next, JobRef job) {
    Consumer<Outcome.Status> ruled =
        ruling -> {
          if (ruling == Outcome.Status.ELSEWHERE) {
            settle(next.outcome(), Reporter.DISOWNED, next.asker());
          } else {
            next.asker().answer(ruling);
          }
        };
    return relay.get().refer(job, next.outcome(), ruled);
  }

  private LimitGate.Verdict checkLimits(Pending next, JobRef job, Decision decision) {
    if (!(decision.change() instanceof Become(Leased leased))) {
      return LimitGate.Verdict.PASS;
    }
    if (job.isInLine() && !job.isLeased()) {
      // It starts only once its lease is on record, so it can still be kept from starting late.
      if (transitions.decide(job, new TimeUp()).change() instanceof Become(JobState.Dead _)) {
        return LimitGate.Verdict.REFUSE;
      }
      LimitGate.Verdict turn = turns.check(job, () -> waiting.add(next));
      if (turn != LimitGate.Verdict.PASS) {
        return turn;
      }
    }
    long waitedMillis = store.nowMillis() - next.sinceMillis();
    return limits.check(job, next.lease(), leased.lease(), waitedMillis, () -> waiting.add(next));
  }

  /** A completion that leaves something behind for which only the job's record has the ID. */
  private final class Completion implements RecordLoads.Reader {
    private final Pending next;
    private final int bytes;

    Completion(Pending next, JobRef job) {
      this.next = next;
      bytes = job.length() + next.outcome().resultBytes();
    }

    @Override
    public long sequence() {
      return next.sequence();
    }

    @Override
    public int bytes() {
      return bytes;
    }

    /** The job may have changed while its record was read, so the completion is decided anew. */
    @Override
    public void loaded(CurrentJob current, Job record) {
      JobRef job = current.job();
      Decision decision = transitions.decide(job, eventOf(next, job));
      if (!needsRecord(job, decision) || !hashRange.serves(job.hash())) {
        changed();
        return;
      }
      RelayMessage.Report report = next.reporter().report();
      transitions.propose(current, record, decision);
      transitions.keepEpitaph(
          job, record, decision, report == null ? null : report.run(), next.outcome().result());
      reply(next, decision.accepted());
    }

    @Override
    public void changed() {
      waiting.add(next);
    }

    @Override
    public void damaged() {
      answer(next, Outcome.Status.ELSEWHERE);
    }
  }

  private boolean needsRecord(JobRef job, Decision decision) {
    return decision.leavesStandIn()
        || decision.epitaph() != null
        || (decision.change() instanceof Decision.Exit && transitions.mayFollowRecord(job))
        || (decision.count() == Decision.Count.COMPLETED && CompletedParts.wantsIdOf(job, store));
  }

  private void reply(Pending next, boolean accepted) {
    Outcome.Status refusal = mayHaveWorked(next) ? Outcome.Status.UNKNOWN : Outcome.Status.STALE;
    answer(next, accepted ? Outcome.Status.OK : refusal);
  }

  private boolean mayHaveWorked(Pending next) {
    return next.reporter().mayRepeat()
        && RecentOutcomes.covers(next.outcome().action())
        && endings.mayHaveForgotten(next.lease());
  }

  private void answer(Pending next, Outcome.Status status) {
    boolean isInDoubt = status == Outcome.Status.OK && isReplaced();
    proposals.afterCommit(() -> next.asker().answer(isInDoubt ? Outcome.Status.UNKNOWN : status));
  }

  /**
   * The standby may then have its last snapshot, and run a job whose end or lease is logged here.
   */
  private boolean isReplaced() {
    return policies.get().closure() == Closure.REPLACED;
  }
}
