package io.tidewater.consensus.wal;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Gathers what the stores have not yet written into one write, and gives each entry its place. */
final class Batch {
  private record Move(GroupStore store, long index, long from, long to) {}

  private final long position;
  private final List<WalRecord> records = new ArrayList<>();
  private final List<GroupStore> stores = new ArrayList<>();
  private final List<Move> moves = new ArrayList<>();
  private final int roomBytes;
  private int recordBytes;
  private boolean overflowed;

  Batch(long position, int roomBytes) {
    this.position = position;
    this.roomBytes = roomBytes;
  }

  List<WalRecord> records() {
    return Collections.unmodifiableList(records);
  }

  long position() {
    return position;
  }

  int recordBytes() {
    return recordBytes;
  }

  long end() {
    return position + BatchHeader.padded(recordBytes);
  }

  /** Whether something was left out for lack of room. */
  boolean overflowed() {
    return overflowed;
  }

  /** Adds all the removals, or none: the group of one may have been opened anew. */
  boolean addRemovals(Collection<Integer> groups) {
    if (!fits(groups.size() * WalRecord.HEADER_BYTES)) {
      return false;
    }
    groups.forEach(group -> add(WalRecord.removal(group)));
    return true;
  }

  void addHardState(GroupStore store) {
    WalRecord record = store.stateRecord();
    if (fits(record.bytes())) {
      add(record);
      store.hardStateWritten();
      stores.add(store);
    }
  }

  /** Copies the uncommitted entries that lie before a position. */
  void addMoves(GroupStore store, long before) {
    EntryLog log = store.log();
    for (long index = Math.max(store.commit(), log.base()) + 1; index <= store.durable(); index++) {
      byte[] data = log.dataAt(index);
      long from = log.walPositionAt(index);
      if (data != null && from < before) {
        if (!fits(WalRecord.HEADER_BYTES + data.length)) {
          return;
        }
        long to = add(store.entryRecord(WalRecord.Type.MOVED, index, data));
        moves.add(new Move(store, index, from, to));
      }
    }
  }

  /** An entry never reaches the disk before the term in which it was taken. */
  void addEntries(GroupStore store, boolean withProposals) {
    long before = store.written();
    while (store.written() < store.log().last() && !store.hasUnwrittenHardState()) {
      long index = store.written() + 1;
      byte[] data = Objects.requireNonNull(store.log().dataAt(index));
      if ((!withProposals && store.log().kindAt(index) == Entry.Kind.PROPOSAL)
          || !fits(WalRecord.HEADER_BYTES + data.length)) {
        break;
      }
      store.entryWritten(add(store.entryRecord(WalRecord.Type.APPENDED, index, data)));
    }
    if (store.written() > before) {
      stores.add(store);
    }
  }

  void succeeded(boolean laterUnderWay) {
    stores.forEach(store -> store.writeSucceeded(laterUnderWay));
    moves.forEach(move -> move.store.entryMoved(move.index, move.from, move.to));
  }

  void failed() {
    stores.forEach(GroupStore::writeFailed);
  }

  private boolean fits(int bytes) {
    boolean fits = BatchHeader.BYTES + recordBytes + bytes <= roomBytes;
    overflowed |= !fits;
    return fits;
  }

  private long add(WalRecord record) {
    long at = position + BatchHeader.BYTES + recordBytes;
    records.add(record);
    recordBytes += record.bytes();
    return at;
  }
}
