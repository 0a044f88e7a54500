package io.tidewater.model.rules;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Span;
import io.tidewater.model.history.Standing;
import io.tidewater.model.rules.State.Job;
import io.tidewater.model.rules.State.Waiting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Within a type, a job of a higher priority goes first, until a lower one is owed its share. */
final class Priorities {
  private static final List<String> RISING = List.of("low", "normal", "high");

  /** For so long lower jobs wait while a higher one is fetched. */
  private static final long FETCH_MILLIS = 100;

  private final Timeline timeline;
  private final Map<Name, Possibilities> ids;
  private final boolean mayFetchLate;
  private final List<Offer> started = new ArrayList<>();

  Priorities(List<Exchange> history, Timeline timeline, Map<Name, Possibilities> ids) {
    this.timeline = timeline;
    this.ids = ids;
    mayFetchLate =
        timeline.mayLackRoom()
            || history.stream().anyMatch(each -> each.call() instanceof Call.SlowReads);
  }

  /** Follows the call's effects on each ID. */
  void check(Exchange exchange) {
    if (mayFetchLate || !(exchange.answer() instanceof Answer.Offers(var offers))) {
      return;
    }
    started.addAll(offers);
    Span now = timeline.of(exchange);
    // An upset may have hidden starts, which count towards a share.
    if (timeline.isUpset(new Span(0, now.to()))) {
      return;
    }
    for (Offer offer : offers) {
      ids.forEach((name, id) -> {
        if (name.queue().equals(offer.name().queue())
            && name.orderKey() == null
            && !id.hasOpenCall()
            && id.statesDuring(now).allMatch(state -> shouldGoBefore(state.live(), offer, now))
            && !mayBeOwedShare(offer)) {
          throw new Mismatch(exchange, name + " has a higher priority than " + offer.name());
        }
      });
    }
  }

  private boolean mayBeOwedShare(Offer offer) {
    return started.stream()
        .anyMatch(other ->
            other.name().queue().equals(offer.name().queue())
                && other.type().equals(offer.type())
                && isAbove(other.standing(), offer.standing()));
  }

  private static boolean shouldGoBefore(@Nullable Job job, Offer offer, Span now) {
    return job != null
        && job.type().equals(offer.type())
        && isAbove(job.standing(), offer.standing())
        && job.tries().losses() < 2
        && job.phase() instanceof Waiting waiting
        && !Life.due(job, waiting).orLater(waiting.since()).plus(FETCH_MILLIS).mayBeAfter(now);
  }

  private static boolean isAbove(@Nullable Standing one, @Nullable Standing other) {
    return one != null
        && other != null
        && RISING.indexOf(one.priority()) > RISING.indexOf(other.priority());
  }
}
