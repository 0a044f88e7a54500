package io.tidewater.log.store.checkpoint;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.cold.ColdLanes;
import io.tidewater.log.store.cold.Strays;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.files.RecordReader.Extent;
import io.tidewater.log.store.hot.HotJobs.HotJob;
import io.tidewater.log.store.hot.Spill;
import io.tidewater.log.store.ids.IdEntries;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.log.store.lines.Line;
import io.tidewater.log.store.lines.Place;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The background half of a checkpoint: writes its files, and works out its one atomic index write.
 */
final class CheckpointWriter {
  /** The next try will copy the jobs. */
  static final class CannotLinkException extends IOException {
    CannotLinkException() {
      super("the file system made no hard link");
    }
  }

  /** The files to be rewritten have the only copies of jobs that cannot be read now. */
  static final class UnreadableJobsException extends IOException {
    private final long[] jobs;

    UnreadableJobsException(List<Long> jobs) {
      super(jobs.size() + " jobs lie in blocks that cannot be read");
      this.jobs = jobs.stream().mapToLong(job -> job).toArray();
    }

    List<Long> jobs() {
      return LongStream.of(jobs).boxed().toList();
    }
  }

  private final List<Index.Change> changes = new ArrayList<>();
  private final ColdLanes.Step lanes;
  private final Strays.Step strays;
  private final CheckpointPlan plan;
  private final List<SpillFile> dropped = new ArrayList<>();
  private final List<Long> damaged = new ArrayList<>();
  private @Nullable SpillFile spilled;
  private @Nullable SpillFile rewritten;
  private Rows.Shard shardRow;

  private final ShardStore store;
  private final ShardIndex index;

  private final List<IdEntries.Listed> spilledIds = new ArrayList<>();
  private final List<Place> spilledPlaces = new ArrayList<>();
  private final Set<Line> linesWithBlocked = new HashSet<>();
  private List<Rows.Slot> spilledSlots = List.of();
  private long nextFile;

  CheckpointWriter(ShardStore store, CheckpointPlan plan) {
    this.store = store;
    this.plan = plan;
    index = store.index();

    shardRow = plan.shard();
    nextFile = shardRow.nextFile();
    strays = store.strays().nextStep();
    lanes = store.cold().lanes().nextStep(shardRow.nextLane(), strays.cut());
  }

  List<Index.Change> changes() {
    return changes;
  }

  ColdLanes.Step lanes() {
    return lanes;
  }

  CheckpointPlan plan() {
    return plan;
  }

  List<SpillFile> dropped() {
    return dropped;
  }

  List<Long> damaged() {
    return damaged;
  }

  @Nullable SpillFile spilled() {
    return spilled;
  }

  @Nullable SpillFile rewritten() {
    return rewritten;
  }

  Rows.Shard shardRow() {
    return shardRow;
  }

  /** The store may have got ahead of its log since the plan was made. */
  void record(Rows.@Nullable Lead lead) {
    if (lead != null && !lead.equals(shardRow.lead())) {
      shardRow = shardRow.with(lead);
      changes.add(index.put(shardRow));
    }
  }

  CheckpointWriter prepare() throws IOException {
    if (plan.links() != null && !plan.links().make()) {
      throw new CannotLinkException();
    }
    strays.count(lanes);
    for (JobRef job : plan.statuses()) {
      flushStatus(job);
    }
    List<Rows.Stored> survivors = sweep();
    try {
      if (!survivors.isEmpty()) {
        rewrite(survivors);
      }
      if (!plan.spill().isEmpty()) {
        spill();
      }
    } catch (DiskFullException | UnreadableJobsException e) {
      for (long file = shardRow.nextFile(); file < nextFile; file++) {
        store.storage().platform().disk().delete(SpillNames.of(store.shard(), file));
      }
      throw e;
    }
    plan.slots().deleteReplaced(changes);
    plan.ids().write(spilledSlots, spilledIds, changes);
    plan.lines().write(spilledPlaces, changes);
    changes.addAll(plan.sqsCalls().changes());
    shardRow = shardRow.next(nextFile, lanes.nextNumber());
    lanes.write(shardRow, changes);
    shardRow =
        shardRow.withFileSum(
            Objects.requireNonNullElse(shardRow.fileSum(), 0L)
                + LongStream.range(plan.shard().nextFile(), nextFile).sum()
                - dropped.stream().mapToLong(file -> file.id()).sum());
    changes.add(index.put(shardRow));
    return this;
  }

