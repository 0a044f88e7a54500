package io.tidewater.dispatch;

import io.tidewater.protocol.Policy;

/** Policies that set one thing. */
final class Policies {
  private Policies() {}

  static Policy leaseMillis(long millis) {
    return Policy.EMPTY.withLease(millis);
  }

  static Policy maxRunMillis(long millis) {
    return Policy.EMPTY.withMaxRun(millis);
  }

  static Policy rate(double perSecond) {
    return Policy.EMPTY.withRate(perSecond);
  }

  static Policy concurrency(int jobs) {
    return Policy.EMPTY.withConcurrency(jobs);
  }

  static Policy weight(double weight) {
    return Policy.EMPTY.withWeight(weight);
  }

  static Policy paused(boolean paused) {
    return Policy.EMPTY.withPaused(paused);
  }
}
