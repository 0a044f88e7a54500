package io.tidewater.control;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a few nodes' clocks say together. Every time here is an offset from this node's monotonic
 * clock, so readings that were taken at different moments compare.
 */
final class TimeVote {
  /** Clocks that are closer than this agree. */
  static final long TOLERANCE_MILLIS = 250;

  /** Two clocks that are read one after the other, in whole milliseconds, differ by this much. */
  static final long ROUNDING_MILLIS = 2;

  /** A peer's reading is uncertain by half the round trip that fetched it. */
  record Reading(long offsetMillis, long errorMillis) {
    static Reading exact(long offsetMillis) {
      return new Reading(offsetMillis, 0);
    }

    boolean agreesWith(Reading other) {
      return Math.abs(offsetMillis - other.offsetMillis)
          <= TOLERANCE_MILLIS + errorMillis + other.errorMillis;
    }

    /** Of the offsets that this reading allows. */
    long nearestTo(long offset) {
      long slack = errorMillis + ROUNDING_MILLIS;
      return Math.clamp(offset, offsetMillis - slack, offsetMillis + slack);
    }

    /** A node's own clock is read exactly, so it is the better reading if both may be the same. */
    Reading refinedBy(Reading own) {
      return nearestTo(own.offsetMillis) == own.offsetMillis ? own : this;
    }

    Reading minus(long millis) {
      return new Reading(offsetMillis - millis, errorMillis);
    }
  }

  private static final Comparator<Reading> BY_TIME =
      Comparator.comparingLong(Reading::offsetMillis);

  private final int voters;
  private final Reading own;
  private final List<Reading> clocks;

  /** A vote of wall clocks. {@code voters} counts this node, and peers that have not answered. */
  TimeVote(int voters, Reading own, Stream<Reading> peers) {
    this.voters = voters;
    this.own = own;
    clocks = Stream.concat(Stream.of(own), peers).toList();
  }

  /** The middle one of the clocks, if most voters' agree with it. */
  Optional<Reading> majority() {
    Reading middle = median(clocks);
    return clocks.stream().filter(middle::agreesWith).count() > voters / 2
        ? Optional.of(middle.refinedBy(own))
        : Optional.empty();
  }

  /**
   * For a cluster that starts with clocks that disagree. Between two, the wrong one is either
   * before a time that has passed already, or the later.
   */
  Reading likeliest(long passedOffsetMillis) {
    if (clocks.size() > 2) {
      return median(clocks).refinedBy(own);
    }
    return clocks.stream()
        .filter(clock -> clock.offsetMillis + TOLERANCE_MILLIS >= passedOffsetMillis)
        .min(BY_TIME)
        .orElseGet(() -> clocks.stream().max(BY_TIME).orElseThrow())
        .refinedBy(own);
  }

  /**
   * The right one of the times that nodes keep. Two that drift are put together again every second,
   * so if the two middle ones are far apart then the earlier has stood still.
   */
  static Reading amongKept(List<Reading> times) {
    Reading earlier = median(times);
    Reading later = times.stream().sorted(BY_TIME).toList().get(times.size() / 2);
    return earlier.agreesWith(later) ? earlier : later;
  }

  /** The earlier of two middles, as a late job does less harm than an early one. */
  private static Reading median(List<Reading> readings) {
    return readings.stream().sorted(BY_TIME).toList().get((readings.size() - 1) / 2);
  }
}
