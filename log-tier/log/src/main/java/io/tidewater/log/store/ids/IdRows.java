package io.tidewater.log.store.ids;

import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Index;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index's rows and blobs for a shard's {@link IdTable}s. Its reads block, and find nothing in a
 * table that has been deleted.
 */
public final class IdRows {
  private static final int BUCKETS_PER_READ = 256;
  private static final int VERIFIED_BYTES_PER_READ = 256 << 10;
  private static final Codec<IdTable> TABLE_ROW = Codec.of(IdTable.class);

  /** {@code directory} has where each bucket ends in its slice, and saves a look-up two reads. */
  record Guide(IdFilter filter, int[] directory) {}

  private final Index index;
  private final Keys keys;

  public IdRows(Index index, Keys keys) {
    this.index = index;
    this.keys = keys;
  }

  public List<IdTable> readTables() throws IOException {
    List<IdTable> tables = new ArrayList<>();
    index.scan(
        keys.of(Keys.ID_TABLE),
        keys.after(Keys.ID_TABLE),
        row -> tables.add(TABLE_ROW.decode(row.value())));
    return tables;
  }

  Guide readGuide(IdTable table, int folds) throws IOException {
    Guide guide = new Guide(new IdFilter(table.filterWords(), folds), new int[table.buckets()]);
    for (int slice = 0; slice < table.slices(); slice++) {
      byte[] bytes = index.read(keyOf(table, slice), 0, table.entriesAt());
      if (bytes != null) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        in.asIntBuffer()
            .get(guide.directory(), slice * table.bucketsPerSlice(), table.bucketsPerSlice());
        in.position(table.filterAt());
        for (int word = slice * table.filterWordsPerSlice(); in.hasRemaining(); word++) {
          guide.filter().add(word, in.getLong());
        }
      }
    }
    return guide;
  }

  /** A range of buckets, in runs. With the table's directory, each run takes one read. */
  public List<IdEntries> read(
      IdTable table, int @Nullable [] directory, int firstBucket, int lastBucket)
      throws IOException {
    List<IdEntries> runs = new ArrayList<>(1);
    int perSlice = table.bucketsPerSlice();
    for (int first = firstBucket, last; first <= lastBucket; first = last + 1) {
      last = Math.min(lastBucket, first | (Math.min(perSlice, BUCKETS_PER_READ) - 1));
      byte[] key = keyOf(table, first / perSlice);
      int from = first % perSlice == 0 ? table.entriesAt() : endOf(table, directory, first - 1);
      int to = endOf(table, directory, last);
      byte[] entries = from < to ? index.read(key, from, to) : null;
      if (entries != null) {
        runs.add(new IdEntries(entries, entries.length));
      }
    }
    return runs;
  }

  /** Reads a whole slice, for the index to check it, and returns its size. */
  public long verify(IdTable table, int slice) throws IOException {
    int lastBucket = (slice + 1) * table.bucketsPerSlice() - 1;
    int end = Math.max(table.entriesAt(), endOf(table, null, lastBucket));
    for (int from = 0; from < end; from += VERIFIED_BYTES_PER_READ) {
      var _ = index.read(keyOf(table, slice), from, Math.min(end, from + VERIFIED_BYTES_PER_READ));
    }
    return end;
  }

  private int endOf(IdTable table, int @Nullable [] directory, int bucket) throws IOException {
    if (directory != null) {
      return directory[bucket];
    }
    int at = Integer.BYTES * (bucket % table.bucketsPerSlice());
    byte[] end = index.read(keyOf(table, bucket / table.bucketsPerSlice()), at, at + Integer.BYTES);
    return end == null ? 0 : ByteBuffer.wrap(end).getInt();
  }

  Index.Change put(IdTable table) {
    return new Index.Put(keys.of(Keys.ID_TABLE, table.id()), TABLE_ROW.encode(table));
  }

  /** Makes a table of slots, which ascend by sequence number, and of their jobs' IDs. */
  public IdTable putTable(
      long id,
      List<Rows.Slot> slots,
      List<IdEntries.Listed> ids,
      boolean byQueue,
      List<Index.Change> changes) {
    IdTable table =
        IdTable.of(
            id, slots.getFirst().sequence(), slots.getLast().sequence(), slots.size(), 0, byQueue);
    changes.add(putSlice(table, 0, List.of(IdEntries.of(table, slots, ids))));
    changes.add(put(table));
    return table;
  }

  Index.Change putSlice(IdTable table, int slice, List<IdEntries> runs) {
    return new Index.PutBlob(keyOf(table, slice), IdEntries.toSlice(table, runs));
  }

  void delete(IdTable table, List<Index.Change> changes) {
    changes.add(new Index.Delete(keys.of(Keys.ID_TABLE, table.id())));
    for (int slice = 0; slice < table.slices(); slice++) {
      changes.add(new Index.Delete(keyOf(table, slice)));
    }
  }

  private byte[] keyOf(IdTable table, int slice) {
    return keys.of(Keys.ID_BLOB, table.id(), slice);
  }
}