  private void flushStatus(JobRef job) throws IOException {
    Rows.Slot slot =
        new Rows.Slot(
            job.sequence(),
            job.hash(),
            lanes.numberOf(job.name()),
            0,
            job.length(),
            job.enqueuedAtMillis(),
            false,
            job.tenantIfAny());
    uncount(
        slot.sequence(),
        slot.lane(),
        slot.length(),
        index.findStatus(job.sequence()),
        strays.isAboveCut(slot));
    count(slot, job.status());
    putRows(slot, job.statusOrInitial());
  }

  /** Uncounts the finished jobs. Returns the other jobs of the files that go. */
  private List<Rows.Stored> sweep() throws IOException {
    List<CheckpointPlan.Touched> files = new ArrayList<>(plan.touched());
    files.sort(Comparator.comparingLong(touched -> touched.file().first()));
    uncountFinished(files.stream().map(CheckpointPlan.Touched::copy).toList());
    List<Rows.Stored> survivors = new ArrayList<>();
    for (CheckpointPlan.Touched touched : files) {
      SpillFile file = touched.copy();
      if (!file.asPlain().isEmpty()) {
        recountAsPlain(index.slots().turnedPlain(file));
      }
      if (file.live().isEmpty() || plan.rewrite().contains(touched.file())) {
        survivors.addAll(index.slots().locate(file.sequencesOf(file.live())));
        changes.add(index.deleteFile(file.id()));
        plan.slots().drop(file);
        dropped.add(touched.file());
      } else {
        changes.add(index.put(file.toRow()));
        plan.slots().update(file);
      }
    }
    return survivors;
  }

  private void recountAsPlain(long[] jobs) throws IOException {
    LongHashSet above = strays.among(jobs);
    index
        .slots()
        .visitBrief(
            jobs,
            (row, at) -> {
              long sequence = row.sequenceAt(at);
              uncount(sequence, row.laneAt(at), row.lengthAt(at), null, above.contains(sequence));
              lanes.count(row.laneAt(at), row.lengthAt(at), null, 1);
              lanes.countBySide(
                  sequence, above.contains(sequence), row.laneAt(at), row.lengthAt(at), null, 1);
            });
  }

  /** The files are copies, in order. */
  private void uncountFinished(List<SpillFile> files) throws IOException {
    long[] finished =
        files.stream()
            .flatMapToLong(file -> LongStream.of(file.sequencesOf(file.unswept())))
            .toArray();
    LongHashSet above = strays.among(finished);
    LongArrayList withStatus = new LongArrayList();
    int[] next = {0};
    index
        .slots()
        .visitBrief(
            finished,
            (row, at) -> {
              long sequence = row.sequenceAt(at);
              while (files.get(next[0]).last() < sequence) {
                next[0]++;
              }
              SpillFile file = files.get(next[0]);
              file.uncount(sequence, row.lengthAt(at));
              if (file.withStatus().contains(file.bit(sequence))) {
                withStatus.addLong(sequence);
              } else {
                uncount(sequence, row.laneAt(at), row.lengthAt(at), null, above.contains(sequence));
              }
            });
    // A job that finished before its first status was flushed has no status row.
    LongArrayList unflushed = new LongArrayList();
    for (long sequence : withStatus.toLongArray()) {
      Rows.Stored row = index.findStatus(sequence);
      if (row != null) {
        uncount(sequence, row.slot().lane(), row.slot().length(), row, above.contains(sequence));
      } else {
        unflushed.addLong(sequence);
      }
    }
    index
        .slots()
        .visitBrief(
            unflushed.toLongArray(),
            (row, at) ->
                uncount(
                    row.sequenceAt(at),
                    row.laneAt(at),
                    row.lengthAt(at),
                    null,
                    above.contains(row.sequenceAt(at))));
  }

