package io.tidewater.log.store.cold;

import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A leader's count, for each lane, of the cold jobs that were delayed or in backoff and have since
 * fallen due. Like the lanes' tallies it follows checkpoints, and it reads each job's row once.
 */
public final class DueCounts {
  private static final int ROWS_PER_STEP = 50_000;

  /** A row has its job's last error, so a step's rows do not fit in memory together. */
  private static final int ROWS_PER_READ = 512;

  /** What a seek costs, in rows. */
  private static final int ROWS_PER_SEEK = 20;

  /**
   * {@code count} jobs wait before {@code upTo}, and no other falls due before {@code nextMillis}.
   */
  private record Mark(Position upTo, long count, long nextMillis) {
    static final Mark START = new Mark(Position.START, 0, 0);
  }

  /** One checkpoint's work. Its background task has the only use of it until {@link #publish}. */
  public final class Step {
    private final @Nullable Int2ObjectHashMap<Mark> before = marks;
    private final Int2ObjectHashMap<Mark> after = new Int2ObjectHashMap<>();
    private final List<Integer> ripe = new ArrayList<>();
    private final long lastHash = lastOwnHash;
    private final long nowMillis = clock.wallMillis();

    Step() {
      if (before == null || cold.total().timed() == 0) {
        return;
      }
      for (Rows.Lane lane : cold.lanes().cached()) {
        if (lane.tally().timed() > 0 && markOf(lane.number()).nextMillis() <= nowMillis) {
          ripe.add(lane.number());
        }
      }
    }

    public boolean isEmpty() {
      return ripe.isEmpty();
    }

    private boolean counts(Rows.Slot slot, Status status) {
      return status.kind() == Status.Kind.WAITING && slot.hash() <= lastHash;
    }

    private Mark markOf(int lane) {
      return after.getOrDefault(
          lane, Objects.requireNonNull(before).getOrDefault(lane, Mark.START));
    }

    /**
     * Notes that the checkpoint adds a job's status to the index, or with -1 that it removes it.
     */
    public void note(Rows.Slot slot, Status status, int sign) {
      if (before != null && counts(slot, status)) {
        Mark mark = markOf(slot.lane());
        after.put(
            slot.lane(),
            Position.of(status, slot.sequence()).compareTo(mark.upTo()) < 0
                ? new Mark(mark.upTo(), mark.count() + sign, mark.nextMillis())
                : new Mark(
                    mark.upTo(), mark.count(), Math.min(mark.nextMillis(), status.atMillis())));
      }
    }

    /** Blocks. It follows the checkpoint's write. */
    public void advance() throws IOException {
      for (int i = 0, rowsLeft = ROWS_PER_STEP; i < ripe.size() && rowsLeft > 0; ) {
        int rowsMax = Math.min(rowsLeft, ROWS_PER_READ);
        Mark mark = markOf(ripe.get(i));
        List<Rows.Stored> rows = index.readTimed(ripe.get(i), mark.upTo(), nowMillis, rowsMax);
        Position upTo = mark.upTo();
        long count = mark.count();
        long nextMillis = rows.size() < rowsMax ? Long.MAX_VALUE : 0;
        for (Rows.Stored row : rows) {
          Status status = Objects.requireNonNull(row.status());
          if (status.atMillis() > nowMillis) {
            nextMillis = status.atMillis();
          } else {
            upTo = new Position(status.atMillis(), row.slot().sequence() + 1);
            count += counts(row.slot(), status) ? 1 : 0;
          }
        }
        after.put(ripe.get(i), new Mark(upTo, count, nextMillis));
        rowsLeft -= rows.size() + ROWS_PER_SEEK;
        i += nextMillis > nowMillis ? 1 : 0;
      }
    }

    /**
     * Follows the adoption of the lanes. A step from an earlier term changes only that term's map.
     */
    public void publish() {
      if (before != null) {
        before.putAll(after);
        if (before.size() > cold.lanes().cachedCount()) {
          before.keySet().removeIfInt(lane -> cold.lanes().cached(lane) == null);
        }
      }
    }
  }

  private final ShardIndex index;
  private final ColdJobs cold;
  private final Clock clock;
  private @Nullable Int2ObjectHashMap<Mark> marks;
  private long lastOwnHash = Long.MAX_VALUE;

  public DueCounts(ShardIndex index, ColdJobs cold, Clock clock) {
    this.index = index;
    this.cold = cold;
    this.clock = clock;
  }

  public void want(boolean leading) {
    marks = leading ? new Int2ObjectHashMap<>() : null;
  }

  /** A split makes it count again, without the strays. */
  public void ownThrough(long hash) {
    if (hash != lastOwnHash) {
      lastOwnHash = hash;
      want(marks != null);
    }
  }

  public Step nextStep() {
    return new Step();
  }

  public void forEach(ObjLongConsumer<TypeName> visitor) {
    for (Rows.Lane lane : cold.lanes().cached()) {
      if (countOf(lane) > 0) {
        visitor.accept(lane.name(), countOf(lane));
      }
    }
  }

  public long countOf(Rows.Lane lane) {
    Mark mark = marks == null ? null : marks.get(lane.number());
    return mark == null ? 0 : Math.max(0, mark.count());
  }
}
