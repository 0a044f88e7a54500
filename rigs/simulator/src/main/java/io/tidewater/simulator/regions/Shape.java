package io.tidewater.simulator.regions;

import java.util.random.RandomGenerator;

/**
 * What one run of two clusters is like. Sizes are tiny, so that a second's changes fill several
 * pages.
 *
 * @param splits whether the primary's shards split during the run
 * @param standbyAheadMillis how far the two regions' clocks are apart
 */
record Shape(
    Ending ending,
    boolean faults,
    int standbyNodes,
    boolean splits,
    long quotaBytes,
    long logMemoryBytes,
    long standbyAheadMillis,
    long loadMillis,
    int jobsPerSecond,
    int payloadBytesMax) {

  enum Ending {
    /** The standby is promoted while the primary lives. */
    PLANNED,
    /** The primary's region is lost. */
    LOST,
    /** Likewise, while the standby makes up for an outage. */
    LOST_WHILE_CATCHING_UP,
    /** Likewise, after one of the standby's shards has fallen behind the others. */
    LOST_IN_PARTS
  }

  static Shape draw(RandomGenerator random) {
    return new Shape(
        Ending.values()[random.nextInt(Ending.values().length)],
        random.nextInt(5) > 0,
        oneOf(random, 1, 3, 3),
        random.nextInt(3) == 0,
        oneOf(random, 6, 8, 16) << 20,
        oneOf(random, 128, 256, 1_024) << 10,
        oneOf(random, 0, 0, -3_000, 20_000),
        oneOf(random, 5_000, 9_000, 14_000),
        oneOf(random, 30, 80, 150),
        oneOf(random, 50, 400, 1_500));
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
