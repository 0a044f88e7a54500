package io.tidewater.log.lead;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;

/** The jobs that the relay passes over for now: damaged ones, which would stop their lanes. */
final class Withheld {
  private final ShardStore store;
  private long mendsSeen;

  Withheld(ShardStore store) {
    this.store = store;
    mendsSeen = store.mends();
  }

  /** A lease on a damaged job still has to be ended. */
  boolean contains(JobRef job) {
    return store.isDamaged(job) && !job.fillsSlot();
  }

  /** Returns whether any job is no longer withheld. */
  boolean tick() {
    boolean released = mendsSeen != store.mends();
    mendsSeen = store.mends();
    return released;
  }
}
