package io.tidewater.log.lead;

import io.tidewater.log.batch.PartBits;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Proposes what a batch's progress does to its final job. The job's status has the counts and the
 * first block of parts. Each further block is the status of a record of its own, with the job's ID.
 */
record FinalJobs(Proposals proposals, Clock clock) {
  /** Makes a job that is about to be added a final one, if it has parts. */
  Job withBatch(Job job, @Nullable Awaits awaits) {
    if (awaits == null) {
      return job;
    }
    long number =
        new SplittableRandom(job.enqueuedAtMillis()).nextLong() ^ proposals.nextSequence();
    return job.withBatch(Batch.of(number, awaits));
  }

  /** Follows the addition of any new job, and commits with it. */
  void begin(Job added) {
    if (added.batch() != null) {
      await(added, BatchFacts.NONE.with(BatchState.of(added.batch()), List.of()));
    }
  }

  /** Follows the addition of a redriven job, which takes over its letter's batch. */
  void carryOn(JobRef letter, Job successor) {
    BatchState state = letter.facts().state();
    if (state == null) {
      begin(successor);
    } else if (state.isReleased()) {
      proposals.setFacts(added(successor), letter.facts().owing(null));
    } else {
      await(
          successor,
          new BatchFacts(state.redrivenAt(clock.wallMillis()), letter.facts().blocks(), null));
    }
  }

  private void await(Job job, BatchFacts facts) {
    BatchState state = Objects.requireNonNull(facts.state());
    if (state.progress().hasEnded()) {
      proposals.setFacts(added(job), release(facts));
    } else {
      proposals.setState(added(job), Awaiting.of(job, state.batch().awaits()), facts);
    }
  }

  /** What a final job keeps once it is due. */
  BatchFacts release(BatchFacts facts) {
    dropBlocks(facts);
    return facts.with(Objects.requireNonNull(facts.state()).released(), List.of());
  }

  void dropBlocks(BatchFacts facts) {
    facts.blockRecords().forEach(proposals::finishPayload);
  }

  /** Adds the record of a block. Returns its number. */
  long addBlock(String id, TypeName name, PartBlock block) {
    long sequence = proposals.nextSequence();
    long now = clock.wallMillis();
    proposals.addPayload(
        new Job(id, name.queue(), name.type(), now, now, Map.of(), new byte[0])
            .asVersion(sequence));
    setBlock(Objects.requireNonNull(proposals.unappliedVersion(sequence)), block);
    return sequence;
  }

  void setBlock(JobRef record, PartBlock block) {
    proposals.setFacts(record, BatchFacts.NONE.with(null, List.of(block)));
  }

  /** Adds a job that has a past. Its blocks go first, as they may fill several entries. */
  void restore(Job job, JobState state, @Nullable BatchFacts sent) {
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
        records.add(addBlock(job.id(), job.lane(), block));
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
  void restoreWith(Job job, JobState state, BatchFacts facts) {
    proposals.restore(job, state);
    if (!facts.equals(BatchFacts.NONE)) {
      proposals.setFacts(added(job), facts);
    }
  }

  JobRef added(Job job) {
    return Objects.requireNonNull(proposals.addedWithId(job.queue(), job.id()));
  }
}
