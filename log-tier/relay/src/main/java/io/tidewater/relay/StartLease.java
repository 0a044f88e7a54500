package io.tidewater.relay;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.RelayMessage;

/**
 * The shard's account of one dispatcher's right to start its jobs.
 *
 * <p>The lease counts from a time that the dispatcher read off its own clock before it spoke, so no
 * delay on either way can stretch it. Nor does it count from later than a majority last followed
 * this leader, and a successor's voters tell it how late that can have been.
 */
final class StartLease {
  /** A term, and a fortieth more for clocks whose rates differ. */
  private static final long WAIT_MILLIS = RelayMessage.START_LEASE_MILLIS * 41 / 40;

  /** A dispatcher that hears its shard too late for this long loses its queues to another. */
  private static final long LATE_MILLIS_MAX = 1_000;

  private static final long ON_TIME = Long.MAX_VALUE;

  private final Clock clock;
  private final FailureDetector detector;

  /** On the dispatcher's clock. */
  private long sentAtMillis;

  private long arrivedAtMillis;
  private long lateSinceMillis = ON_TIME;
  private boolean keepsComingLate;

  /**
   * A lease that an earlier leader has given may count from as late as {@code inheritedAtMillis}.
   */
  StartLease(Clock clock, FailureDetector detector, long inheritedAtMillis) {
    this.clock = clock;
    this.detector = detector;
    arrivedAtMillis = inheritedAtMillis;
  }

  void renew(RelayMessage.Renewal renewal) {
    sentAtMillis = renewal.sentAtMillis();
    arrivedAtMillis = clock.monotonicMillis();
    long nowMillis = detector.nowMillis();
    lateSinceMillis = renewal.late() ? Math.min(lateSinceMillis, nowMillis) : ON_TIME;
    keepsComingLate = lateSinceMillis <= nowMillis - LATE_MILLIS_MAX;
  }

  /** On the dispatcher's clock. {@code followedAtMillis} is on this node's. */
  long endsAtMillis(long followedAtMillis) {
    long unconfirmedMillis = Math.max(0, arrivedAtMillis - followedAtMillis);
    return sentAtMillis - unconfirmedMillis + RelayMessage.START_LEASE_MILLIS;
  }

  /** Whether a feed that is sent now would carry a lease that has yet to end. */
  boolean isLive(long followedAtMillis) {
    long countsFromMillis = Math.min(arrivedAtMillis, followedAtMillis);
    return countsFromMillis > clock.monotonicMillis() - RelayMessage.START_LEASE_MILLIS;
  }

  /** Whether the dispatcher is sure to start nothing more, unless this is renewed. */
  boolean isOver() {
    return clock.monotonicMillis() - arrivedAtMillis >= WAIT_MILLIS;
  }

  /** Whether renewals have long been reaching the dispatcher only after their end. */
  boolean keepsComingLate() {
    return keepsComingLate;
  }
}
