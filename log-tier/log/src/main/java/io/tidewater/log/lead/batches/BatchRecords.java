package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.PartBits;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartBlock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the records of the batches whose final jobs are on this shard, and changes their bits. */
final class BatchRecords {
  /** A final job, and the records with its ID. */
  record Found(String id, JobRef job, BatchState state, Map<Long, JobRef> sameId) {}

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final BooleanSupplier isOnlyCopy;

  BatchRecords(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      BooleanSupplier isOnlyCopy) {
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.isOnlyCopy = isOnlyCopy;
    reads = new StoreReads(store);
  }

  /** It needs no room in the quota, or a full cluster could not drain its batches. */
  boolean mayChange() {
    return proposals.hasRoomForJobs() && !store.isBehindOnErrors();
  }

  /**
   * The blocks may fill several entries. Each new one is linked to the job at once, and the counts
   * come last: should that entry be lost, the ends are sent again, and all is counted anew.
   */
  void propose(Found found, BatchState state, PartBits bits, int parts) {

    JobRef job = found.job;
    List<PartBlock> first = job.facts().blocks();
    List<Long> records = new ArrayList<>(state.blockRecords());
    proposals.beginChangeOf(job);
    for (PartBlock block : bits.changedBlocks()) {
      JobRef record = recordOf(found, block.index());
      if (block.index() == 0) {
        first = List.of(block);
        continue;
      }
      proposals.beginChange();
      if (record != null) {
        proposals.setFacts(record, BatchFacts.ofBlock(block));
      } else {
        records.add(proposals.addBlock(found.id, job.name(), block));
        proposals.setFacts(
            job,
            job.facts()
                .with(
                    found.state.with(state.progress(), List.copyOf(records)),
                    job.facts().blocks()));
        job = Objects.requireNonNull(proposals.current(job));
      }
    }
    transitions.count(
        job, job.facts().with(state.with(bits.progress(parts), List.copyOf(records)), first));
  }

  private @Nullable JobRef recordOf(Found found, int index) {
    for (long sequence : index == 0 ? List.<Long>of() : found.state.blockRecords()) {
      JobRef record = blockRecord(found, sequence);
      if (record != null && record.facts().blocks().getFirst().index() == index) {
        return record;
      }
    }
    return null;
  }

  private @Nullable JobRef blockRecord(Found found, long sequence) {
    JobRef unapplied = proposals.unappliedVersion(sequence);
    return unapplied != null ? unapplied : found.sameId.get(sequence);
  }

  PartBits bitsOf(Found found) {
    List<PartBlock> blocks = new ArrayList<>(found.job.facts().blocks());
    for (long sequence : found.state.blockRecords()) {
      // A record whose only copy is ruined is not found. Its parts are then awaited again.
      JobRef record = blockRecord(found, sequence);
      blocks.addAll(record == null ? List.of() : record.facts().blocks());
    }
    return new PartBits(found.state.round(), blocks);
  }

  void search(Collection<BatchHandle> batches, Consumer<IdMatches> done) {
    // A dead final job may be any of its ID's letters.
    var wanted = proposals.latestLetters().and(_ -> true);
    reads.findIds(batches.stream().map(BatchRecords::probeFor).distinct().toList(), wanted, done);
  }

  private static ScopedId probeFor(BatchHandle batch) {
    return ScopedId.ofHash(batch.queue(), batch.hash());
  }

  /** False if the batch is another shard's, or may be a damaged record that a peer will mend. */
  boolean canTell(BatchHandle batch, IdMatches matches) {
    return hashRange.serves(batch.hash())
        && (isOnlyCopy.getAsBoolean()
            || (matches.damagedWith(probeFor(batch)).isEmpty() && !store.hasHotPlaceholder()));
  }

  /** Null if the final job has finished, or was deleted. */
  @Nullable Found find(BatchHandle batch, IdMatches matches) {
    for (String id : matches.idsWithHashOf(probeFor(batch))) {
      var scoped = new ScopedId(batch.queue(), id, batch.hash());
      List<JobRef> sameId = proposals.withId(scoped, matches.of(scoped));
      JobRef job =
          sameId.stream()
              .filter(record -> isFinalJobOf(batch, record))
              .max(JobRef.UNFINISHED_THEN_LATEST)
              .orElse(null);
      if (job != null) {
        Map<Long, JobRef> bySequence = new HashMap<>();
        sameId.forEach(record -> bySequence.put(record.sequence(), record));
        return new Found(id, job, Objects.requireNonNull(job.facts().state()), bySequence);
      }
    }
    return null;
  }

  private static boolean isFinalJobOf(BatchHandle batch, JobRef record) {
    BatchState state = record.facts().state();
    return state != null
        && !record.isStandIn()
        && !record.facts().isKeptStep()
        && state.batch().handle(record.name().queue(), record.hash()).equals(batch);
  }
}
