package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.state.Lease;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Leases that began before their type had a concurrency. They count here at first. Once recorded
 * they are in every new count of the issuer's, and must then stop counting here.
 */
public final class EarlierLeases {
  private final Leases leases;
  private final Set<Lease> unrecorded = new LinkedHashSet<>();

  public EarlierLeases(Leases leases) {
    this.leases = leases;
  }

  /** Follows the binding of types to their limits. */
  public void topologyChanged() {
    leases.forEachRunning(lease -> {
      if (lease.token().slotEpoch() == null
          && lease.counts()
          && lease.type().throttle().limitsConcurrency()) {
        unrecorded.add(lease);
      }
    });
  }

  public void tick() {
    for (var each = unrecorded.iterator(); each.hasNext(); ) {
      Lease lease = each.next();
      if (!lease.running()) {
        each.remove();
      } else if (lease.recorded()) {
        each.remove();
        lease
            .type()
            .throttle()
            .afterNextCount(now -> {
              if (lease.uncount()) {
                lease.type().throttle().ended(null, now);
              }
            });
      }
    }
  }
}
