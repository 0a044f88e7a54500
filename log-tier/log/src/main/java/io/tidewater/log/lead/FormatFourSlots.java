package io.tidewater.log.lead;

import io.tidewater.log.life.JobState.Ending;
import io.tidewater.log.life.Lease;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.KeptLeases;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cluster format 4 cannot store that a job is {@link Ending}. There the job goes at once, and its
 * queue's fence lists its lease. Those leases count until they end, whatever the format is by then.
 */
public final class FormatFourSlots {
  /** A list is logged whole, so past this length it takes only what a concurrency counts. */
  private static final int UNLIMITED_MAX = 1_024;

  private final ShardStore store;
  private final Fences fences;
  private final Supplier<Policies> policies;
  private final Clock clock;
  private final Set<Long> mayRun = new TreeSet<>();

  /** Those that may have any. A split's child gets its fences after its leader has started. */
  private @Nullable Set<String> queues;

  FormatFourSlots(ShardStore store, Fences fences, Supplier<Policies> policies, Clock clock) {
    this.store = store;
    this.fences = fences;
    this.policies = policies;
    this.clock = clock;
  }

  public boolean areInUse() {
    return !policies.get().topology().map().hasFormat(5);
  }

  void keep(JobRef job, Ending ending) {
    Lease lease = ending.lease();
    if (lease == null) {
      mayRun.add(job.sequence());
    } else {
      keep(job.name(), job.hash(), lease);
    }
  }

  /** True once for a job that has just gone, if only its dispatcher knows whether it runs. */
  public boolean takeMayRun(long sequence) {
    return !mayRun.isEmpty() && mayRun.remove(sequence);
  }

  /** Takes the extension by which its dispatcher says that such a job runs. */
  public void keep(TypeName name, Outcome extension) {
    LeaseToken token = extension.lease();
    // A lease with an epoch needs the extension in order to start, and is refused it.
    if (token.epoch() == null && of(name.queue()).noneMatch(kept -> kept.has(token.leaseId()))) {
      long endsAt = clock.wallMillis() + 1 + extension.millis();
      keep(name, token.key().hash(), new Lease(token.leaseId(), endsAt, null));
      cover();
    }
  }

  private void keep(TypeName name, long hash, Lease lease) {
    String queue = name.queue();
    Fence fence = fences.orFirst(queue, Epoch.NONE);
    long now = clock.wallMillis();
    if (policies.get().isLimited(name)
        || fence.kept().mapToLong(leases -> leases.countOpenAt(now)).sum() < UNLIMITED_MAX) {
      List<KeptLeases> open = open(fence, _ -> true).toList();
      fences.put(fence.keeping(KeptLeases.adding(open, name.type(), hash, lease)));
      queues().add(queue);
    }
  }

  /** The run of a job that is gone has ended. */
  void free(long leaseId) {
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
