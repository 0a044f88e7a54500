package io.tidewater.log.lead;

import io.tidewater.log.lead.batches.FinalJobs;
import io.tidewater.log.lead.limits.FormatFourSlots;
import io.tidewater.log.lead.stats.Counters;
import io.tidewater.log.life.Decision;
import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.Decision.Count;
import io.tidewater.log.life.Decision.Exit;
import io.tidewater.log.life.Decision.LeaseEnd;
import io.tidewater.log.life.Decision.Stay;
import io.tidewater.log.life.Decision.TakePayload;
import io.tidewater.log.life.Invariants;
import io.tidewater.log.life.JobEvent;
import io.tidewater.log.life.JobEvent.Discard;
import io.tidewater.log.life.JobEvent.Follow;
import io.tidewater.log.life.JobEvent.PartsEnded;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.life.Lifecycle;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.finished.FinishedJobs;
import io.tidewater.log.store.resend.RecentOutcomes;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.LastRun;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.Progress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks {@link Lifecycle} what an event does to a job, and proposes that. Nothing else changes one.
 */
public final class Transitions {
  private final Proposals proposals;
  private final FinishedJobs finished;
  private final Supplier<Policies> policies;
  private final Clock clock;
  private final Counters counters;
  private final EndWaits endWaits;
  private final FormatFourSlots formatFourSlots;
  private final FinalJobs finalJobs;

  Transitions(
      Proposals proposals,
      FinishedJobs finished,
      Supplier<Policies> policies,
      Clock clock,
      Counters counters,
      EndWaits endWaits,
      FormatFourSlots formatFourSlots) {
    this.proposals = proposals;
    this.finished = finished;
    this.policies = policies;
    this.clock = clock;
    this.counters = counters;
    this.endWaits = endWaits;
    this.formatFourSlots = formatFourSlots;
    finalJobs = new FinalJobs(proposals, policies, clock, new SequenceBits());
  }

  public Policies policies() {
    return policies.get();
  }

  public FinalJobs finalJobs() {
    return finalJobs;
  }

  /** Changes nothing. The job must be as the decisions so far leave it. */
  public Decision decide(JobRef job, JobEvent event) {
    return Lifecycle.decide(job.state(), event, policies.get().of(job), clock.wallMillis());
  }

  /** Decides and proposes an event that leaves no stand-in. False if it is refused, or too late. */
  public boolean apply(JobRef found, JobEvent event) {
    JobRef job = proposals.current(found);
    if (job == null) {
      return false;
    }
    Decision decision = decide(job, event);
    propose(job, decision);
    return decision.accepted();
  }

  /** It commits with the change before it. */
  void follow(JobRef found, Sequel sequel) {
    JobRef letter = proposals.current(found);
    if (letter != null
        && decide(letter, new Follow(sequel)).change() instanceof Become(var state)) {
      // Its batch may have counted it as dead, and is to await the job that has taken its ID.
      boolean isRevived =
          MadeId.mayBePart(letter.hash())
              && (letter.facts().owed() == null || sequel == Sequel.ANOTHER_JOB);
      proposals.setState(
          letter, state, isRevived ? letter.facts().owing(PartEnd.PENDING) : letter.facts());
    }
  }

  /** Whether a look-up could take an earlier job's record for this one's, once it has gone. */
  public boolean mayFollowRecord(JobRef job) {
    String queue = job.name().queue();
    return (finished.mayKeepAnyOf(queue) || proposals.keepsAnyOf(queue))
        && job.state() instanceof Whole
        && !job.isFollowed();
  }

  /** For a record that is of no use here, even if it owes its batch an end. */
  public void discard(JobRef found) {
    JobRef record = proposals.current(found);
    if (record != null) {
      propose(record, decide(record, new Discard()), null, record.facts().owing(null), null);
    } else {
      proposals.releaseIfRead(found);
    }
  }

  /** Adds a record that has only a part's ID, and owes its batch an end. */
  public void addDebt(Job bare, PartEnd owed) {
    proposals.beginChange();
    proposals.addToChange(bare, new Owing());
    proposals.setFacts(finalJobs.added(bare), BatchFacts.NONE.owing(owed));
  }

  /** Gives an outbox row's receipt an end, unless it has one. */
  void releaseReceipt(JobRef receipt, long untilMillis) {
    if (receipt.state() instanceof Remembered open
        && open.untilMillis() == Remembered.UNTIL_RELEASED) {
      proposals.beginChangeOf(receipt);
      proposals.setState(receipt, new Remembered(untilMillis, open.after()));
    }
  }

  /** The part's batch has counted what it owed. */
  public void clearDebt(JobRef part) {
    if (part.state() instanceof Owing) {
      discard(part);
    } else {
      proposals.beginChangeOf(part);
      proposals.setFacts(part, part.facts().owing(null));
    }
  }

