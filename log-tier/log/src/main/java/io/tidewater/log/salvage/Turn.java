package io.tidewater.log.salvage;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Topology;

/**
 * Lets one salvage of a shard run at a time. Side by side, each would bring back the jobs that had
 * finished since the other sent them. Every replica keeps track, as it may be the next leader.
 */
public final class Turn {
  private static final long SILENCE_MILLIS = 1_000;

  private final Clock clock;
  private long holder;
  private long untilMillis = Long.MIN_VALUE;

  public Turn(Clock clock) {
    this.clock = clock;
  }

  /** Whether a salvage leaves a record for the next, which only another copy could need. */
  static boolean isKeptIn(Topology topology) {
    return topology.map().copies() > 1;
  }

  public boolean tryTake(long salvage, Topology topology) {
    if (isKeptIn(topology) && salvage != holder && clock.monotonicMillis() < untilMillis) {
      return false;
    }
    renew(salvage);
    return true;
  }

  public void renew(long salvage) {
    holder = salvage;
    untilMillis = clock.monotonicMillis() + SILENCE_MILLIS;
  }
}
