package io.tidewater.control;

import io.tidewater.protocol.NodeStats.DispatchType;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums lists of types, into no more rows than fit a message. */
final class TypeSums {
  private record Keyed(byte[] key, LogType row) {}

  private TypeSums() {}

  /**
   * In order of name. A type is listed only if every part tells how many of its jobs it has. The
   * rest are summed as {@link TypeName#OTHERS}.
   */
  static TypeList ofLogs(List<TypeList> parts) {
    List<LogType> all =
        sumByName(
            parts.stream().flatMap(part -> part.rows().stream()), LogType::name, TypeSums::add);
    List<byte[]> ends =
        parts.stream().map(TypeList::unlistedFrom).filter(Objects::nonNull).toList();
    if (ends.isEmpty() && bytesOf(all, LogType::name) <= LogType.LIST_BYTES_MAX) {
      return new TypeList(all, null);
    }
    Predicate<TypeName> isWhole =
        parts.stream()
            .map(TypeSums::countedIn)
            .reduce(Predicate.not(TypeName.OTHERS::equals), Predicate::and);
    TypeList kept = withinBound(all.stream().filter(row -> isWhole.test(row.name())));
    Set<TypeName> names = namesOf(kept.rows());
    LogType others = new LogType(TypeName.OTHERS, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    for (LogType row : all) {
      others = names.contains(row.name()) ? others : add(others, row);
    }
    return new TypeList(
        sumByName(
            Stream.concat(kept.rows().stream(), Stream.of(others)), LogType::name, TypeSums::add),
        Stream.concat(ends.stream(), Stream.ofNullable(kept.unlistedFrom()))
            .min(Arrays::compareUnsigned)
            .orElse(null));
  }

  static List<DispatchType> ofDispatchers(Stream<DispatchType> rows) {
    return busiest(
        sumByName(rows, DispatchType::name, TypeSums::add),
        DispatchType::name,
        Comparator.comparingInt(DispatchType::running).thenComparingInt(DispatchType::buffered),
        LogType.LIST_BYTES_MAX);
  }

  /** Whether the list tells how many jobs a type has, which may be none. */
  static Predicate<TypeName> countedIn(TypeList list) {
    byte[] end = list.unlistedFrom();
    if (end == null) {
      return _ -> true;
    }
    Set<TypeName> listed = namesOf(list.rows());
    return name -> listed.contains(name) || Arrays.compareUnsigned(name.key(), end) < 0;
  }

  /**
   * Half of the room goes to the busiest types. The rest goes to the first in order, on which all
   * lists agree, so that their sum can name a type that only one of them has.
   */
  private static TypeList withinBound(Stream<LogType> rows) {
    List<LogType> inOrder =
        rows.map(row -> new Keyed(row.name().key(), row))
            .sorted(Comparator.comparing(Keyed::key, Arrays::compareUnsigned))
            .map(Keyed::row)
            .toList();
    Comparator<LogType> byJobs = Comparator.comparingLong(row -> row.unfinished() + row.dead());
    List<LogType> kept =
        new ArrayList<>(busiest(inOrder, LogType::name, byJobs, LogType.LIST_BYTES_MAX / 2));
    Set<TypeName> busy = namesOf(kept);
    long bytes = bytesOf(kept, LogType::name);
    for (LogType row : inOrder) {
      if (!busy.contains(row.name())) {
        bytes += LogType.bytesOf(row.name());
        if (bytes > LogType.LIST_BYTES_MAX) {
          return new TypeList(kept, row.name().key());
        }
        kept.add(row);
      }
    }
    return new TypeList(kept, null);
  }

  private static Set<TypeName> namesOf(List<LogType> rows) {
    return rows.stream().map(LogType::name).collect(Collectors.toSet());
  }

  private static <T> long bytesOf(List<T> rows, Function<T, TypeName> name) {
    return rows.stream().map(name).mapToLong(LogType::bytesOf).sum();
  }

  private static <T> List<T> sumByName(
      Stream<T> rows, Function<T, TypeName> name, BinaryOperator<T> add) {
    // A name comes once from every part, so only the sums are sorted.
    Map<TypeName, T> sums = new LinkedHashMap<>();
    rows.forEachOrdered(row -> sums.merge(name.apply(row), row, add));
    return sums.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Those with the most jobs, as many as fit. It keeps the order of their names. */
  private static <T> List<T> busiest(
      List<T> rows, Function<T, TypeName> name, Comparator<T> byJobs, long bytesMax) {
    if (bytesOf(rows, name) <= bytesMax) {
      return rows;
    }
    long[] left = {bytesMax};
    return rows.stream()
        .sorted(byJobs.reversed())
        .takeWhile(row -> (left[0] -= LogType.bytesOf(name.apply(row))) >= 0)
        .sorted(Comparator.comparing(name))
        .toList();
  }

  private static LogType add(LogType a, LogType b) {
    return new LogType(
            a.name(),
            a.unfinished() + b.unfinished(),
            a.delayed() + b.delayed(),
            a.dead() + b.dead(),
            a.bytes() + b.bytes(),
            oldest(a.oldestDueAtMillis(), b.oldestDueAtMillis()),
            a.enqueued() + b.enqueued(),
            a.completed() + b.completed(),
            a.failed() + b.failed(),
            a.removed() + b.removed())
        .withNewUse(Math.max(a.newUse(), b.newUse()))
        .withAgedOut(a.agedOut() + b.agedOut())
        .withRecordedLeases(a.recordedLeases() + b.recordedLeases())
        .withBlocked(a.blocked() + b.blocked())
        .withAgeUnknownIf(a.isAgeUnknown() || b.isAgeUnknown());
  }

  private static DispatchType add(DispatchType a, DispatchType b) {
    int running = a.running() + b.running();
    long meanRunMicros =
        running == 0
            ? Math.max(a.meanRunMicros(), b.meanRunMicros())
            : (a.meanRunMicros() * a.running() + b.meanRunMicros() * b.running()) / running;
    return new DispatchType(
        a.name(),
        a.buffered() + b.buffered(),
        running,
        meanRunMicros,
        oldest(a.oldestDueAtMillis(), b.oldestDueAtMillis()),
        a.view().combinedWith(b.view()));
  }

  private static long oldest(long a, long b) {
    return a == 0 || b == 0 ? a + b : Math.min(a, b);
  }
}
