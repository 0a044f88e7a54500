package io.tidewater.log.lead.limits;

import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.expiry.Expiry;
import io.tidewater.log.life.Lease;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.KeptLeases;
import io.tidewater.platform.Network;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.LimitMessage.Count;
import io.tidewater.protocol.message.LimitMessage.CountLeases;
import io.tidewater.protocol.message.LimitMessage.CountRefused;
import io.tidewater.protocol.message.LimitMessage.LeasesCounted;
import io.tidewater.protocol.message.LimitMessage.Raise;
import io.tidewater.protocol.message.LimitMessage.Reviewed;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shard's part in concurrency limits. A limited job starts only once its lease is recorded, and
 * that is done only for the epoch in which the shard last counted its open leases. So every job
 * that runs is known either to that epoch's issuer or to one of its dispatchers.
 */
public final class LeaseCounts {

  /** An epoch that is forgotten too soon costs a new count. */
  private static final long IDLE_MILLIS = 120_000;

  /** One answer looks at so many leases, and takes the others to be open still. */
  private static final int LEASES_PER_COUNT = 1_024;

  /** One with no lease is that of a removed job, which may have started. */
  private record Slot(String type, @Nullable String tenant, @Nullable Long leaseId) {
    static Slot of(JobRef job, @Nullable String tenant) {
      Lease lease = job.state().lease();
      return new Slot(job.name().type(), tenant, lease == null ? null : lease.id());
    }

    boolean isFilledBy(JobRef job) {
      return job.fillsSlot() && (leaseId == null || equals(of(job, tenant)));
    }
  }

  private static final class Watch {
    final Epoch epoch;

    /** The jobs that filled slots when it was set, by number. The next to look at come first. */
    final SequencedMap<Long, Slot> open = new LinkedHashMap<>();

    final Map<String, Integer> openByType = new TreeMap<>();
    final Map<String, Integer> openByTenant = new TreeMap<>();

    boolean reading = true;

    /** As committed. */
    Horizon horizon = Horizon.NONE;

    /** Likewise. */
    @Nullable Reviewed reviewed;

    long usedAtMillis;

    Watch(Epoch epoch) {
      this.epoch = epoch;
    }

    /** {@code tenant} is the job's, if that has a concurrency. */
    void add(JobRef job, @Nullable String tenant) {
      Slot slot = Slot.of(job, tenant);
      Slot earlier = open.put(job.sequence(), slot);
      count(slot, 1);
      if (earlier != null) {
        count(earlier, -1);
      }
    }

    void count(Slot slot, int change) {
      openByType.merge(slot.type, change, (one, other) -> one + other == 0 ? null : one + other);
      if (slot.tenant != null) {
        openByTenant.merge(
            slot.tenant, change, (one, other) -> one + other == 0 ? null : one + other);
      }
    }
  }

  private final long term;
  private final ShardStore store;
  private final Proposals proposals;
  private final Fences fences;
  private final FormatFourSlots formatFourSlots;
  private final Expiry expiry;
  private final Supplier<Policies> policies;
  private final Network network;
  private final OpenLeases openLeases;
  private final Set<String> underReview = new HashSet<>();

  /** The one that has been idle longest comes first. */
  private final LinkedHashMap<String, Watch> watches = new LinkedHashMap<>();

  /** Of the policies that set any limit, which had a concurrency in the map that was seen last. */
  private Map<TypeName, Boolean> coveredPolicies = Map.of();

  private long seenMapVersion = -1;
  private long coveredMapVersion;
  private int searches;

  public LeaseCounts(
      long term,
      ShardStore store,
      Proposals proposals,
      Fences fences,
      FormatFourSlots formatFourSlots,
      Expiry expiry,
      Supplier<Policies> policies,
      Network network) {
    this.term = term;
    this.store = store;
    this.proposals = proposals;
    this.fences = fences;
    this.formatFourSlots = formatFourSlots;
    this.expiry = expiry;
    this.policies = policies;
    this.network = network;
    openLeases = new OpenLeases(store);
  }

  /** Whether a lease that was granted in this epoch may be recorded for the first time. */
  boolean admits(String queue, Epoch epoch) {
    Watch watch = watches.get(queue);
    return watch != null && watch.epoch.equals(epoch) && touch(queue, watch);
  }

  public void receive(int from, CountLeases request) {
    String queue = request.queue();
    Watch watch = watches.get(queue);
    if (request.term() != term) {
      network.send(from, new LeasesCounted(store.shard(), queue, request.epoch(), term, null));
    } else if (policies.get().topology().map().version() < request.mapVersion()
        && !isFor(watch, request)) {
      // It may not know yet which types have limits.
      return;
    } else if (watch != null && isFor(watch, request)) {
      touch(queue, watch);
      raiseAndCount(from, request, watch);
    } else {
      begin(from, request);
    }
  }

  /** The epoch that this shard takes part in, or last did. */
  public @Nullable Epoch epochOf(String queue) {
    Watch watch = watches.get(queue);
    Fence fence = fences.of(queue);
    return watch != null ? watch.epoch : fence != null ? fence.epoch() : null;
  }

  private void begin(int issuer, CountLeases request) {
    String queue = request.queue();
    Epoch epoch = request.epoch();
    Epoch latest = Objects.requireNonNullElse(epochOf(queue), epoch);
    if (request.raise() != null || latest.compareTo(epoch) > 0) {
      network.send(issuer, new CountRefused(queue, epoch, latest));
      return;
    }
    Watch watch = new Watch(epoch);
    touch(queue, watch);
    log(
        fences.entering(queue, epoch),
        watch,
        () ->
            openLeases.list(
                name -> name.queue().equals(queue) && mayBeLimited(name),
                ifLimited(job -> watch.add(job, policies.get().tenantWithConcurrency(job))),
                () -> count(issuer, queue, watch)));
  }

