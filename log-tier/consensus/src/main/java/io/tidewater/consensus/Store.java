package io.tidewater.consensus;

/** The part of a replica that goes into the write-ahead log, and how much of it has got there. */
final class Store {
  private static final long STALE = -1;

  final int group;
  final EntryLog log = new EntryLog();

  long commit;
  long applied;
  long checkpointed;

  /** The last index that is on disk or in a write under way. */
  long written;

  long durable;

  /** Something has happened that the replica should act on at the next flush. */
  boolean stirred;

  private Standing standing = Standing.NEW;
  private long version;
  private long writtenVersion;
  private long durableVersion;
  private long oldestPosition = STALE;

  // While two writes are under way, how far the earlier one goes.
  private long earlierWritten;
  private long earlierVersion;

  Store(int group) {
    this.group = group;
  }

  Standing standing() {
    return standing;
  }

  long term() {
    return standing.term();
  }

  void save(Standing changed) {
    standing = changed;
    version++;
  }

  boolean isStandingDurable() {
    return durableVersion == version;
  }

  boolean hasUnwrittenStanding() {
    return writtenVersion != version;
  }

  boolean hasUnwritten() {
    return hasUnwrittenStanding() || written < log.last();
  }

  boolean hasUnwrittenBesideProposals() {
    return hasUnwrittenStanding()
        || (written < log.last() && log.kindAt(written + 1) != Entry.Kind.PROPOSAL);
  }

  WalRecord stateRecord() {
    return new WalRecord(
        WalRecord.Type.STATE,
        Entry.Kind.MARKER,
        group,
        written,
        log.termAt(written),
        0,
        Math.min(commit, written),
        Standing.Saved.CODEC.encode(new Standing.Saved(standing, checkpointed)));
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

  void standingWritten() {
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
    stirred = true;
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

  void truncateAfter(long index) {
    log.truncateAfter(index);
    commit = Math.min(commit, index);
    written = Math.min(written, index);
    earlierWritten = Math.min(earlierWritten, index);
    durable = Math.min(durable, index);
    oldestPosition = STALE;
    version++;
  }

  void checkpointed(long index) {
    checkpointed = index;
    oldestPosition = STALE;
  }

  /** The machine durably holds this place. Later entries are kept if they follow from it. */
  void startFrom(Checkpoint checkpoint) {
    long index = checkpoint.index();
    Position position = new Position(checkpoint.term(), index);
    if (!log.contains(position)) {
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
    commit = Math.max(commit, index);
    applied = index;
    checkpointed(index);
    version++;
  }

  /** The earliest position in the write-ahead log that is still needed, if any. */
  long oldestPosition() {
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
  long firstUnloadedBefore(long walPosition) {
    for (long index = Math.max(commit, log.base()) + 1; index <= durable; index++) {
      if (log.dataAt(index) == null && log.walPositionAt(index) < walPosition) {
        return index;
      }
    }
    return 0;
  }

  /** The last entry in a range that lies before a position, or 0. Moves break their order. */
  long lastLyingBefore(long walPosition, long after, long through) {
    for (long index = through; index > Math.max(after, log.base()); index--) {
      if (log.walPositionAt(index) < walPosition) {
        return index;
      }
    }
    return 0;
  }
}
