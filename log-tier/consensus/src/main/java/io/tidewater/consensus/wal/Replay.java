package io.tidewater.consensus.wal;

import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.HardState;
import io.tidewater.consensus.state.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Rebuilds one group's store from its records. Reused segments and damage leave holes among them,
 * so the log is a run in which each entry names the term of the one before: by Raft's log-matching
 * property such a run is part of one leader's log, whatever was missed.
 */
final class Replay {
  private record Slot(
      long index,
      long term,
      long previousTerm,
      Entry.Kind kind,
      long position,
      int length,
      byte[] data,
      long commit) {
    boolean follows(Slot other) {
      return index == other.index + 1 && previousTerm == other.term;
    }
  }

  private final List<Slot> slots = new ArrayList<>();
  private HardState.Saved saved = new HardState.Saved(HardState.NEW, 0, null);
  private Position end = Position.START;
  private Position savedEnd = Position.START;
  private long savedCommit;
  private long lastRecordPosition;

  void accept(WalRecord record, long position, int length) {
    lastRecordPosition = position;
    if (record.type() == WalRecord.Type.STATE) {
      saved = HardState.Saved.CODEC.decode(record.data());
      end = new Position(record.term(), record.index());
      savedEnd = end;
      savedCommit = record.commit();
      truncateAfter(record.index());
      if (!slots.isEmpty() && slots.getLast().index == end.index() && !endsLog(slots.getLast())) {
        slots.clear();
      }
      return;
    }
    Slot slot =
        new Slot(
            record.index(),
            record.term(),
            record.previousTerm(),
            record.kind(),
            position,
            length,
            record.data(),
            record.commit());
    if (record.type() == WalRecord.Type.APPENDED) {
      truncateAfter(slot.index - 1);
      slots.add(slot);
      end = new Position(slot.term, slot.index);

      return;
    }
    int at = Collections.binarySearch(slots, slot, Comparator.comparingLong(Slot::index));
    if (at >= 0) {
      slots.set(at, slot);
    } else {
      slots.add(-at - 1, slot);
    }
  }

  /**
   * @param damagedBefore the position after the last damage in the write-ahead log, or 0
   */
  GroupStore toStore(int group, long damagedBefore) {
    boolean damaged = damagedBefore != 0;
    List<Slot> run = damaged ? firstRunAfterCheckpoint() : lastRun();
    GroupStore store = new GroupStore(group);
    EntryLog log = store.log();
    log.restartAt(
        run.isEmpty() ? end : new Position(run.getFirst().previousTerm, run.getFirst().index - 1));
    long commit = 0;
    for (Slot slot : run) {
      log.append(
          slot.term, slot.kind, slot.length, slot.kind == Entry.Kind.PROPOSAL ? null : slot.data);
      log.place(slot.index, slot.position);
      commit = Math.max(commit, slot.commit);
    }
    // A commit index holds only for the log that it was written with, which damage may have hidden.
    commit = Math.max(commit, log.contains(savedEnd) ? savedCommit : 0);
    boolean lost = !log.end().equals(end) || lastRecordPosition < damagedBefore;
    store.recovered(
        lost ? saved.hardState().afterLoss() : saved.hardState(),
        commit,
        Math.min(saved.checkpointed(), log.last()),
        Objects.requireNonNullElse(saved.termEnds(), List.of()));
    return store;
  }

  boolean isExtendedBy(WalRecord record) {
    return record.type() == WalRecord.Type.APPENDED
        && record.index() > end.index()
        && record.term() >= end.term();
  }

  long base() {
    return slots.isEmpty() ? end.index() : slots.getFirst().index - 1;
  }

  /** The {@link #base}, if no state record says that it was checkpointed; else 0. */
  long unvouchedBase() {
    return base() > saved.checkpointed() ? base() : 0;
  }

  long lastTerm() {
    return end.term();
  }

  /** Visits the position of each proposal's record after an index, and the length of its data. */
  void forEachProposal(long after, BiConsumer<Long, Integer> visitor) {
    slots.stream()
        .filter(slot -> slot.index > after && slot.kind == Entry.Kind.PROPOSAL)
        .forEach(slot -> visitor.accept(slot.position, slot.length));
  }

  long wholeAfter() {
    List<Slot> run = lastRun();
    return run.isEmpty() ? end.index() : run.getFirst().index - 1;
  }

  /** Whether recovery gives up entries that the files hold, or that damage may hide. */
  boolean losesEntries(long damagedBefore) {
    List<Slot> run = firstRunAfterCheckpoint();
    return lastRecordPosition < damagedBefore
        || (!slots.isEmpty() && (run.isEmpty() || !endsLog(run.getLast())))
        || (run.isEmpty() ? end.index() : run.getFirst().index - 1) > saved.checkpointed();
  }

  private void truncateAfter(long index) {
    while (!slots.isEmpty() && slots.getLast().index > index) {
      slots.removeLast();
    }
  }

  private boolean endsLog(Slot slot) {
    return slot.index == end.index() && slot.term == end.term();
  }

  /** Without damage, holes lie only in what the machine has checkpointed. */
  private List<Slot> lastRun() {
    return slots.isEmpty() || !endsLog(slots.getLast()) ? List.of() : runAround(slots.size() - 1);
  }

  private List<Slot> firstRunAfterCheckpoint() {
    for (int i = 0; i < slots.size(); i++) {
      if (slots.get(i).index > saved.checkpointed()) {
        return runAround(i);
      }
    }
    return lastRun();
  }

  private List<Slot> runAround(int at) {
    int first = at;
    while (first > 0 && slots.get(first).follows(slots.get(first - 1))) {
      first--;
    }
    int next = at + 1;
    while (next < slots.size() && slots.get(next).follows(slots.get(next - 1))) {
      next++;
    }
    return slots.subList(first, next);
  }
}
