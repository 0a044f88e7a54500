package io.tidewater.log.lead;

import io.tidewater.log.lead.limits.LeaseCounts;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes.Range;
import io.tidewater.log.store.entry.Changes.Ticked;
import io.tidewater.protocol.InForce;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts a version of the map in force at one shard. It is logged, so that no later leader serves by
 * an older one. Then the dispatchers must have it, and its limits must know of the open leases.
 */
final class MapInForce {
  private final Proposals proposals;
  private final ShardStore store;
  private final LeaseCounts leaseCounts;
  private final Supplier<Policies> policies;
  private long version;

  MapInForce(
      Proposals proposals, ShardStore store, LeaseCounts leaseCounts, Supplier<Policies> policies) {
    this.proposals = proposals;
    this.store = store;
    this.leaseCounts = leaseCounts;
    this.policies = policies;
  }

  static long loggedIn(@Nullable Range range) {
    return range == null || range.ticked() == null ? 0 : range.ticked().mapVersion();
  }

  InForce advanceTo(long wanted, ShardLeader.Listener relay) {
    if (version < wanted) {
      log(Math.min(wanted, policies.get().topology().map().version()));
      long atShard = Math.min(loggedIn(store.range()), leaseCounts.coveredMapVersion());
      version = Math.max(version, relay.enforceMap(atShard));
    }
    return new InForce(store.shard(), Objects.requireNonNull(store.range()).lastHash(), version);
  }

  /** For a standby's shard, which has no dispatchers and counts no leases. */
  InForce logOnly(long wanted) {
    log(Math.min(wanted, policies.get().topology().map().version()));
    Range range = Objects.requireNonNull(store.range());
    return new InForce(store.shard(), range.lastHash(), loggedIn(range));
  }

  void log(long later) {
    Range range = Objects.requireNonNull(proposals.range());
    if (later > loggedIn(range)) {
      Ticked ticked = range.ticked();
      proposals.setRange(
          range.with(
              ticked == null
                  ? new Ticked(later, Map.of(), null)
                  : new Ticked(later, ticked.lastMillis(), ticked.inDoubtThroughMillis())));
    }
  }
}
