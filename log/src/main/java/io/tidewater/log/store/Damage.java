package io.tidewater.log.store;

import io.tidewater.platform.Background;
import java.util.Map;
import java.util.function.LongConsumer;

/** Finds a store's damaged records, and replaces them with a peer's. */
public final class Damage {
  private final ShardStore store;
  private long scrubFrom;

  public Damage(ShardStore store) {
    this.store = store;
  }

  /**
   * Some jobs that need a peer's copy now; none while memory holds as many as one rewrite takes.
   */
  public long[] wanted(int count) {
    store.damaged.removeIf(
        sequence -> !store.contains(sequence) || store.loose.get(sequence) != null);
    return store.loose.bytes() > store.storage.fileBytesMax()
        ? new long[0]
        : store.damaged.stream().limit(count).mapToLong(Long::longValue).toArray();
  }

  public int count() {
    return store.damaged.size();
  }

  /** The next checkpoints write the record to a new file. */
  public void mend(byte[] record) {
    long sequence = JobRecords.sequenceAt(record, 0);
    if (JobRecords.isIntact(record, 0, record.length, sequence)
        && store.damaged.remove(sequence)
        && store.contains(sequence)) {
      store.loose.put(sequence, record);
    }
  }

  /**
   * Verifies the next spill file and reports its size, or reports 0 and starts again after the
   * last.
   */
  public void scrubNextFile(LongConsumer done) {
    Map.Entry<Long, SpillFile> next = store.cold.filesByFirst.ceilingEntry(scrubFrom);
    if (next == null) {
      scrubFrom = 0;
      done.accept(0);
      return;
    }
    SpillFile file = next.getValue();
    scrubFrom = file.last + 1;
    long[] live = file.sequencesOf(file.live);
    store.gate.run(
        Background.Pool.MAINTENANCE,
        () ->
            new RecordReader(store.storage, store.shard, store.loose, false)
                .read(
                    store.index.slots.locate(live).stream().map(RecordReader.Extent::of).toList(),
                    (_, _, _) -> {}),
        damaged -> {
          store.damaged.addAll(damaged);
          done.accept(file.bytes);
        });
  }
}