  private void raiseAndCount(int issuer, CountLeases request, Watch watch) {
    String queue = request.queue();
    Runnable answer =
        () -> {
          if (!watch.reading) {
            count(issuer, queue, watch);
          }
        };
    Raise raise = request.raise();
    Fence fence = fences.orFirst(queue, watch.epoch);
    Horizon raised =
        raise == null || raise.equals(Raise.NONE) ? fence.horizon() : fence.horizon().after(raise);
    if (raised.equals(fence.horizon())) {
      answer.run();
    } else {
      log(fence.with(raised), watch, answer);
    }
    Epoch review = request.review();
    if (review != null && Epoch.isLater(review, fence.reviewedIn()) && underReview.add(queue)) {
      fences.findNeed(
          queue,
          done -> findLastEnd(queue, done),
          needMillis -> {
            underReview.remove(queue);
            if (watches.get(queue) == watch) {
              log(fences.orFirst(queue, watch.epoch).reviewed(review, needMillis), watch, answer);
            }
          });
    }
  }

  /** Of any type, since a concurrency that was lifted may be set again. */
  private void findLastEnd(String queue, LongConsumer done) {
    long[] last = {0};
    Runnable listed =
        () ->
            done.accept(
                formatFourSlots
                    .of(queue)
                    .mapToLong(KeptLeases::lastEndMillis)
                    .reduce(last[0], Math::max));
    proposals.afterCommit(() ->
        openLeases.list(
            name -> name.queue().equals(queue),
            job -> last[0] = Math.max(last[0], job.leaseOverAtMillis()),
            listed));
  }

  private void log(Fence fence, Watch watch, Runnable committed) {
    fences.put(fence);
    proposals.afterCommit(() -> {
      watch.horizon = fence.horizon();
      Epoch review = fence.reviewedIn();
      watch.reviewed = review == null ? null : new Reviewed(review, fence.allowedUntilMillis());
      committed.run();
    });
  }

  /**
   * A new concurrency counts leases that no horizon covers. An earlier leader may have left some.
   */
  private void coverNewlyLimited() {
    ClusterMap map = policies.get().topology().map();
    if (map.version() == seenMapVersion) {
      return;
    }
    seenMapVersion = map.version();
    Map<TypeName, Boolean> before = coveredPolicies;
    coveredPolicies =
        map.policies().entrySet().stream()
            .filter(own -> own.getValue().concurrency() != null || own.getValue().limit() != null)
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    own ->
                        own.getKey().tenant() != null || policies.get().isLimited(own.getKey())));
    if (coveredPolicies.containsValue(true) && !coveredPolicies.equals(before)) {
      Consumer<JobRef> cover = job -> fences.cover(job.name().queue(), job.leaseOverAtMillis());
      Runnable done =
          () -> {
            formatFourSlots.cover();
            searches--;
          };
      searches++;
      proposals.afterCommit(() -> openLeases.list(this::mayBeLimited, ifLimited(cover), done));
    }
  }

  /** The latest map whose limits would count this shard's leases even if it fell silent. */
  public long coveredMapVersion() {
    coverNewlyLimited();
    if (searches == 0 && fences.coversAll()) {
      coveredMapVersion = seenMapVersion;
    }
    return coveredMapVersion;
  }

  public void tick() {
    coverNewlyLimited();
    while (!watches.isEmpty()
        && store.nowMillis() - watches.firstEntry().getValue().usedAtMillis > IDLE_MILLIS) {
      watches.pollFirstEntry();
    }
  }

  private static boolean isFor(@Nullable Watch watch, CountLeases request) {
    return watch != null && watch.epoch.equals(request.epoch());
  }

  private boolean touch(String queue, Watch watch) {
    watch.usedAtMillis = store.nowMillis();
    watches.putLast(queue, watch);
    return true;
  }

  private void count(int issuer, String queue, Watch watch) {
    watch.reading = true;
    long[] jobs =
        watch.open.keySet().stream().limit(LEASES_PER_COUNT).mapToLong(Long::longValue).toArray();
    new StoreReads(store)
        .promptly()
        .find(jobs, found -> sendCount(issuer, queue, watch, jobs, found));
  }

  private void sendCount(
      int issuer, String queue, Watch watch, long[] jobs, Map<Long, JobRef> found) {
    watch.reading = false;
    var range = Objects.requireNonNull(store.range());
    for (long sequence : jobs) {
      Slot slot = Objects.requireNonNull(watch.open.remove(sequence));
      JobRef job = found.get(sequence);
      if (job != null && range.contains(job.hash()) && slot.isFilledBy(job)) {
        watch.open.put(sequence, slot);
        // The relay would come to it only after the backlog, which waits for its slot.
        expiry.endLeaseIfOver(job);
      } else {
        watch.count(slot, -1);
      }
    }
    Map<String, Integer> open = new TreeMap<>(watch.openByType);
    formatFourSlots
        .limitedOf(queue)
        .forEach(leases -> open.merge(leases.type(), leases.size(), Integer::sum));
    var hashes = new Hashes(range.firstHash(), range.lastHash());
    var count =
        new Count(
            hashes,
            open,
            watch.horizon,
            watch.reviewed,
            watch.openByTenant.isEmpty() ? null : new TreeMap<>(watch.openByTenant));
    network.send(issuer, new LeasesCounted(store.shard(), queue, watch.epoch, term, count));
  }

  private boolean mayBeLimited(TypeName name) {
    return policies.get().mayBeLimited(name);
  }

  private Consumer<JobRef> ifLimited(Consumer<JobRef> visitor) {
    return job -> {
      if (policies.get().isLimited(job)) {
        visitor.accept(job);
      }
    };
  }
}
