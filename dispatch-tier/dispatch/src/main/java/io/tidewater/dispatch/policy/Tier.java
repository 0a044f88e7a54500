package io.tidewater.dispatch.policy;

import java.util.List;

/** Where a type waits. The first four are served in this order, and the rest share what is left. */
enum Tier {
  /** It keeps up, and has just completed a quick job. */
  PROMPT,
  /** Nothing speaks against it, but it has completed nothing since the slots filled. */
  UNTRIED,
  /** It keeps up, with jobs whose slots would not come back in time for quick ones. */
  LONG,
  /** A job is overdue, or it wants more slots than it has been using. A few more jobs will tell. */
  TRIAL,
  /** Its jobs are on time, but it has more of them than there are slots. */
  BACKLOG,
  /** Like a backlog, while a {@link ConcurrencySearch} holds it to a limit. */
  LIMITED,
  /** Its trials were overdue too, though jobs do come back. */
  SLOW,
  /** Likewise, and none has come back; or it is waiting out the start of a trial. */
  HUNG;

  static final List<Tier> ALL = List.of(values());
  static final List<Tier> SHARED = List.of(BACKLOG, LIMITED, SLOW, HUNG);

  /** Whether its types are held to a share of the slots. */
  boolean isShared() {
    return compareTo(BACKLOG) >= 0;
  }
}
