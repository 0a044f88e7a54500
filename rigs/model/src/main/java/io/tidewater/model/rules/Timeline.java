package io.tidewater.model.rules;

import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Upset;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Span;
import java.util.List;
import java.util.function.Predicate;

/** When things happened by the cluster's clock, and how late it may be with its own work. */
final class Timeline {
  /** What the manual calls "about a second". */
  static final long SOON_MILLIS = 1_500;

  /** Leaders, dispatchers and limits may still be finding each other so long after an upset. */
  private static final long RECOVERY_MILLIS = 3_000;

  private final long skewMillis;
  private final boolean crowded;
  private final boolean dropping;
  private final List<Exchange> upsets;

  Timeline(List<Exchange> history, long skewMillis) {

    this.skewMillis = skewMillis;
    crowded =
        history.stream().anyMatch(each -> each.call().equals(new Call.Disturb(Upset.CROWDING)));
    dropping =
        history.stream().anyMatch(each -> each.call().equals(new Call.Disturb(Upset.DROPPING)));
    upsets =
        history.stream()
            .filter(each ->
                each.call() instanceof Call.Disturb(var upset)
                    && upset != Upset.SPILL
                    && upset != Upset.BACKUP
                    && upset != Upset.CROWDING
                    && upset != Upset.DROPPING)
            .toList();
  }

  Span of(Exchange exchange) {
    return between(exchange.startNanos(), exchange.endNanos());
  }

  Span between(long startNanos, long endNanos) {
    return new Span(startNanos / 1_000_000 - skewMillis, endNanos / 1_000_000 + skewMillis);
  }

  /** By when the cluster must have done what fell due at this time. */
  long doneBy(long dueMillis) {
    long by = dueMillis + SOON_MILLIS;
    for (Exchange upset : upsets) {
      if (withRecovery(upset).overlaps(new Span(dueMillis, by))) {
        by = Math.max(by, withRecovery(upset).to());
      }
    }
    return by;
  }

  boolean mayLackRoom() {
    return crowded;
  }

  boolean mayDropFinished() {
    return dropping;
  }

  boolean isUpset(Span during) {
    return upsets.stream().anyMatch(upset -> withRecovery(upset).overlaps(during));
  }

  /** The first moment from then on at which the cluster is upset. */
  long nextUpset(long fromMillis) {
    return upsets.stream()
        .map(this::withRecovery)
        .filter(upset -> upset.to() >= fromMillis)
        .mapToLong(upset -> Math.max(upset.from(), fromMillis))
        .min()
        .orElse(Span.NEVER);
  }

  boolean has(Predicate<Upset> kind, Span during) {
    return upsets.stream()
        .anyMatch(
            each -> kind.test(((Call.Disturb) each.call()).upset()) && of(each).overlaps(during));
  }

  private Span withRecovery(Exchange upset) {
    return new Span(of(upset).from(), of(upset).to() + RECOVERY_MILLIS);
  }
}