  private void rewrite(List<Rows.Stored> survivors) throws IOException {
    survivors.sort(Comparator.comparingLong(stored -> stored.slot().sequence()));
    SpillFile file =
        SpillWriter.fileFor(
            store,
            nextFile++,
            plan.rewrite().getFirst().first(),
            plan.rewrite().getLast().last(),
            survivors.stream().map(Extent::of).toList(),
            null);
    for (CheckpointPlan.Touched old : plan.touched()) {
      if (plan.rewrite().contains(old.file())) {
        file.absorb(old.copy());
      }
    }
    SpillWriter writer = new SpillWriter(store, file, plan.onlyCopy());
    for (Rows.Stored stored : survivors) {
      Rows.Slot slot = stored.slot();
      writer.add(
          Extent.of(stored),
          slot.hash(),
          slot.lane(),
          slot.enqueuedAtMillis(),
          file.isPlain(slot.sequence()),
          slot.tenantIfAny());
    }
    List<Rows.Slot> slots = writer.write(damaged);
    if (!writer.unreadable().isEmpty() && !plan.mends()) {
      throw new UnreadableJobsException(writer.unreadable());
    }
    plan.slots().add(file, slots, _ -> file.id(), changes);
    changes.add(index.put(file.toRow()));
    rewritten = file;
  }

  private void spill() throws IOException {
    Spill spill = plan.spill();
    List<HotJob> jobs = spill.jobs();
    SpillFile file =
        SpillWriter.fileFor(
            store,
            nextFile++,
            spill.firstSequence(),
            spill.lastSequence(),
            jobs.stream().map(Extent::of).toList(),
            spill.kept());
    SpillWriter writer = new SpillWriter(store, file, plan.onlyCopy());
    for (HotJob job : jobs) {
      list(job, file, writer);
    }
    List<Rows.Slot> slots = file.kept() == null ? writer.write(damaged) : writer.leaveInLog();
    for (int i = 0; i < slots.size(); i++) {
      JobRef job = jobs.get(i).ref();
      count(slots.get(i), job.status());
      if (job.status() != null && !isJustBlocked(job)) {
        putRows(slots.get(i), job.status());
      }
    }
    plan.slots()
        .add(file, slots, file.kept() == null ? _ -> file.id() : writer::keptSegmentOf, changes);
    changes.add(index.put(file.toRow()));
    spilled = file;
    spilledSlots = slots;
  }

  private void list(HotJob job, SpillFile file, SpillWriter writer) throws IOException {
    JobRef ref = job.ref();
    file.add(ref.sequence());
    spilledIds.add(new IdEntries.Listed(ref.name().queue(), job.id()));
    if (ref.isInLine()) {
      file.inLine().add(file.bit(ref.sequence()));
      spilledPlaces.add(new Place(Line.of(ref), ref.sequence()));
    }
    if (isJustBlocked(ref)) {
      file.addJustBlocked(ref.sequence(), job.statusIndex());
      // A lane's reads would have to pass over all of a long line. Tenants' turns never come back.
      if (ref.tenantIfAny() == null && linesWithBlocked.add(Line.of(ref))) {
        file.asPlain().add(file.bit(ref.sequence()));
      }
    } else if (ref.status() != null) {
      file.setStatus(ref.sequence(), ref.statusOrInitial(), job.statusIndex());
    }
    writer.add(
        Extent.of(job),
        ref.hash(),
        lanes.numberOf(ref.name()),
        ref.enqueuedAtMillis(),
        ref.status() == null || file.isPlain(ref.sequence()),
        ref.tenantIfAny());
  }

  private void count(Rows.Slot slot, @Nullable Status status) {
    lanes.count(slot.lane(), slot.length(), status, 1);
    lanes.countBySide(
        slot.sequence(), strays.isAboveCut(slot), slot.lane(), slot.length(), status, 1);
  }

  private void putRows(Rows.Slot slot, Status status) {
    index.putStatus(slot, status, changes);
    plan.due().note(slot, status, 1);
  }

  private static boolean isJustBlocked(JobRef job) {
    return job.isInLine() && Status.justBlocked(job.enqueuedAtMillis()).equals(job.status());
  }

  private void uncount(
      long sequence, int lane, int length, Rows.@Nullable Stored statusRow, boolean isAboveCut) {
    Status status =
        statusRow == null ? index.slots().statusWithoutRow(sequence) : statusRow.status();
    lanes.count(lane, length, status, -1);
    lanes.countBySide(sequence, isAboveCut, lane, length, status, -1);
    if (statusRow != null && status != null) {
      index.deleteStatus(statusRow.slot(), status, changes);
      plan.due().note(statusRow.slot(), status, -1);
    }
  }
}
