package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.LASTING;
import static io.tidewater.dispatch.policy.Times.NEVER;

/**
 * The way out of the sluggish types' limit for one that has kept up beside them, and so has another
 * downstream. Catching up is no way out, as the limit is what keeps it behind.
 */
final class Parole {
  private boolean hasKeptUp;

  /** Doubles with each release, so a type that is to blame after all seldom gets out. */
  private long term;

  private long slowAt = NEVER;

  void keptUpBesideSlowTypes() {
    hasKeptUp = true;
    term = LASTING / 4;
  }

  boolean isEligible() {
    return hasKeptUp;
  }

  void wasSlow(long now) {
    slowAt = now;
  }

  boolean tryGrant(long now) {
    if (!hasKeptUp || now - slowAt < term) {
      return false;
    }
    term *= 2;
    return true;
  }
}
