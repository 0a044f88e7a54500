package io.tidewater.log.store;

import io.tidewater.log.store.ids.IdRows;
import io.tidewater.log.store.ids.IdTable;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SlotRow;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Index;
import io.tidewater.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/** Looks into shard 1's index from outside. */
public final class Indexes {
  private static final Keys KEYS = new Keys(1);
  private static final byte FORMAT_2_PLAIN_SLOTS = 9;

  private Indexes() {}

  public static Index empty() {
    return new World(1)
        .addHost(
            1,
            _ -> {
              throw new AssertionError("only its drive is used");
            })
        .drive()
        .index();
  }

  public static int idTablesIn(Index index) {
    try {
      return new IdRows(index, KEYS).readTables().size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static byte[] keyOfLastIdBlob(Index index) throws IOException {
    IdTable table = new IdRows(index, KEYS).readTables().getLast();
    return KEYS.of(Keys.ID_BLOB, table.id(), table.slices() - 1);
  }

  /** Leaves the rows that an upgrade from an older format reads, and none that it makes. */
  public static void downgrade(Index index, int format) throws IOException {
    ShardIndex shard = new ShardIndex(index, 1);
    List<SpillFile> files = new ArrayList<>();
    shard.forEachFile(row -> files.add(new SpillFile(row, 0)));
    shard.slots().recover(files);

    List<Index.Change> changes = new ArrayList<>();
    for (SpillFile file : files) {
      for (Rows.Stored stored :
          shard.slots().locate(LongStream.rangeClosed(file.first(), file.last()).toArray())) {
        Rows.Slot slot = stored.slot();
        byte[] row =
            format == 1
                ? inFormatOne(stored)
                : SlotRow.encode(_ -> stored.file(), List.of(slot), false);
        byte byNumber = format == 1 ? Keys.FORMAT_1_SLOTS : Keys.FORMAT_2_SLOTS;
        byte byLane = format == 1 ? Keys.FORMAT_1_RUN : FORMAT_2_PLAIN_SLOTS;
        changes.add(new Index.Put(KEYS.of(byNumber, slot.sequence()), row));
        changes.add(new Index.Put(KEYS.of(byLane, slot.lane(), slot.sequence()), row));
      }
    }

    byte[] shardRow = Objects.requireNonNull(index.get(KEYS.of(Keys.SHARD)));
    shardRow[0] = (byte) (2 * format); // Its zigzag form.
    changes.add(new Index.Put(KEYS.of(Keys.SHARD), shardRow));
    changes.add(new Index.DeleteRange(KEYS.of(Keys.SLOT_TABLE), KEYS.after(Keys.ID_BLOB)));
    index.write(changes);
  }

  private static byte[] inFormatOne(Rows.Stored stored) {
    Rows.Slot slot = stored.slot();
    ByteBuffer row = ByteBuffer.allocate(45).putLong(stored.file()).putLong(slot.sequence());
    row.putLong(slot.hash()).putInt(slot.lane()).putInt(slot.offset()).putInt(slot.length());
    return row.putLong(slot.enqueuedAtMillis()).put((byte) (slot.plain() ? 1 : 0)).array();
  }
}
