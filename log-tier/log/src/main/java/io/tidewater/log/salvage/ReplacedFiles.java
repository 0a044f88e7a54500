package io.tidewater.log.salvage;

import io.tidewater.consensus.wal.OldLog.Stretch;
import io.tidewater.consensus.wal.OldSegment;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.SetAside;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Deletes a shard's set-aside files as the node's new replica, which catches up in order of number,
 * comes to have their jobs. The node thus never holds fewer saved jobs than before. Blocking.
 */
final class ReplacedFiles {
  private static final int SCAN_BYTES = 1 << 20;

  private final SetAside aside;
  private final int shard;
  private final OldJobs.SegmentListener segments;

  /** A file is not read again until the new replica has got past this job of it. */
  private final Map<String, Long> highestSeen = new HashMap<>();

  ReplacedFiles(SetAside aside, int shard, OldJobs.SegmentListener segments) {
    this.aside = aside;
    this.shard = shard;
    this.segments = segments;
  }

  /** {@code ownsHash} picks the shard's jobs out of damaged batches, which name no shard. */
  void deleteBelow(long below, LongPredicate ownsHash) throws IOException {
    aside.noteMoving(shard);
    OldSpills spills = new OldSpills(aside);
    for (String name : spills.filesOf(shard)) {
      if (mayBeBelow(name, below) && isBelow(name, List.of(whole(name)), _ -> true, below)) {
        aside.disk().delete(name);
        highestSeen.remove(name);
      }
    }
    aside.disk().syncFolder(spills.folder());
    for (String name : spills.keptSegments()) {
      if (mayBeBelow(name, below)) {
        OldSegment segment = new OldSegment(aside.disk(), name);
        if (isBelow(name, segment.proposals(shard), _ -> true, below)
            && isBelow(name, segment.damaged(), ownsHash, below)) {
          // Other shards may keep it for a while yet.
          highestSeen.put(name, Long.MAX_VALUE);
          segments.doneWith(name);
        }
      }
    }
  }

  private Stretch whole(String name) throws IOException {
    try (DiskFile file = aside.disk().open(name)) {
      return new Stretch(name, 0, file.size());
    }
  }

  private boolean mayBeBelow(String name, long below) {
    return highestSeen.getOrDefault(name, 0L) < below;
  }

  private boolean isBelow(String name, List<Stretch> stretches, LongPredicate counts, long below)
      throws IOException {
    Consumer<RecordScan.Found> note =
        record -> {
          if (counts.test(record.hash())) {
            highestSeen.merge(name, record.sequence(), Math::max);
          }
        };
    for (Stretch stretch : stretches) {
      RecordScan rest = new RecordScan(stretch, /* framed= */ false);
      while (!rest.isDone() && mayBeBelow(name, below)) {
        rest = rest.next(aside, SCAN_BYTES, note);
      }
    }
    return mayBeBelow(name, below);
  }
}
