package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.LASTING;
import static io.tidewater.dispatch.policy.Times.NEVER;

/**
 * The way out of the sluggish types' limit for one that has kept up beside them, and so has another
 * downstream. Any other must catch up, which only a quick one can, as it goes first.
 */
final class Parole {
  private boolean hasKeptUp;

  /** Doubles with each release, so a type that is to blame after all seldom gets out. */
  private long term;

  private long slowAt = NEVER;
  private int quickLead;

  void ranUnderLimit(boolean quickly) {
    quickLead = Math.clamp(quickLead + (quickly ? 1 : -1), 0, 2 * Conduct.STRIKES_MAX);
  }

  /** Whether most of its latest jobs were far shorter than those that fill the limit. */
  boolean isQuick() {
    return quickLead > 0;
  }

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
