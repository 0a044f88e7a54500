package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.protocol.LeaseToken;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Leases that their shards took away while they ran, as by a cancellation. Their handlers may still
 * crash their workers, so they stay in their companies until they are reported or would have ended.
 */
final class Dropped {
  private final Memory memory;
  private final Map<Long, Lease> byId = new TreeMap<>();
  private final TreeSet<Lease> byDeadline = new TreeSet<>(Lease.BY_DEADLINE);

  Dropped(Memory memory) {
    this.memory = memory;
  }

  /** Without the memory to watch it, it counts as lost now. */
  void add(Lease lease, long now) {
    if (!memory.hasTooManyLeases()
        && !lease.taker().visibilityTimeouts()
        && memory.tryTake(Use.LEASES, Lease.BYTES)) {
      byId.put(lease.token().leaseId(), lease);
      byDeadline.add(lease);
    } else {
      lease.taker().removeLease(lease);
      noteLoss(lease, now);
    }
  }

  @Nullable Lease find(LeaseToken token) {
    Lease lease = byId.get(token.leaseId());
    return lease != null && lease.token().matches(token) ? lease : null;
  }

  void reported(LeaseToken token) {
    Lease lease = find(token);
    if (lease != null) {
      remove(lease);
    }
  }

  void recount(Recount recount) {
    recount.add(Use.LEASES, (long) Lease.BYTES * byId.size());
  }

  void tick(long now) {
    while (!byDeadline.isEmpty() && byDeadline.first().deadline() <= now) {
      Lease lease = byDeadline.removeFirst();
      if (isYetToBeReported(lease, now)) {
        lease.endAt(now + lease.lengthMillis() * Nanos.MILLI);
        byDeadline.add(lease);
      } else {
        remove(lease);
        noteLoss(lease, lease.deadline());
      }
    }
  }

  /**
   * A subscribed worker reports every end, however late. So does a poller that renews its leases,
   * by the longest run, unless it has died.
   */
  private static boolean isYetToBeReported(Lease lease, long now) {
    return lease.taker().worker().strays().containsKey(lease.token().leaseId())
        || (lease.taker().renewsAsPoller()
            && (now - lease.startedAt()) / Nanos.MILLI < lease.type().policy().maxRunMillis());
  }

  private static void noteLoss(Lease lease, long at) {
    if (!lease.taker().visibilityTimeouts()) {
      lease.taker().company().noteLoss(lease, at);
    }
  }

  private void remove(Lease lease) {
    byId.remove(lease.token().leaseId());
    byDeadline.remove(lease);
    lease.taker().removeLease(lease);
    memory.free(Use.LEASES, Lease.BYTES);
  }
}
