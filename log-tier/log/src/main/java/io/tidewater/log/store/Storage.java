package io.tidewater.log.store;

import io.tidewater.consensus.WalReader;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/**
 * What a node's shard stores share.
 *
 * @param fileBytesMax the size of a full spill file
 * @param mayWriteNewest whether the cluster has given up going back to the last release
 */
public record Storage(
    Platform platform,
    WalReader wal,
    int fileBytesMax,
    Space space,
    FilterBudget filterBudget,
    NameBudget names,
    Scribe scribe,
    KeptSegments kept,
    BooleanSupplier mayWriteNewest) {
  static final String SPILL_FOLDER = "spill";

  /** The node's disk, as checkpoints need to know it. */
  public interface Space {
    /** Whether writing this much more stays within the quota and the file system. */
    boolean canWrite(long bytes);

    /** Like {@link #canWrite}, and leaves room for work that matters more. */
    boolean canSpill(long bytes, boolean freesLog);

    /** The most that {@link #canWrite} allows. */
    long writableBytes();

    /** Whether there is ample room for the log to replace so many bytes of its files. */
    boolean canKeep(long bytes);

    /** It is full, or nearly. */
    boolean isShort();

    /** Enqueues are waiting or being refused. */
    boolean isFull();

    /** It is full, and compaction would change that. */
    boolean needsCompaction();

    /** The file system has only the room that it takes to keep the write-ahead log moving. */
    boolean isPinched();

    /** A write found the file system full. */
    void ranOut();
  }

  /** Reads every shard on disk, and deletes the spill files that a crash left unlisted. Blocks. */
  public Map<Integer, ShardStore> recover() throws IOException {
    Map<Integer, ShardStore> stores = new TreeMap<>();
    Set<String> listed = new HashSet<>();
    List<Integer> shards = ShardIndex.shardsIn(platform.index());
    names.shareAmong(shards.size());
    for (int shard : shards) {
      ShardStore store = new ShardStore(this, shard);
      store.recover();
      stores.put(shard, store);
      for (SpillFile file : store.cold.filesByFirst.values()) {
        listed.add(SpillFile.name(shard, file.id));
        measure(store, file);
        kept.add(shard, file);
      }
    }
    listed.addAll(kept.names());
    for (String name : platform.disk().list(SPILL_FOLDER)) {
      if (!listed.contains(SPILL_FOLDER + "/" + name)) {
        platform.disk().delete(SPILL_FOLDER + "/" + name);
      }
    }
    return stores;
  }

  /** The index has a file's first size, and not what {@link Trimmer} has freed. */
  private void measure(ShardStore store, SpillFile file) throws IOException {
    if (file.kept == null && file.liveBytes < file.bytes) {
      try (DiskFile open = platform.disk().open(SpillFile.name(store.shard, file.id))) {
        long bytes = open.usedBytes() - SpillWriter.HEADER_BYTES;
        store.cold.shrink(file, Math.clamp(bytes, file.liveBytes, file.bytes));
      }
    }
  }

  /** Removes all that the disk holds of a shard. Blocks. */
  public void erase(int shard) throws IOException {
    platform.index().write(new ShardIndex(platform.index(), shard).deleteAll());
    for (String name : platform.disk().list(SPILL_FOLDER)) {
      if (name.startsWith(shard + "-")) {
        platform.disk().delete(SPILL_FOLDER + "/" + name);
      }
    }
  }
}
