package io.tidewater.log.store;

import io.tidewater.log.store.cold.ColdLanes;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.Cut;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
  /** {@code last} is where to go on; null at the queue's end. */
  public record Page(List<TypeName> due, @Nullable TypeName last) {}

  /** See {@link TypeList}. */
  public record Tallies(Map<TypeName, Tally> byName, byte @Nullable [] unlistedFrom) {}

  /** What a look-up costs, in rows of a pass. */
  private static final int ROWS_PER_LOOKUP = 8;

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
   *
   * @param listed types that the caller lists anyway, and so needs whole
   */
  public void tallyUncached(String queue, Stream<TypeName> listed, Consumer<Tallies> done) {
    if (store.cold().lanes().isWhole()) {
      done.accept(new Tallies(Map.of(), null));
    } else {
      store.gate().run(Pool.PROMPT_READ, new Tallying(queue, listed)::read, done);
    }
  }

  private final class Tallying {
    private final List<Rows.Lane> cached = store.cold().lanes().cached();
    private final long laneCount = store.cold().lanes().count();
    private final @Nullable Cut cut = store.handedOverAt();
    private final Tally total =
        cut == null ? store.cold().total() : store.cold().lanes().totalBelowCut();
    private final IntHashSet wanted = new IntHashSet();
    private final Set<TypeName> wantedNames = new HashSet<>();
    private final Map<TypeName, Tally> found = new LinkedHashMap<>();
    private final String queue;
    private final Stream<TypeName> listed;
    private long listBytes;
    private @Nullable TypeName lastWanted;
    private byte @Nullable [] unlistedFrom;

    Tallying(String queue, Stream<TypeName> listed) {
      this.queue = queue;
      this.listed = listed;
    }

    Tallies read() throws IOException {
      if (queue.equals(TypeList.BY_QUEUE)) {
        return sumByQueue();
      }
      rows.visitKeysWhile(queue, this::wantIfItFits);
      if (unlistedFrom != null) {
        listed.flatMap(TypeName::lanes).forEach(wantedNames::add);
      }
      for (Rows.Lane lane : cached) {
        wanted.remove(lane.number());
        wantedNames.remove(lane.name());
      }
      boolean lacksTotal = unlistedFrom != null && !queue.isEmpty();
      if (lacksTotal || wanted.size() + 2L * wantedNames.size() > laneCount / ROWS_PER_LOOKUP) {
        readInOnePass();
      } else {
        lookUp();
      }
      return new Tallies(found, unlistedFrom);
    }

    private Tallies sumByQueue() throws IOException {
      IntHashSet known = numbersOf(cached);
      rows.forEach(lane -> {
        if (!known.contains(lane.number())) {
          TypeName name = lane.name().wholeQueue();
          listBytes += found.containsKey(name) ? 0 : LogType.bytesOf(name);
          boolean fits = listBytes <= LogType.LIST_BYTES_MAX || found.containsKey(name);
          found.merge(fits ? name : TypeName.OTHERS, lane.below(cut), Tally::plus);
        }
      });
      return new Tallies(found, found.containsKey(TypeName.OTHERS) ? new byte[0] : null);
    }

    private boolean wantIfItFits(byte[] key, int number) {
      TypeName type = TypeName.ofKey(key, 0).whole();
      listBytes += type.equals(lastWanted) ? 0 : LogType.ROW_BYTES + key.length - 1;
      if (listBytes > LogType.LIST_BYTES_MAX) {
        unlistedFrom = type.key();
        return false;
      }
      lastWanted = type;
      wanted.add(number);
      return true;
    }

    private void readInOnePass() throws IOException {
      IntHashSet known = numbersOf(cached);
      rows.forEach(lane -> {
        if ((queue.isEmpty() || lane.name().queue().equals(queue))
            && !known.contains(lane.number())) {
          boolean isWanted = wanted.contains(lane.number()) || wantedNames.contains(lane.name());
          TypeName name = isWanted ? lane.name() : TypeName.OTHERS;
          found.merge(name, lane.below(cut), Tally::plus);
        }
      });
    }

    private void lookUp() throws IOException {
      for (TypeName name : wantedNames) {
        Optional.ofNullable(rows.numberOf(name)).ifPresent(wanted::add);
      }
      for (int number : wanted) {
        Optional.ofNullable(rows.read(number))
            .ifPresent(lane -> found.put(lane.name(), lane.below(cut)));
      }
      if (unlistedFrom != null) {
        Stream<Tally> named =
            Stream.concat(cached.stream().map(lane -> lane.below(cut)), found.values().stream());
        found.put(TypeName.OTHERS, named.reduce(total, Tally::minus));
      }
    }
  }

  private static IntHashSet numbersOf(List<Rows.Lane> lanes) {
    IntHashSet numbers = new IntHashSet(lanes.size());
    lanes.forEach(lane -> numbers.add(lane.number()));
    return numbers;
  }

  private void addIfDue(Rows.@Nullable Lane lane, long nowMillis, List<TypeName> due)
      throws IOException {
    if (lane != null && (lane.tally().mayHavePlain() || hasTimedDue(lane, nowMillis))) {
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
