package io.tidewater.log.lead;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The failures and releases that this leader has lately accepted. The log keeps no trace of a
 * release, nor of a failure once its job has moved on, so a resend of one would be called stale.
 */
final class Endings {
  private static final int GENERATION_SIZE = 16_384;

  private Long2ObjectHashMap<Outcome.Action> newer = new Long2ObjectHashMap<>();
  private Long2ObjectHashMap<Outcome.Action> older = new Long2ObjectHashMap<>();

  void accepted(Outcome outcome) {
    if (outcome.action() != Outcome.Action.EXTEND && outcome.action() != Outcome.Action.EXPIRE) {
      if (newer.size() == GENERATION_SIZE) {
        older = newer;
        newer = new Long2ObjectHashMap<>();
      }
      newer.put(outcome.lease().leaseId(), outcome.action());
    }
  }

  Outcome.@Nullable Action of(LeaseToken lease) {
    Outcome.Action action = newer.get(lease.leaseId());
    return action != null ? action : older.get(lease.leaseId());
  }
}
