package io.tidewater.log.store.checkpoint;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.index.SpillFile;
import java.util.ArrayList;
import java.util.List;

/** Chooses which spill files to rewrite, so that disk use follows live bytes. */
final class Compaction {
  /** A file that is still draining will probably empty by itself. */
  private static final long QUIET_MILLIS = 10_000;

  private static final int FILES_MAX = 32;

  private Compaction() {}

  /** Neighbouring files whose live jobs fit in one; empty if no rewrite is worth its cost. */
  static List<SpillFile> choose(ShardStore store) {
    for (long mended : store.loose().between(0, store.durable().coldBelow() - 1)) {
      SpillFile file = store.cold().fileOf(mended);
      if (file != null) {
        if (!store.debt().isGathering()
            && store.storage().space().canWrite(bytesToWrite(store, file))) {
          return List.of(file);
        }
        break;
      }
    }
    List<SpillFile> condemned = store.storage().kept().condemnedIn(store.cold());
    if (!condemned.isEmpty() && condemned.stream().noneMatch(SpillFile::isUnreadable)) {
      return condemned;
    }
    boolean urgent = store.storage().space().needsCompaction();
    int bytesMax = store.storage().fileBytesMax();
    // Each file costs memory, rows and seeks, which counts as this much garbage.
    long overheadBytes = bytesMax / 64;
    long quietBefore =
        urgent || isBloated(store) ? Long.MAX_VALUE : store.nowMillis() - QUIET_MILLIS;
    List<SpillFile> files = new ArrayList<>(store.cold().filesByFirst().values());
    List<SpillFile> best = List.of();
    // Gain for each byte copied. One half keeps files within 1.5 times their live bytes.
    double bestRatio = urgent ? 0 : 0.5;
    for (int from = 0; from < files.size(); from++) {
      long live = 0;
      long owed = 0;
      long jobs = 0;
      long gain = -overheadBytes;
      for (int to = from; to < Math.min(files.size(), from + FILES_MAX); to++) {
        SpillFile file = files.get(to);
        live += file.liveBytes();
        owed += file.owedBytes();
        jobs += file.live().getCardinality();
        gain += file.sizeBytes() - file.liveBytes() + overheadBytes;
        boolean tooLarge =
            live + owed > bytesMax
                || jobs > SpillChooser.JOBS_PER_FILE_MAX
                || file.last() - files.get(from).first() >= SpillFile.SPAN_MAX;
        if (file.kept() != null
            || file.sweptAtMillis() > quietBefore
            || file.awaitsTrim()
            || file.isUnreadable()
            || (tooLarge && to > from)) {
          break;
        }
        double ratio = gain / (live + 1.0);
        if (ratio > bestRatio) {
          bestRatio = ratio;
          best = files.subList(from, to + 1);
        }
      }
    }
    return List.copyOf(best);
  }

  /** Whether the rewrite is what makes fetched or salvaged records durable, so it cannot wait. */
  static boolean mends(ShardStore store, List<SpillFile> files) {
    return files.stream()
        .anyMatch(file -> !store.loose().between(file.first(), file.last()).isEmpty());
  }

  /** At most, since only those of its owed records are written that have been fetched. */
  static long bytesToWrite(ShardStore store, SpillFile file) {
    return file.liveBytes() + Math.min(file.owedBytes(), store.loose().bytes());
  }

  /** Trimming has left more garbage than the shard may keep while it waits for files to empty. */
  private static boolean isBloated(ShardStore store) {
    long garbageBytes = 0;
    for (SpillFile file : store.cold().filesByFirst().values()) {
      garbageBytes +=
          file.kept() != null || file.awaitsTrim() || file.isUnreadable()
              ? 0
              : file.sizeBytes() - file.liveBytes();
    }
    return garbageBytes > store.cold().copiedLiveBytes() / 2 + store.storage().fileBytesMax();
  }
}