  /**
   * Gives a final job its batch's new state, and makes it due if all parts have completed. A
   * failure can be undone, so it takes a roll call to act on one. It commits with the change before
   * it.
   */
  public void count(JobRef job, BatchFacts facts) {
    Progress progress = Objects.requireNonNull(facts.state()).progress();
    if (progress.hasEnded() && (progress.failed() == 0 || !finalJobs.callsRoll())) {
      endWait(job, facts, null);
      return;
    }
    if (!facts.equals(job.facts())) {
      proposals.setFacts(job, facts);
    }
    finalJobs.callIfNeeded(job);
  }

  /** Likewise, and makes it due or dead. See {@link PartsEnded}. */
  public void endWait(JobRef job, BatchFacts facts, @Nullable String objection) {
    BatchState state = Objects.requireNonNull(facts.state());
    Decision decision =
        decide(job, new PartsEnded(state.progress(), state.batch().awaits().after(), objection));
    if (decision.change() instanceof Become(var next)) {
      Invariants.check(job.state(), decision.change());
      if (next instanceof Waiting) {
        dropBlocks(job, facts);
      }
      carryOut(
          job,
          decision,
          null,
          next instanceof Waiting ? facts.with(state.released(), List.of()) : facts,
          null);
    } else if (!facts.equals(job.facts())) {
      proposals.setFacts(job, facts);
    }
  }

  /** That is how the run ends of a job that was removed at cluster format 4. */
  public void runEndedWithoutJob(LeaseToken lease) {
    formatFourSlots.free(lease.leaseId());
  }

  /** For a decision that leaves no stand-in. */
  public void propose(JobRef job, Decision decision) {
    Invariant.check(!decision.leavesStandIn(), "a stand-in is proposed with its ID", job);

    propose(job, decision, null);
  }

  /** For a removal. */
  void propose(CurrentJob job, String id, @Nullable Job record, Decision decision) {
    Job standIn =
        record == null ? standInFor(job, id) : SqsMessage.namedLike(record, standInFor(job, id));
    propose(
        job.job(), decision, decision.leavesStandIn() ? standIn.with(Lineage.OF_REMOVAL) : null);
    hideEarlierRecords(job, id, decision);
  }

  /** For a completion. */
  public void propose(CurrentJob job, Job payload, Decision decision) {
    propose(job, payload, decision, job.job().facts());
  }

  public void propose(CurrentJob job, Job payload, Decision decision, BatchFacts facts) {
    boolean isWanted = decision.leavesStandIn() && !isRetaken(job.job(), payload.id());
    // A part that is moved counts as dead, which a backup keeps only in the record.
    boolean isMovedPart =
        MadeId.mayBePart(job.job().hash()) && decision.endOfPart(job.job().state()) == PartEnd.DEAD;
    propose(
        job.job(),
        decision,
        isWanted
            ? SqsMessage.namedLike(payload, standInFor(job, payload.id()))
                .with(isMovedPart ? Lineage.OF_REMOVAL : Lineage.OF_COMPLETION)
            : null,
        facts,
        payload.id());
    hideEarlierRecords(job, payload.id(), decision);
  }

  /** A job that leaves no epitaph gets one that has already expired. */
  private void hideEarlierRecords(CurrentJob current, String id, Decision decision) {
    JobRef job = current.job();
    if (decision.change() instanceof Exit exit && exit.epitaph() == null && mayFollowRecord(job)) {
      // A letter may be from an import, and older than those records, so it goes by its time.
      JobKey key = job.isDead() ? new JobKey(job.hash(), 0) : job.key();
      long diedAt = job.statusOrInitial().isSalvaged() ? job.enqueuedAtMillis() : job.atMillis();
      long atMillis = job.isDead() ? diedAt : clock.wallMillis();
      proposals.keep(
          JobView.finished(
              key,
              standInFor(current, id),
              JobView.State.CANCELLED,
              0,
              atMillis,
              "",
              new JobView.End(/* keptUntilMillis= */ 0, null, null)));
    }
  }

  /** Follows the proposal of a decision, and keeps its epitaph if it has one. */
  public void keepEpitaph(
      JobRef job, Job record, Decision decision, @Nullable LastRun run, byte @Nullable [] result) {
    Decision.Epitaph end = decision.epitaph();
    if (end != null) {
      proposals.keep(
          JobView.finished(
              job.key(),
              job.shown(record),
              end.cancelled() ? JobView.State.CANCELLED : JobView.State.COMPLETED,
              end.attempts(),
              end.atMillis(),
              end.lastError(),
              new JobView.End(end.atMillis() + end.keepMillis(), run, result)));
    }
  }

  /** A dead letter may be completed just after its ID has gone to another record. */
  private boolean isRetaken(JobRef job, String id) {
    JobRef added = proposals.addedWithId(job.name().queue(), id);
    return added != null && (added.isUnfinished() || added.isStandIn());
  }

