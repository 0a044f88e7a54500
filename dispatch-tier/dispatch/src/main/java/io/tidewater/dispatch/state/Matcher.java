package io.tidewater.dispatch.state;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds work for one queue's sparse pools. Thousands of workers with long lists that all differ
 * would need millions of claims, so such a pool has only those that it is using. A slot that comes
 * free looks for a waiting type, and a type that has to wait looks for a free slot. The pool's
 * controller still decides what starts.
 */
public final class Matcher {
  /** A controller keeps slots free from some types, so a search ends after so many say no. */
  private static final int REFUSALS_MAX = 4;

  private static final int TYPES_PER_TICK = 32;
  private static final int SPARE_CLAIMS = 2;

  private final JobQueue queue;
  private final Memory memory;
  private final Agenda agenda;

  /** By pool, the claims that were made here and paid for as leases are. Least recent first. */
  private final Map<Pool, SequencedSet<Claim>> claims = new HashMap<>();

  private final SequencedSet<Pool> freed = new LinkedHashSet<>();
  private final SequencedSet<Pool> withRoom = new LinkedHashSet<>();
  private final List<JobType> offered = new ArrayList<>();
  private final SequencedSet<JobType> waiting = new LinkedHashSet<>();
  private final ArrayDeque<JobType> toReview = new ArrayDeque<>();
  private boolean isReviewDue;

  public Matcher(JobQueue queue, Memory memory, Agenda agenda) {
    this.queue = queue;
    this.memory = memory;
    this.agenda = agenda;
  }

  void slotFreed(Pool pool) {
    freed.add(pool);
    agenda.matchers().add(this);
  }

  public void offered(JobType type) {
    offered.add(type);
    agenda.matchers().add(this);
  }

  /** Precedes the pools' turns, so that they also see types that they have no claim for. */
  public void findTypes(Consumer<Pool> fill, long now) {
    while (!freed.isEmpty()) {
      Pool pool = freed.removeFirst();
      for (int refusals = 0; pool.freeSlots() > 0 && refusals < REFUSALS_MAX; ) {
        JobType type = nextWaitingFor(pool, now);
        if (type == null) {
          break;
        }
        refusals += tryStart(type, pool, fill, now) ? 0 : 1;
      }
      if (pool.freeSlots() > 0) {
        withRoom.add(pool);
      }
      dropSpareClaims(pool);
    }
  }

  /** Follows the pools' turns. A type that was waiting already is found by the next free slot. */
  public void findPools(Consumer<Pool> fill, long now) {
    for (JobType type : offered) {
      if (type.canStart(now) && waiting.add(type)) {
        findPoolsFor(type, fill, now);
      }
    }
    offered.clear();
    if (isReviewDue) {
      isReviewDue = false;
      review(fill, now);
    }
  }

  public void tick() {
    isReviewDue = true;
    agenda.matchers().add(this);
  }

  public void recount(Recount recount) {
    claims.values().forEach(ofPool -> recount.add(Use.LEASES, (long) Claim.BYTES * ofPool.size()));
  }

  public boolean isDone() {
    return freed.isEmpty();
  }

  /** Gives every type with jobs another look in turn, as limits, memory and controllers change. */
  private void review(Consumer<Pool> fill, long now) {
    if (toReview.isEmpty()) {
      toReview.addAll(queue.types().values());
    }
    for (int left = TYPES_PER_TICK; left > 0 && !toReview.isEmpty(); left--) {
      JobType type = toReview.remove();
      if (type.canStart(now)) {
        waiting.add(type);
        findPoolsFor(type, fill, now);
      } else if (type.isServed() && (type.hasJobs() || type.hasBacklog())) {
        introduceIdlePool(type);
      }
    }
  }

  public void forget(JobType type) {
    waiting.remove(type);
    for (Claim claim : type.claims()) {
      SequencedSet<Claim> ofPool = claims.get(claim.pool());
      if (ofPool != null && ofPool.remove(claim)) {
        memory.free(Use.LEASES, Claim.BYTES);
      }
    }
    type.claims().clear();
  }

