package io.tidewater.consensus.wal;

import io.tidewater.platform.Disk;
import io.tidewater.platform.SetAside;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Readies the write-ahead log at start-up, so that writing can go on from what was read. */
final class WalRecovery {
  private final LogScan scan;
  private final List<Segment> segments;
  private final List<SegmentFile> unusedFiles;

  WalRecovery(Disk disk) throws IOException {
    // A machine that has lost its state can still be rebuilt from a log that reaches back far
    // enough.
    scan =
        SetAside.on(disk).isEmpty()
            ? LogScan.ofWhatIsNeeded(disk, SegmentFile.FOLDER)
            : new LogScan(disk, SegmentFile.FOLDER);
    segments = new ArrayList<>(scan.segments());
    unusedFiles = new ArrayList<>(scan.unusedFiles());
    if (foundDamage()
        && scan.replays().values().stream()
            .anyMatch(each -> each.losesEntries(scan.damagedBefore()))) {
      SetAside.copyOfLog(disk);
    }
    while (!segments.isEmpty() && segments.getLast().sequence() > Segment.sequenceOf(end())) {
      // Its first batch was torn. The header goes, as its sequence number will be used again.
      SegmentFile file = segments.removeLast().file();
      file.writeZeros(0, BatchHeader.BLOCK_BYTES);
      file.sync();
      unusedFiles.add(file);
    }

    BatchHeader last = scan.last();
    if (last != null && last.end() == end()) {
      // The last incarnation may have stopped because this batch's sync failed.
      segments.getLast().file().rewrite(Segment.offsetOf(last.position()), Segment.offsetOf(end()));
    }
  }

  List<Segment> segments() {
    return segments;
  }

  List<SegmentFile> unusedFiles() {
    return unusedFiles;
  }

  long end() {
    return scan.end();
  }

  boolean foundDamage() {
    return scan.damagedBefore() != 0;
  }

  NavigableMap<Integer, GroupStore> stores() {
    TreeMap<Integer, GroupStore> stores = new TreeMap<>();
    scan.replays()
        .forEach((group, replay) -> stores.put(group, replay.toStore(group, scan.damagedBefore())));
    return stores;
  }
}
