package io.tidewater.server.node;

import io.tidewater.dispatch.Dispatcher;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Histogram;
import io.tidewater.protocol.QueueLoad;
import java.util.Arrays;

/**
 * How much a node may lag before that, and not its workers, limits the jobs that finish. A slot
 * stands idle for about the lag between two jobs, which matters little to slow jobs or to a fleet
 * with slots to spare.
 */
final class LagTolerance {
  static final long ANY = Long.MAX_VALUE;
  private static final long REVIEW_MILLIS = 500;
  private static final double SLOT_TIME_SHARE = 0.25;
  private static final double MILLIS_MIN = 20;

  /** With more, its peaks make workers doubt the node, however many slots are spare. */
  private static final double SPARE_SLOTS_MILLIS_MAX = 50;

  /**
   * Where slow jobs hold most slots, few end, and senders must not be held to that rate. The quick
   * ones beside them meet the lag several times, and must still start within a second.
   */
  private static final long SLOW_SLOTS_MILLIS_MAX = 250;

  private final Clock clock;
  private final Dispatcher dispatcher;
  private long reviewedAtMillis;
  private long endedBefore;
  private long runMillisBefore;
  private volatile long nanos = ANY;

  LagTolerance(Clock clock, Dispatcher dispatcher) {
    this.clock = clock;
    this.dispatcher = dispatcher;
    reviewedAtMillis = clock.monotonicMillis();
  }

  /** For a node whose jobs are dispatched elsewhere, so that it cannot know how long jobs run. */
  static long nanosOfSlowJobs() {
    return SLOW_SLOTS_MILLIS_MAX * 1_000_000;
  }

  /** Without limit where no job finishes. For any thread. */
  long nanos() {
    return nanos;
  }

  /** For the dispatcher's thread. */
  void tick() {
    long elapsedMillis = clock.monotonicMillis() - reviewedAtMillis;
    if (elapsedMillis < REVIEW_MILLIS) {
      return;
    }
    reviewedAtMillis += elapsedMillis;
    Histogram.Counts runs = dispatcher.leaseTimes().runs();
    long ended = Arrays.stream(runs.buckets()).sum() - endedBefore;
    long runMillis = runs.sumMillis() - runMillisBefore;
    endedBefore += ended;
    runMillisBefore += runMillis;
    if (ended == 0) {
      nanos = ANY;
      return;
    }
    long slots = dispatcher.queueLoads().values().stream().mapToLong(QueueLoad::slots).sum();
    double ofRuns = SLOT_TIME_SHARE * runMillis / ended;
    double ofSlots = SLOT_TIME_SHARE * slots * elapsedMillis / ended;
    double millis = Math.max(ofRuns, Math.clamp(ofSlots, MILLIS_MIN, SPARE_SLOTS_MILLIS_MAX));
    double ofRunning = SLOT_TIME_SHARE * dispatcher.medianRunAgeNanos(clock.monotonicNanos()) / 1e6;
    nanos = (long) (Math.max(millis, Math.min(ofRunning, (double) SLOW_SLOTS_MILLIS_MAX)) * 1e6);
  }
}
