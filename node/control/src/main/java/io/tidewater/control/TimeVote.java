package io.tidewater.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * What a few nodes' clocks say together. Every time here is an offset from this node's monotonic
 * clock, so readings that were taken at different moments compare.
 */
final class TimeVote {
  /** Clocks that are closer than this agree. */
  static final long TOLERANCE_MILLIS = 250;

  /** A peer's reading is uncertain by half the round trip that fetched it. */
  record Reading(long offsetMillis, long errorMillis) {
    boolean agreesWith(Reading other) {
      return Math.abs(offsetMillis - other.offsetMillis)
          <= TOLERANCE_MILLIS + errorMillis + other.errorMillis;
    }

    /** Of the offsets that this reading allows. */
    long nearestTo(long offset) {
      return Math.clamp(offset, offsetMillis - errorMillis, offsetMillis + errorMillis);
    }
  }

  private final int voters;
  private final List<Reading> machines = new ArrayList<>();
  private final List<Reading> agreedTimes = new ArrayList<>();

  /** {@code voters} counts this node, and those that were asked and have not answered. */
  TimeVote(int voters, Reading ownMachine) {
    this.voters = voters;
    machines.add(ownMachine);
  }

  void addMachine(Reading reading) {
    machines.add(reading);
  }

  void addAgreedTime(Reading reading) {
    agreedTimes.add(reading);
  }

  boolean isComplete() {
    return machines.size() >= voters;
  }

  /** A wall clock that most voters' agree with; this node's own if it is one. */
  Optional<Reading> majority() {
    return machines.stream()
        .filter(clock -> machines.stream().filter(clock::agreesWith).count() > voters / 2)
        .findFirst();
  }

  /** The middle one of the peers' wall clocks that agree with this, or itself if none does. */
  Reading asPeersHave(Reading time) {
    List<Reading> alike = machines.stream().skip(1).filter(time::agreesWith).toList();
    return alike.isEmpty() ? time : median(alike);
  }

  /** Whether a peer already keeps this time. */
  boolean isKept(Reading time) {
    return agreedTimes.stream().anyMatch(time::agreesWith);
  }

  /** The middle one of the times that peers keep. */
  Optional<Reading> keptTime() {
    return agreedTimes.isEmpty() ? Optional.empty() : Optional.of(median(agreedTimes));
  }

  /** The middle one of the times that this node and its peers keep, if there are three or more. */
  Reading middleWith(Reading own) {
    List<Reading> times = new ArrayList<>(agreedTimes);
    times.add(own);
    return times.size() < 3 ? own : median(times);
  }

  /**
   * For a cluster that starts with clocks that disagree. Between two, the wrong one is either
   * before a time that has passed already, or the later.
   */
  Reading likeliest(long passedOffsetMillis) {
    Reading chosen = choose(passedOffsetMillis);
    // A slow round trip can make a peer's clock seem to differ from this one, which is read
    // exactly.
    return chosen.agreesWith(machines.getFirst()) ? machines.getFirst() : chosen;
  }

  private Reading choose(long passedOffsetMillis) {
    if (machines.size() > 2) {
      return median(machines);
    }
    Comparator<Reading> byTime = Comparator.comparingLong(Reading::offsetMillis);
    return machines.stream()
        .filter(clock -> clock.offsetMillis + TOLERANCE_MILLIS >= passedOffsetMillis)
        .min(byTime)
        .orElseGet(() -> machines.stream().max(byTime).orElseThrow());
  }

  /** The earlier of two middles, as a late job does less harm than an early one. */
  private static Reading median(List<Reading> readings) {
    return readings.stream()
        .sorted(Comparator.comparingLong(Reading::offsetMillis))
        .toList()
        .get((readings.size() - 1) / 2);
  }
}
