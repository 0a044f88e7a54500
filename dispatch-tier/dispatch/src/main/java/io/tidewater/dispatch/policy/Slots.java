package io.tidewater.dispatch.policy;

/** What a pool of workers has to give. */
public interface Slots {
  int size();

  int free();

  /** False if they are an estimate, as for pollers. */
  boolean isExact();

  /** Whether the next slot is in a batch that is leaving anyway, with quick jobs. */
  boolean isBatchOpen();

  /** Whether the pool is so new that more of its pollers are likely to be on their way. */
  boolean isGathering(long now);
}
