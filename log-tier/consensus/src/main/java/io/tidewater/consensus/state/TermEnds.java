package io.tidewater.consensus.state;

import java.util.List;
import java.util.TreeMap;

/**
 * The last entry that a replica knew to be committed in each of some terms. They outlast its log,
 * so that as a leader it can tell a follower that has been away which of its last entries were
 * committed. That follower may have the only copies of payloads that the leader owes.
 */
public final class TermEnds {
  private static final int RECENT_TERMS = 16;
  private static final int TERMS_MAX = 4 * RECENT_TERMS;

  private final TreeMap<Long, Long> indexByTerm = new TreeMap<>();

  /** The log may still have earlier terms, whose ends would crowd out one that is needed. */
  private long firstTerm;

  /** Takes the ends that were saved. Earlier ones had been let go. */
  public void restore(List<Position> saved) {
    saved.forEach(this::add);
    firstTerm = saved.isEmpty() ? 0 : saved.getFirst().term();
  }

  /**
   * When that entry was cut, a majority had it and every payload before it. So its term's end is
   * all that those holders need, and must be the oldest. Returns whether that is news.
   */
  public boolean startAt(Position cut) {
    if (cut.term() == firstTerm) {
      return false;
    }
    firstTerm = cut.term();
    indexByTerm.headMap(firstTerm).clear();
    add(cut);
    return true;
  }

  public void add(Position committed) {
    if (committed.index() > 0 && committed.term() >= firstTerm) {
      indexByTerm.merge(committed.term(), committed.index(), Math::max);
    }
    if (indexByTerm.size() > TERMS_MAX) {
      // No entry is cut while a holder is missed, so the ends that it will need are the oldest.
      indexByTerm.remove(indexByTerm.lowerKey(indexByTerm.lastKey()));
    }
  }

  /** No holder that is away has a payload of the applied entries that this replica needs. */
  public void keepOnlyRecent(long applied) {
    while (indexByTerm.size() > RECENT_TERMS && indexByTerm.firstEntry().getValue() <= applied) {
      indexByTerm.pollFirstEntry();
    }
  }

  /** Takes those in a stretch of the log that has just been committed. */
  public void addBetween(EntryLog log, long after, long through) {
    if (after < through && log.termAt(after) != log.termAt(through)) {
      for (long index = after; index < through; index++) {
        if (log.termAt(index) != log.termAt(index + 1)) {
          add(log.positionAt(index));
        }
      }
    }
  }

  public List<Position> toList() {
    return indexByTerm.entrySet().stream()
        .map(end -> new Position(end.getKey(), end.getValue()))
        .toList();
  }
}
