package io.tidewater.log.lead.bulk;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.FilteredScan.Listed;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What bulk operations need for batches: to select a batch's parts, and to export its blocks. */
public final class BatchSweeps {
  /** The most that one takes. */
  private static final int BLOCK_BYTES = PartBlock.PARTS / 4 + 64;

  private final StoreReads reads;
  private final Proposals proposals;
  private final BooleanSupplier isOnlyCopy;

  public BatchSweeps(StoreReads reads, Proposals proposals, BooleanSupplier isOnlyCopy) {
    this.reads = reads;
    this.proposals = proposals;
    this.isOnlyCopy = isOnlyCopy;
  }

  /** If the step names a batch, keeps only that one's parts. It reads {@code bytesMax} for that. */
  void narrow(SweepStep step, Listed listed, int bytesMax, Consumer<Listed> done) {
    BatchHandle batch = step.request().selection().batch();
    if (batch == null) {
      done.accept(listed);
      return;
    }
    reads.find(
        listed.sequences(),
        found -> {
          List<JobRef> parts = new ArrayList<>();
          long bytes = 0;
          long next = listed.next();
          for (long sequence : listed.sequences()) {
            JobRef job = found.get(sequence);
            if (bytes >= bytesMax) {
              next = sequence;
              break;
            }
            if (job != null && MadeId.mayBePart(job.hash())) {
              parts.add(job);
              bytes += job.length();
            }
          }
          keepPartsOf(batch, step.call(), parts, next, done);
        });
  }

  private void keepPartsOf(
      BatchHandle batch, Call call, List<JobRef> parts, long next, Consumer<Listed> done) {
    reads.load(
        parts,
        loaded -> {
          if (loaded.size() < parts.size() && !isOnlyCopy.getAsBoolean()) {
            call.redirect();
            return;
          }
          long[] own =
              parts.stream()
                  .mapToLong(JobRef::sequence)
                  .filter(sequence -> isPartOf(batch, loaded.get(sequence)))
                  .toArray();
          done.accept(new Listed(own, next));
        });
  }

  private static boolean isPartOf(BatchHandle batch, @Nullable Job job) {
    PartId id = job == null ? null : PartId.parse(job.id());
    return id != null && id.batch().equals(batch);
  }

  static int bytesToExport(JobRef job) {
    return job.facts().bytes() + BLOCK_BYTES * job.facts().blockRecords().size();
  }

  /**
   * Gives each exported final job all its blocks. If one has gone since, the step is taken again.
   */
  void addBlocks(Call call, List<JobView> views, Consumer<List<JobView>> done) {
    reads.find(
        views.stream()
            .flatMap(view -> recordsOf(view).stream())
            .mapToLong(Long::longValue)
            .toArray(),
        found -> {
          List<JobView> whole = new ArrayList<>();
          for (JobView view : views) {
            BatchFacts facts = view.facts();
            List<PartBlock> blocks =
                facts == null ? List.of() : blocksOf(proposals, facts, found::get);
            if (blocks == null) {
              call.redirect();
              return;
            }
            whole.add(facts == null ? view : view.with(facts.with(facts.state(), blocks)));
          }
          done.accept(whole);
        });
  }

  private static List<Long> recordsOf(JobView view) {
    return view.facts() == null ? List.of() : view.facts().blockRecords();
  }

  /** In order, as the decisions so far leave them. Null if one is missing. */
  static @Nullable List<PartBlock> blocksOf(
      Proposals proposals, BatchFacts facts, LongFunction<@Nullable JobRef> applied) {
    List<PartBlock> blocks = new ArrayList<>(facts.blocks());
    for (long sequence : facts.blockRecords()) {
      JobRef record = proposals.unappliedVersion(sequence);
      record = record != null ? record : applied.apply(sequence);
      if (record == null) {
        return null;
      }
      blocks.addAll(record.facts().blocks());
    }
    blocks.sort(Comparator.comparingInt(PartBlock::index));
    return blocks;
  }
}
