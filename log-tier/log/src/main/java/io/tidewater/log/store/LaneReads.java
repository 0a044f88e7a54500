package io.tidewater.log.store;

import io.tidewater.log.store.cold.ColdLanes;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads of a shard's types from the index, for when memory lacks some. A list of due types misses
 * none that were due at the call, and may name some whose jobs have since been taken.
 */
public final class LaneReads {
  /** {@code lastType} is where to go on; null at the queue's end. */
  public record Page(List<TypeName> due, @Nullable String lastType) {}

  /** For a queue with more types, one pass over all rows is quicker. */
  private static final int LOOKUPS_MAX = 4_096;

  private final ShardStore store;
  private final LaneRows rows;

  public LaneReads(ShardStore store) {
    this.store = store;
    rows = store.index().lanes();
  }

  /** Those of these types that have jobs due. */
  public void findDue(List<TypeName> names, Consumer<List<TypeName>> done) {
    if (names.isEmpty()) {
      done.accept(names);
      return;
    }
    long now = nowMillis();
    store
        .gate()
        .run(
            Pool.PROMPT_READ,
            () -> {
              List<TypeName> due = new ArrayList<>();
              for (TypeName name : names) {
                addIfDue(rows.read(name), now, due);
              }
              return due;
            },
            done);
  }

  /** Looks at a queue's next types, in an order of the index's own. All follow the empty type. */
  public void listDue(TypeName after, int count, Consumer<Page> done) {
    long now = nowMillis();
    store
        .gate()
        .run(
            Pool.PROMPT_READ,
            () -> {
              LaneRows.Page page = rows.listAfter(after, count);
              List<TypeName> due = new ArrayList<>();
              for (int number : page.numbers()) {
                addIfDue(rows.read(number), now, due);
              }
              return new Page(due, page.last());
            },
            done);
  }

  /**
   * Visits the cold jobs of all types that have fallen due from a place on, up to {@code count},
   * and then gives the place of the next.
   */
  public void scanDueTimes(
      Position from, int count, BiConsumer<TypeName, Position> visitor, Consumer<Position> done) {
    long now = nowMillis();
    ColdLanes.Names names = store.cold().lanes().names();
    store
        .gate()
        .run(
            Pool.PROMPT_READ,
            () -> {
              List<LaneRows.Alarm> alarms = rows.readAlarms(from, now, count + 1);
              for (LaneRows.Alarm alarm : alarms) {
                names.read(alarm.lane());
              }
              return alarms;
            },
            alarms -> {
              int next = 0;
              for (;
                  next < Math.min(count, alarms.size()) && alarms.get(next).at().atMillis() <= now;
                  next++) {
                TypeName name = names.of(alarms.get(next).lane());
                if (name != null) {
                  visitor.accept(name, alarms.get(next).at());
                }
              }
              done.accept(next < alarms.size() ? alarms.get(next).at() : Position.END);
            });
  }

  /**
   * The cold types that {@link ShardStore#forEachTally} leaves out now: of one queue, or with an
   * empty name of all. Those past what stats can list come summed, as {@link TypeName#OTHERS}.
   */
  public void tallyUncached(String queue, Consumer<Map<TypeName, Tally>> done) {
    if (store.cold().lanes().isWhole()) {
      done.accept(Map.of());
      return;
    }
    List<Rows.Lane> cached = store.cold().lanes().cached();
    Tally total = store.cold().total();
    store
        .gate()
        .run(
            Pool.PROMPT_READ,
            () -> queue.isEmpty() ? tallyAllBut(cached, total) : tallyQueueBut(queue, cached),
            done);
  }

  private Map<TypeName, Tally> tallyAllBut(List<Rows.Lane> cached, Tally total) throws IOException {
    IntHashSet known = numbersOf(cached);
    Map<TypeName, Tally> found = new LinkedHashMap<>();
    long[] bytes = {cached.stream().mapToLong(lane -> LogType.bytesOf(lane.name())).sum()};
    rows.visitWhile(lane -> {
      if (!known.contains(lane.number())) {
        found.put(lane.name(), lane.tally());
        bytes[0] += LogType.bytesOf(lane.name());
      }
      return bytes[0] <= LogType.LIST_BYTES_MAX;
    });
    if (bytes[0] > LogType.LIST_BYTES_MAX) {
      Stream<Tally> listed =
          Stream.concat(cached.stream().map(Rows.Lane::tally), found.values().stream());
      found.put(TypeName.OTHERS, listed.reduce(total, Tally::minus));
    }
    return found;
  }

  private Map<TypeName, Tally> tallyQueueBut(String queue, List<Rows.Lane> cached)
      throws IOException {
    IntHashSet known = numbersOf(cached);
    Map<TypeName, Tally> found = new LinkedHashMap<>();
    long[] bytes = {0};
    Consumer<Rows.Lane> add =
        lane -> {
          if (lane.name().queue().equals(queue) && !known.contains(lane.number())) {
            bytes[0] += LogType.bytesOf(lane.name());
            found.merge(
                bytes[0] <= LogType.LIST_BYTES_MAX ? lane.name() : TypeName.OTHERS,
                lane.tally(),
                Tally::plus);
          }
        };
    LaneRows.Page page = rows.listAfter(new TypeName(queue, ""), LOOKUPS_MAX);
    if (page.last() != null) {
      rows.forEach(add);
    } else {
      for (int number : page.numbers()) {
        Optional.ofNullable(rows.read(number)).ifPresent(add);
      }
    }
    return found;
  }

  private static IntHashSet numbersOf(List<Rows.Lane> lanes) {
    IntHashSet numbers = new IntHashSet(lanes.size());
    lanes.forEach(lane -> numbers.add(lane.number()));
    return numbers;
  }

  private void addIfDue(Rows.@Nullable Lane lane, long nowMillis, List<TypeName> due)
      throws IOException {
    if (lane != null && (lane.tally().plain() > 0 || hasTimedDue(lane, nowMillis))) {
      due.add(lane.name());
    }
  }

  private boolean hasTimedDue(Rows.Lane lane, long nowMillis) throws IOException {
    return lane.tally().unfinished() > 0
        && store.index().readTimed(lane.number(), Position.START, nowMillis, 1).stream()
            .anyMatch(row -> Position.of(row.status(), 0).atMillis() <= nowMillis);
  }

  private long nowMillis() {
    return store.storage().platform().clock().wallMillis();
  }
}
