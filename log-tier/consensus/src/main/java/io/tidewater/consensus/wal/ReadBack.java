package io.tidewater.consensus.wal;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.Position;
import io.tidewater.platform.Sectors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads entries that have left memory from the write-ahead log, in the background. */
public final class ReadBack {
  private record Wanted(long index, long term, long position, int length) {}

  private final Ring ring;
  private final GroupStore store;
  private final List<Wanted> wanted = new ArrayList<>();
  private final List<Entry> found = new ArrayList<>();

  ReadBack(Ring ring, GroupStore store, long first, long bytesMax) {
    this.ring = ring;
    this.store = store;
    EntryLog log = store.log();
    for (long index = first;
        index <= store.durable() && log.bytesBetween(first - 1, index - 1) < bytesMax;
        index++) {
      wanted.add(
          new Wanted(index, log.termAt(index), log.walPositionAt(index), log.lengthAt(index)));
    }
  }

  /** The first of the entries that are intact and still in the log, which may be none. */
  public List<Entry> entries() {
    int current = 0;
    while (current < found.size() && isInLog(wanted.get(current))) {
      current++;
    }
    return found.subList(0, current);
  }

  public OptionalLong damagedIndex() {
    return found.size() < wanted.size() && isInLog(wanted.get(found.size()))
        ? OptionalLong.of(wanted.get(found.size()).index)
        : OptionalLong.empty();
  }

  /** Blocking. */
  ReadBack run() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            WalRecord.HEADER_BYTES + wanted.stream().mapToInt(Wanted::length).max().orElse(0));
    for (Wanted next : wanted) {
      Entry entry = read(next, buffer.clear().limit(WalRecord.HEADER_BYTES + next.length));
      if (entry == null) {
        break;
      }
      found.add(entry);
    }
    return this;
  }

  private @Nullable Entry read(Wanted entry, ByteBuffer buffer) {
    try {
      Sectors.read(ring.fileOf(entry.position), Segment.offsetOf(entry.position), buffer);
    } catch (IOException e) {
      return null; // Unreadable is as good as damaged, unless the segment has merely been reused.
    }
    if (WalRecord.mendedBytes(buffer.flip(), 0) != WalRecord.HEADER_BYTES + entry.length) {
      return null;
    }
    WalRecord record = WalRecord.outline(buffer, 0);
    if (record == null
        || record.group() != store.group()
        || record.index() != entry.index
        || record.term() != entry.term) {
      return null;
    }
    byte[] data = new byte[entry.length];
    buffer.get(WalRecord.HEADER_BYTES, data);
    return new Entry(entry.term, record.kind(), data);
  }

  /** An entry that was dropped and taken again may be abridged, so its place counts too. */
  private boolean isInLog(Wanted entry) {
    return entry.index > store.log().base()
        && store.log().contains(new Position(entry.term, entry.index))
        && store.log().walPositionAt(entry.index) == entry.position;
  }
}
