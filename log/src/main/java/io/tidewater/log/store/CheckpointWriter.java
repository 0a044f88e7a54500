package io.tidewater.log.store;

import io.tidewater.log.store.HotJobs.HotJob;
import io.tidewater.log.store.RecordReader.Extent;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The background half of a checkpoint: writes its files, and works out its one atomic index write.
 */
final class CheckpointWriter {
  private record IdChange(long hash, Index.Change change) {}

  final List<Index.Change> changes = new ArrayList<>();
  final Map<Integer, Rows.Lane> lanes = new TreeMap<>();
  final Map<Long, Rows.File> sweptRows = new HashMap<>();
  final List<SpillFile> dropped = new ArrayList<>();
  final List<Long> damaged = new ArrayList<>();
  @Nullable SpillFile spilled;
  @Nullable SpillFile rewritten;
  Rows.Shard shardRow;

  private final ShardStore store;
  private final ShardIndex index;
  private final CheckpointPlan plan;
  private final Map<TypeName, Integer> newLanes = new HashMap<>();
  private final List<IdChange> idChanges = new ArrayList<>();
  private long nextFile;
  private int nextLane;

  CheckpointWriter(ShardStore store, CheckpointPlan plan) {
    this.store = store;
    this.plan = plan;
    index = store.index;
    shardRow = plan.shard();
    nextFile = shardRow.nextFile();
    nextLane = shardRow.nextLane();
  }

  CheckpointWriter prepare() throws IOException {
    for (JobRef job : plan.statuses()) {
      flushStatus(job);
    }
    List<Rows.Stored> survivors = new ArrayList<>();
    for (CheckpointPlan.Touched touched : plan.touched()) {
      sweep(touched, survivors);
    }
    try {
      if (!survivors.isEmpty()) {
        rewrite(survivors);
      }
      if (!plan.spill().isEmpty()) {
        spill();
      }
    } catch (DiskFullException e) {
      for (long file = shardRow.nextFile(); file < nextFile; file++) {
        store.storage.platform().disk().delete(SpillFile.name(store.shard, file));
      }
      throw e;
    }
    // The index takes keys much faster in order, and these would come at random.
    idChanges.sort(Comparator.comparingLong(IdChange::hash));
    idChanges.forEach(id -> changes.add(id.change()));
    lanes.values().forEach(lane -> changes.add(index.put(lane)));
    shardRow =
        new Rows.Shard(
            Rows.FORMAT,
            shardRow.checkpoint(),
            shardRow.coldBelow(),
            nextFile,
            nextLane,
            shardRow.range(),
            shardRow.holders(),
            shardRow.marks());
    changes.add(index.put(shardRow));
    return this;
  }

  private void flushStatus(JobRef job) throws IOException {
    Rows.Slot slot =
        new Rows.Slot(
            job.sequence(),
            job.hash(),
            laneOf(job.name()),
            0,
            job.length(),
            job.enqueuedAtMillis(),
            false);
    uncount(slot, index.readStatus(job.sequence()));
    count(slot, job.status());
  }

  private void sweep(CheckpointPlan.Touched touched, List<Rows.Stored> survivors)
      throws IOException {
    SpillFile file = touched.file();
    Rows.File row = touched.row();
    RoaringBitmap live = Bitmaps.fromBytes(row.live());
    RoaringBitmap withStatus = Bitmaps.fromBytes(row.withStatus());
    boolean drop = live.isEmpty() || plan.rewrite().contains(file);
    List<Rows.Stored> slots =
        drop
            ? index.slotsBetween(file.first, file.last)
            : index.locate(file.sequencesOf(touched.finished()));
    long liveBytes = row.liveBytes();
    for (Rows.Stored stored : slots) {
      Rows.Slot slot = stored.slot();
      int bit = file.bit(slot.sequence());
      if (touched.finished().contains(bit)) {
        uncount(slot, withStatus.contains(bit) ? index.readStatus(slot.sequence()) : null);
        idChanges.add(new IdChange(slot.hash(), index.deleteId(slot)));
        liveBytes -= slot.length();
      } else if (live.contains(bit)) {
        survivors.add(stored);
      }
    }
    sweptRows.put(file.id, row.withLiveBytes(liveBytes));
    if (drop) {
      index.deleteFile(file.id, slots.stream().map(Rows.Stored::slot).toList(), changes);
      dropped.add(file);
    } else {
      changes.add(index.put(row.withLiveBytes(liveBytes)));
    }
  }

