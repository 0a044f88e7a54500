package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.KeptLeases;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Epoch;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slots of jobs that were removed while they ran. Their handlers run on, so each counts until
 * its worker reports on it or its lease ends.
 */
final class KeptSlots {
  /** For a queue's types that have no concurrency now, which would bound their number. */
  private static final int UNLIMITED_MAX = 1_024;

  private final ShardLeader leader;

  /** Those that may have any. A split's child gets its fences after its leader has started. */
  private @Nullable Set<String> queues;

  KeptSlots(ShardLeader leader) {
    this.leader = leader;
  }

  /** Precedes the job's removal. */
  void keep(JobRef job) {
    if (job.state() != Status.State.LEASED) {
      return;
    }
    String queue = job.name().queue();
    long leaseId = job.statusOrInitial().leaseId();
    Fence fence =
        Objects.requireNonNullElseGet(
            leader.fences.of(queue), () -> Fence.first(queue, Epoch.NONE, now()));
    if (!hasRoomFor(job, fence) || of(queue).anyMatch(leases -> leases.has(leaseId))) {

      return;
    }
    String type = job.name().type();
    Map<String, KeptLeases> byType = new TreeMap<>(Map.of(type, KeptLeases.none(type)));
    unended(fence).forEach(leases -> byType.put(leases.type(), leases));
    byType.computeIfPresent(type, (_, leases) -> leases.with(leaseId, job.hash(), job.atMillis()));
    leader.fences.put(fence.keeping(List.copyOf(byType.values())));
    queues().add(queue);
  }

  /** A type that has no concurrency may get one before the lease ends. */
  private boolean hasRoomFor(JobRef job, Fence fence) {
    return leader.leaseCounts.isLimited(job.name())
        || fence
                .kept()
                .filter(leases -> !isLimited(fence.queue(), leases))
                .mapToLong(leases -> leases.countOpenAt(now()))
                .sum()
            < UNLIMITED_MAX;
  }

  /** Has the horizon raised past those that a concurrency counts. */
  void cover() {
    for (String queue : queues()) {
      limitedOf(queue).forEach(leases -> leader.fences.cover(queue, leases.lastEndMillis()));
    }
  }

  /** Those of {@link #of} whose types have a concurrency now. */
  Stream<KeptLeases> limitedOf(String queue) {
    return of(queue).filter(leases -> isLimited(queue, leases));
  }

  private boolean isLimited(String queue, KeptLeases leases) {
    return leader.topology().hasConcurrencyLimit(queue, leases.type());
  }

  /** The handler of a job that is gone has ended. */
  void free(long leaseId) {
    queues().removeIf(queue -> of(queue).findAny().isEmpty());
    for (String queue : queues()) {
      Fence fence = leader.fences.of(queue);
      if (fence != null && of(queue).anyMatch(leases -> leases.has(leaseId))) {
        Stream<KeptLeases> rest = unended(fence).map(leases -> leases.without(leaseId));
        leader.fences.put(fence.keeping(rest.filter(leases -> leases.size() > 0).toList()));
      }
    }
  }

  /** This shard's open ones, as both sides of a split inherit them all. */
  Stream<KeptLeases> of(String queue) {
    Fence fence = leader.fences.of(queue);
    return fence == null ? Stream.empty() : open(fence, this::isInRange);
  }

  /** With those of a split's child, which may have yet to copy the fence. */
  private Stream<KeptLeases> unended(Fence fence) {
    return open(fence, _ -> true);
  }

  private Stream<KeptLeases> open(Fence fence, LongPredicate hashes) {
    return fence
        .kept()
        .map(leases -> leases.openAt(now(), hashes))
        .filter(leases -> leases.size() > 0);
  }

  private boolean isInRange(long hash) {
    var range = leader.store.range();
    return range != null && range.contains(hash);
  }

  private Set<String> queues() {
    if (queues == null) {
      queues =
          leader.store.fences().current().stream()
              .map(Fence::queue)
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return queues;
  }

  private long now() {
    return leader.clock.wallMillis();
  }
}
