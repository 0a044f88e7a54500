package io.tidewater.log.lead.backup;

import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;

/** Removes the records that stayed only for backups, once those have read them or have ended. */
final class Releases {
  private static final int RECORDS_PER_STEP = 4_096;

  private final ShardStore store;
  private final Proposals proposals;

  // The numbers that are left to look at. A new leader does not know what the last one left.
  private long from;
  private long below = Long.MAX_VALUE;
  private boolean busy;

  Releases(ShardStore store, Proposals proposals) {
    this.store = store;
    this.proposals = proposals;
  }

  /** Follows the decision by which a hold lets go of these numbers. */
  void add(long first, long end) {
    if (first >= end) {
      return;
    }
    // Only then has the store every record that the hold has kept.
    proposals.afterCommit(() -> {
      boolean isIdle = from >= below;
      from = isIdle ? first : Math.min(from, first);
      below = isIdle ? end : Math.max(below, end);
    });
  }

  void tick() {
    if (busy || from >= below) {
      return;
    }
    long[] listed =
        new Sequences(store).list(Sequences.Kind.ONLY_FOR_BACKUPS, from, below, RECORDS_PER_STEP);
    from = listed.length < RECORDS_PER_STEP ? below : listed[RECORDS_PER_STEP - 1] + 1;
    if (listed.length > 0) {
      busy = true;
      new StoreReads(store)
          .find(
              listed,
              found -> {
                found.values().forEach(proposals::releaseIfRead);
                proposals.afterCommit(() -> busy = false);
              });
    }
  }
}
