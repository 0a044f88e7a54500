package io.tidewater.protocol.batch;

/** What a batch is told of one part. */
public enum PartEnd {
  /** Nothing undoes this one. */
  COMPLETED,
  DEAD,
  CANCELLED,
  /** It had died, and is to run again. */
  PENDING
}
