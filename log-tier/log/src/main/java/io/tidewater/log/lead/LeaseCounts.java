package io.tidewater.log.lead;

import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.LimitMessage.Count;
import io.tidewater.protocol.message.LimitMessage.CountLeases;
import io.tidewater.protocol.message.LimitMessage.LeasesCounted;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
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

  private static final class Fence {
    final Epoch epoch;

    /** The IDs of the leases that were open when it was set, by job. */
    final Map<Long, Long> open = new LinkedHashMap<>();

    boolean reading = true;
    long usedAtMillis;

    Fence(Epoch epoch) {
      this.epoch = epoch;
    }
  }

  private final ShardLeader leader;
  private final Network network;

  /** The one that has been idle longest comes first. */
  private final LinkedHashMap<String, Fence> fences = new LinkedHashMap<>();

  LeaseCounts(ShardLeader leader, Network network) {
    this.leader = leader;
    this.network = network;
  }

  /** Whether a lease that was granted in this epoch may be recorded for the first time. */
  boolean admits(String queue, Epoch epoch) {
    Fence fence = fences.get(queue);
    return fence != null && fence.epoch.equals(epoch) && touch(queue, fence);
  }

  void receive(int from, CountLeases request) {
    String queue = request.queue();
    Fence fence = fences.get(queue);
    if (request.term() != leader.term()) {
      network.send(
          from, new LeasesCounted(leader.shard(), queue, request.epoch(), leader.term(), null));
    } else if (leader.topology().map().version() < request.mapVersion() && !isFor(fence, request)) {
      // It may not know yet which types have limits.
      return;
    } else if (fence == null || fence.epoch.compareTo(request.epoch()) < 0) {
      Fence next = new Fence(request.epoch());
      touch(queue, next);
      leader.afterCommit(() -> list(queue, next, () -> count(from, queue, next)));
    } else if (isFor(fence, request) && !fence.reading) {
      touch(queue, fence);
      count(from, queue, fence);
    }
  }

  void tick() {
    while (!fences.isEmpty()
        && leader.clock.monotonicMillis() - fences.firstEntry().getValue().usedAtMillis
            > IDLE_MILLIS) {
      fences.pollFirstEntry();
    }
  }

  private static boolean isFor(@Nullable Fence fence, CountLeases request) {
    return fence != null && fence.epoch.equals(request.epoch());
  }

  private boolean touch(String queue, Fence fence) {
    fence.usedAtMillis = leader.clock.monotonicMillis();
    fences.putLast(queue, fence);
    return true;
  }

  private void list(String queue, Fence fence, Runnable done) {
    Map<TypeName, Boolean> limited = new HashMap<>();
    Predicate<TypeName> counts =
        name ->
            name.queue().equals(queue)
                && limited.computeIfAbsent(
                    name, _ -> leader.topology().hasConcurrencyLimit(queue, name.type()));
    leader.store.forEachResident(job -> note(fence, job, counts));
    long[] coldLeases = {0};
    leader.store.forEachColdType((name, tally) ->
        coldLeases[0] += tally.leased() > 0 && counts.test(name) ? tally.leased() : 0);
    if (coldLeases[0] == 0 && leader.store.listsAllColdTypes()) {
      done.run();
    } else {
      listCold(fence, 0, counts, done);
    }
  }

  private void listCold(Fence fence, long from, Predicate<TypeName> counts, Runnable done) {
    long[] jobs =
        new Sequences(leader.store)
            .list(Sequences.Kind.MAYBE_LEASED, from, Long.MAX_VALUE, JOBS_PER_READ);
    leader
        .reads
        .promptly()
        .find(
            jobs,
            found -> {
              found.values().forEach(job -> note(fence, job, counts));
              if (jobs.length < JOBS_PER_READ) {
                done.run();
              } else {
                listCold(fence, jobs[jobs.length - 1] + 1, counts, done);
              }
            });
  }

  private static void note(Fence fence, JobRef job, Predicate<TypeName> counts) {
    if (job.state() == Status.State.LEASED && counts.test(job.name())) {
      fence.open.put(job.sequence(), job.statusOrInitial().leaseId());
    }
  }

  private void count(int issuer, String queue, Fence fence) {
    fence.reading = true;
    leader
        .reads
        .promptly()
        .find(
            fence.open.keySet().stream().mapToLong(Long::longValue).toArray(),
            found -> {
              fence.reading = false;
              var range = Objects.requireNonNull(leader.store.range());
              Map<String, Integer> open = new TreeMap<>();
              fence
                  .open
                  .entrySet()
                  .removeIf(lease -> {
                    JobRef job = found.get(lease.getKey());
                    if (job == null
                        || !range.contains(job.hash())
                        || !isUnder(job, lease.getValue())) {
                      return true;
                    }
                    open.merge(job.name().type(), 1, Integer::sum);
                    expireIfLapsed(job);
                    return false;
                  });
              var count = new Count(range.firstHash(), range.lastHash(), open);
              network.send(
                  issuer,
                  new LeasesCounted(leader.shard(), queue, fence.epoch, leader.term(), count));
            });
  }

  private static boolean isUnder(JobRef job, long leaseId) {
    return job.state() == Status.State.LEASED && job.statusOrInitial().leaseId() == leaseId;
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
