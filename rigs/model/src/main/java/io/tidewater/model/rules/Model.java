package io.tidewater.model.rules;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Answer.View;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Field;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.Operations.Counted;
import io.tidewater.model.rules.Possibilities.Effect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges a history: it gives each call to the IDs that it concerns, and adds up their counts. */
public final class Model {
  private static final long SECOND_NANOS = 1_000_000_000;

  /**
   * A call surely met a job, under these policies.
   *
   * @param first whether the ID may have had no job or dead letter until then
   */
  public record Meeting(Name name, Exchange exchange, List<Field> policies, boolean first) {}

  private final List<Exchange> history;
  private final Timeline timeline;
  private final Policies policies;
  private final Slots slots;
  private final Views views;
  private final LookUps lookUps;
  private final Order order;
  private final Priorities priorities;
  private final Consumer<Meeting> meetings;
  private final Map<Name, Possibilities> ids = new LinkedHashMap<>();
  private final Map<Integer, List<Name>> concerned = new HashMap<>();

  private Model(List<Exchange> history, long skewMillis, Consumer<Meeting> meetings) {
    this.history = history;
    this.meetings = meetings;
    timeline = new Timeline(history, skewMillis);
    policies = new Policies(history, timeline);
    slots = new Slots(history, timeline, policies);
    views = new Views(timeline);
    lookUps = new LookUps(timeline, views, slots);
    order = new Order(history, timeline, policies, slots, ids);
    priorities = new Priorities(history, timeline, ids);
    for (Name name : history.stream().flatMap(Model::namesIn).distinct().toList()) {
      ids.put(name, new Possibilities(new Life(name.queue(), timeline, policies, slots), timeline));
    }
  }

  /**
   * Throws a {@link Mismatch} for the first answer that the manual does not allow.
   *
   * @param history all calls on some queues that were empty, with a different payload in each
   *     enqueue
   * @param skewMillis how far its times may be from any node's
   */
  public static void check(List<Exchange> history, long skewMillis, Consumer<Meeting> meetings) {
    List<Exchange> byStart =
        history.stream().sorted(Comparator.comparingLong(Model::earliestNanos)).toList();
    Model model = new Model(byStart, skewMillis, meetings);
    ArrayDeque<Exchange> unbegun = new ArrayDeque<>(byStart);
    for (Exchange next :
        history.stream().sorted(Comparator.comparingLong(Exchange::endNanos)).toList()) {
      while (!unbegun.isEmpty() && earliestNanos(unbegun.element()) < next.endNanos()) {
        model.begin(unbegun.remove());
      }
      model.end(next);
    }
  }

  /** Statistics are exact at rest, which is after a second. */
  private static long earliestNanos(Exchange exchange) {
    return exchange.startNanos() - (exchange.call() instanceof Call.Statistic ? SECOND_NANOS : 0);
  }

  private Stream<Call> beside(Exchange exchange) {
    return history.stream()
        .filter(other ->
            other.number() != exchange.number()
                && other.endNanos() > earliestNanos(exchange)
                && !exchange.precedes(other))
        .map(Exchange::call)
        .filter(call -> !(call instanceof Call.Disturb));
  }

  /** Two scans can pass each other among the dead letters of one ID. */
  private Scan scan(Call.Filter filter, Exchange exchange, State state) {
    boolean mayCross =
        state.dead().size() > 1 && beside(exchange).anyMatch(Call.Bulk.class::isInstance);
    boolean raced = beside(exchange).findAny().isPresent();
    return new Scan(filter, mayCross ? 0 : raced ? timeline.of(exchange).from() : Span.NEVER);
  }

  private void begin(Exchange exchange) {
    List<Name> names = new ArrayList<>();
    ids.forEach((name, id) -> {
      Effect effect = effectOn(name, id.life(), exchange);
      if (effect != null) {
        names.add(name);
        id.begin(exchange.isUnknown() ? orNothing(effect) : effect);
      }
    });
    concerned.put(exchange.number(), names);
    if (!namesIn(exchange).allMatch(names::contains)) {
      throw new Mismatch(exchange, "it did not ask for one of those jobs");
    }
  }

