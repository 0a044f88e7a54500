package io.tidewater.consensus.wal;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.HardState;
import io.tidewater.consensus.state.Membership;
import io.tidewater.consensus.state.Position;
import io.tidewater.consensus.state.TermEnds;
import io.tidewater.platform.Invariant;
import io.tidewater.platform.SetAside;
import java.util.List;

/**
 * The part of a replica that goes into the write-ahead log, and how much of it has got there. It
 * alone moves the indexes, and keeps {@code stored <= applied <= commit <= last} and {@code stored
 * <= durable <= written <= last}. Only a loss of entries, or a checkpoint that replaces the log,
 * moves {@code commit} back.
 */
public final class GroupStore {
  private static final long STALE = -1;

  private final int group;
  private final EntryLog log = new EntryLog();
  private final TermEnds termEnds = new TermEnds();

  /**
   * Earlier releases cannot read term ends, and a node may go back to one until the format is
   * raised. No shard starts before that, and the control group, which does, owes no payloads.
   */
  private boolean savesTermEnds;

  private long commit;
  private long applied;

  /** The last applied index whose position the machine knows. */
  private long stored;

  private long checkpointed;

  /** The last index that is on disk or in a write under way. */
  private long written;

  private long durable;

  /** Something has happened that the replica should act on at the next flush. */
  private boolean dirty;

  private HardState hardState = HardState.NEW;
  private long version;
  private long writtenVersion;
  private long durableVersion;
  private long oldestPosition = STALE;

  // While two writes are under way, how far the earlier one goes.
  private long earlierWritten;
  private long earlierVersion;

  GroupStore(int group) {
    this.group = group;
  }

  public int group() {
    return group;
  }

  public EntryLog log() {
    return log;
  }

  /** The last entry known to be committed in each kept term, that of the commit index too. */
  public List<Position> termEnds() {
    noteCommitPosition();
    return termEnds.toList();
  }

  /** See {@link TermEnds#keepOnlyRecent}. */
  public void forgetOldTerms() {
    termEnds.keepOnlyRecent(applied);
  }

  /** The last entry of the log is a cut one. See {@link TermEnds#startAt}. */
  public void noteCutEntry() {
    if (termEnds.startAt(log.end())) {
      version++;
    }
  }

  private void noteCommitPosition() {
    if (commit >= log.base()) {
      termEnds.add(log.positionAt(commit));
    }
  }

  public long commit() {
    return commit;
  }

  public long applied() {
    return applied;
  }

  public long stored() {
    return stored;
  }

  public long checkpointed() {
    return checkpointed;
  }

  long written() {
    return written;
  }

  public long durable() {
    return durable;
  }

  public HardState hardState() {
    return hardState;
  }

  public long term() {
    return hardState.term();
  }

  /** The log, which recovery has filled, is on disk. */
  void recovered(HardState saved, long savedCommit, long savedCheckpoint, List<Position> ends) {
    termEnds.restore(ends);
    savesTermEnds = !ends.isEmpty();
    hardState = saved;
    version++;
    written = log.last();
    durable = log.last();
    commitThrough(savedCommit);
    markCheckpointed(savedCheckpoint);
  }

  public void append(Entry entry) {
    Invariant.check(
        log.termAt(log.last()) <= entry.term() && entry.term() <= term(),
        "terms never fall along the log, nor pass the replica's own",
        this);
    log.append(entry.term(), entry.kind(), entry.data().length, entry.data());
  }

  public void commitThrough(long index) {
    Invariant.check(index <= log.last(), "what is committed is in the log", this);
    termEnds.addBetween(log, Math.max(commit, log.base()), index);
    commit = Math.max(commit, index);
  }

  public void markApplied(long index) {
    Invariant.check(
        index == applied + 1 && index <= commit,
        "entries are applied in order, once they are committed",
        this);
    applied = index;
  }

  public void markStored(long index) {
    Invariant.check(
        index == stored + 1 && index <= Math.min(applied, durable),
        "the machine learns of positions in order, once they are on disk",
        this);
    stored = index;
  }

  /** Frees the data of stored entries through an index, but for a tail of a given size. */
  public void forget(long through, long keptBytes) {
    log.forget(Math.min(through, stored), keptBytes);
  }

  public void markDirty() {
    dirty = true;
  }

  public boolean takeDirty() {
    boolean was = dirty;
    dirty = false;
    return was;
  }

  public void save(HardState changed) {
    Invariant.check(changed.term() >= hardState.term(), "the term never falls", this);
    Invariant.check(
        changed.term() > hardState.term()
            || hardState.vote() == HardState.UNCAST
            || changed.vote() == hardState.vote()
            || changed.vote() == HardState.FORFEITED,
        "a replica votes once in a term",
        this);
    hardState = changed;
    version++;
  }

  public boolean isHardStateDurable() {
    return durableVersion == version;
  }

  boolean hasUnwrittenHardState() {
    return writtenVersion != version;
  }

  boolean hasUnwritten() {
    return hasUnwrittenHardState() || written < log.last();
  }

