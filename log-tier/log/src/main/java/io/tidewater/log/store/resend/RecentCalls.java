package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Changes;

/**
 * The random numbers of the latest calls that saved jobs, for producers that have no serials. They
 * fill a fixed ring of marks, so no rate of calls takes more memory or crowds out a sender. A
 * mark's fence says when it was begun, and a later fence empties it.
 */
public final class RecentCalls {
  private static final int MARKS = 16;
  private static final long FIRST_MARK = Long.MIN_VALUE + 1;
  private static final long LAST_MARK = FIRST_MARK + MARKS - 1;

  private final SenderMarks marks;
  private final int callsPerMark;

  public RecentCalls(SenderMarks marks, int callsMax) {
    this.marks = marks;
    callsPerMark = callsMax / MARKS;
  }

  static boolean isInRing(long sender) {
    return sender >= FIRST_MARK && sender <= LAST_MARK;
  }

  public boolean has(long call) {
    for (long mark = FIRST_MARK; mark <= LAST_MARK; mark++) {
      if (marks.isSaved(mark, call)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The write that adds a call. The time keeps a fence above those that only followers still have.
   */
  public Changes.Mark adding(long call, long wallMillis) {
    long newest = FIRST_MARK;
    long oldest = FIRST_MARK;
    for (long mark = FIRST_MARK; mark <= LAST_MARK; mark++) {
      newest = marks.fenceOf(mark) > marks.fenceOf(newest) ? mark : newest;
      oldest = marks.fenceOf(mark) < marks.fenceOf(oldest) ? mark : oldest;
    }
    long fence = marks.fenceOf(newest);
    long[] serials = {call};
    return marks.knows(newest) && marks.countOf(newest) < callsPerMark
        ? new Changes.Mark(newest, 0, fence, serials)
        : new Changes.Mark(oldest, 0, Math.max(fence + 1, wallMillis), serials);
  }
}
