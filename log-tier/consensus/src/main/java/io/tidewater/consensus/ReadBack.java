package io.tidewater.consensus;

import io.tidewater.platform.Background;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads entries that have left memory from the write-ahead log, in the background. */
final class ReadBack {
  private record Wanted(long index, long term, long position, int length) {}

  private final Replica replica;
  private final List<Wanted> wanted = new ArrayList<>();

  private ReadBack(Replica replica) {
    this.replica = replica;
  }

  /**
   * Reads from an index on, to about a size. The consumer gets the first of those entries that are
   * intact and still in the log, which may be none. The replica is told of any damage.
   */
  static void start(Replica replica, long first, long bytesMax, Consumer<List<Entry>> done) {
    ReadBack read = new ReadBack(replica);
    EntryLog log = replica.log;
    for (long index = first;
        index <= replica.store.durable && log.bytesBetween(first - 1, index - 1) < bytesMax;
        index++) {
      read.wanted.add(
          new Wanted(index, log.termAt(index), log.walPositionAt(index), log.lengthAt(index)));
    }
    replica
        .host
        .platform
        .background()
        .run(Background.Pool.READ, read::run, entries -> read.finish(entries, done));
  }

  private List<Entry> run() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            WalRecord.HEADER_BYTES + wanted.stream().mapToInt(Wanted::length).max().orElse(0));
    List<Entry> entries = new ArrayList<>(wanted.size());
    for (Wanted next : wanted) {
      Entry entry = read(next, buffer.clear().limit(WalRecord.HEADER_BYTES + next.length));
      if (entry == null) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  private @Nullable Entry read(Wanted entry, ByteBuffer buffer) {
    try {
      replica.host.wal.ring.read(entry.position, buffer);
    } catch (IOException e) {
      return null; // Unreadable is as good as damaged, unless the segment has merely been reused.
    }
    if (WalRecord.mendedBytes(buffer.flip(), 0) != WalRecord.HEADER_BYTES + entry.length) {
      return null;
    }
    WalRecord record = WalRecord.outline(buffer, 0);
    if (record == null
        || record.group() != replica.store.group
        || record.index() != entry.index
        || record.term() != entry.term) {
      return null;
    }
    byte[] data = new byte[entry.length];
    buffer.get(WalRecord.HEADER_BYTES, data);
    return new Entry(entry.term, record.kind(), data);
  }

  private void finish(List<Entry> entries, Consumer<List<Entry>> done) {
    if (replica.isClosed()) {
      return;
    }
    int current = 0;
    while (current < entries.size() && isInLog(wanted.get(current))) {
      current++;
    }
    done.accept(entries.subList(0, current));
    if (entries.size() < wanted.size()) {
      Wanted failed = wanted.get(entries.size());
      if (isInLog(failed)) {
        replica.foundDamaged(failed.index);
      }
    }
    replica.stir();
  }

  /** An entry that was dropped and taken again may be abridged, so its place counts too. */
  private boolean isInLog(Wanted entry) {
    return entry.index > replica.log.base()
        && replica.log.contains(new Position(entry.term, entry.index))
        && replica.log.walPositionAt(entry.index) == entry.position;
  }
}
