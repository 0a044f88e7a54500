package io.tidewater.log.store;

import io.tidewater.platform.Index;
import io.tidewater.protocol.wire.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/** The index rows of a shard's {@link IdTable}s. Its reads block. */
final class IdRows {
  private static final Codec<IdTable> TABLE_ROW = Codec.of(IdTable.class);

  private final Index index;
  private final Keys keys;

  IdRows(Index index, Keys keys) {
    this.index = index;
    this.keys = keys;
  }

  List<IdTable> readTables() throws IOException {
    List<IdTable> tables = new ArrayList<>();
    index.scan(
        keys.of(Keys.ID_TABLE),
        keys.after(Keys.ID_TABLE),
        row -> tables.add(TABLE_ROW.decode(row.value())));
    return tables;
  }

  /** Adds the numbers of the jobs that may have this key. */
  void find(IdTable table, long key, LongArrayList sequences) throws IOException {
    byte[] bucket = index.get(keys.of(Keys.ID_BUCKET, table.id(), table.bucketOf(key)));
    if (bucket != null) {
      long fingerprint = table.fingerprintOf(key);
      forEachIn(
          bucket,
          entry -> {
            if (table.fingerprintOf(entry) == fingerprint) {
              sequences.addLong(table.sequenceOf(entry));
            }
          });
    }
  }

  void forEachEntry(IdTable table, int firstBucket, int lastBucket, LongConsumer visitor)
      throws IOException {
    index.scan(
        keys.of(Keys.ID_BUCKET, table.id(), firstBucket),
        keys.of(Keys.ID_BUCKET, table.id(), lastBucket + 1L),
        row -> {
          forEachIn(row.value(), visitor);
          return true;
        });
  }

  private static void forEachIn(byte[] bucket, LongConsumer visitor) {
    for (ByteBuffer entries = ByteBuffer.wrap(bucket); entries.hasRemaining(); ) {
      visitor.accept(entries.getLong());
    }
  }

  Index.Change put(IdTable table) {
    return new Index.Put(keys.of(Keys.ID_TABLE, table.id()), TABLE_ROW.encode(table));
  }

  /** Makes a table of slots, which ascend by sequence number. */
  IdTable putTable(long id, List<Rows.Slot> slots, List<Index.Change> changes) {
    IdTable table =
        IdTable.of(id, slots.getFirst().sequence(), slots.getLast().sequence(), slots.size(), 0);
    long[] entries = new long[slots.size()];
    Arrays.setAll(
        entries, i -> table.entryOf(IdTable.keyOf(slots.get(i).hash()), slots.get(i).sequence()));
    putBuckets(table, entries, changes);
    changes.add(put(table));
    return table;
  }

  /** The entries are all that their buckets will have. */
  void putBuckets(IdTable table, long[] entries, List<Index.Change> changes) {
    int[] sizes = new int[table.buckets()];
    for (long entry : entries) {
      sizes[table.bucketOf(entry)]++;
    }
    ByteBuffer[] buckets = new ByteBuffer[sizes.length];
    for (int bucket = 0; bucket < sizes.length; bucket++) {
      if (sizes[bucket] > 0) {
        buckets[bucket] = ByteBuffer.allocate(sizes[bucket] * Long.BYTES);
        changes.add(
            new Index.Put(keys.of(Keys.ID_BUCKET, table.id(), bucket), buckets[bucket].array()));
      }
    }
    for (long entry : entries) {
      buckets[table.bucketOf(entry)].putLong(entry);
    }
  }

  void delete(IdTable table, List<Index.Change> changes) {
    changes.add(new Index.Delete(keys.of(Keys.ID_TABLE, table.id())));
    for (int bucket = 0; bucket < table.buckets(); bucket++) {
      changes.add(new Index.Delete(keys.of(Keys.ID_BUCKET, table.id(), bucket)));
    }
  }
}
