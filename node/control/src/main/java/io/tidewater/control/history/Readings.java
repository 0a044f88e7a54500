package io.tidewater.control.history;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;

import io.tidewater.protocol.Reading;
import io.tidewater.protocol.TypeName;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Sums readings, into a list that is short however many nodes, queues and types there are. */
public final class Readings {
  private static final int LEADERS = 64;

  private static final List<Comparator<Reading>> QUEUE_RANKS =
      List.of(
          comparingLong(Reading::waiting),
          comparingDouble(queue -> queue.enqueued() + queue.completed() + queue.failed()),
          comparingLong(Reading::running));

  static final List<Comparator<Reading>> TYPE_RANKS =
      List.of(
          comparingLong(Reading::oldestAgeMillis),
          comparingLong(Reading::waiting),
          comparing(Reading::failsOrHangs).thenComparingLong(Reading::running));

  private Readings() {}

  /** Keeps the watched types, and those that lead by some measure. Other queues become one. */
  public static List<Reading> sum(Stream<Reading> parts, Collection<TypeName> watched) {
    Map<TypeName, Reading> all = new LinkedHashMap<>();
    parts.forEach(part -> all.merge(part.name(), part, Reading::plus));
    List<Reading> queues = all.values().stream().filter(Reading::isOfQueue).toList();
    List<Reading> types = all.values().stream().filter(row -> !row.isOfQueue()).toList();
    Set<TypeName> kept = new HashSet<>(watched);
    Stream.concat(leaders(queues, QUEUE_RANKS, LEADERS), leaders(types, TYPE_RANKS, LEADERS))
        .forEach(row -> kept.add(row.name()));
    Map<TypeName, Reading> few = new LinkedHashMap<>();
    for (Reading row : all.values()) {
      if (kept.contains(row.name())) {
        few.merge(row.name(), row, Reading::plus);
      } else if (row.isOfQueue()) {
        few.merge(TypeName.OTHERS, Reading.none(TypeName.OTHERS).plus(row), Reading::plus);
      }
    }
    return List.copyOf(few.values());
  }

  /** The greatest {@code count} by each of the ranks. */
  static <T> Stream<T> leaders(Collection<T> rows, List<Comparator<T>> ranks, int count) {
    return ranks.stream()
        .flatMap(rank -> rows.stream().sorted(rank.reversed()).limit(count))
        .distinct();
  }
}
