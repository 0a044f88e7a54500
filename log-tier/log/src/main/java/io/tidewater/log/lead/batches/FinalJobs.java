package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.PartBits;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.life.JobState;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.CallMarks;
import io.tidewater.protocol.batch.CallMarks.Loss;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new, redriven or imported final job the state of its batch. The job's status has the
 * counts and the first block of parts. Each further block is the status of a record of its own,
 * with the job's ID.
 *
 * @param toCall the jobs whose changes call for a roll call, until {@link CallFinder} takes them
 */
public record FinalJobs(
    Proposals proposals, Supplier<Policies> policies, Clock clock, SequenceBits toCall) {
  /** Whether all nodes answer a {@link RollCall}, and can store what that keeps. */
  public boolean callsRoll() {
    return policies.get().topology().map().hasFormat(8);
  }

  /** Follows any change of a final job's batch. */
  public void callIfNeeded(JobRef changed) {
    JobRef job = proposals.current(changed);
    if (job != null
        && callsRoll()
        && CallNeed.of(job, proposals.notes().recovered(), clock.wallMillis()) != CallNeed.NONE) {
      proposals.afterCommit(() -> toCall.add(job.sequence()));
    }
  }

  /** A salvage, a merge or an accepted loss may have left a part's end nowhere. */
  CallMarks marksWithLoss(JobRef job, BatchState state) {
    boolean mayLackEnds =
        job.statusOrInitial().isSalvaged()
            || job.enqueuedAtMillis() < proposals.notes().recovered().lossAtMillis();
    CallMarks marks = state.marks();
    return mayLackEnds && marks.loss() == Loss.NONE ? marks.with(Loss.POSSIBLE) : marks;
  }

  /** Whether its redrive would have it run without parts that have left no trace. */
  public static boolean diedOfMissingParts(JobRef letter) {
    BatchState state = letter.facts().state();
    return state != null && state.marks().loss() == Loss.DECLARED && !state.progress().hasEnded();
  }

  /** Makes a job that is about to be added a final one, if it has parts. */
  public Job withBatch(Job job, @Nullable Awaits awaits) {
    if (awaits == null) {
      return job;
    }
    long number =
        new SplittableRandom(job.enqueuedAtMillis()).nextLong() ^ proposals.nextSequence();
    return job.withBatch(Batch.of(number, awaits));
  }

  /** Follows the addition of any new job, and commits with it. */
  public void begin(Job added) {
    if (added.batch() != null) {
      proposals.setFacts(
          added(added), BatchFacts.NONE.with(BatchState.of(added.batch()), List.of()));
    }
  }

  /** What a redriven job takes over from its letter. */
  public BatchFacts afterRedrive(JobRef letter, Batch batch) {
    BatchState state =
        Objects.requireNonNullElseGet(letter.facts().state(), () -> BatchState.of(batch));
    if (!state.isReleased()) {
      state = callsRoll() ? redriven(letter, state) : state.inNextRound(clock.wallMillis());
    }
    return new BatchFacts(state, letter.facts().blocks(), null);
  }

  /** Its parts may be redriven after it, so the failures that it had by its death are excused. */
  private BatchState redriven(JobRef letter, BatchState state) {
    CallMarks marks = marksWithLoss(letter, state);
    boolean hasDiedWaiting =
        letter.state() instanceof JobState.Dead dead && dead.cause() == JobView.Cause.PARTS;
    Long excusedMillis =
        hasDiedWaiting && !marks.diedOfFailures()
            ? Long.valueOf(state.failedAsOfMillis())
            : marks.excusedMillis();
    Loss loss = marks.loss();
    if (loss == Loss.DECLARED) {
      loss = diedOfMissingParts(letter) ? Loss.WAIVED : Loss.POSSIBLE;
    }
    return state.with(new CallMarks(CallMarks.UNCALLED, excusedMillis, false, 0, loss, 0));
  }

  /** Adds a job that has a past. Its blocks go first, as they may fill several entries. */
  public void restore(Job job, JobState state, @Nullable BatchFacts sent) {
    BatchFacts facts = Objects.requireNonNullElse(sent, BatchFacts.NONE);
    BatchState batch =
        facts.state() != null || job.batch() == null ? facts.state() : BatchState.of(job.batch());
    if (batch == null || batch.isReleased() || !(state instanceof JobState.Whole)) {
      restoreWith(job, state, facts.with(batch == null ? null : batch.released(), List.of()));
      return;
    }
    List<Long> records = new ArrayList<>();
    for (PartBlock block : facts.blocks()) {
      if (block.index() > 0) {
        proposals.beginChange();
        records.add(proposals.addBlock(job.id(), job.lane(), block));
      }
    }
    Progress counted =
        new PartBits(batch.round(), facts.blocks()).progress(batch.progress().parts());
    batch =
        callsRoll()
            ? batch.with(batch.marks().calledAsOf(CallMarks.UNCALLED).missingSince(0))
            : batch.with(null).heardAsOf(0, 0);
    restoreWith(
        job,
        state,
        facts.with(
            batch.with(counted, records),
            facts.blocks().stream().filter(block -> block.index() == 0).toList()));
  }

  /** For facts that are this shard's own. */
  public void restoreWith(Job job, JobState state, BatchFacts facts) {
    proposals.restore(job, state);
    if (!facts.equals(BatchFacts.NONE)) {
      proposals.setFacts(added(job), facts);
      callIfNeeded(added(job));
    }
  }

  public JobRef added(Job job) {
    return Objects.requireNonNull(proposals.addedWithId(job.queue(), job.id()));
  }
}
