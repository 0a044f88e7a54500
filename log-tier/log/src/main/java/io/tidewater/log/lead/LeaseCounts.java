package io.tidewater.log.lead;

import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.KeptLeases;
import io.tidewater.log.store.entry.Status;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shard's part in concurrency limits. A limited job starts only once its lease is recorded, and
 * that is done only for the epoch in which the shard last counted its open leases. So every job
 * that runs is known either to that epoch's issuer or to one of its dispatchers.
 */
final class LeaseCounts {
  private static final int JOBS_PER_READ = 4_096;

  /** An epoch that is forgotten too soon costs a new count. */
  private static final long IDLE_MILLIS = 120_000;

  private static final class Watch {
    final Epoch epoch;

    /** The IDs of the leases that were open when it was set, by job. */
    final Map<Long, Long> open = new LinkedHashMap<>();

    boolean reading = true;

    /** As committed. */
    Horizon horizon = Horizon.NONE;

    /** Likewise. */
    @Nullable Reviewed reviewed;

    long usedAtMillis;

    Watch(Epoch epoch) {
      this.epoch = epoch;
    }
  }

  final KeptSlots kept;

  private final ShardLeader leader;
  private final Network network;
  private final Set<String> underReview = new HashSet<>();

  /** The one that has been idle longest comes first. */
  private final LinkedHashMap<String, Watch> watches = new LinkedHashMap<>();

  /** Which policies had a concurrency, in the map with this version. */
  private Map<TypeName, Boolean> coveredPolicies = Map.of();

  private long coveredMapVersion = -1;

  LeaseCounts(ShardLeader leader, Network network) {
    this.leader = leader;
    this.network = network;
    kept = new KeptSlots(leader);
  }

  /** Whether a lease that was granted in this epoch may be recorded for the first time. */
  boolean admits(String queue, Epoch epoch) {
    Watch watch = watches.get(queue);
    return watch != null && watch.epoch.equals(epoch) && touch(queue, watch);
  }

