package io.tidewater.log;

import io.tidewater.log.lead.SequenceSet;
import io.tidewater.log.store.entry.LogEntry;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The committed entries that a follower has yet to apply, and the jobs that they finish. */
final class ForeseenEntries {
  private record Foreseen(long index, LogEntry entry) {}

  private final ArrayDeque<Foreseen> entries = new ArrayDeque<>();
  private final SequenceSet finished = new SequenceSet();

  void add(long index, LogEntry entry) {
    if (!entries.isEmpty() && entries.getLast().index() >= index) {
      forgetThrough(Long.MAX_VALUE);
    }
    entries.add(new Foreseen(index, entry));
    for (long sequence : entry.finished()) {
      finished.add(sequence);
    }
  }

  /** Gives the entry that is to be applied now, and forgets it and all before it. */
  @SuppressWarnings("ReferenceEquality") // The log gives the same array for the same entry.
  LogEntry take(long index, byte[] data) {
    LogEntry foreseen = forgetThrough(index);
    // An entry that damage took from the log may have come again in another form.
    return foreseen != null && foreseen.bytes() == data ? foreseen : LogEntry.of(data);
  }

  /** Returns the last that it forgets. */
  private @Nullable LogEntry forgetThrough(long index) {
    LogEntry last = null;
    while (!entries.isEmpty() && entries.element().index() <= index) {
      last = entries.remove().entry();
      for (long sequence : last.finished()) {
        finished.remove(sequence);
      }
    }
    return last;
  }

  /** Whether none of the entries finishes the job. */
  boolean leaveUnfinished(long sequence) {
    return !finished.contains(sequence);
  }
}
