package io.tidewater.relay;

import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.index.Rows;
import io.tidewater.protocol.TypeName;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Puts a store's jobs into their lanes, the cold ones first as they are the older. Among very many
 * types that takes several steps, since a leader that did it in one could lose its term meanwhile.
 */
final class Rescan {
  private static final long NONE = Long.MAX_VALUE;

  private final ShardStore store;
  private final Lanes lanes;
  private Iterator<Rows.Lane> coldTypes = Collections.emptyIterator();
  private Consumer<JobRef> residents = _ -> {};
  private long nextHot = NONE;

  Rescan(ShardStore store, Lanes lanes) {
    this.store = store;
    this.lanes = lanes;
  }

  void beginCold() {
    coldTypes = store.cold().lanes().cached().iterator();
  }

  void beginResident(Consumer<JobRef> visitor) {
    residents = visitor;
    nextHot = 0;
  }

  boolean isDone() {
    return !coldTypes.hasNext() && nextHot == NONE;
  }

  /** Only new lanes count, as a job whose lane exists costs little. */
  void step(int newLanesMax) {
    long madeMax = lanes.made() + newLanesMax;
    while (coldTypes.hasNext() && lanes.made() < madeMax) {
      Rows.Lane type = coldTypes.next();
      boolean hasTimed = type.tally().timed() + type.tally().leased() > 0;
      lanes.lane(type.name()).rewind(type.tally().mayHavePlain(), hasTimed);
    }
    if (coldTypes.hasNext() || nextHot == NONE) {
      return;
    }
    // In each step, as a spill may have put hot jobs here since the last.
    store.cold().unflushed().values().forEach(residents);
    long from = nextHot;
    nextHot = NONE;
    store
        .hot()
        .forEachWhile(
            from,
            job -> {
              residents.accept(job);
              nextHot = lanes.made() < madeMax ? NONE : job.sequence() + 1;
              return nextHot == NONE;
            });
  }

  /**
   * Those that it has yet to come to are in no lane, which the spill would tell where they went.
   */
  void spillingPlain(TypeName name, long lastSequence) {
    if (lastSequence >= nextHot) {
      lanes.lane(name).rewind(true, false);
    }
  }
}
