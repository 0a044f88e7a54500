package io.tidewater.model.rules;

import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Field;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which settings may have been in force at which times. */
final class Policies {

  /** Any other field is 0, for none. */
  private static final Map<Field, List<Long>> DEFAULTS =
      Map.of(
          Field.LEASE,
          List.of(30_000L),
          Field.KEY_CONCURRENCY,
          List.of(1L),
          Field.RETRY,
          Stream.of(1, 5, 30, 120, 600, 1_800, 3_600, 10_800, 36_000, 43_200)
              .map(seconds -> seconds * 1_000L)
              .toList());

  /** A value is in force at most during {@code maybe}, and at least during {@code surely}. */
  record Period(List<Long> value, Span maybe, Span surely) {
    long number() {
      return value.getFirst();
    }
  }

  private record Key(String queue, String type, Field field) {}

  private final List<Exchange> history;
  private final Timeline timeline;
  private final Map<Key, List<Period>> known = new HashMap<>();

  Policies(List<Exchange> history, Timeline timeline) {
    this.history = history;
    this.timeline = timeline;
  }

  Stream<Long> numbers(String queue, String type, Field field, Span when) {
    return during(queue, type, field, when).map(Period::number).distinct();
  }

  Stream<Period> during(String queue, String type, Field field, Span when) {
    return known.computeIfAbsent(new Key(queue, type, field), this::periodsOf).stream()
        .filter(period -> period.maybe.overlaps(when));
  }

  /** Whether the field surely has a value other than its default. */
  boolean isSet(String queue, String type, Field field, Span when) {
    return during(queue, type, field, when)
        .noneMatch(period -> period.value.equals(defaultOf(field)));
  }

  /** Each answer that may be true, for a field whose default is 0. */
  Stream<Boolean> isSetForAnyType(String queue, Field field, Span when) {
    List<String> types =
        history.stream()
            .flatMap(each ->
                each.call() instanceof Call.SetPolicy set
                        && set.queue().equals(queue)
                        && set.field() == field
                    ? Stream.of(set.type())
                    : Stream.of())
            .distinct()
            .toList();
    return Stream.concat(
        Life.when(
            types.stream().flatMap(type -> numbers(queue, type, field, when)).anyMatch(n -> n > 0),
            true),
        Life.when(types.stream().noneMatch(type -> isSet(queue, type, field, when)), false));
  }

  Stream<Long> sharedConcurrency(String queue, Span when) {
    List<Exchange> changes =
        history.stream()
            .filter(each -> each.call() instanceof Call.SetLimit set && set.name().equals(queue))
            .toList();
    return over(
            always(List.of(0L)),
            changes,
            call -> List.of((long) ((Call.SetLimit) call).concurrency()))
        .stream()
        .filter(period -> period.maybe.overlaps(when))
        .map(Period::number);
  }

  private List<Period> periodsOf(Key key) {
    List<Period> periods = always(defaultOf(key.field));
    for (String type : List.of("*", key.type)) {
      Key own = new Key(key.queue, type, key.field);
      List<Exchange> changes =
          history.stream()
              .filter(each ->
                  each.call() instanceof Call.SetPolicy set
                      && own.equals(new Key(set.queue(), set.type(), set.field())))
              .toList();
      periods = over(periods, changes, call -> ((Call.SetPolicy) call).value());
    }
    return periods;
  }

  /** The inherited periods show until the first change, and wherever one has cleared the value. */
  private List<Period> over(
      List<Period> inherited,
      List<Exchange> changes,
      Function<Call, @Nullable List<Long>> valueOf) {
    List<Period> periods = new ArrayList<>();
    for (int i = -1; i < changes.size(); i++) {
      Exchange change = i < 0 ? null : changes.get(i);
      Span starts = change == null ? Span.LONG_AGO : applies(change);
      long mayEnd = Span.NEVER;
      long hasEnded = Span.NEVER;
      for (Exchange other : changes) {
        if (change == null || change.precedes(other)) {
          hasEnded = Math.min(hasEnded, applies(other).to());
        }
        if (change == null || !(other.equals(change) || other.precedes(change))) {
          mayEnd = Math.min(mayEnd, applies(other).from());
        }
      }
      List<Long> value = change == null ? null : valueOf.apply(change.call());
      for (Period base : value == null ? inherited : always(value)) {
        Span maybe = within(base.maybe, starts.from(), hasEnded);
        if (maybe.from() <= maybe.to()) {
          periods.add(new Period(base.value, maybe, within(base.surely, starts.to(), mayEnd)));
        }
      }
    }
    return periods;
  }

  /**
   * A change is in force once confirmed, but dispatchers may have a second's permits of a limit.
   */
  private Span applies(Exchange change) {
    Span call = timeline.of(change);
    return new Span(
        call.from(),
        change.isUnknown() ? Span.NEVER : call.to() + (changesLimit(change.call()) ? 1_000 : 0));
  }

  private static List<Long> defaultOf(Field field) {
    return DEFAULTS.getOrDefault(field, List.of(0L));
  }

  static boolean changesLimit(Call call) {
    return call instanceof Call.SetLimit
        || (call instanceof Call.SetPolicy set
            && List.of(Field.CONCURRENCY, Field.RATE, Field.LIMIT).contains(set.field()));
  }

  private static Span within(Span span, long from, long to) {
    return new Span(Math.max(span.from(), from), Math.min(span.to(), to));
  }

  static List<Period> always(List<Long> value) {
    Span ever = new Span(0, Span.NEVER);
    return List.of(new Period(value, ever, ever));
  }
}
