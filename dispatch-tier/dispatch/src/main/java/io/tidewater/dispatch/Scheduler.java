package io.tidewater.dispatch;

import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;

/** Matches buffered jobs with free slots. {@link Lanes} decides who goes first in a shortage. */
final class Scheduler {
  private final Agenda agenda;
  private final Leases leases;
  private final Outbox outbox;
  private final Prefetcher prefetcher;
  private final Quarantine quarantine;

  /** Pools with waiting types, which time alone can free. */
  private final Set<Pool> contended = new LinkedHashSet<>();

  Scheduler(Agenda agenda, Leases leases, Outbox outbox, Prefetcher prefetcher) {
    this.agenda = agenda;
    this.leases = leases;
    this.outbox = outbox;
    this.prefetcher = prefetcher;
    quarantine =
        new Quarantine(
            agenda, (job, claim, taker, now) -> start(job, claim, Lane.FAIR, taker, now));
  }

  void tick() {
    contended.forEach(agenda::wake);
    contended.clear();
  }

  void run(long now) {
    quarantine.release(now);
    for (JobType type = agenda.types.poll(); type != null; type = agenda.types.poll()) {
      type.offered = false;
      quarantine.note(type);
      startWhereSlotsAbound(type, now);
      if (type.canStart(now)) {
        for (Claim claim : type.claims) {
          claim.pool.lanes.confirm(claim, now);
          agenda.wake(claim.pool);
        }
      }
    }
    for (Pool pool = agenda.pools.poll(); pool != null; pool = agenda.pools.poll()) {
      pool.woken = false;
      fill(pool, now);
    }
    quarantine.admit(now);
  }

  /** The common case: nobody waits and there is room for all, so order does not matter. */
  private void startWhereSlotsAbound(JobType type, long now) {
    int claims = type.claims.size();
    for (int tried = 0; tried < claims && type.buffered > 0; tried++) {
      type.nextClaim = (type.nextClaim + 1) % claims;
      Claim claim = type.claims.get(type.nextClaim);
      Pool pool = claim.pool;
      if (!pool.key.polled()
          && pool.freeSlots - type.buffered >= pool.slots() / 4
          && pool.lanes.isEmpty()) {
        while (pool.freeSlots > 0 && type.canStart(now)) {
          Lane lane = pool.diagnosis.laneOf(claim, now);
          if (!pool.reserve.admits(claim, lane, now)) {
            break;
          }
          start(claim, lane, now);
        }
      }
    }
  }

  private void fill(Pool pool, long now) {
    while (pool.freeSlots > 0) {
      Claim claim = pool.lanes.next(now);
      if (claim == null) {
        break;
      }
      Lane lane = Objects.requireNonNull(claim.lane);
      if (pool.reserve.mayHoldUpPoller(claim, lane, now)) {
        Taker poll = pool.nextTaker();
        if (pool.reserve.shouldSpare(poll)) {
          poll.slots = poll.busy;
          poll.refresh();
          continue;
        }
        poll.hasSlowJob = true;
      }
      start(claim, lane, now);
      pool.lanes.place(claim, now);
    }
    if (!pool.lanes.isEmpty()) {
      pool.lanes.stillWaiting(now);
      contended.add(pool);
    }
  }

  private void start(Claim claim, Lane lane, long now) {
    JobType type = claim.type;
    BufferedJob job = Objects.requireNonNull(type.oldest());
    if ((lane != Lane.FAIR && lane != Lane.OVERDUE) || !type.isBehind(now)) {
      claim.pool.reserve.timelyStart(claim, now);
    }
    start(job, claim, lane, claim.pool.nextTaker(), now);
  }

  private Lease start(BufferedJob job, Claim claim, Lane lane, Taker taker, long now) {
    JobType type = job.type;
    type.remove(job);
    type.backlog.started(job, now);
    Lease lease = leases.start(job, claim, lane, taker, now);
    outbox.add(lease, job, now);
    prefetcher.consider(type, now);
    return lease;
  }
}
