package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.JobKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Gathers records in order of number, for a replica that catches up, a split or a backup. */
final class Page {
  private final long from;
  private final LongPredicate hashes;
  private final List<Finished> records = new ArrayList<>();
  private long below;
  private long bytesLeft;
  private long met;

  Page(long from, long below, int bytesMax, LongPredicate hashes) {
    this.from = from;
    this.below = below;
    this.hashes = hashes;
    bytesLeft = bytesMax;
  }

  /** Both lists have the oldest first. Blocks. */
  Note.Ended fill(List<FinishedTable> tables, List<List<Finished>> unwritten) throws IOException {
    boolean hasRoom = true;
    for (FinishedTable table : tables) {
      hasRoom = hasRoom && (table.lastNumber() < from || table.visitFrom(from, this::take));
    }
    for (List<Finished> batch : unwritten) {
      for (Finished record : batch) {
        hasRoom = hasRoom && (record.number() < from || take(record));
      }
    }
    return new Note.Ended(records, below);
  }

  /** After a fill: whether it has left out no number from that one to its end. */
  boolean isWholeFrom(long number) {
    return met == below - number;
  }

  /** Like {@link #fill}, less those that a damaged record may have replaced. */
  Note.Ended fillWithLatest(List<FinishedTable> tables, List<List<Finished>> unwritten)
      throws IOException {
    Note.Ended all = fill(tables, unwritten);
    List<Finished> sure = FinishedTable.sureAmong(all.records(), tables);
    met -= all.records().size() - sure.size();
    return new Note.Ended(sure, all.below());
  }

  private boolean take(Finished record) {
    if (bytesLeft <= 0) {
      below = record.number();
      return false;
    }
    bytesLeft -= record.heapBytes();
    met++;
    return !hashes.test(JobKey.hashOf(record.id())) || records.add(record);
  }
}
