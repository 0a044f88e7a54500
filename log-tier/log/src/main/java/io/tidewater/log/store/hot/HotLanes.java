package io.tidewater.log.store.hot;

import io.tidewater.log.store.entry.RunningTally;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Numbers and counts the types that have hot jobs. */
public final class HotLanes {
  private static final int IDLE_LANES_MIN = 8_192;

  /** With the relay's lane, which any replica may come to need. */
  private static final int BYTES_PER_LANE = 700;

  /** Spilling cannot be what a handful of types waits for. */
  private static final int LANES_UNCOUNTED = 64;

  private static final class Counts extends RunningTally {
    final int number;
    int nameBytes;
    int jobs;

    Counts(int number) {
      this.number = number;
    }
  }

  private final Map<TypeName, Counts> byName = new LinkedHashMap<>();
  private final List<Counts> byNumber = new ArrayList<>();
  private final List<@Nullable TypeName> names = new ArrayList<>();
  private final IntArrayList freeNumbers = new IntArrayList();
  private final RunningTally total = new RunningTally();
  private int inUse;
  private long inUseNameBytes;
  private int forgetAtSize = IDLE_LANES_MIN;

  /** The number is good until its lane has no jobs. */
  int numberOf(TypeName name) {
    Counts lane = byName.get(name);
    if (lane == null) {
      if (byName.size() >= forgetAtSize) {
        forgetIdle();
      }
      if (freeNumbers.isEmpty()) {
        freeNumbers.addInt(byNumber.size());
        byNumber.add(new Counts(byNumber.size()));
        names.add(null);
      }
      lane = byNumber.get(freeNumbers.removeAt(freeNumbers.size() - 1));
      byName.put(name, lane);
      names.set(lane.number, name);
      lane.nameBytes = name.sizeBytes();
    }
    return lane.number;
  }

  private void forgetIdle() {
    for (Iterator<Counts> lanes = byName.values().iterator(); lanes.hasNext(); ) {
      Counts lane = lanes.next();
      if (lane.jobs == 0) {
        lanes.remove();
        names.set(lane.number, null);
        freeNumbers.addInt(lane.number);
      }
    }
    forgetAtSize = Math.max(IDLE_LANES_MIN, 2 * byName.size());
  }

  TypeName nameOf(int number) {
    return Objects.requireNonNull(names.get(number));
  }

  List<@Nullable TypeName> copyNames() {
    return new ArrayList<>(names);
  }

  void count(int number, @Nullable Status status, int length, int sign) {
    Counts lane = byNumber.get(number);
    lane.add(status, length, sign);
    lane.jobs += sign;
    if (lane.jobs == (sign > 0 ? 1 : 0)) {
      inUse += sign;
      inUseNameBytes += (long) sign * lane.nameBytes;
    }
    total.add(status, length, sign);
  }

  public long memoryBytes() {
    return inUse <= LANES_UNCOUNTED
        ? 0
        : (long) (inUse - LANES_UNCOUNTED) * BYTES_PER_LANE + inUseNameBytes;
  }

  public long diskBytes() {
    return LaneRows.bytesFor(inUse, inUseNameBytes);
  }

  public Tally total() {
    return total.tally();
  }

  public void forEach(BiConsumer<TypeName, Tally> visitor) {
    byName.forEach((name, lane) -> {
      Tally tally = lane.tally();
      if (!tally.isEmpty()) {
        visitor.accept(name, tally);
      }
    });
  }
}
