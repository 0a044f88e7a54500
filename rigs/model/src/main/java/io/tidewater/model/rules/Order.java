package io.tidewater.model.rules;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Answer.Shown;
import io.tidewater.model.history.Answer.View;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Field;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.State.Job;
import io.tidewater.model.rules.State.Payload;
import io.tidewater.model.rules.State.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules of order keys, which ask what may have become of the other IDs with a key. */
final class Order {
  private final List<Exchange> history;
  private final Timeline timeline;
  private final Policies policies;
  private final Slots slots;
  private final Map<Name, Possibilities> ids;
  private final List<Offer> starts = new ArrayList<>();

  Order(
      List<Exchange> history,
      Timeline timeline,
      Policies policies,
      Slots slots,
      Map<Name, Possibilities> ids) {
    this.history = history;
    this.timeline = timeline;
    this.policies = policies;
    this.slots = slots;
    this.ids = ids;
  }

  /** Follows the call's effects on each ID. */
  void check(Exchange exchange) {
    switch (exchange.answer()) {
      case Answer.Offers(var offers) -> offers.forEach(offer -> checkStart(exchange, offer));
      case Answer.Jobs(var views) -> views.forEach(view -> checkView(exchange, view));
      default -> {}
    }
  }

  private void checkStart(Exchange poll, Offer offer) {
    if ((offer.name().orderKey() == null) != (offer.sequence() == null)) {
      throw new Mismatch(poll, "just the jobs with an order key have a sequence");
    }
    if (offer.sequence() == null) {
      return;
    }
    List<Payload> saved =
        possibilities(offer.name()).states().stream()
            .flatMap(State::jobs)
            .map(Job::payload)
            .filter(payload -> payload.text().equals(offer.payload()))
            .toList();
    List<Name> ahead = surelyAhead(offer.name(), saved, poll);
    if (ahead.size() >= concurrency(offer.name(), timeline.of(poll)).getMax()) {
      throw new Mismatch(poll, offer.name() + " went ahead of " + ahead);
    }

    for (Offer earlier : starts) {
      if (earlier.name().sharesKeyWith(offer.name()) && !hasRisen(earlier, offer)) {
        throw new Mismatch(poll, "its sequence does not fit that of " + earlier);
      }
    }
    starts.add(offer);
  }

  /** A job keeps its sequence for life, and is known through redrives by its ID and payload. */
  private boolean hasRisen(Offer earlier, Offer later) {
    int order =
        Long.compare(
            Objects.requireNonNull(later.sequence()), Objects.requireNonNull(earlier.sequence()));
    return (order == 0)
            == (earlier.name().equals(later.name()) && earlier.payload().equals(later.payload()))
        && (order > 0 || !wasSavedBefore(earlier, later))
        && (order < 0 || !wasSavedBefore(later, earlier));
  }

  private boolean wasSavedBefore(Offer one, Offer other) {
    List<Exchange> first = arrivalsOf(one);
    List<Exchange> second = arrivalsOf(other);
    return !first.isEmpty()
        && !second.isEmpty()
        && first.stream().allMatch(each -> second.stream().allMatch(each::precedes));
  }

  /** The calls that may have brought a job into its queue. */
  private List<Exchange> arrivalsOf(Offer job) {
    return history.stream()
        .filter(each ->
            switch (each.call()) {
              case Call.Enqueue call ->
                  call.name().equals(job.name()) && call.payload().equals(job.payload());
              case Call.Forward call ->
                  !call.offer().name().equals(job.name())
                      && call.offer().payload().equals(job.payload());
              default -> false;
            })
        .toList();
  }