  private @Nullable Effect effectOn(Name name, Life life, Exchange exchange) {
    Span now = timeline.of(exchange);
    boolean known = !exchange.isUnknown();
    return switch (exchange.call()) {
      case Call.Enqueue call when call.name().equals(name) ->
          plain(exchange, state -> life.enqueue(state, call, exchange));
      case Call.Poll call when call.queue().equals(name.queue()) ->
          poll(name, life, call, exchange);
      case Call.Report call when call.offer().name().equals(name) -> report(life, call, exchange);
      case Call.Forward call when call.offer().name().equals(name) ->
          plain(exchange, state -> life.forward(state, call, exchange));
      case Call.Forward call when call.copy().equals(name) ->
          plain(exchange, state -> Stream.of(life.addCopy(state, call.offer(), exchange)));
      case Call.Cancel call when call.name().equals(name) ->
          counting(exchange, state -> Operations.cancel(life, state, call.key(), now));
      case Call.Bulk call when covers(call.filter(), name) ->
          counting(
              exchange,
              state ->
                  Operations.bulk(life, state, call, scan(call.filter(), exchange, state), now));
      case Call.LookUp call when known && call.name().equals(name) -> lookUp(life, call, exchange);
      case Call.Listing call when known && covers(call.filter(), name) ->
          plain(exchange, state -> list(name, life, state, call, exchange));
      case Call.Statistic call
          when known
              && call.queue().equals(name.queue())
              && beside(exchange).findAny().isEmpty()
              && !timeline.has(_ -> true, new Span(now.from() - 1_000, now.to())) ->
          counting(exchange, state -> Stream.of(new Counted(state, Views.count(state, call))));
      case Call.Disturb(var upset) when upset == Call.Upset.SALVAGE ->
          plain(exchange, state -> life.salvage(state, now));
      case Call.Disturb(var upset) when upset.savesJobsAnew() ->
          plain(exchange, state -> life.restore(state, now));
      default -> null;
    };
  }

  /** An extension is stale if its lease ended between a try that took effect and the resend. */
  private Effect report(Life life, Call.Report call, Exchange exchange) {
    Effect atOnce = plain(exchange, state -> life.report(state, call, exchange));
    if (call.action() != Call.Action.EXTEND || !(exchange.answer() instanceof Answer.Stale)) {
      return atOnce;
    }
    return new Effect(
        exchange,
        exchange.startNanos(),
        state ->
            Stream.concat(
                atOnce.rule().apply(state),
                life.extendInVain(state, call, timeline.of(exchange))
                    .map(next -> new Counted(next, Possibilities.HALFWAY))),
        state -> Life.when(!Life.isOpen(state, call), state));
  }

  private Stream<State> list(
      Name name, Life life, State state, Call.Listing call, Exchange exchange) {
    List<View> shown = viewsOf(name, exchange);
    return !call.dead() && shown.isEmpty() && mayBeLeasedInVain(name, life, state, exchange)
        ? Stream.of(state)
        : views.list(
            state, call, scan(call.filter(), exchange, state), shown, timeline.of(exchange));
  }

  private boolean mayBeLeasedInVain(Name name, Life life, State state, Exchange during) {
    State.Job job = state.live();
    return job != null
        && slots
            .mayLeaseInVain(name, job.type(), during)
            .anyMatch(worker -> {
              Span offered =
                  timeline.between(
                      worker.startNanos(), Math.min(worker.endNanos(), during.endNanos()));
              return life.mayStart(job, (Call.Poll) worker.call(), offered)
                  && order.mayHaveTurn(name, job, worker, during);
            });
  }

  private Effect lookUp(Life life, Call.LookUp call, Exchange exchange) {
    Span now = timeline.of(exchange);
    View view = viewsOf(call.name(), exchange).stream().findAny().orElse(null);
    if (view != null) {
      lookUps.checkWait(exchange, call.waitMillis(), view);
    }
    return new Effect(
        exchange,
        exchange.startNanos(),
        state ->
            Stream.concat(
                lookUps.latest(life, state, view, now).map(next -> new Counted(next, 0)),
                Life.when(
                    call.waitMillis() > 0 && state.live() != null,
                    new Counted(state, Possibilities.HALFWAY))),
        state -> lookUps.awaited(state, view, now));
  }

  private @Nullable Effect poll(Name name, Life life, Call.Poll call, Exchange exchange) {
    Span now = timeline.of(exchange);
    List<Offer> all = exchange.answer() instanceof Answer.Offers(var offers) ? offers : List.of();
    List<Offer> own = all.stream().filter(offer -> offer.name().equals(name)).toList();
    if (all.size() > call.max() || own.size() > 1) {
      throw new Mismatch(exchange, "those are too many");
    }
    if (!own.isEmpty()) {
      Offer offer = own.getFirst();
      boolean mayHaveLostIt = slots.mayHaveLostJobs(exchange, name::equals);
      return plain(
          exchange,
          state ->
              Stream.concat(
                  life.offer(state, call, offer, now),
                  mayHaveLostIt ? life.offerAfterLosses(state, call, offer, now) : Stream.of()));
    }
    if (slots.mayHaveLostJobs(exchange, name::equals)) {
      return orNothing(plain(exchange, state -> life.offerUnseen(state, call, now)));
    }

    long lastSecond = exchange.startNanos() + call.waitMillis() * 1_000_000 - SECOND_NANOS;
    if (!all.isEmpty() || lastSecond < exchange.startNanos()) {
      return null;
    }
    if (exchange.endNanos() <= lastSecond) {
      throw new Mismatch(exchange, "it did not wait");
    }
    Span second = timeline.between(lastSecond, exchange.endNanos());
    return new Effect(
        exchange,
        lastSecond,
        state ->
            Life.when(
                life.mayPassOver(state, exchange, second) || order.mayHoldBack(name, state, second),
                new Counted(state, 0)));
  }

