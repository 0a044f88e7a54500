package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.ONE_CLOCK;

import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures cluster time against the clients' monotonic clock, as NTP does: a job's time of enqueue
 * was read between the start of its send and the reply. Machines drift apart, and without this a
 * drift could not be told from a lease that is short.
 */
final class Clocks {
  /** Enough to cover every shard, and to have some quick replies. */
  private static final int READINGS_A_SPAN = 200;

  private static final long ROUNDING = 1_000;

  /** A node's clock counts as right within this much. */
  private static final long WRONG_FROM = 250_000;

  /** Cluster time was ahead of the clients' by an amount between these two. */
  private record Reading(long time, long least, long most) {}

  /** The readings of a span that prove cluster time to be furthest ahead, and furthest behind. */
  private record Span(Reading ahead, Reading behind) {
    /** How far apart two nodes' times, or one's before and after a jump, must have been. */
    long spread() {
      return Math.max(0, ahead.least() - behind.most());
    }

    /** No more than the readings prove, so it is 0 on one machine. */
    long offset() {
      return spread() > 0
          ? (ahead.least() + behind.most()) / 2
          : Math.clamp(0, ahead.least(), behind.most());
    }
  }

  private final NavigableMap<Long, Span> spans = new TreeMap<>();

  Clocks(List<Stamp> stamps, Map<Long, Send> sends) {
    List<Reading> readings = new ArrayList<>();
    for (Stamp stamp : stamps) {
      Send send = sends.get(stamp.send());
      if (send != null && send.answer().isAccepted()) {
        readings.add(
            new Reading(
                send.end(), stamp.time() - send.end(), stamp.time() + ROUNDING - send.start()));
      }
    }
    readings.sort(Comparator.comparingLong(Reading::time));
    // Spans overlap, so that no jump falls between two.
    for (int first = 0; first < readings.size(); first += READINGS_A_SPAN / 2) {
      List<Reading> span =
          readings.subList(first, Math.min(readings.size(), first + READINGS_A_SPAN));
      spans.put(
          span.getFirst().time(),
          new Span(
              span.stream().max(Comparator.comparingLong(Reading::least)).orElseThrow(),
              span.stream().min(Comparator.comparingLong(Reading::most)).orElseThrow()));
    }
  }

  /** Turns a cluster time into the clients', by the offset that held at {@code when}. */
  long toClients(long clusterTime, long when) {
    Map.Entry<Long, Span> span = spans.floorEntry(when);
    span = span == null ? spans.firstEntry() : span;
    return span == null ? clusterTime : clusterTime - span.getValue().offset();
  }

  void check(Verdict verdict, Faults faults) {
    for (Span span : spans.values()) {
      long start = Math.min(span.ahead().time(), span.behind().time());
      long skew = faults.skew(start, Math.max(span.ahead().time(), span.behind().time()));
      verdict.expect(
          ONE_CLOCK,
          span.spread() <= skew,
          "cluster time jumped, or the nodes disagreed on it",
          () -> List.of(span));
      verdict.expect(
          ONE_CLOCK,
          Math.abs(span.offset()) <= skew + WRONG_FROM,
          "cluster time was far from the clients' clock",
          () -> List.of(span));
    }
  }

  String report() {
    if (spans.isEmpty()) {
      return "";
    }
    LongSummaryStatistics offsets =
        spans.values().stream().mapToLong(Span::offset).summaryStatistics();
    long spread = spans.values().stream().mapToLong(Span::spread).max().orElseThrow();
    return "Cluster time was %d to %d ms ahead of the clients' clock, and differed by up to %d ms.%n"
        .formatted(offsets.getMin() / 1_000, offsets.getMax() / 1_000, spread / 1_000);
  }
}
