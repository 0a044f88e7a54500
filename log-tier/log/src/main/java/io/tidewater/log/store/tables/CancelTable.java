package io.tidewater.log.store.tables;

import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ShardTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The cancelled jobs that a dispatcher may still start. They are dropped in rounds. */
final class CancelTable implements ShardTable<Note.OfCancels> {
  private final Set<Note.Cancelled> cancelled = new LinkedHashSet<>();
  private long droppedBelowRound;

  @Override
  public void apply(Note.OfCancels row, long nowMillis) {
    switch (row) {
      case Note.Cancelled job -> {
        if (job.round() >= droppedBelowRound) {
          cancelled.add(job);
        }
      }
      case Note.CancelsDropped(long round) -> {
        droppedBelowRound = Math.max(droppedBelowRound, round);
        cancelled.removeIf(job -> job.round() < round);
      }
    }
  }

  List<Note.Cancelled> cancelled() {
    return List.copyOf(cancelled);
  }

  long droppedBelowRound() {
    return droppedBelowRound;
  }

  @Override
  public List<Note> rows() {
    List<Note> rows = new ArrayList<>(cancelled);
    if (droppedBelowRound > 0) {
      rows.add(new Note.CancelsDropped(droppedBelowRound));
    }
    return rows;
  }
}
