package io.tidewater.consensus.wal;

import static java.util.stream.Collectors.toSet;

import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Sectors;
import io.tidewater.platform.SetAside;
import io.tidewater.platform.WriteMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Readies the write-ahead log at start-up, so that writing can go on from what was read. */
final class WalRecovery {
  private final Disk disk;
  private final long reserveBytes;
  private final LogScan scan;
  private final List<Segment> segments;
  private final List<SegmentFile> unusedFiles;

  WalRecovery(Disk disk, long reserveBytes) throws IOException {
    this.reserveBytes = reserveBytes;
    this.disk = disk;
    dropUnreadableMark();
    // A machine that has lost its state can still be rebuilt from a log that reaches back far
    // enough.
    scan =
        SetAside.on(disk).isEmpty()
            ? LogScan.ofWhatIsNeeded(disk, SegmentFile.FOLDER)
            : new LogScan(disk, SegmentFile.FOLDER);
    segments = new ArrayList<>(scan.segments());
    unusedFiles = new ArrayList<>(scan.unusedFiles());
    if (foundDamage()) {
      Set<Integer> cut = new TreeSet<>();
      scan.replays()
          .forEach((group, replay) -> {
            if (replay.losesEntries(scan.damagedBefore())) {
              cut.add(group);
            }
          });
      // A whole copy could pass the quota, while the ballast has room for a new reserve.
      keepCopyFor(cut, sealedFiles());
    }
    for (SegmentFile file : unusedFiles) {
      // If the sync that cleared it failed, a power cut would bring its old header back.
      if (!file.isGivenAway()) {
        file.rewriteStart();
      }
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

  /** Comes before these groups give up entries, which may be the last copy of some jobs. */
  void keepCopyFor(Set<Integer> groups, List<SegmentFile> sealed) throws IOException {
    if (!groups.isEmpty()) {
      SetAside.copyOfLog(
          disk, groups, sealed.stream().map(SegmentFile::name).collect(toSet()), reserveBytes);
      for (SegmentFile file : sealed) {
        file.noteLinks();
      }
    }
  }

  /** All but those from where writing resumes. */
  private List<SegmentFile> sealedFiles() {
    Stream<SegmentFile> earlier =
        segments.stream()
            .filter(segment -> segment.sequence() < Segment.sequenceOf(end()))
            .map(Segment::file);
    return Stream.concat(earlier, unusedFiles.stream()).toList();
  }

  /** It is too short for a write to mend its sector. */
  private void dropUnreadableMark() throws IOException {
    String name = SegmentFile.FOLDER + WriteMark.SUFFIX;
    boolean readable;
    try (DiskFile file = disk.open(name)) {
      readable = Sectors.readForGood(disk, name, file, 0, ByteBuffer.allocate(1));
    }
    if (!readable) {
      disk.deleteDurably(name);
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
