package io.tidewater.log.lead;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;

/**
 * The jobs that the relay passes over for now: those that are damaged, which would stop their
 * lanes, and all while a salvage refills the shard.
 */
final class Withheld {
  private final ShardStore store;
  private boolean all;
  private long mendsSeen;

  Withheld(ShardStore store) {
    this.store = store;
    all = isRefilling();
    mendsSeen = store.mends();
  }

  /** A lease on a damaged job still has to be ended. */
  boolean contains(JobRef job) {
    return all || (store.isDamaged(job) && !job.fillsSlot());
  }

  /** Returns whether any job is no longer withheld. */
  boolean tick() {
    boolean released = (all && !isRefilling()) || mendsSeen != store.mends();
    all = isRefilling();
    mendsSeen = store.mends();
    return released;
  }

  private boolean isRefilling() {
    return store.storage().refill().holdsJobsOf(store.shard());
  }
}
