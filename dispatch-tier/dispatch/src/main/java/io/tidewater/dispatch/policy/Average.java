package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Conduct.JOBS_AVERAGED;

/**
 * A moving average over a span of time, or over a few samples where those take longer. By samples
 * alone, a busy type's habit would follow a slowdown at once.
 */
final class Average {
  private final long span;
  private double value;
  private long samples;
  private long sampledAt;

  Average(long span) {
    this.span = span;
  }

  boolean isEmpty() {
    return samples == 0;
  }

  long samples() {
    return samples;
  }

  double value() {
    return value;
  }

  void add(double sample, long now) {
    double byTime = Math.min(1.0 / JOBS_AVERAGED, (double) (now - sampledAt) / span);
    value += (sample - value) * Math.max(1.0 / ++samples, byTime);
    sampledAt = now;
  }
}
