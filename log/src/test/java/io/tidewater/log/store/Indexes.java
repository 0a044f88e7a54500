package io.tidewater.log.store;

import io.tidewater.platform.Index;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Looks into shard 1's index from outside. */
public final class Indexes {
  private static final Keys KEYS = new Keys(1);

  private Indexes() {}

  public static int idTablesIn(Index index) {
    try {
      return new IdRows(index, KEYS).readTables().size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves the rows that an upgrade from format 1 reads, and none of those that it makes. */
  public static void downgrade(Index index) throws IOException {
    List<Index.Change> changes = new ArrayList<>();
    for (Rows.Stored stored : new ShardIndex(index, 1).slotsBetween(0, 1L << 40)) {
      Rows.Slot slot = stored.slot();
      ByteBuffer row = ByteBuffer.allocate(45).putLong(stored.file()).putLong(slot.sequence());
      row.putLong(slot.hash()).putInt(slot.lane()).putInt(slot.offset()).putInt(slot.length());
      row.putLong(slot.enqueuedAtMillis()).put((byte) (slot.plain() ? 1 : 0));
      changes.add(new Index.Put(KEYS.of(Keys.FORMAT_1_SLOTS, slot.sequence()), row.array()));
      changes.add(
          new Index.Put(KEYS.of(Keys.FORMAT_1_RUN, slot.lane(), slot.sequence()), row.array()));
    }
    byte[] shardRow = Objects.requireNonNull(index.get(KEYS.of(Keys.SHARD)));
    shardRow[0] = 2; // The zigzag form of 1.
    changes.add(new Index.Put(KEYS.of(Keys.SHARD), shardRow));
    changes.add(new Index.DeleteRange(KEYS.of(Keys.SLOTS), KEYS.after(Keys.ID_BUCKET)));
    index.write(changes);
  }
}
