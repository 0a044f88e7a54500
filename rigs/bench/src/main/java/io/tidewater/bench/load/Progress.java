package io.tidewater.bench.load;

import java.util.Arrays;

/**
 * Running totals, for people watching. The verdict never depends on them.
 *
 * @param open sends without an answer
 * @param slowestEnqueueTicks since the last reading, as are the longest waits of each group
 */
public record Progress(
    long saved, long finished, long open, long slowestEnqueueTicks, long[] longestWaitTicks) {

  public static Progress none(int groups) {
    return new Progress(0, 0, 0, 0, new long[groups]);
  }

  public Progress plus(Progress other) {
    long[] waits = new long[longestWaitTicks.length];
    Arrays.setAll(waits, group -> Math.max(longestWaitTicks[group], other.longestWaitTicks[group]));
    return new Progress(
        saved + other.saved,
        finished + other.finished,
        open + other.open,
        Math.max(slowestEnqueueTicks, other.slowestEnqueueTicks),
        waits);
  }
}
