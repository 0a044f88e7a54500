package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.PartBits;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.life.JobState;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new, redriven or imported final job the state of its batch. The job's status has the
 * counts and the first block of parts. Each further block is the status of a record of its own,
 * with the job's ID.
 */
public record FinalJobs(Proposals proposals, Clock clock) {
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
    return new BatchFacts(
        state.isReleased() ? state : state.redrivenAt(clock.wallMillis()),
        letter.facts().blocks(),
        null);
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
    restoreWith(
        job,
        state,
        facts.with(
            batch.with(counted, records).heardAsOf(0, 0),
            facts.blocks().stream().filter(block -> block.index() == 0).toList()));
  }

  /** For facts that are this shard's own. */
  public void restoreWith(Job job, JobState state, BatchFacts facts) {
    proposals.restore(job, state);
    if (!facts.equals(BatchFacts.NONE)) {
      proposals.setFacts(added(job), facts);
    }
  }

  public JobRef added(Job job) {
    return Objects.requireNonNull(proposals.addedWithId(job.queue(), job.id()));
  }
}
