package io.tidewater.dispatch.policy;

import static io.tidewater.dispatch.policy.Times.LASTING;
import static io.tidewater.dispatch.policy.Times.MEMORY;
import static io.tidewater.dispatch.policy.Times.NEVER;

import io.tidewater.protocol.Penalty;

/**
 * What speaks for a type beside slow ones. One that has run well beside them has another
 * downstream, so it soon leaves their limit. Any other goes first within it while it is quick.
 */
final class Parole {
  /** It grows with each release, so that a type that is to blame after all gets out less often. */
  private static final Penalty TERM = new Penalty(LASTING / 4, LASTING);

  private static final int LEAD_MAX = 2 * Conduct.STRIKES_MAX;

  private long ranWellAt = NEVER;
  private long term;
  private long slowAt = NEVER;

  /** By how many its latest quick jobs outnumber the others. */
  private int quickLead;

  void ran(boolean quickly, long now) {
    quickLead = Math.clamp(quickLead + (quickly ? 1 : -1), 0, LEAD_MAX);
    if (quickLead == 0 && now - ranWellAt > MEMORY) {
      // This is no hiccup: its own downstream has slowed too.
      ranWellAt = NEVER;
    }
  }

  boolean isQuick() {
    return quickLead > 0;
  }

  boolean isSteadilyQuick() {
    return quickLead == LEAD_MAX;
  }

  void ranWellBesideSlowTypes(long now) {
    ranWellAt = now;
    term = TERM.first();
  }

  long ranWellAt() {
    return ranWellAt;
  }

  void wasSlow(long now) {
    slowAt = now;
  }

  boolean tryGrant(long now) {
    if (now - slowAt < term) {
      return false;
    }
    term = TERM.after(term);
    return true;
  }
}
