package io.tidewater.dispatch.policy;

/** Why a type that could use a slot is not getting one. */
public enum Reason {
  /** Nothing is held against it. */
  SLOTS_BUSY,
  /** Likewise, but most slots are held by jobs that should have come back long ago. */
  SLOTS_HUNG,
  ON_TRIAL,
  SLOW,
  HUNG,
  /** Less concurrency has been found to complete more. */
  BACKED_OFF
}