  /** Changes that follow, up to the next job or status, commit with it. */
  private void propose(JobRef job, Decision decision, @Nullable Job standIn) {
    propose(job, decision, standIn, job.facts(), null);
  }

  /** {@code id} is the job's, if its record has been read. */
  private void propose(
      JobRef job, Decision decision, @Nullable Job standIn, BatchFacts facts, @Nullable String id) {
    if (!decision.change().isTraceless()) {
      Invariants.check(job.state(), decision.change());
      proposals.beginChangeOf(job);
    } else if ((MadeId.mayBePart(job.hash()) || proposals.mayKeepForBackups())
        && decision.change() instanceof Exit) {
      proposals.beginChange();
    }
    carryOut(job, decision, standIn, facts, id);
  }

  private void carryOut(
      JobRef job, Decision decision, @Nullable Job standIn, BatchFacts known, @Nullable String id) {
    PartEnd partEnd = MadeId.mayBePart(job.hash()) ? decision.endOfPart(job.state()) : null;
    BatchFacts facts = partEnd == null ? known : known.owing(partEnd);
    switch (decision.change()) {
      case Stay _ -> {}
      case Become(var state) -> proposals.setState(job, state, facts);
      case TakePayload(var payload, var state) -> {
        proposals.addPayload(payload);
        dropLaterPayloadOf(job);
        proposals.setState(job, state);
      }
      case Exit exit -> {
        // Whatever counts for nothing leaves a job that carries on with the blocks, here or
        // elsewhere.
        if (facts.state() != null && decision.count() != Count.NOTHING) {
          dropBlocks(job, facts);
        }
        boolean isNoted = partEnd == PartEnd.COMPLETED && proposals.tryNoteCompletion(job, id);
        if (exit.epitaph() == null && exit.successor() == null) {
          noteUnrecordedEnd(job);
        }
        leave(job, exit, standIn, isNoted ? null : facts.owed(), known.isKeptStep());
      }
    }
    LeaseEnd end = decision.leaseEnd();
    if (end != null) {
      proposals.note(RecentOutcomes.recordOf(end.leaseId(), end.action()));
    }
    count(job, decision.count());
    endWaits.changed(job);
  }

  private void noteUnrecordedEnd(JobRef job) {
    Note row = proposals.notes().unrecordedEnds().rowFor(job.name().queue(), clock.wallMillis());
    if (row != null && job.state() instanceof Whole && !mayFollowRecord(job)) {
      proposals.note(row);
    }
  }

  private void leave(
      JobRef job, Exit exit, @Nullable Job standIn, @Nullable PartEnd owed, boolean isKeptStep) {
    BatchState batch = job.facts().state();
    BatchFacts released =
        batch == null ? BatchFacts.NONE : BatchFacts.NONE.with(batch.released(), List.of());
    if (standIn != null) {
      proposals.addToChange(standIn, Objects.requireNonNull(exit.standIn()));
      if (batch != null) {
        // A duplicate is to give the same handle.
        proposals.setFacts(finalJobs.added(standIn), released);
      }
      if (job.isDead() && exit.standIn() instanceof Remembered) {
        proposals.noteSuccessorOf(job);
      }
    }
    if (exit.successor() != null) {
      proposals.addSuccessor(job, exit.successor());
      Batch awaited = exit.successor().batch();
      if (awaited != null) {
        count(finalJobs.added(exit.successor()), finalJobs.afterRedrive(job, awaited));
      }
    }
    dropLaterPayloadOf(job);
    if (exit.ending() == null && owed == null) {
      proposals.finish(job);
    } else {
      proposals.setState(
          job,
          exit.ending() != null ? exit.ending() : new Owing(),
          isKeptStep
              ? released.asKeptStep()
              : BatchFacts.NONE.owing(owed).purgedBy(owed == null ? null : job.facts().purge()));
    }
  }

  private void dropBlocks(JobRef job, BatchFacts facts) {
    facts.blockRecords().forEach(block -> proposals.finishPayload(job, block));
  }

  private void dropLaterPayloadOf(JobRef job) {
    Long version = job.version();
    if (version != null) {
      proposals.finishPayload(job, version);
    }
  }

  /** A stand-in is enqueued when its job was, and due when its newest payload was. */
  private static Job standInFor(CurrentJob current, String id) {
    TypeName name = current.job().name();
    long first = current.job().enqueuedAtMillis();
    long newest = Math.max(first, current.enqueuedAtMillis());
    return new Job(id, name.queue(), name.type(), first, newest, Map.of(), new byte[0]);
  }

  private void count(JobRef job, Count count) {
    switch (count) {
      case NOTHING -> {}
      case COMPLETED -> counters.ofStored(job.name()).countCompleted();
      case FAILED -> counters.of(job.name()).countFailed();
      case REMOVED -> counters.of(job.name()).countRemoved();
    }
  }
}
