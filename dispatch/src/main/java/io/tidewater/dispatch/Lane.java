package io.tidewater.dispatch;

/** Where a type waits for a pool's slots. Earlier lanes go first, and get more of the reserve. */
enum Lane {
  /** Keeping up, and not the cause of the shortage. */
  PROMPT,
  /** Not the cause of the shortage either, but behind. */
  CATCHING_UP,
  /** It runs nothing, and nothing speaks against it. One job will show what it is. */
  TRIAL,
  /** One job was long, or is still running. That may be chance. */
  RETRIAL,
  /** Shares what is left equally, by weight. */
  FAIR
}