  boolean hasUnwrittenBesideProposals() {
    return hasUnwrittenHardState()
        || (written < log.last() && log.kindAt(written + 1) != Entry.Kind.PROPOSAL);
  }

  @Override
  public String toString() {
    return "group %d: %s, log %d..%d, commit %d, applied %d, durable %d, %s"
        .formatted(
            group, hardState, log.base(), log.last(), commit, applied, durable, log.membership());
  }

  WalRecord stateRecord() {
    List<Position> ends = savesTermEnds ? termEnds.toList() : List.of();
    return new WalRecord(
        WalRecord.Type.STATE,
        Entry.Kind.NO_OP,
        group,
        written,
        log.termAt(written),
        0,
        Math.min(commit, written),
        HardState.Saved.CODEC.encode(
            new HardState.Saved(hardState, checkpointed, ends.isEmpty() ? null : ends)));
  }

  WalRecord entryRecord(WalRecord.Type type, long index, byte[] data) {
    return new WalRecord(
        type,
        log.kindAt(index),
        group,
        index,
        log.termAt(index),
        log.termAt(index - 1),
        Math.min(commit, index),
        data);
  }

  void hardStateWritten() {
    writtenVersion = version;
  }

  void entryWritten(long walPosition) {
    log.place(++written, walPosition);
    oldestPosition = Math.min(oldestPosition, walPosition);
  }

  void laterWriteBegins() {
    earlierWritten = written;
    earlierVersion = writtenVersion;
  }

  void writeSucceeded(boolean laterUnderWay) {
    durable = laterUnderWay ? earlierWritten : written;
    durableVersion = laterUnderWay ? earlierVersion : writtenVersion;
    dirty = true;
  }

  void writeFailed() {
    written = durable;
    writtenVersion = durableVersion;
    oldestPosition = STALE;
  }

  /** An entry applied meanwhile stays where it was, since the machine holds that position. */
  void entryMoved(long index, long from, long to) {
    if (index > applied && index <= written && log.walPositionAt(index) == from) {
      log.place(index, to);
      oldestPosition = STALE;
    }
  }

  /** Damage has taken the later entries, committed or not. */
  public void loseEntriesAfter(long index) {
    Invariant.check(index >= applied, "an applied entry stays in the log", this);
    commit = Math.min(commit, index);
    truncateAfter(index);
    markCheckpointed(Math.min(checkpointed, index));
    save(hardState.afterLoss());
  }

  public void truncateAfter(long index) {
    Invariant.check(index >= commit, "a committed entry is never replaced", this);
    log.truncateAfter(index);
    written = Math.min(written, index);
    earlierWritten = Math.min(earlierWritten, index);
    durable = Math.min(durable, index);
    oldestPosition = STALE;
    version++;
  }

  public void markCheckpointed(long index) {
    checkpointed = index;
    oldestPosition = STALE;
  }

  /** The machine durably holds this place. Later entries are kept if they follow from it. */
  public void startFrom(Checkpoint checkpoint) {
    savesTermEnds = group != SetAside.CONTROL_GROUP;
    long index = checkpoint.index();
    Position position = new Position(checkpoint.term(), index);
    if (!log.contains(position)) {
      noteCommitPosition();
      log.restartAt(position);
      commit = index;
      written = index;
      earlierWritten = index;
      durable = index;
    } else if (durable < index) {
      log.dropThrough(index);
      written = Math.max(written, index);
      earlierWritten = Math.max(earlierWritten, index);
      durable = index;
    }
    if (index > 0) {
      log.learnMembership(index, Membership.decode(checkpoint.membership()));
    }
    commitThrough(index);
    applied = index;
    stored = index;
    markCheckpointed(index);
    version++;
  }

  /** The earliest position in the write-ahead log that is still needed, if any. */
  public long oldestPosition() {
    if (oldestPosition == STALE) {
      oldestPosition = Long.MAX_VALUE;
      for (long index = Math.max(checkpointed, log.base()) + 1; index <= written; index++) {
        oldestPosition = Math.min(oldestPosition, log.walPositionAt(index));
      }
    }
    return oldestPosition;
  }

  boolean hasUncommittedBefore(long walPosition) {
    return oldestPosition() < walPosition && lastLyingBefore(walPosition, commit, durable) != 0;
  }

  /** The first uncommitted entry that must be read back before it can be moved, or 0. */
  public long firstUnloadedBefore(long walPosition) {
    for (long index = Math.max(commit, log.base()) + 1; index <= durable; index++) {
      if (log.dataAt(index) == null && log.walPositionAt(index) < walPosition) {
        return index;
      }
    }
    return 0;
  }

  /** The last entry in a range that lies before a position, or 0. Moves break their order. */
  public long lastLyingBefore(long walPosition, long after, long through) {
    for (long index = through; index > Math.max(after, log.base()); index--) {
      if (log.walPositionAt(index) < walPosition) {
        return index;
      }
    }
    return 0;
  }
}
