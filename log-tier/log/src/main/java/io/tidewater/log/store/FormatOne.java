package io.tidewater.log.store;

import io.tidewater.log.store.ids.IdEntries;
import io.tidewater.log.store.ids.IdTable;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SlotRow;
import io.tidewater.log.store.index.SlotTables;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Index;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a shard's index from formats 1 and 2, which kept slots and IDs in rows. Each step is one
 * atomic write, and a restart goes on with the files that have no slot table yet.
 */
final class FormatOne {
  private static final Logger LOG = LoggerFactory.getLogger(FormatOne.class);

  private final Index index;
  private final ShardStore store;
  private final Keys keys;
  private final List<Rows.Slot> slots = new ArrayList<>();
  private final List<Index.Change> changes = new ArrayList<>();
  private SlotTables.Step tables;

  FormatOne(ShardStore store) {
    this.store = store;
    index = store.storage().platform().index();
    keys = new Keys(store.shard());
    tables = store.index().slots().nextStep();
  }

  /** Blocks. The store's files and slot tables have been read, and its ID tables not yet. */
  void upgrade() throws IOException {
    store.index().slots().recover(store.cold().filesByFirst().values());
    if (store.durable().format() < Rows.FORMAT_MIN) {
      LOG.info(
          "Upgrading the index of shard {}, for {} jobs",
          store.shard(),
          store.cold().total().jobs());
      store.checkpointed(
          store.durable().next(store.durable().nextFile(), store.durable().nextLane()));
      index.write(
          List.of(
              store.index().put(store.durable()),
              new Index.DeleteRange(keys.of(Keys.FORMAT_1_RUN), keys.after(Keys.FORMAT_1_RUN)),
              new Index.DeleteRange(
                  keys.after(Keys.FORMAT_2_SLOTS), keys.after(Keys.FORMAT_2_LAST))));
    }
    // No version that reads them opens this index now, and the new tables may need their room.
    index.dropFormatOneIds();
    List<SpillFile> left =
        store.cold().filesByFirst().values().stream()
            .filter(file -> !store.index().slots().has(file))
            .toList();
    if (left.isEmpty()) {
      return;
    }

    freeDeletedRows();
    for (SpillFile file : left) {
      convert(file);
    }
    commit();
    freeDeletedRows();
  }

  private void freeDeletedRows() throws IOException {
    index.compact(keys.of(Keys.FORMAT_1_SLOTS), keys.after(Keys.FORMAT_2_LAST));
  }

  private void convert(SpillFile file) throws IOException {
    if (!slots.isEmpty()
        && (slots.size() >= store.ids().entriesPerWrite()
            || file.last() - slots.getFirst().sequence() >= IdTable.SPAN_MAX)) {
      commit();
    }

    int before = slots.size();
    take(Keys.FORMAT_1_SLOTS, file, this::addFormatOne);
    take(Keys.FORMAT_2_SLOTS, file, this::addFormatTwo);
    tables.add(file, slots.subList(before, slots.size()), _ -> file.id(), changes);
  }

  private void take(byte kind, SpillFile file, Consumer<byte[]> parser) throws IOException {
    index.scan(
        keys.of(kind, file.first()),
        keys.of(kind, file.last() + 1),
        row -> {
          parser.accept(row.value());
          return changes.add(new Index.Delete(row.key()));
        });
  }

  private void addFormatOne(byte[] row) {
    for (var in = ByteBuffer.wrap(row).position(Long.BYTES); in.hasRemaining(); ) {
      slots.add(
          new Rows.Slot(
              in.getLong(),
              in.getLong(),
              in.getInt(),
              in.getInt(),
              in.getInt(),
              in.getLong(),
              in.get() != 0,
              null));
    }
  }

  private void addFormatTwo(byte[] value) {
    SlotRow row = new SlotRow(value, false);
    for (int at = 0; at < row.size(); at++) {
      slots.add(row.get(at).slot());
    }
  }

  /**
   * A table's first number serves as its ID, which no other step can have taken. The jobs' own IDs
   * are left out, as finding them would mean reading the whole backlog.
   */
  private void commit() throws IOException {
    store
        .ids()
        .rows()
        .putTable(
            slots.getFirst().sequence(),
            slots,
            Collections.nCopies(slots.size(), new IdEntries.Listed("", new byte[0])),
            false,
            changes);
    index.write(changes);
    tables.publish();

    tables = store.index().slots().nextStep();
    changes.clear();
    slots.clear();
  }
}
