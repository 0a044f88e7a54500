package io.tidewater.dispatch;

import io.tidewater.protocol.Policy;

/** Policies that set one thing. */
final class Policies {
  private Policies() {}

  static Policy leaseMillis(long millis) {
    return new Policy(null, millis, null, null, null, null, null, null, null);
  }

  static Policy maxRunMillis(long millis) {
    return new Policy(null, null, millis, null, null, null, null, null, null);
  }

  static Policy rate(double perSecond) {
    return new Policy(null, null, null, null, perSecond, null, null, null, null);
  }

  static Policy concurrency(int jobs) {
    return new Policy(null, null, null, null, null, jobs, null, null, null);
  }

  static Policy weight(double weight) {
    return new Policy(null, null, null, null, null, null, weight, null, null);
  }

  static Policy paused(boolean paused) {
    return new Policy(null, null, null, null, null, null, null, paused, null);
  }
}
