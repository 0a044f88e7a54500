package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.Fence.KeptSlot;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The slots of limited jobs that were removed while they ran. Their handlers run on, so each counts
 * until its worker reports on it or its lease ends.
 */
final class KeptSlots {
  /** A fence is logged whole. Past this many, a type's slots are kept until the last lease ends. */
  private static final int LISTED_MAX = 128;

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
    Fence fence = leader.fences.of(queue);
    if (fence == null
        || !leader.topology().hasConcurrencyLimit(queue, job.name().type())
        || !leader.topology().map().hasFormat(4)
        || fence.keptAt(now()).anyMatch(slot -> slot.leaseId() == leaseId)) {
      return;
    }
    List<KeptSlot> slots = new ArrayList<>(fence.keptAt(now()).toList());
    slots.add(new KeptSlot(job.name().type(), job.hash(), leaseId, 1, job.atMillis()));
    leader.fences.put(fence.keeping(slots.size() > LISTED_MAX ? byType(slots) : slots));
    queues().add(queue);
  }

  private static List<KeptSlot> byType(List<KeptSlot> slots) {
    Map<String, KeptSlot> merged = new TreeMap<>();
    for (KeptSlot slot : slots) {
      merged.merge(
          slot.type(),
          slot,
          (a, b) ->
              new KeptSlot(
                  a.type(),
                  0,
                  0,
                  a.leases() + b.leases(),
                  Math.max(a.untilMillis(), b.untilMillis())));
    }
    return List.copyOf(merged.values());
  }

  /** The handler of a job that is gone has ended. */
  void free(long leaseId) {
    queues().removeIf(queue -> of(queue).findAny().isEmpty());
    for (String queue : queues()) {
      Fence fence = leader.fences.of(queue);
      if (fence != null && leaseId != 0 && of(queue).anyMatch(slot -> slot.leaseId() == leaseId)) {
        leader.fences.put(
            fence.keeping(of(queue).filter(slot -> slot.leaseId() != leaseId).toList()));
      }
    }
  }

  /** This shard's, as both sides of a split inherit them. */
  Stream<KeptSlot> of(String queue) {
    Fence fence = leader.fences.of(queue);
    return fence == null
        ? Stream.empty()
        : fence.keptAt(now()).filter(slot -> slot.leaseId() == 0 || isInRange(slot.hash()));
  }

  private boolean isInRange(long hash) {
    var range = leader.store.range();
    return range != null && range.contains(hash);
  }

  private Set<String> queues() {
    if (queues == null) {
      queues =
          leader.store.fences().all().stream()
              .map(Fence::queue)
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return queues;
  }

  private long now() {
    return leader.clock.wallMillis();
  }
}