  public void forget(Pool pool) {
    freed.remove(pool);
    withRoom.remove(pool);
    SequencedSet<Claim> ofPool = claims.remove(pool);
    memory.free(Use.LEASES, ofPool == null ? 0 : (long) ofPool.size() * Claim.BYTES);
  }

  /** The type goes to the back, so that all take turns. */
  private @Nullable JobType nextWaitingFor(Pool pool, long now) {
    for (Iterator<JobType> each = waiting.iterator(); each.hasNext(); ) {
      JobType type = each.next();
      if (!type.canStart(now)) {
        each.remove();
      } else if (pool.handles(type.name())) {
        waiting.addLast(type);
        return type;
      }
    }
    return null;
  }

  private void findPoolsFor(JobType type, Consumer<Pool> fill, long now) {
    int refusals = 0;
    for (int left = withRoom.size(); left > 0 && type.canStart(now); left--) {
      Pool pool = withRoom.removeFirst();
      if (pool.freeSlots() > 0
          && pool.handles(type.name())
          && (refusals < REFUSALS_MAX || !pool.controller().hasWaiters())) {
        refusals += tryStart(type, pool, fill, now) ? 0 : 1;
        dropSpareClaims(pool);
      }
      if (pool.freeSlots() > 0) {
        withRoom.add(pool);
      }
    }
    if (!type.canStart(now)) {
      waiting.remove(type);
    }
  }

  /** Pulls, permits and jobs that run alone all go by the type's claims. */
  private void introduceIdlePool(JobType type) {
    if (type.claims().stream().noneMatch(claim -> claim.pool().hasIdleWorker())) {
      withRoom.stream()
          .filter(pool -> pool.hasIdleWorker() && pool.handles(type.name()))
          .findFirst()
          .ifPresent(pool -> {
            claimOf(type, pool);
            withRoom.addLast(pool);
            dropSpareClaims(pool);
            agenda.offer(type);
          });
    }
  }

  /** Returns whether the pool has started any job. */
  private boolean tryStart(JobType type, Pool pool, Consumer<Pool> fill, long now) {
    Claim claim = claimOf(type, pool);
    int runningBefore = pool.running();
    if (claim != null) {
      claim.mayHaveJob();
      pool.controller().offer(claim.flow(), now);
      fill.accept(pool);
    }
    return pool.running() > runningBefore;
  }

  /** Null if memory is short. */
  private @Nullable Claim claimOf(JobType type, Pool pool) {
    SequencedSet<Claim> ofPool = claims.computeIfAbsent(pool, _ -> new LinkedHashSet<>());
    for (Claim claim : type.claims()) {
      if (claim.pool() == pool) {
        if (ofPool.contains(claim)) {
          ofPool.addLast(claim);
        }
        return claim;
      }
    }
    if (!memory.tryTake(Use.LEASES, Claim.BYTES)) {
      return null;
    }
    Claim claim = new Claim(type, pool);
    type.claims().add(claim);
    ofPool.add(claim);
    return claim;
  }

  private void dropSpareClaims(Pool pool) {
    SequencedSet<Claim> ofPool = claims.get(pool);
    if (ofPool == null) {
      return;
    }
    int excess = ofPool.size() - pool.running() - pool.takers().size() - SPARE_CLAIMS;
    for (int left = ofPool.size(); left > 0 && excess > 0; left--) {
      Claim claim = ofPool.removeFirst();
      if (claim.isRunning() || claim.type().firstSuspect() != null) {
        ofPool.add(claim);
      } else {
        excess--;
        memory.free(Use.LEASES, Claim.BYTES);
        // A type's record pays for one claim, by which it counts as served.
        if (claim.type().claims().size() > 1) {
          claim.type().claims().remove(claim);
          claim.close();
        }
      }
    }
  }
}
