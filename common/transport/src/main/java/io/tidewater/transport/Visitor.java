package io.tidewater.transport;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import org.jspecify.annotations.Nullable;

/** What a {@link NodePace} remembers of one connection. */
public final class Visitor {
  /** Of the most jobs that it had out, so much is remembered at each request. */
  private static final double MEMORY = 1 - 1.0 / 128;

  private int period;
  private long serial = Long.MAX_VALUE;
  private double jobsOutMax = 1;

  /** Returns how many periods have begun since its last visit. */
  int visitIn(int present) {
    int passed = present - period;
    period = present;
    return passed;
  }

  /**
   * How many answers it may have waited for in turn since its last visit, from any node. Serials
   * count its jobs to all of them, and the floor is the first that has no answer.
   */
  double roundTripsUpTo(@Nullable Message latest) {
    if (!(latest instanceof ShardRequest.Enqueue enqueue) || enqueue.serials().length == 0) {
      return 1;
    }
    long before = serial;
    serial = enqueue.serials()[enqueue.serials().length - 1];
    jobsOutMax = Math.max(jobsOutMax * MEMORY, Math.max(1, serial - enqueue.floor() + 1.0));
    // With several out it may be waiting for none, so each further one counts twice.
    return (serial - before) / (2 * jobsOutMax - 1);
  }
}
