package io.tidewater.log.store;

import io.tidewater.log.store.entry.JobRecords;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The IDs of the owed records that one search has met. A long ID is only in its record, so a peer
 * must supply that before the search can end. What none supplies is as good as damaged.
 */
final class OwedIds {
  /** Whole records come, and only their IDs are kept. */
  private static final int RECORDS_PER_FETCH = 64;

  private final Map<Long, byte[]> fetched = new HashMap<>();
  private final LongHashSet asked = new LongHashSet();

  /** On any thread, but not during a fetch. */
  byte @Nullable [] idOf(long sequence) {
    return fetched.get(sequence);
  }

  /** Returns false if it has nothing to ask for. Otherwise the search is then to begin again. */
  boolean tryFetch(ShardStore store, LongStream unreadable, Runnable searchAgain) {
    long[] owed = unreadable.filter(store.debt()::contains).filter(asked::add).toArray();
    if (owed.length > 0) {
      Runnable leave = store.gate().hold();
      fetch(
          store,
          owed,
          0,
          () -> {
            searchAgain.run();
            leave.run();
          });
    }
    return owed.length > 0;
  }

  private void fetch(ShardStore store, long[] owed, int from, Runnable done) {
    int to = Math.min(owed.length, from + RECORDS_PER_FETCH);
    store
        .debt()
        .holders()
        .fetch(
            Arrays.copyOfRange(owed, from, to),
            records -> {
              records.forEach(
                  (sequence, record) -> fetched.put(sequence, JobRecords.headAt(record, 0).id()));
              // Peers that are silent would hold the search up once for each fetch.
              if (to < owed.length && !records.isEmpty()) {
                fetch(store, owed, to, done);
              } else {
                done.run();
              }
            });
  }
}
