package io.tidewater.protocol;

/** The first three apply to dead jobs, and the others to unfinished ones unless they say more. */
public enum Operation {
  LIST_DEAD,
  REDRIVE,
  DELETE_DEAD,
  PURGE,
  RETRY_NOW,
  /** Lists every job, whatever its state. */
  EXPORT,
  LIST_WAITING,
  /** Lists what is kept of finished jobs, whatever the selection. */
  EXPORT_FINISHED,
  /**
   * For the SQS endpoint: frees for good the IDs that {@link SqsLabels#LAST_DELETED} frees while it
   * is there.
   */
  FORGET_IDS,
  /** Those of {@link #LIST_WAITING} that have been charged an attempt. */
  LIST_FAILING;

  /** Whether it returns the jobs, and changes nothing. */
  public boolean lists() {
    return this == LIST_DEAD
        || this == EXPORT
        || this == LIST_WAITING
        || this == LIST_FAILING
        || this == EXPORT_FINISHED;
  }
}
