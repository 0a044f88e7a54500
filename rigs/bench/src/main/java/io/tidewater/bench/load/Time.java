package io.tidewater.bench.load;

/** The time that handlers sleep in, real or simulated, in nanoseconds from the run's start. */
public interface Time {
  long nanos();

  /** Tasks run one at a time. */
  void at(long nanos, Runnable task);
}
