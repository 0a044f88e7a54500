package io.tidewater.log.store.cold;

import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SlotRow;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The next few plain slots of the types that are being drained. With thousands of types each pull
 * is of a few jobs, and a read of the index for each would cost more than they do.
 */
public final class ReadAhead {
  private static final int SLOTS = 40;

  /** Types that nobody drains any more must not keep the others out. */
  private static final long FORGET_EVERY_MILLIS = 10_000;

  /** It has every slot of its lane from {@code from} up to its last. */
  public record Run(long from, SlotRow slots) {}

  private final Int2ObjectHashMap<Run> byLane = new Int2ObjectHashMap<>();
  private final int lanesMax;
  private long forgetAtMillis = Long.MIN_VALUE;

  public ReadAhead(int lanesMax) {
    this.lanesMax = lanesMax;
  }

  /** Exactly so many slots from a number on, or null if the index must be read. */
  public @Nullable List<Rows.Stored> take(int lane, long from, int count, long nowMillis) {
    if (nowMillis >= forgetAtMillis) {
      forgetAtMillis = nowMillis + FORGET_EVERY_MILLIS;
      forget();
    }
    Run run = byLane.get(lane);
    if (run == null
        || from < run.from()
        || run.slots().indexFrom(from) + count > run.slots().size()) {
      byLane.remove(lane);
      return null;
    }
    List<Rows.Stored> found = new ArrayList<>(count);
    run.slots().addTo(found, from, count);
    return found;
  }

  /** How many slots are welcome for a pull that wants so many. */
  public int countToRead(int count) {
    return count < SLOTS && byLane.size() < lanesMax ? count + SLOTS : count;
  }

  public void keep(int lane, Run run) {
    byLane.put(lane, run);
  }

  /** Slots say where their jobs lie, so this must follow every rewrite. */
  public void forget() {
    byLane.clear();
  }
}
