package io.tidewater.model.rules;

import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Span;
import java.util.List;
import java.util.function.Predicate;

/** For how long a client's worker keeps a lease alive, by renewals that no history shows. */
record Renewals(List<Exchange> history, Timeline timeline) {
  /** When it would run out. Before its handler has ended, only an upset can bring that about. */
  Span endOf(Exchange poll, Offer offer) {
    Span granted = timeline.of(poll);
    Span handled =
        first(
            poll,
            call ->
                (call instanceof Call.Report report && report.offer().equals(offer))
                    || (call instanceof Call.Disturb(var upset) && upset.replacesCluster()));
    long earliest =
        Math.min(handled.from() + offer.leaseMillis() / 2, timeline.nextUpset(granted.from()));
    return new Span(earliest, handled.to() + offer.leaseMillis())
        .orLater(granted.plus(offer.leaseMillis()));
  }

  /** From then on its job may be gone, so that a renewal is stale. */
  long mayBeRefusedFrom(Exchange poll, Offer offer) {
    return first(poll, call -> mayRemove(call, offer)).from();
  }

  private static boolean mayRemove(Call any, Offer offer) {
    return switch (any) {
      case Call.Cancel call -> call.name().equals(offer.name());
      case Call.Bulk call -> call.sweep() == Call.Sweep.PURGE && !call.dryRun();
      case Call.Report call ->
          call.action() == Call.Action.COMPLETE && call.offer().name().equals(offer.name());
      default -> false;
    };
  }

  private Span first(Exchange poll, Predicate<Call> wanted) {
    return history.stream()
        .filter(each -> !each.precedes(poll) && wanted.test(each.call()))
        .map(timeline::of)
        .findFirst()
        .orElse(new Span(Span.NEVER, Span.NEVER));
  }
}
