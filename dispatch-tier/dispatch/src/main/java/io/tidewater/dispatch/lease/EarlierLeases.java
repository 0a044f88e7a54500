package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.limits.EarlierSlot;
import io.tidewater.dispatch.limits.Limiter;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.protocol.LimitedTenants;
import io.tidewater.protocol.Topology;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Leases that began before their type or tenant had a concurrency. They count here at first. Once
 * recorded they are in every new count of the issuer's, and must then stop counting here.
 */
public final class EarlierLeases {
  private final Leases leases;
  private final Limiter limiter;
  private final Set<Lease> unrecorded = new LinkedHashSet<>();

  private final Map<Lease, EarlierSlot> ofTenants = new LinkedHashMap<>();

  public EarlierLeases(Leases leases, Limiter limiter) {
    this.limiter = limiter;
    this.leases = leases;
  }

  /** Follows the binding of types to their limits. */
  public void topologyChanged(Topology topology, long now) {
    LimitedTenants tenants = topology.limitedTenants();
    ofTenants.forEach((lease, slot) -> {
      if (!hasConcurrency(lease, tenants)) {
        slot.free(now);
      }
    });
    ofTenants.values().removeIf(EarlierSlot::isFree);
    leases.forEachRunning(lease -> {
      String tenant = lease.tenant();
      if (tenant != null && lease.type().tenant() == null && hasConcurrency(lease, tenants)) {
        ofTenants.computeIfAbsent(
            lease, _ -> new EarlierSlot(limiter, lease.type().queue().name(), tenant));
      }
      if (lease.token().slotEpoch() == null
          && lease.counts()
          && lease.type().throttle().limitsConcurrency()) {
        unrecorded.add(lease);
      }
    });
  }

  private static boolean hasConcurrency(Lease lease, LimitedTenants tenants) {
    return tenants.policyOf(lease.type().queue().name(), lease.tenant()).concurrency() != null;
  }

  public void tick() {
    ofTenants.values().removeIf(EarlierSlot::isFree);
    ofTenants.forEach((lease, slot) -> {
      if (!lease.running() || lease.recorded()) {
        slot.freeAfterNextCount();
      }
    });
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
