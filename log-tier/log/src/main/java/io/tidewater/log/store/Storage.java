package io.tidewater.log.store;

import io.tidewater.consensus.WalReader;
import io.tidewater.log.store.files.CheckpointPace;
import io.tidewater.log.store.files.PacedWriter;
import io.tidewater.log.store.files.ScrubPace;
import io.tidewater.log.store.files.Space;
import io.tidewater.log.store.finished.FinishedBudget;
import io.tidewater.log.store.finished.KeptCount;
import io.tidewater.log.store.ids.FilterBudget;
import io.tidewater.log.store.index.NameBudget;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.log.store.kept.KeptSegments;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Platform;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a node's shard stores share.
 *
 * @param fileBytesMax the size of a full spill file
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
    ScrubPace scrubPace,
    FinishedBudget finished,
    SetAsideFiles oldFiles) {

  /** The memory that a shard's unwritten statuses take when they are worth a checkpoint. */
  public int statusBytesPerWrite() {
    return fileBytesMax / 4;
  }

  /**
   * Reads every shard on disk, and deletes the spill files that a crash left unlisted. Blocks.
   *
   * @param neededCheckpoints by shard, the oldest checkpoint from which its log can go on
   * @throws DamagedIndexException if the index has gone back, so that those files may be needed
   */
  public Map<Integer, ShardStore> recover(Map<Integer, Long> neededCheckpoints) throws IOException {
    Map<Integer, ShardStore> stores = new TreeMap<>();
    List<Integer> shards = ShardIndex.shardsIn(platform.index());
    names.shareAmong(shards.size());
    for (int shard : shards) {
      ShardStore store = new ShardStore(this, shard);
      store.recover();
      stores.put(shard, store);
    }
    for (Map.Entry<Integer, Long> needed : neededCheckpoints.entrySet()) {
      ShardStore store = stores.get(needed.getKey());
      if ((store == null ? 0 : store.checkpoint().index()) < needed.getValue()) {
        throw new DamagedIndexException(
            "the index of shard " + needed.getKey() + " is older than its log");
      }
    }
    Set<String> present = new TreeSet<>();
    platform
        .disk()
        .list(SpillNames.FOLDER)
        .forEach(name -> present.add(SpillNames.FOLDER + "/" + name));
    Set<String> unlisted = new TreeSet<>(present);
    for (ShardStore store : stores.values()) {
      Set<String> listed = filesOf(store);
      unlisted.removeAll(listed);
      if (!present.containsAll(listed) && hasLaterFile(store, present)) {
        throw new DamagedIndexException(
            "the index of shard " + store.shard() + " is older than its files");
      }
    }
    for (ShardStore store : stores.values()) {
      for (SpillFile file : store.cold().filesByFirst().values()) {
        measure(store, file);
        kept.add(store.shard(), file);
      }
      store.finished().storeCount();
    }
    for (String name : unlisted) {
      platform.disk().delete(name);
    }
    return stores;
  }

  private static Set<String> filesOf(ShardStore store) {
    Set<String> listed = new HashSet<>();
    for (SpillFile file : store.cold().filesByFirst().values()) {
      if (file.kept() == null) {
        listed.add(SpillNames.of(store.shard(), file.id()));
      } else {
        Arrays.stream(file.kept().segments()).mapToObj(SpillNames::ofKept).forEach(listed::add);
      }
    }
    return listed;
  }

  /** A compaction that the index has forgotten may have moved jobs to such a file. */
  private static boolean hasLaterFile(ShardStore store, Set<String> present) {
    String prefix = SpillNames.FOLDER + "/" + store.shard() + "-";
    return present.stream()
        .filter(name -> name.matches(prefix + "[0-9]{1,18}"))
        .anyMatch(
            name -> Long.parseLong(name.substring(prefix.length())) >= store.durable().nextFile());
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
    KeptCount.NONE.store(platform.disk(), shard);
    for (String name : platform.disk().list(SpillNames.FOLDER)) {
      if (name.startsWith(shard + "-")) {
        platform.disk().delete(SpillNames.FOLDER + "/" + name);
      }
    }
  }
}
