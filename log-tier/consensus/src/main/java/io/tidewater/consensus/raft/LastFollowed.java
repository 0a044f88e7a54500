package io.tidewater.consensus.raft;

import io.tidewater.consensus.Group;
import io.tidewater.protocol.Clock;

/**
 * The latest time for which any leader may count this replica towards its {@link
 * Group#followedAtMillis}. Votes carry it. A leader's majority shares a replica with that of each
 * successor, so the latest among a winner's voters bounds what its predecessors have counted.
 */
final class LastFollowed {
  private final Clock clock;
  private long atMillis;

  LastFollowed(Clock clock) {
    this.clock = clock;
    renew();
  }

  /**
   * For a leader's stamp, made or taken, and for whatever leaves the past unknown: a start, a
   * settling, and a change of the voters, after which two majorities need share no replica.
   */
  void renew() {
    atMillis = clock.monotonicMillis();
  }

  long atMillis() {
    return atMillis;
  }

  long agoMillis() {
    return clock.monotonicMillis() - atMillis;
  }

  /** A voter's {@link #agoMillis} on this node's clock. A delay on the way only makes it later. */
  long ofVoter(long agoMillis) {
    return clock.monotonicMillis() - agoMillis;
  }
}
