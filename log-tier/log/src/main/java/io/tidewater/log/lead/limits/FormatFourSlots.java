package io.tidewater.log.lead.limits;

import io.tidewater.log.lead.Policies;
import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.KeptLeases;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.TypeName;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cluster format 4 could not store that a job is {@link Ending}, and listed its lease in its
 * queue's fence. After an upgrade those leases count until they end.
 */
public final class FormatFourSlots {

  private final ShardStore store;
  private final Fences fences;
  private final Supplier<Policies> policies;
  private final Clock clock;

  /** Those that may have any. A split's child gets its fences after its leader has started. */
  private @Nullable Set<String> queues;

  public FormatFourSlots(
      ShardStore store, Fences fences, Supplier<Policies> policies, Clock clock) {
    this.store = store;
    this.fences = fences;
    this.policies = policies;
    this.clock = clock;
  }

  /** The run of a job that is gone has ended. */
  public void free(long leaseId) {
    queues().removeIf(queue -> of(queue).findAny().isEmpty());
    for (String queue : queues()) {
      if (of(queue).anyMatch(leases -> leases.has(leaseId))) {
        Fence fence = Objects.requireNonNull(fences.of(queue));
        // Those of a split's child stay, as it may have yet to copy the fence.
        Stream<KeptLeases> rest = open(fence, _ -> true).map(leases -> leases.without(leaseId));
        fences.put(fence.keeping(rest.filter(leases -> leases.size() > 0).toList()));
      }
    }
  }

  /** Has the horizon raised past those that a concurrency counts. */
  void cover() {
    for (String queue : queues()) {
      limitedOf(queue).forEach(leases -> fences.cover(queue, leases.lastEndMillis()));
    }
  }

  Stream<KeptLeases> limitedOf(String queue) {
    return of(queue).filter(leases -> policies.get().isLimited(new TypeName(queue, leases.type())));
  }

  /** This shard's open ones, as both sides of a split inherit them all. */
  Stream<KeptLeases> of(String queue) {
    Fence fence = fences.of(queue);
    var range = store.range();
    return fence == null || range == null ? Stream.empty() : open(fence, range::contains);
  }

  private Stream<KeptLeases> open(Fence fence, LongPredicate hashes) {
    long now = clock.wallMillis();
    return fence.kept().map(leases -> leases.openAt(now, hashes)).filter(open -> open.size() > 0);
  }

  private Set<String> queues() {
    if (queues == null) {
      queues =
          store.fences().current().stream()
              .map(Fence::queue)
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return queues;
  }
}
