package io.tidewater.consensus.wal;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.wal.OldLog.Stretch;
import io.tidewater.platform.Disk;
import io.tidewater.platform.DiskFile;
import io.tidewater.platform.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Where the proposals lie in one segment that was given away, and later set aside. */
public final class OldSegment {
  private final String name;
  private final Map<Integer, List<Stretch>> proposals = new TreeMap<>();
  private final List<Stretch> damaged = new ArrayList<>();
  private final List<Stretch> damagedProposals = new ArrayList<>();

  /** Blocking. */
  public OldSegment(Disk disk, String name) throws IOException {
    this.name = name;
    ByteBuffer bytes;
    try (DiskFile file = disk.open(name)) {
      bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
      Sectors.readForGood(disk, name, file, 0, bytes);
    }
    bytes.flip();
    BatchHeader first = null;
    int end = 0;
    for (int offset = 0;
        offset < bytes.limit();
        offset = Math.max(end, offset + BatchHeader.BLOCK_BYTES)) {
      BatchHeader.mend(bytes, offset);
      BatchHeader header = BatchHeader.read(bytes, offset);
      first = first != null ? first : header;
      // Batches with another salt are left from the file's last use.
      if (header != null && first != null && header.salt() == first.salt()) {
        if (end < offset) {
          damaged.add(new Stretch(name, end, offset));
        }
        BatchParts.of(header, bytes).forEach(this::note);
        end = Segment.offsetOf(header.end());
      }
    }
    if (end < bytes.limit()) {
      // Nothing tells a last batch that has lost its header from what the file's last use left.
      damaged.add(new Stretch(name, end, bytes.limit()));
    }
  }

  private void note(BatchParts.Part part) {
    WalRecord record = part.whole();
    Stretch data = new Stretch(name, part.dataFrom(), part.to());
    if (record == null) {
      damaged.add(data);
      damagedProposals.add(data);
      return;
    }
    List<Stretch> ofGroup = proposals.computeIfAbsent(record.group(), _ -> new ArrayList<>());
    if (record.kind() == Entry.Kind.PROPOSAL) {
      ofGroup.add(data);
    }
  }

  /** All that its node had, since a segment opens with the state of each. */
  public Set<Integer> groups() {
    return proposals.keySet();
  }

  /** In order. Some may never have committed. */
  public List<Stretch> proposals(int group) {
    return proposals.getOrDefault(group, List.of());
  }

  /** These may hold parts of any group's proposals. */
  public List<Stretch> damaged() {
    return damaged;
  }

  /** The parts of {@link #damaged} that start where a proposal of some group may. */
  public List<Stretch> damagedProposals() {
    return damagedProposals;
  }
}
