package io.tidewater.dispatch;

/** Where a type waits for a pool's slots. Earlier lanes go first, and get more of the reserve. */
enum Lane {
  /** Keeping up, and not the cause of the shortage. */
  PROMPT,
  /** Likewise, with long jobs. The last slots would not come back in time for quick ones. */
  PROMPT_LONG,
  /** It belongs in one of the last two, but has had no start for seconds. It gets one. */
  OVERDUE,
  /** Not the cause of the shortage either, but behind. */
  CATCHING_UP,
  CATCHING_UP_LONG,
  /** It runs nothing, and nothing speaks against it. One job will show what it is. */
  TRIAL,
  /** One job was long, or is still running. That may be chance. */
  RETRIAL,
  /** Shares what is left equally, by weight. */
  FAIR;

  boolean isPrompt() {
    return this == PROMPT || this == PROMPT_LONG;
  }

  boolean isCatchingUp() {
    return this == CATCHING_UP || this == CATCHING_UP_LONG;
  }

  /** Whether a slot that it has to leave free may go to a later lane. */
  boolean yields() {
    return this == PROMPT_LONG || this == OVERDUE || this == CATCHING_UP_LONG;
  }
}
