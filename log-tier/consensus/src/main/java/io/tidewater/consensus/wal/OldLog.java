package io.tidewater.consensus.wal;

import io.tidewater.platform.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Where the proposals lie in a write-ahead log that was set aside. */
public final class OldLog {
  /** Part of a file. */
  public record Stretch(String file, long from, long to) {}

  private record GroupLog(long lastTerm, List<Stretch> proposals) {}

  private static final GroupLog UNKNOWN = new GroupLog(0, List.of());

  private final Map<Integer, GroupLog> groups = new TreeMap<>();
  private final List<Stretch> damaged = new ArrayList<>();

  /** Reads the log of a set-aside folder. Blocking. */
  public OldLog(Disk disk, String setAside) throws IOException {
    LogScan scan = new LogScan(disk, setAside + "/" + SegmentFile.FOLDER);
    Map<Long, String> files = new HashMap<>();
    for (Segment segment : scan.segments()) {
      files.put(segment.sequence(), segment.file().name());
    }
    scan.closeFiles();

    scan.replays()
        .forEach((group, replay) -> {
          List<Stretch> proposals = new ArrayList<>();
          replay.forEachProposal((position, length) -> {
            long from = (long) Segment.offsetOf(position) + WalRecord.HEADER_BYTES;
            String file = Objects.requireNonNull(files.get(Segment.sequenceOf(position)));
            proposals.add(new Stretch(file, from, from + length));
          });
          groups.put(group, new GroupLog(replay.lastTerm(), proposals));
        });
    for (LogScan.Gap gap : scan.gaps()) {
      for (LogScan.Extent extent : scan.extents()) {
        long from = Math.max(gap.from(), extent.from());
        long to = Math.min(gap.to(), extent.to());
        if (from < to) {
          damaged.add(
              new Stretch(extent.file().name(), Segment.offsetOf(from), Segment.offsetOf(to)));
        }
      }
    }
  }

  public Set<Integer> groups() {
    return groups.keySet();
  }

  /** That of the group's last entry, or 0. */
  public long lastTerm(int group) {
    return groups.getOrDefault(group, UNKNOWN).lastTerm();
  }

  /** In order. Damage may have left holes among them, and the last may never have committed. */
  public List<Stretch> proposals(int group) {
    return groups.getOrDefault(group, UNKNOWN).proposals();
  }

  /** Batches that are not whole, and may hold parts of any group's proposals. */
  public List<Stretch> damaged() {
    return damaged;
  }
}
