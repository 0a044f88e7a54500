package io.tidewater.chaos.check;

import io.tidewater.chaos.check.Job.Run;
import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.Via;
import java.util.Comparator;
import java.util.List;

/** When the cluster was disturbed. Some promises hold only outside those times. */
final class Faults {
  static final long SECOND = 1_000_000;

  /** Clients may take this long to find a node that is ready again. */
  private static final long SETTLE = SECOND;

  /** A lease is promised to be recorded after a second, and to be safe half a second later. */
  static final long RECORDED_AFTER = 3 * SECOND / 2;

  private static final long ANY_JUMP = 86_400 * SECOND;

  final List<Fault> all;
  private final long skew;

  Faults(List<Fault> recorded, long skewMicros) {
    skew = skewMicros;
    boolean timed =
        recorded.stream()
            .anyMatch(fault -> !List.of(Fault.UNTIMED, Fault.STALL).contains(fault.kind()));
    all =
        recorded.stream()
            .filter(fault -> !timed || !fault.kind().equals(Fault.UNTIMED))
            .sorted(Comparator.comparingLong(Fault::start))
            .toList();
  }

  List<Fault> during(long start, long end) {
    return all.stream()
        .filter(fault -> fault.start() <= end && start <= fault.end() + SETTLE)
        .toList();
  }

  boolean isCalm(long start, long end) {
    return during(start, end).isEmpty();
  }

  /** How far the nodes' times may have been from one another. */
  long skew(long start, long end) {
    return during(start, end).stream().anyMatch(fault -> fault.kind().equals(Fault.CLOCK_JUMP))
        ? ANY_JUMP
        : skew;
  }

  long firstCalmSecond(long from) {
    long start = from;
    for (Fault fault : all) {
      if (fault.start() <= start + SECOND) {
        start = Math.max(start, fault.end() + SETTLE);
      }
    }
    return start;
  }

  /** The earliest that the lease may end; if {@code recorded}, by extensions that must survive. */
  long deadline(Run run, boolean recorded) {
    Delivery held = run.delivery();
    return run.confirmed(Action.EXTEND)
        .filter(report -> !recorded || isCalm(report.start(), report.end() + RECORDED_AFTER))
        .mapToLong(report -> report.start() + 1_000 * report.millis())
        .reduce(leasedAfter(held) + 1_000 * held.leaseMillis(), Math::max);
  }

  /** The earliest that the lease can have begun. A pushed job may have been held up on its way. */
  long leasedAfter(Delivery delivery) {
    return leasedAfter(delivery.via(), delivery.start(), delivery.end());
  }

  long leasedAfter(Via via, long askedAt, long arrivedAt) {
    if (via != Via.WORKER) {
      return askedAt;
    }
    long sent = arrivedAt - SECOND / 2;
    return during(sent, arrivedAt).stream()
        .mapToLong(fault -> fault.start() - SECOND / 2)
        .reduce(sent, Math::min);
  }
}