  private void checkView(Exchange exchange, View view) {
    boolean blocked = view.state() == Shown.BLOCKED;
    Name name = view.name();
    if (blocked && name.orderKey() == null) {
      throw new Mismatch(exchange, "only an order key blocks a job");
    }
    // A listing may show a job as it was a moment before it got its turn, or lost it.
    if (name.orderKey() == null || !(exchange.call() instanceof Call.LookUp)) {
      return;
    }
    Span now = timeline.of(exchange);
    List<Payload> saved = payloadsOf(name);
    if (blocked) {
      List<Name> holders = mayBeAhead(name, saved, now);
      if (holders.size() < concurrency(name, now).getMin()
          || (view.behind() != null && !holders.contains(view.behind()))) {
        throw new Mismatch(exchange, "only " + holders + " may hold its key");
      }
    } else if (view.state() == Shown.WAITING || view.state() == Shown.DELAYED) {
      List<Name> ahead = surelyAhead(name, saved, exchange);
      if (ahead.size() >= concurrency(name, now).getMax()) {
        throw new Mismatch(exchange, "it should be blocked by " + ahead);
      }
    }
  }

  /** Whether its key may be why a job did not start. */
  boolean mayHoldBack(Name name, State state, Span when) {
    return name.orderKey() != null
        && state.live() != null
        && mayBeAhead(name, List.of(state.live().payload()), when).size()
            >= concurrency(name, when).getMin();
  }

  /** Whether its key may have let a job go to a poll, by the end of a call beside that. */
  boolean mayHaveTurn(Name name, Job job, Exchange poll, Exchange beside) {
    return name.orderKey() == null
        || surelyAhead(name, List.of(job.payload()), beside).size()
            < concurrency(name, timeline.of(poll)).getMax();
  }

  /** The IDs whose jobs were saved earlier, and were unfinished all through the call. */
  private List<Name> surelyAhead(Name name, List<Payload> saved, Exchange during) {
    return othersWithKeyOf(name)
        .filter(other ->
            !possibilities(other).hasOpenCallBeside(during)
                && possibilities(other)
                    .statesDuring(timeline.of(during))
                    .allMatch(state ->
                        state.live() != null && allPrecede(List.of(state.live().payload()), saved)))
        .toList();
  }

  /** One name for each turn that may be taken. A job that has been removed may still be running. */
  private List<Name> mayBeAhead(Name name, List<Payload> saved, Span when) {
    Stream<Name> unfinished =
        othersWithKeyOf(name)
            .filter(other ->
                mayHaveChanged(other, when)
                    || possibilities(other)
                        .statesDuring(when)
                        .flatMap(state -> state.unfinished().stream())
                        .anyMatch(job ->
                            !(job.phase() instanceof Waiting)
                                || !allPrecede(saved, List.of(job.payload()))));
    return Stream.concat(unfinished, slots.mayRunWithKeyOf(name, when)).toList();
  }

  /** Its states then say too little about the rest of the span. */
  private boolean mayHaveChanged(Name name, Span when) {
    return possibilities(name).hasOpenCall()
        || possibilities(name).changedAtMillis() >= when.from();
  }

  private boolean allPrecede(List<Payload> earlier, List<Payload> later) {
    return !earlier.isEmpty()
        && !later.isEmpty()
        && earlier.stream().allMatch(one -> later.stream().allMatch(other -> precedes(one, other)));
  }

  private boolean precedes(Payload one, Payload other) {
    Exchange first = enqueueOf(one);
    Exchange second = enqueueOf(other);
    return (first != null && second != null)
        ? first.precedes(second)
        : one.enqueued().to() < other.enqueued().from();
  }

  /** Null once it has been redriven or moved, and so has joined the line again. */
  private @Nullable Exchange enqueueOf(Payload payload) {
    return history.stream()
        .filter(each ->
            each.call() instanceof Call.Enqueue call
                && call.payload().equals(payload.text())
                && timeline.of(each).equals(payload.enqueued()))
        .findAny()
        .orElse(null);
  }

  private List<Payload> payloadsOf(Name name) {
    return possibilities(name).states().stream()
        .flatMap(state -> state.unfinished().stream())
        .map(Job::payload)
        .toList();
  }

  private Stream<Name> othersWithKeyOf(Name name) {
    return ids.keySet().stream().filter(other -> other.sharesKeyWith(name) && !other.equals(name));
  }

  private LongSummaryStatistics concurrency(Name name, Span when) {
    return policies
        .numbers(name.queue(), "*", Field.KEY_CONCURRENCY, when)
        .mapToLong(n -> n)
        .summaryStatistics();
  }

  private Possibilities possibilities(Name name) {
    return Objects.requireNonNull(ids.get(name));
  }
}
