package io.tidewater.log.store.hot;

import io.tidewater.log.store.entry.RunningTally;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.entry.TypeTable;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Numbers and counts the types that have hot jobs. */
public final class HotLanes {
  private static final int IDLE_LANES_MIN = 8_192;

  /** With the relay's lane, which any replica may come to need. */
  private static final int BYTES_PER_LANE = 750;

  /** Spilling cannot be what a handful of types waits for. */
  private static final int LANES_UNCOUNTED = 64;

  private static final class Lane extends TypeTable.Row {
    final RunningTally tally = new RunningTally();
    final int number;
    final int nameBytes;
    int jobs;

    Lane(TypeName name, int number) {
      super(name);
      this.number = number;
      nameBytes = name.sizeBytes();
    }
  }

  private final TypeTable<Lane> byName = new TypeTable<>(this::newLane);
  private final List<@Nullable Lane> byNumber = new ArrayList<>();

  /** The same by name alone, which a spill can copy without a look at each lane. */
  private final List<@Nullable TypeName> names = new ArrayList<>();

  private final IntArrayList freeNumbers = new IntArrayList();
  private final RunningTally total = new RunningTally();
  private int inUse;
  private long inUseNameBytes;
  private int forgetAtSize = IDLE_LANES_MIN;

  /** The number is good until its lane has no jobs. */
  int numberOf(byte[] queue, byte[] type) {
    if (byName.size() >= forgetAtSize) {
      byName.removeIf(this::freeIfIdle);
      forgetAtSize = Math.max(IDLE_LANES_MIN, 2 * byName.size());
    }
    return byName.rowOf(queue, type).number;
  }

  private Lane newLane(TypeName name) {
    if (freeNumbers.isEmpty()) {
      freeNumbers.addInt(byNumber.size());
      byNumber.add(null);
      names.add(null);
    }
    Lane lane = new Lane(name, freeNumbers.removeAt(freeNumbers.size() - 1));
    byNumber.set(lane.number, lane);
    names.set(lane.number, name);
    return lane;
  }

  private boolean freeIfIdle(Lane lane) {
    if (lane.jobs == 0) {
      byNumber.set(lane.number, null);
      names.set(lane.number, null);
      freeNumbers.addInt(lane.number);
    }
    return lane.jobs == 0;
  }

  TypeName nameOf(int number) {
    return Objects.requireNonNull(byNumber.get(number)).name();
  }

  List<@Nullable TypeName> copyNames() {
    return new ArrayList<>(names);
  }

  void count(int number, @Nullable Status status, int length, int sign) {
    Lane lane = Objects.requireNonNull(byNumber.get(number));
    lane.tally.add(status, length, sign);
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
    byName.forEach(lane -> {
      Tally tally = lane.tally.tally();
      if (!tally.isEmpty()) {
        visitor.accept(lane.name(), tally);
      }
    });
  }
}
