package io.tidewater.client.core;

import java.util.HashMap;
import java.util.Map;

/**
 * The crash suspects that a client's workers run. Each dispatcher keeps its own apart, and only the
 * process sees them all.
 */
final class RunningSuspects {
  private final Map<Lease, Long> turnEndsAtMillis = new HashMap<>();

  /** False for a suspect that must go back, as one from another dispatcher has its turn. */
  boolean admit(Lease lease, long nowMillis) {
    Long turnMillis = lease.delivery().turnMillis();
    if (turnMillis == null) {
      return true;
    }
    turnEndsAtMillis.values().removeIf(end -> end <= nowMillis);
    if (turnEndsAtMillis.keySet().stream()
        .anyMatch(other -> other.dispatcher() != lease.dispatcher())) {
      return false;
    }
    turnEndsAtMillis.put(lease, nowMillis + turnMillis);
    return true;
  }

  void ended(Lease lease) {
    if (lease.delivery().turnMillis() != null) {
      turnEndsAtMillis.remove(lease);
    }
  }
}
