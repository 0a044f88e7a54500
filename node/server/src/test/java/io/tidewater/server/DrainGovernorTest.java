package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.runtime.DrainGovernor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that can do 100,000 things a second. Left alone, its drain takes 80,000 of them. */
class DrainGovernorTest {
  private static final long CAPACITY = 100_000;
  private static final long DRAIN_MAX = 80_000;
  private static final int REVIEWS_A_SECOND = 20;

  @ParameterizedTest
  @CsvSource({
    "10000, 10000, 79000", // There is room for both.
    "40000, 40000, 52000", // The drain gives up what the enqueues need.
    "90000, 40000, 52000" // Overload: the drain keeps its share, and the senders get the rest.
  })
  void theDrainYieldsOnlyItsSurplusAndOnlyToEnqueuesThatWait(
      long offered, long savedMin, long drainedMin) {
    DrainGovernor governor = new DrainGovernor();
    long nanos = System.nanoTime();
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
      nanos += 1_000_000_000 / REVIEWS_A_SECOND;
      long queuedNanos = savedNow * (waiting * 1_000_000_000 / offered);
      limit =
          governor.review(
              new DrainGovernor.Reading(nanos, savedNow, queuedNanos, pulled, saved - pulled));
    }
    assertThat(saved / 100).isGreaterThanOrEqualTo(savedMin * 995 / 1_000);
    assertThat(pulled / 100).isGreaterThanOrEqualTo(drainedMin);
  }
}
