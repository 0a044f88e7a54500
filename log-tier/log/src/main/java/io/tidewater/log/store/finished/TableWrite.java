package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.Hidden;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.protocol.JobKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One write of the index, which makes a table of some tables and batches, and deletes others.
 *
 * @param merged their blobs stay for the reads that are under way
 * @param dropsThroughMillis it leaves out the records of jobs that had finished by then
 */
record TableWrite(
    Disk disk,
    Index index,
    Keys keys,
    long id,
    List<FinishedTable> merged,
    List<List<Finished>> batches,
    List<FinishedTable> deleted,
    List<Index.Change> orphans,
    long dropsThroughMillis,
    Hidden hidden) {
  static final long DROPS_NONE = Long.MIN_VALUE;
  private static final Result NO_ROOM = new Result(false, false, null, 0);
  private static final Result MET_DAMAGE = new Result(false, true, null, 0);

  /** There is no table if no record was left for it. */
  record Result(boolean isDone, boolean metDamage, @Nullable FinishedTable table, long dropped) {}

  /** Leaves out the records that are no longer needed, or have higher hashes. Blocks. */
  Result run(List<FinishedTable> all, long nowMillis, long lastHash) throws IOException {
    List<Index.Change> changes = new ArrayList<>(orphans);
    List<Finished> records = new ArrayList<>();
    for (FinishedTable table : merged) {
      List<Finished> own = table.allRecords();
      if (own == null) {
        return MET_DAMAGE;
      }
      records.addAll(own);
      changes.add(new Index.Delete(keys.of(Keys.FINISHED_TABLE, table.row().id())));
    }
    records.removeIf(record -> JobKey.hashOf(record.id()) > lastHash);
    long dropped =
        records.stream()
            .filter(record ->
                record.atMillis() <= dropsThroughMillis && record.untilMillis() > nowMillis)
            .count();
    records.removeIf(record -> record.atMillis() <= dropsThroughMillis);
    batches.forEach(records::addAll);
    List<FinishedTable> others = all.stream().filter(table -> !merged.contains(table)).toList();
    long[] lifetimes = Lifetimes.of(records, others, nowMillis);
    List<Finished> kept = Lifetimes.needed(records, lifetimes, nowMillis);
    long[] untilMillis = Arrays.stream(lifetimes).filter(until -> until > nowMillis).toArray();
    for (FinishedTable table : deleted) {
      changes.add(new Index.Delete(keys.of(Keys.FINISHED_TABLE, table.row().id())));
      changes.add(new Index.Delete(keys.of(Keys.FINISHED_BLOB, table.row().id())));
    }
    FinishedTable table =
        kept.isEmpty()
            ? null
            : FinishedTable.make(index, keys, id, kept, untilMillis, hidden, changes);
    if (table == null && !changes.isEmpty() && !others.isEmpty()) {
      // What hides in place of the records that go must be stored with their going.
      changes.add(others.getLast().rowWith(hidden));
    }
    try {
      if (!changes.isEmpty()) {
        index.write(changes);
      }
      KeptCount.of(Stream.concat(others.stream(), Stream.ofNullable(table)).toList())
          .store(disk, keys.shard());
      return new Result(true, false, table, dropped);
    } catch (DiskFullException _) {
      return giveUp(all);
    }
  }

  /**
   * Its batches are lost, so the tables go too. They are unlisted now, or a crash after the next
   * checkpoint would bring back records that the lost ones hid. Blocks.
   */
  Result giveUp(List<FinishedTable> all) throws IOException {
    List<Index.Change> changes =
        all.stream()
            .<Index.Change>map(
                table -> new Index.Delete(keys.of(Keys.FINISHED_TABLE, table.row().id())))
            .toList();
    try {
      if (!batches.isEmpty() && !changes.isEmpty()) {
        index.write(changes);
      }
    } catch (DiskFullException _) {
      // Such an index takes no checkpoint either, and the next tidying deletes them.
    }
    return NO_ROOM;
  }
}
