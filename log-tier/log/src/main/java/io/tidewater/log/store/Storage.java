package io.tidewater.log.store;

import io.tidewater.consensus.WalReader;
import io.tidewater.log.store.files.CheckpointPace;
import io.tidewater.log.store.files.PacedWriter;
import io.tidewater.log.store.files.Space;
import io.tidewater.log.store.ids.FilterBudget;
import io.tidewater.log.store.index.NameBudget;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.log.store.kept.KeptSegments;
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
    PacedWriter writer,
    KeptSegments kept,
    CheckpointPace pace,
    BooleanSupplier mayWriteNewest) {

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
      for (SpillFile file : store.cold().filesByFirst().values()) {
        listed.add(SpillNames.of(shard, file.id()));
        measure(store, file);
        kept.add(shard, file);
      }
    }
    listed.addAll(kept.names());
    for (String name : platform.disk().list(SpillNames.FOLDER)) {
      if (!listed.contains(SpillNames.FOLDER + "/" + name)) {
        platform.disk().delete(SpillNames.FOLDER + "/" + name);
      }
    }
    return stores;
  }

  /** The index has a file's first size, and not what {@code Trimmer} has freed. */
  private void measure(ShardStore store, SpillFile file) throws IOException {
    if (file.kept() == null && file.liveBytes() < file.bytes()) {
      try (DiskFile open = platform.disk().open(SpillNames.of(store.shard(), file.id()))) {
        long bytes = open.usedBytes() - SpillFile.HEADER_BYTES;
        store.cold().shrink(file, Math.clamp(bytes, file.liveBytes(), file.bytes()));
      }
    }
  }

  /** Removes all that the disk holds of a shard. Blocks. */
  public void erase(int shard) throws IOException {
    platform.index().write(new ShardIndex(platform.index(), shard).deleteAll());
    for (String name : platform.disk().list(SpillNames.FOLDER)) {
      if (name.startsWith(shard + "-")) {
        platform.disk().delete(SpillNames.FOLDER + "/" + name);
      }
    }
  }
}
