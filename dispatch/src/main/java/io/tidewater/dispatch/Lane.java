package io.tidewater.dispatch;

/** Where a type waits for a pool's slots. Earlier lanes go first. */
enum Lane {
  /** Keeping up, and not the cause of the shortage. It may take any free slot. */
  PROMPT,
  /** Behind, but a modest share of the slots should cure that. */
  CATCHING_UP,
  /** Shares what is left equally, by weight. */
  FAIR
}