  private void rewrite(List<Rows.Stored> survivors) throws IOException {
    survivors.sort(Comparator.comparingLong(stored -> stored.slot().sequence()));
    long bytes = survivors.stream().mapToLong(stored -> stored.slot().length()).sum();
    SpillFile file =
        SpillFile.empty(
            nextFile++, plan.rewrite().getFirst().first, plan.rewrite().getLast().last, bytes, 0);
    for (SpillFile old : plan.rewrite()) {
      file.absorb(new SpillFile(Objects.requireNonNull(sweptRows.get(old.id)), 0));
    }
    SpillWriter writer = new SpillWriter(store, file.id);
    for (Rows.Stored stored : survivors) {
      Rows.Slot slot = stored.slot();
      writer.add(
          Extent.of(stored),
          slot.hash(),
          slot.lane(),
          slot.enqueuedAtMillis(),
          !file.withStatus.contains(file.bit(slot.sequence())));
    }
    index.putSlots(file.id, writer.write(damaged), changes);
    changes.add(index.put(file.toRow()));
    rewritten = file;
  }

  private void spill() throws IOException {
    List<HotJob> jobs = plan.spill();
    long bytes = jobs.stream().mapToLong(job -> job.ref().length()).sum();
    SpillFile file =
        SpillFile.empty(
            nextFile++,
            jobs.getFirst().ref().sequence(),
            jobs.getLast().ref().sequence(),
            bytes,
            0);
    SpillWriter writer = new SpillWriter(store, file.id);
    for (HotJob job : jobs) {
      JobRef ref = job.ref();
      file.add(ref.sequence());
      if (ref.status() != null) {
        file.setState(ref.sequence(), ref.state(), job.statusIndex());
      }
      writer.add(
          Extent.of(job),
          ref.hash(),
          laneOf(ref.name()),
          ref.enqueuedAtMillis(),
          ref.status() == null);
    }
    List<Rows.Slot> slots = writer.write(damaged);
    for (int i = 0; i < slots.size(); i++) {
      idChanges.add(new IdChange(slots.get(i).hash(), index.putId(slots.get(i), jobs.get(i).id())));
      count(slots.get(i), jobs.get(i).ref().status());
    }
    index.putSlots(file.id, slots, changes);
    changes.add(index.put(file.toRow()));
    spilled = file;
  }

  private int laneOf(TypeName name) {
    Rows.Lane known = store.cold.lanesByName.get(name);
    if (known != null) {
      return known.number();
    }
    return newLanes.computeIfAbsent(
        name,
        _ -> {
          lanes.put(nextLane, new Rows.Lane(nextLane, name, Tally.ZERO));
          return nextLane++;
        });
  }

  private void count(Rows.Slot slot, @Nullable Status status) {
    tally(slot, status, 1);
    if (status != null) {
      index.putStatus(slot, status, changes);
    }
  }

  private void uncount(Rows.Slot slot, Rows.@Nullable Stored statusRow) {
    Status status = statusRow == null ? null : statusRow.status();
    tally(slot, status, -1);
    if (status != null) {
      index.deleteStatus(slot, status, changes);
    }
  }

  private void tally(Rows.Slot slot, @Nullable Status status, int sign) {
    Rows.Lane lane = lanes.get(slot.lane());
    lane = lane != null ? lane : Objects.requireNonNull(store.cold.lanesByNumber.get(slot.lane()));
    lanes.put(
        lane.number(),
        new Rows.Lane(lane.number(), lane.name(), lane.tally().plus(status, slot.length(), sign)));
  }
}
