package io.tidewater.log.store.checkpoint;

import static io.tidewater.platform.DiskFile.BLOCK_BYTES;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.index.SpillNames;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.DiskFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import org.agrona.collections.MutableInteger;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees finished jobs without writing. It cuts them off the ends of spill files, where {@link
 * SpillWriter} puts those that should finish first, and punches out long stretches between jobs
 * that stay. Nothing records it: a restart measures the files, and does it again at little cost.
 */
final class Trimmer {
  private static final long LOOK_EVERY_MILLIS = 200;
  private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);

  /** Each hole costs the file system an extent, and the disk an operation. */
  private static final int HOLES_PER_FILE_MAX = 256;

  private record Left(long sizeBytes, RoaringBitmap holes) {}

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
      store.cold().filesByFirst().values().stream()
          .filter(SpillFile::awaitsTrim)
          .forEach(waiting::add);
      next();
    }
  }

  /** Whether so many jobs have finished that the checkpoint which frees them should not wait. */
  boolean trailsDrain() {
    if (store.nowMillis() < nextLookMillis) {
      return false;
    }
    nextLookMillis = store.nowMillis() + LOOK_EVERY_MILLIS;
    Tally cold = store.cold().total();
    long finished = 0;
    for (SpillFile file : store.cold().dirty()) {
      finished +=
          file.kept() == null ? file.counted().getCardinality() - file.live().getCardinality() : 0;
    }
    long finishedBytes = finished * (cold.bytes() / Math.max(1, cold.jobs()));
    return finishedBytes > cold.bytes() / 32 + store.storage().fileBytesMax() / 8;
  }

  void stop() {
    stopped = true;
    waiting.clear();
  }

  private void next() {
    SpillFile file = waiting.poll();
    while (file != null && !store.cold().has(file)) {
      file = waiting.poll();
    }
    running = file != null;
    if (file != null) {
      trim(file);
    }
  }

  private void trim(SpillFile file) {
    file.beginTrim();
    // A restart would bring back the jobs whose end the index does not have yet.
    RoaringBitmap kept = RoaringBitmap.andNot(file.counted(), file.owed());
    Left before = new Left(file.sizeBytes(), file.holes());
    store
        .gate()
        .run(
            Pool.MAINTENANCE,
            () -> cut(file, kept, before),
            after -> {
              file.setHoles(after.holes());
              store.cold().shrink(file, after.sizeBytes());
              next();
            });
  }

  private Left cut(SpillFile file, RoaringBitmap kept, Left before) throws IOException {
    BitSet used = new BitSet();
    used.set(0);
    MutableInteger end = new MutableInteger(SpillFile.HEADER_BYTES);
    boolean found =
        store
            .index()
            .slots()
            .visitRecords(
                file,
                kept,
                (offset, length) -> {
                  used.set(offset / BLOCK_BYTES, Math.ceilDiv(offset + length, BLOCK_BYTES));
                  end.set(Math.max(end.get(), offset + length));
                });
    if (!found) {
      return before;
    }
    RoaringBitmap holes = before.holes().selectRange(0, used.length());
    try (DiskFile open =
        store.storage().platform().disk().open(SpillNames.of(store.shard(), file.id()))) {
      if (end.get() < open.size()) {
        LOG.debug("shard {} trims file {} to {} bytes", store.shard(), file.id(), end);
        open.truncate(end.get());
      }
      punchGaps(open, used, holes);
    }
    holes.runOptimize();
    return new Left(
        end.get() - SpillFile.HEADER_BYTES - holes.getLongCardinality() * BLOCK_BYTES, holes);
  }

  private void punchGaps(DiskFile file, BitSet used, RoaringBitmap holes) throws IOException {
    int blocksMin = Math.ceilDiv(store.storage().fileBytesMax(), HOLES_PER_FILE_MAX * BLOCK_BYTES);
    for (long from = used.nextClearBit(0); from < used.length(); ) {
      long to = used.nextSetBit((int) from);
      if (to - from - holes.rangeCardinality(from, to) >= blocksMin) {
        if (!file.punch(from * BLOCK_BYTES, to * BLOCK_BYTES)) {
          return;
        }
        holes.add(from, to);
      }
      from = used.nextClearBit((int) to);
    }
  }
}
