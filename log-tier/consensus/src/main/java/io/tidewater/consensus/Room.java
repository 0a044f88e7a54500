package io.tidewater.consensus;

/** Whether a replica's disk can take new jobs. */
public enum Room {
  AVAILABLE,
  /** Not now, but space is being reclaimed. */
  RECLAIMING,
  EXHAUSTED,
  /** So far past its bound that the replica must not even follow the log. */
  OVERRUN
}
