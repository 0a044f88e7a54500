package io.tidewater.log.store.hot;

import io.tidewater.log.store.entry.RunningTally;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.entry.TypeTable;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.platform.Census;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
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
  private static final int BYTES_PER_LANE = 750;

  /** Spilling cannot be what a handful of types waits for. */
  private static final int LANES_UNCOUNTED = 64;

  private static final class Lane extends TypeTable.Row {
    final RunningTally tally = new RunningTally();
    final int number;
    final int nameBytes;
    final String queue;
    int jobs;

    /** The part of the tally that a split has given away. */
    @Nullable RunningTally strays;

    /** Of its whole queue but for strays, once {@link #bytesOf} has been asked about that. */
    @Nullable RunningTally ofQueue;

    Lane(TypeName name, int number) {
      super(name);
      this.number = number;
      nameBytes = name.sizeBytes();
      queue = name.queue();
    }

    Tally owned() {
      return strays == null ? tally.tally() : tally.tally().minus(strays.tally());
    }
  }

  private final TypeTable<Lane> byName = new TypeTable<>(this::newLane);
  private final List<@Nullable Lane> byNumber = new ArrayList<>();

  /** The same by name alone, which a spill can copy without a look at each lane. */
  private final List<@Nullable TypeName> names = new ArrayList<>();

  private final IntArrayList freeNumbers = new IntArrayList();
  private final RunningTally total = new RunningTally();
  private final RunningTally strays = new RunningTally();
  private final Map<String, RunningTally> byQueue = new HashMap<>();
  private int inUse;
  private long inUseNameBytes;
  private int forgetAtSize = IDLE_LANES_MIN;

  /** The number is good until its lane has no jobs. */
  int numberOf(byte[] queue, byte[] type, Priority priority) {
    if (byName.size() >= forgetAtSize) {
      byName.removeIf(this::freeIfIdle);
      forgetAtSize = Math.max(IDLE_LANES_MIN, 2 * byName.size());
    }
    return byName.rowOf(queue, type, priority).number;
  }

  private Lane newLane(TypeName name) {
    if (freeNumbers.isEmpty()) {
      freeNumbers.addInt(byNumber.size());
      byNumber.add(null);
      names.add(null);
    }
    Lane lane = new Lane(name, freeNumbers.removeAt(freeNumbers.size() - 1));
    lane.ofQueue = byQueue.get(name.queue());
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

  /** Saves a look at its name. */
  String queueOf(int number) {
    return Objects.requireNonNull(byNumber.get(number)).queue;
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
    if (lane.ofQueue != null) {
      lane.ofQueue.add(status, length, sign);
    }
  }

  /** For a job that {@link #count} has counted, or counts too. */
  void countStray(int number, @Nullable Status status, int length, int sign) {
    Lane lane = Objects.requireNonNull(byNumber.get(number));
    lane.strays = Objects.requireNonNullElseGet(lane.strays, RunningTally::new);
    lane.strays.add(status, length, sign);
    strays.add(status, length, sign);
    if (lane.ofQueue != null) {
      lane.ofQueue.add(status, length, -sign);
    }
  }

  /** Against the queue's quota. The first call for a queue looks at every type. */
  public long bytesOf(String queue) {
    return byQueue.computeIfAbsent(queue, this::beginCounting).tally().jobBytes();
  }

  private RunningTally beginCounting(String queue) {
    RunningTally sum = new RunningTally();
    byName.forEach(lane -> {
      if (lane.name().queue().equals(queue)) {
        lane.ofQueue = sum;
        sum.add(lane.owned());
      }
    });
    return sum;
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

  /** Without strays. */
  public Tally owned() {
    return total().minus(strays.tally());
  }

  /** As {@link #forEach}, at the census's pace. */
  public void walk(Census census, BiConsumer<TypeName, Tally> visitor) {
    census.walk(
        byName.rows(),
        lane -> {
          if (lane.jobs > 0) {
            visitor.accept(lane.name(), lane.owned());
          }
        });
  }

  /** Without strays. */
  public void forEach(BiConsumer<TypeName, Tally> visitor) {
    byName.forEach(lane -> {
      Tally tally = lane.owned();
      if (!tally.isEmpty()) {
        visitor.accept(lane.name(), tally);
      }
    });
  }
}
