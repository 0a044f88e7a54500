package io.tidewater.protocol.access;

/** What a token may do with a queue. No right includes another. */
public enum Right {
  /** Enqueue jobs. */
  PRODUCE,
  /** Lease jobs and report their outcomes. */
  WORK,
  /** Look at, cancel and redrive jobs, and set policies. On every queue, also run the cluster. */
  ADMIN,
  /** Read statistics, metrics and policies, as the other rights also may, and nothing more. */
  READ,
  /** Look up and list jobs, dead letters and workers, and change nothing. */
  INSPECT,
  /** On every queue: copy the cluster as its standby, and close it for a promotion. */
  MIRROR
}
