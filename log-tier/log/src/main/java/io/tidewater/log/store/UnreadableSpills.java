package io.tidewater.log.store;

import io.tidewater.log.store.index.SpillFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The spills that compaction leaves alone, since they have the only copy of a job in a block that
 * cannot be read now. The block may come back, and a rewritten file would have zeros for good.
 * Nothing is stored: after a restart, the first rewrite finds the block again.
 */
public final class UnreadableSpills {
  private final ShardStore store;
  private final Map<SpillFile, List<Long>> jobsByFile = new LinkedHashMap<>();

  UnreadableSpills(ShardStore store) {
    this.store = store;
  }

  /** A rewrite of these files has been given up, as it could not read those jobs. */
  public void keep(List<SpillFile> files, List<Long> jobs) {
    store.noteDamaged(jobs);
    for (SpillFile file : files) {
      List<Long> own =
          jobs.stream().filter(job -> job >= file.first() && job <= file.last()).toList();
      if (!own.isEmpty()) {
        jobsByFile.put(file, own);
        file.setUnreadable(true);
      }
    }
  }

  /** Lets go of the files whose unreadable jobs have all come back or been removed. */
  public void review() {
    for (SpillFile file : List.copyOf(jobsByFile.keySet())) {
      if (!store.cold().has(file)
          || Objects.requireNonNull(jobsByFile.get(file)).stream()
              .noneMatch(job -> store.contains(job) && store.damaged().contains(job))) {
        jobsByFile.remove(file);
        file.setUnreadable(false);
      }
    }
  }

  /** What finished jobs take in these files. No enqueue may wait for that room. */
  long garbageBytes() {
    long bytes = 0;
    for (SpillFile file : jobsByFile.keySet()) {
      if (file.kept() == null && store.cold().has(file)) {
        bytes += file.sizeBytes() - file.liveBytes();
      }
    }
    return bytes;
  }
}
