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

  private record GroupLog(
      long lastTerm,
      long base,
      long unvouchedBase,
      List<Stretch> proposals,
      List<Stretch> lastProposals,
      long wholeAfter) {}

  private static final GroupLog UNKNOWN =
      new GroupLog(0, Long.MAX_VALUE, 0, List.of(), List.of(), Long.MAX_VALUE);

  private final Map<Integer, GroupLog> groups = new TreeMap<>();
  private final List<Stretch> damaged = new ArrayList<>();
  private final List<Stretch> damagedProposals = new ArrayList<>();
  private final List<Stretch> headless = new ArrayList<>();

  /** Reads the log of a set-aside folder. Blocking. */
  public OldLog(Disk disk, String setAside) throws IOException {
    LogScan scan = LogScan.ofRemains(disk, setAside + "/" + SegmentFile.FOLDER);
    Map<Long, String> files = new HashMap<>();
    for (Segment segment : scan.segments()) {
      files.put(segment.sequence(), segment.file().name());
    }
    scan.closeFiles();

    scan.replays()
        .forEach((group, replay) ->
            groups.put(
                group,
                new GroupLog(
                    replay.lastTerm(),
                    replay.base(),
                    replay.unvouchedBase(),
                    proposalsOf(replay, 0, files),
                    proposalsOf(replay, replay.wholeAfter(), files),
                    scan.gaps().isEmpty() ? replay.wholeAfter() : Long.MAX_VALUE)));
    for (LogScan.Gap gap : scan.gaps()) {
      addOverlaps(gap, scan.extents(), damaged);
      addOverlaps(gap, scan.damagedData(), damagedProposals);
    }
    if (!scan.segments().isEmpty()) {
      long start = Segment.startOf(scan.segments().getFirst().sequence());
      addOverlaps(new LogScan.Gap(0, start), scan.extents(), headless);
    }
  }

  private static List<Stretch> proposalsOf(Replay replay, long after, Map<Long, String> files) {
    List<Stretch> proposals = new ArrayList<>();
    replay.forEachProposal(
        after,
        (position, length) -> {
          long from = (long) Segment.offsetOf(position) + WalRecord.HEADER_BYTES;
          String file = Objects.requireNonNull(files.get(Segment.sequenceOf(position)));
          proposals.add(new Stretch(file, from, from + length));
        });
    return proposals;
  }

  private static void addOverlaps(LogScan.Gap gap, List<LogScan.Extent> extents, List<Stretch> to) {
    for (LogScan.Extent extent : extents) {
      long from = Math.max(gap.from(), extent.from());
      long end = Math.min(gap.to(), extent.to());
      if (from < end) {
        to.add(new Stretch(extent.file().name(), Segment.offsetOf(from), Segment.offsetOf(end)));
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

  /** The index before the group's first entry. */
  public long base(int group) {
    return groups.getOrDefault(group, UNKNOWN).base();
  }

  /** In order. Damage may have left holes among them, and the last may never have committed. */
  public List<Stretch> proposals(int group) {
    return groups.getOrDefault(group, UNKNOWN).proposals();
  }

  /** Those behind the last hole. Only they are sure to be in the log of the last term's leader. */
  public List<Stretch> lastProposals(int group) {
    return groups.getOrDefault(group, UNKNOWN).lastProposals();
  }

  /** No entry after this index is missing. */
  public long wholeAfter(int group) {
    return groups.getOrDefault(group, UNKNOWN).wholeAfter();
  }

  /** Batches that are not whole, and may hold parts of any group's proposals. */
  public List<Stretch> damaged() {
    return damaged;
  }

  /** The parts of {@link #damaged} that start where a proposal of some group may. */
  public List<Stretch> damagedProposals() {
    return damagedProposals;
  }

  /** Unless its machine had checkpointed through this index, the group's first entries are lost. */
  public long neededCheckpoint(int group) {
    return groups.getOrDefault(group, UNKNOWN).unvouchedBase();
  }

  /** Files from before the oldest segment: spares, unless damage has taken their first header. */
  public List<Stretch> headless() {
    return headless;
  }
}
