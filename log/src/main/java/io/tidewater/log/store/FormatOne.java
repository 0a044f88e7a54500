package io.tidewater.log.store;

import io.tidewater.platform.Index;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a shard's index from format 1, which had wider slots and a row for each ID. Each step is
 * one atomic write, and a restart goes on with the old rows that are left.
 */
final class FormatOne {

  private static final Logger LOG = LoggerFactory.getLogger(FormatOne.class);

  private final Index index;
  private final ShardStore store;
  private final Keys keys;
  private final List<Rows.Slot> slots = new ArrayList<>();
  private final List<Index.Change> changes = new ArrayList<>();

  FormatOne(ShardStore store) {
    this.store = store;
    index = store.storage.platform().index();
    keys = new Keys(store.shard);
  }

  /** Blocks. The store's files have been read, and its ID tables not yet. */
  void upgrade() throws IOException {
    if (store.durable.format() == 1) {
      LOG.info(
          "Upgrading the index of shard {}, for {} jobs", store.shard, store.cold.total().jobs());
      store.durable = store.durable.next(store.durable.nextFile(), store.durable.nextLane());
      index.write(
          List.of(
              store.index.put(store.durable),
              new Index.DeleteRange(keys.of(Keys.FORMAT_1_RUN), keys.after(Keys.FORMAT_1_RUN))));
    }
    // No version that reads them opens this index now, and their room is more than the rest needs.
    index.dropFormatOneIds();
    long[] firstLeft = {Long.MAX_VALUE};
    index.scan(
        keys.of(Keys.FORMAT_1_SLOTS),
        keys.after(Keys.FORMAT_1_SLOTS),
        row -> {
          firstLeft[0] = Keys.lastPartOf(row.key());
          return false;
        });
    for (SpillFile file : store.cold.filesFrom(firstLeft[0])) {
      if (file.last >= firstLeft[0]) {
        convert(file);
      }
    }
    if (!slots.isEmpty()) {
      commit();
    }
  }

  private void convert(SpillFile file) throws IOException {
    if (!slots.isEmpty()
        && (slots.size() >= store.ids.entriesPerWrite()
            || file.last - slots.getFirst().sequence() >= IdTable.SPAN_MAX)) {
      commit();
    }
    int before = slots.size();
    index.scan(
        keys.of(Keys.FORMAT_1_SLOTS, file.first),
        keys.of(Keys.FORMAT_1_SLOTS, file.last + 1),
        row -> {
          for (var in = ByteBuffer.wrap(row.value()).position(Long.BYTES); in.hasRemaining(); ) {
            slots.add(
                new Rows.Slot(
                    in.getLong(),
                    in.getLong(),
                    in.getInt(),
                    in.getInt(),
                    in.getInt(),
                    in.getLong(),
                    in.get() != 0));
          }
          return changes.add(new Index.Delete(row.key()));
        });
    store.index.putSlots(file.id, slots.subList(before, slots.size()), changes);
  }

  /** A table's first number serves as its ID, which no other step can have taken. */
  private void commit() throws IOException {
    store.index.ids.putTable(slots.getFirst().sequence(), slots, changes);
    index.write(changes);
    changes.clear();
    slots.clear();
  }
}