  void receive(int from, CountLeases request) {
    String queue = request.queue();
    Watch watch = watches.get(queue);
    if (request.term() != leader.term()) {
      network.send(
          from, new LeasesCounted(leader.shard(), queue, request.epoch(), leader.term(), null));
    } else if (leader.topology().map().version() < request.mapVersion() && !isFor(watch, request)) {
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
  @Nullable Epoch epochOf(String queue) {
    Watch watch = watches.get(queue);
    Fence fence = leader.fences.of(queue);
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
        fenceOf(queue, epoch).in(epoch, leader.clock.wallMillis()),
        watch,
        () ->
            list(
                name -> name.queue().equals(queue) && isLimited(name),
                job -> watch.open.put(job.sequence(), job.statusOrInitial().leaseId()),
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
    Fence fence = fenceOf(queue, watch.epoch);
    Horizon raised =
        raise == null || raise.equals(Raise.NONE) ? fence.horizon() : fence.horizon().after(raise);
    if (raised.equals(fence.horizon())) {
      answer.run();
    } else {
      log(fence.with(raised), watch, answer);
    }
    Epoch review = request.review();
    if (review != null && Epoch.isLater(review, fence.reviewedIn()) && underReview.add(queue)) {
      leader.fences.findNeed(
          queue,
          done -> findLastEnd(queue, done),
          needMillis -> {
            underReview.remove(queue);
            if (watches.get(queue) == watch) {
              log(fenceOf(queue, watch.epoch).reviewed(review, needMillis), watch, answer);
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
                kept.of(queue).mapToLong(KeptLeases::lastEndMillis).reduce(last[0], Math::max));
    leader.afterCommit(() ->
        list(
            name -> name.queue().equals(queue),
            job -> last[0] = Math.max(last[0], job.atMillis()),
            listed));
  }

  private Fence fenceOf(String queue, Epoch epoch) {
    Fence fence = leader.fences.of(queue);
    return fence != null ? fence : Fence.first(queue, epoch, leader.clock.wallMillis());
  }

  private void log(Fence fence, Watch watch, Runnable committed) {
    leader.fences.put(fence);
    leader.afterCommit(() -> {
      watch.horizon = fence.horizon();
      Epoch review = fence.reviewedIn();
      watch.reviewed = review == null ? null : new Reviewed(review, fence.allowedUntilMillis());
      committed.run();
    });
  }

  boolean isLimited(TypeName name) {
    return leader.topology().hasConcurrencyLimit(name.queue(), name.type());
  }

  /**
   * A new concurrency counts leases that no horizon covers. An earlier leader may have left some.
   */
  private void coverNewlyLimited() {
    ClusterMap map = leader.topology().map();
    if (map.version() == coveredMapVersion) {
      return;
    }
    coveredMapVersion = map.version();
    Map<TypeName, Boolean> before = coveredPolicies;
    coveredPolicies =
        map.policies().keySet().stream().collect(Collectors.toMap(name -> name, this::isLimited));
    if (coveredPolicies.containsValue(true) && !coveredPolicies.equals(before)) {
      Consumer<JobRef> cover = job -> leader.fences.cover(job.name().queue(), job.atMillis());
      leader.afterCommit(() -> list(this::isLimited, cover, kept::cover));
    }
  }

  void tick() {
    coverNewlyLimited();
    while (!watches.isEmpty()
        && leader.clock.monotonicMillis() - watches.firstEntry().getValue().usedAtMillis
            > IDLE_MILLIS) {
      watches.pollFirstEntry();
    }
  }

  private static boolean isFor(@Nullable Watch watch, CountLeases request) {
    return watch != null && watch.epoch.equals(request.epoch());
  }

  private boolean touch(String queue, Watch watch) {
    watch.usedAtMillis = leader.clock.monotonicMillis();
    watches.putLast(queue, watch);
    return true;
  }

  /** Visits the leased jobs of some types. */
  private void list(Predicate<TypeName> types, Consumer<JobRef> visitor, Runnable done) {
    Map<TypeName, Boolean> tested = new HashMap<>();
    Predicate<TypeName> counts = name -> tested.computeIfAbsent(name, types::test);
    Consumer<JobRef> note =
        job -> {
          if (job.state() == Status.State.LEASED && counts.test(job.name())) {
            visitor.accept(job);
          }
        };
    leader.store.forEachResident(note);
    long[] coldLeases = {0};
    leader.store.forEachColdType((name, tally) ->
        coldLeases[0] += tally.leased() > 0 && counts.test(name) ? tally.leased() : 0);
    if (coldLeases[0] == 0 && leader.store.listsAllColdTypes()) {
      done.run();
    } else {
      listCold(0, note, done);
    }
  }

  private void listCold(long from, Consumer<JobRef> note, Runnable done) {
    long[] jobs =
        new Sequences(leader.store)
            .list(Sequences.Kind.MAYBE_LEASED, from, Long.MAX_VALUE, JOBS_PER_READ);
    leader
        .reads
        .promptly()
        .find(
            jobs,
            found -> {
              found.values().forEach(note);
              if (jobs.length < JOBS_PER_READ) {
                done.run();
              } else {
                listCold(jobs[jobs.length - 1] + 1, note, done);
              }
            });
  }

  private void count(int issuer, String queue, Watch watch) {
    watch.reading = true;
    leader
        .reads
        .promptly()
        .find(
            watch.open.keySet().stream().mapToLong(Long::longValue).toArray(),
            found -> {
              watch.reading = false;
              var range = Objects.requireNonNull(leader.store.range());
              Map<String, Integer> open = new TreeMap<>();
              watch
                  .open
                  .entrySet()
                  .removeIf(lease -> {
                    JobRef job = found.get(lease.getKey());
                    if (job == null
                        || !range.contains(job.hash())
                        || !job.statusOrInitial().isUnder(lease.getValue())) {
                      return true;
                    }
                    open.merge(job.name().type(), 1, Integer::sum);
                    expireIfLapsed(job);
                    return false;
                  });
              kept.limitedOf(queue)
                  .forEach(leases -> open.merge(leases.type(), leases.size(), Integer::sum));
              var count =
                  new Count(
                      new Hashes(range.firstHash(), range.lastHash()),
                      open,
                      watch.horizon,
                      watch.reviewed);
              network.send(
                  issuer,
                  new LeasesCounted(leader.shard(), queue, watch.epoch, leader.term(), count));
            });
  }

  /** The relay would come to it only after the backlog, which waits for its slot. */
  private void expireIfLapsed(JobRef job) {
    if (job.isDue(leader.clock.wallMillis())
        && leader.mayRelay(job)
        && !leader.relay().isDispatched(job.sequence())) {
      leader.settlement().expire(job);
    }
  }
}