  private void end(Exchange exchange) {
    Map<Name, List<State>> before = new LinkedHashMap<>();
    Map<Name, LongSummaryStatistics> counts = new LinkedHashMap<>();
    for (Name name : Objects.requireNonNull(concerned.remove(exchange.number()))) {
      List<State> states = id(name).states();
      var own = id(name).apply(exchange).stream().mapToLong(n -> n).summaryStatistics();
      if (own.getCount() == 0) {
        throw new Mismatch(exchange, "no state allows that" + describe(Map.of(name, states)));
      }
      before.put(name, states);
      counts.put(name, own);
    }
    long least = counts.values().stream().mapToLong(LongSummaryStatistics::getMin).sum();
    long most = counts.values().stream().mapToLong(LongSummaryStatistics::getMax).sum();
    Long total =
        exchange.answer() instanceof Answer.Count(long count) && !counts.isEmpty() ? count : null;
    if (total != null && (total < least || total > most)) {
      throw new Mismatch(exchange, "it should be from " + least + " to " + most + describe(before));
    }
    counts.forEach((name, own) -> {
      id(name)
          .end(
              exchange,
              n ->
                  total == null
                      || (least - own.getMin() + n <= total && total <= most - own.getMax() + n));
      if (own.getMin() > 0
          || exchange.call() instanceof Call.Statistic
          || namesIn(exchange).anyMatch(name::equals)) {
        meet(name, exchange, Objects.requireNonNull(before.get(name)));
      }
    });
    if (exchange.call() instanceof Call.Disturb || exchange.call() instanceof Call.SlowReads) {
      ids.forEach((name, id) -> meet(name, exchange, id.states()));
    }
    slots.check(exchange);
    order.check(exchange);
    priorities.check(exchange);
    new Queues(history).check(exchange);
  }

  private void meet(Name name, Exchange exchange, List<State> before) {
    boolean first = before.stream().anyMatch(state -> state.jobs().findAny().isEmpty());
    if (first && !(exchange.answer() instanceof Answer.Saved)) {
      return;
    }
    Span now = timeline.of(exchange);
    (first ? id(name).states() : before)
        .getFirst()
        .jobs()
        .limit(1)
        .forEach(job -> {
          List<Field> set =
              Stream.of(Field.values())
                  .filter(field -> policies.isSet(name.queue(), job.type(), field, now))
                  .toList();
          meetings.accept(new Meeting(name, exchange, set, first));
        });
  }

  private Possibilities id(Name name) {
    return Objects.requireNonNull(ids.get(name));
  }

  private static Effect plain(Exchange exchange, Function<State, Stream<State>> rule) {
    return counting(exchange, state -> rule.apply(state).map(next -> new Counted(next, 0)));
  }

  private static Effect counting(Exchange exchange, Function<State, Stream<Counted>> rule) {
    return new Effect(exchange, earliestNanos(exchange), rule);
  }

  private static Effect orNothing(Effect effect) {
    return new Effect(
        effect.exchange(),
        effect.startNanos(),
        state -> Stream.concat(Stream.of(new Counted(state, 0)), effect.rule().apply(state)));
  }

  private static boolean covers(Call.Filter filter, Name name) {
    return filter.queue() == null || filter.queue().equals(name.queue());
  }

  private static List<View> viewsOf(Name name, Exchange exchange) {
    return ((Answer.Jobs) exchange.answer())
        .jobs().stream().filter(view -> view.name().equals(name)).toList();
  }

  private static Stream<Name> namesIn(Exchange exchange) {
    return switch (exchange.answer()) {
      case Answer.Offers(var offers) -> offers.stream().map(Offer::name);
      case Answer.Jobs(var jobs) -> jobs.stream().map(View::name);
      default ->
          switch (exchange.call()) {
            case Call.Enqueue call -> Stream.of(call.name());
            case Call.Forward call -> Stream.of(call.offer().name(), call.copy());
            case Call.Cancel call -> Stream.of(call.name());
            case Call.Report call -> Stream.of(call.offer().name());
            default -> Stream.of();
          };
    };
  }

  private static String describe(Map<Name, List<State>> states) {
    return states.entrySet().stream()
        .flatMap(id ->
            id.getValue().stream().limit(8).map(state -> "\n  " + id.getKey() + " was " + state))
        .collect(Collectors.joining());
  }
}
