package io.tidewater.server.node.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that can do 100,000 things a second. Left alone, its drain takes 80,000 of them. */
class GovernorTest {
  private static final long CAPACITY = 100_000;
  private static final long DRAIN_MAX = 80_000;
  private static final int REVIEWS_A_SECOND = 20;

  private final ManualClock clock = new ManualClock();
  private final Governor governor = new Governor(clock);
  private long savedEver;

  /** Returns the drain's limit. Every job that is pulled finishes. */
  private long review(long savedNow, long queuedNanos, long pulledEver) {
    clock.nanos += 1_000_000_000 / REVIEWS_A_SECOND;
    savedEver += savedNow;
    governor.answered((int) savedNow, (int) savedNow, queuedNanos);
    governor.review(new Governor.Reading(savedEver, pulledEver, pulledEver, 0, false));
    return governor.drainPerSecond();
  }

  @ParameterizedTest
  @CsvSource({
    "10000, 10000, 79000", // There is room for both.
    "40000, 40000, 52000", // The drain gives up what the enqueues need.
    "90000, 40000, 52000" // Overload: the drain keeps its share, and the senders get the rest.
  })
  void theDrainYieldsOnlyItsSurplusAndOnlyToEnqueuesThatWait(
      long offered, long savedMin, long drainedMin) {
    long limit = Long.MAX_VALUE;
    long waiting = 0;
    long saved = 0;
    long pulled = 0;
    for (int review = 0; review < 100 * REVIEWS_A_SECOND; review++) {
      long drainedNow = Math.min(limit, DRAIN_MAX) / REVIEWS_A_SECOND;
      waiting += offered / REVIEWS_A_SECOND;
      long savedNow = Math.min(waiting, CAPACITY / REVIEWS_A_SECOND - drainedNow);
      waiting -= savedNow;
      saved += savedNow;
      pulled += drainedNow;
      long queuedNanos = waiting * 1_000_000_000 / offered;
      limit = review(savedNow, queuedNanos, pulled);
    }
    assertThat(saved / 100).isGreaterThanOrEqualTo(savedMin * 995 / 1_000);
    assertThat(pulled / 100).isGreaterThanOrEqualTo(drainedMin);
  }

  @Test
  void aHiccupAtTheStartOfADrainDoesNotExcuseItsLaterDelays() {
    long savedNow = 10_000 / REVIEWS_A_SECOND;
    long pulled = 0;
    long limit = 0;
    for (int review = 1; review <= 10 * REVIEWS_A_SECOND; review++) {
      // Each 1,000 jobs a second over 30,000 add a millisecond.
      long queuedNanos = review <= 10 ? 100_000_000 : Math.max(0, limit - 30_000) * 1_000;
      pulled += limit / REVIEWS_A_SECOND;
      limit = review(savedNow, queuedNanos, pulled);
    }
    assertThat(limit).isBetween(28_000L, 38_000L);
  }

  /**
   * The limits for a drain that could go at once from nothing to its full speed, beside 10,000
   * enqueues a second that have always been queued for so long.
   */
  private List<Long> limitsAfterStall(long queuedMillis) {
    List<Long> limits = new ArrayList<>();
    long savedNow = 10_000 / REVIEWS_A_SECOND;
    long pulled = 0;
    long limit = 0;
    for (int review = -10 * REVIEWS_A_SECOND; review < 3 * REVIEWS_A_SECOND; review++) {
      if (review >= 0) {
        limits.add(limit);
        pulled += Math.min(limit, DRAIN_MAX) / REVIEWS_A_SECOND;
      }
      long queuedNanos = queuedMillis * 1_000_000;
      limit = review(savedNow, queuedNanos, pulled);
    }
    return limits;
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 12})
  void aDrainStartsAtItsShareAndSpeedsUpThroughDelayThatItDoesNotCause(long queuedMillis) {
    List<Long> limits = limitsAfterStall(queuedMillis);

    assertThat(limits.subList(0, 3)).allMatch(limit -> limit >= 12_000 && limit < 20_000);
    assertThat(limits.getLast()).isGreaterThanOrEqualTo(DRAIN_MAX);
  }
}
