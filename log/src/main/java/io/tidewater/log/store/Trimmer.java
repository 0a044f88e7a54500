package io.tidewater.log.store;

import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts finished jobs off the ends of spill files, where {@link SpillWriter} puts those that should
 * finish first. That frees disk without writing. Nothing records it: after a restart the files are
 * found to be short already.
 */
final class Trimmer {
  private static final long LOOK_EVERY_MILLIS = 200;
  private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);

  private final ShardStore store;
  private final ArrayDeque<SpillFile> waiting = new ArrayDeque<>();
  private long nextLookMillis = Long.MIN_VALUE;
  private boolean running;
  private boolean stopped;

  Trimmer(ShardStore store) {
    this.store = store;
  }

  void start() {
    if (!running && !stopped) {
      store.cold.filesByFirst.values().stream().filter(SpillFile::awaitsTrim).forEach(waiting::add);
      next();
    }
  }

  /** Whether so many jobs have finished that the checkpoint which frees them should not wait. */
  boolean trailsDrain() {
    if (store.nowMillis() < nextLookMillis) {
      return false;
    }
    nextLookMillis = store.nowMillis() + LOOK_EVERY_MILLIS;
    Tally cold = store.cold.total();
    long finished =
        store.cold.dirty.stream().mapToLong(file -> file.unswept.getCardinality()).sum();
    long finishedBytes = finished * (cold.bytes() / Math.max(1, cold.jobs()));
    return finishedBytes > cold.bytes() / 32 + store.storage.fileBytesMax() / 8;
  }

  void stop() {
    stopped = true;
    waiting.clear();
  }

  private void next() {
    SpillFile file = waiting.poll();
    while (file != null && !store.cold.has(file)) {
      file = waiting.poll();
    }
    running = file != null;
    if (file != null) {
      trim(file);
    }
  }

  private void trim(SpillFile file) {
    file.liveBytesAtTrim = file.liveBytes;
    // A restart would bring back the jobs whose end the index does not have yet.
    RoaringBitmap kept = RoaringBitmap.or(file.live, file.unswept);
    long sizeBytes = file.sizeBytes;
    store.gate.run(
        Pool.MAINTENANCE,
        () -> cut(file, kept, sizeBytes),
        newSizeBytes -> {
          store.cold.shrink(file, newSizeBytes);
          next();
        });
  }

  private long cut(SpillFile file, RoaringBitmap kept, long sizeBytes) throws IOException {
    OptionalLong endOfKept = store.index.slots.endOfRecords(file, kept);
    if (endOfKept.isEmpty()) {
      return sizeBytes;
    }
    long end = Math.max(SpillWriter.HEADER_BYTES, endOfKept.getAsLong());
    if (end - SpillWriter.HEADER_BYTES < sizeBytes) {
      LOG.debug("shard {} trims file {} to {} bytes", store.shard, file.id, end);
      try (DiskFile open =
          store.storage.platform().disk().open(SpillFile.name(store.shard, file.id))) {
        open.truncate(end);
      }
    }
    return end - SpillWriter.HEADER_BYTES;
  }
}
