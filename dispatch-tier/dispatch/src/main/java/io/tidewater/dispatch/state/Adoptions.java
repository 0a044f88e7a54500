package io.tidewater.dispatch.state;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.policy.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The long jobs at one subscription, or at a pool's pollers, that have no lease here. The slot
 * policy counts them as running, as far as memory allows, or it would give a hung type the slots
 * that it has left free.
 */
public final class Adoptions {
  public static final int JOB_BYTES = 128;

  /** Hears of a job that a subscribed worker has said that it runs. */
  public interface Owner {
    void runs(Taker taker, String type, long adoptedAt);
  }

  private record Job(Claim claim, Run<TypeDemand> run, long adoptedAt) {}

  private final Pool pool;
  private final Memory memory;
  private final Map<Long, Job> strays = new LinkedHashMap<>(0);
  private final List<Job> foreign = new ArrayList<>(0);

  public Adoptions(Pool pool, Memory memory) {
    this.pool = pool;
    this.memory = memory;
  }

  public void addStray(long leaseId, @Nullable JobType type, long now) {
    strays.computeIfAbsent(leaseId, _ -> adopt(type, now));
  }

  public void removeStray(long leaseId, long now) {
    Job job = strays.remove(leaseId);
    if (job != null) {
      disown(job, now);
    }
  }

  /** Follows the worker's latest count of other dispatchers' jobs. */
  public void setForeign(
      Map<String, Integer> byType, Function<String, @Nullable JobType> types, long now) {
    Map<String, Integer> missing = new HashMap<>(byType);
    foreign.removeIf(job -> {
      boolean ended = missing.merge(job.claim().type().name(), -1, Integer::sum) < 0;
      if (ended) {
        disown(job, now);
      }
      return ended;
    });
    for (String name : byType.keySet()) {
      for (int left = missing.getOrDefault(name, 0); left > 0; left--) {
        Job job = adopt(types.apply(name), now);
        if (job == null) {
          break;
        }
        foreign.add(job);
      }
    }
  }

  /**
   * Takes from these counts, by type, the jobs that the queue's subscribed workers say they run.
   */
  public static void attribute(JobQueue queue, Map<String, Integer> counts, Owner owner) {
    for (Pool pool : queue.pools().values()) {
      for (Taker taker : pool.takers()) {
        for (Job job : taker.adoptions() == null ? List.<Job>of() : taker.adoptions().all()) {
          String type = job.claim().type().name();
          if (counts.getOrDefault(type, 0) > 0) {
            counts.merge(type, -1, Integer::sum);
            owner.runs(taker, type, job.adoptedAt());
          }
        }
      }
    }
  }

  public void recount(Recount recount) {
    all().forEach(job -> recount.addAdopted(job.claim()));
  }

  private List<Job> all() {
    return Stream.concat(strays.values().stream(), foreign.stream()).toList();
  }

  public void clear(long now) {
    strays.values().forEach(job -> disown(job, now));
    strays.clear();
    foreign.forEach(job -> disown(job, now));
    foreign.clear();
  }

  private @Nullable Job adopt(@Nullable JobType type, long now) {
    List<Claim> claims = type == null ? List.of() : type.claims();
    Claim claim = claims.stream().filter(any -> any.pool() == pool).findAny().orElse(null);
    if (claim == null || memory.hasTooManyLeases() || !memory.tryTake(Use.LEASES, JOB_BYTES)) {
      return null;
    }
    claim.countAdopted(1);
    return new Job(claim, pool.controller().adopt(claim.flow(), now), now);
  }

  private void disown(Job job, long now) {
    memory.free(Use.LEASES, JOB_BYTES);
    job.claim().countAdopted(-1);
    pool.controller().disown(job.run(), now);
  }
}
