package io.tidewater.dispatch;

import io.tidewater.dispatch.buffer.Prefetcher;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.lease.Outbox;
import io.tidewater.dispatch.lease.Suspects;
import io.tidewater.dispatch.policy.Flow;
import io.tidewater.dispatch.policy.SlotController;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.BufferedJob;
import io.tidewater.dispatch.state.Claim;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Lane;
import io.tidewater.dispatch.state.Lease;
import io.tidewater.dispatch.state.Matcher;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.TypeDemand;
import io.tidewater.protocol.ClusterMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Matches buffered jobs with free slots. Each pool's {@link SlotController} says who goes first.
 */
final class Scheduler {
  private final Agenda agenda;
  private final Leases leases;
  private final Outbox outbox;
  private final Prefetcher prefetcher;
  private final Suspects suspects;

  /**
   * Time alone can free these: pools with waiting types, and types that are only being probed or
   * may await a higher priority.
   */
  private final Set<Pool> contended = new LinkedHashSet<>();

  private final Set<JobType> probed = new LinkedHashSet<>();

  private ClusterMap map = ClusterMap.NONE;
  private boolean expectsStall;

  Scheduler(Agenda agenda, Leases leases, Outbox outbox, Prefetcher prefetcher) {
    this.agenda = agenda;
    this.leases = leases;
    this.outbox = outbox;
    this.prefetcher = prefetcher;
    suspects = new Suspects(this::startSuspect, leases);
  }

  void mapChanged(ClusterMap next) {
    expectsStall |=
        map.version() > 0
            && !(next.members().equals(map.members())
                && next.shards().equals(map.shards())
                && next.seated().equals(map.seated()));
    map = next;
  }

  void tick() {
    if (expectsStall) {
      expectsStall = false;
      contended.forEach(pool -> pool.controller().expectStall());
    }
    contended.forEach(agenda::wake);
    contended.clear();
    probed.forEach(agenda::offer);
    probed.clear();
  }

  void run(long now) {
    suspects.admit(false, now);
    for (JobType type = agenda.types().poll(); type != null; type = agenda.types().poll()) {
      type.leaveAgenda();
      suspects.note(type);
      type.claims().forEach(Claim::mayHaveJob);
      if (startWhereSlotsAbound(type, now)) {
        agenda.offer(type);
      } else if (type.canStart(now) || type.turnsAwaitPull()) {
        for (Claim claim : type.claims()) {
          claim.pool().controller().offer(claim.flow(), now);
          agenda.wake(claim.pool());
        }
      }
      if (type.queue().matcher() != null) {
        type.queue().matcher().offered(type);
      }
      noteProbing(type, now);
    }
    for (Matcher matcher : agenda.matchers()) {
      matcher.findTypes(pool -> fill(pool, now), now);
    }
    for (Pool pool = agenda.pools().poll(); pool != null; pool = agenda.pools().poll()) {
      pool.leaveAgenda();
      fill(pool, now);
    }
    for (Matcher matcher : agenda.matchers()) {
      matcher.findPools(pool -> fill(pool, now), now);
    }
    agenda.matchers().removeIf(Matcher::isDone);
    suspects.admit(true, now);
  }

  /**
   * The common case: nobody waits and there is room for all, so order does not matter. Types may
   * share a limit, though, so a limited one starts one job, and true is returned for another turn.
   */
  private boolean startWhereSlotsAbound(JobType type, long now) {
    int claims = type.claims().size();
    boolean limited = type.throttle().isLimited();
    for (int tried = 0; tried < claims && type.buffered() > 0; tried++) {
      Claim claim = type.nextClaim();
      Pool pool = claim.pool();
      if (!pool.key().polled()
          && !(claim.takesTurns() && type.breaker().isOpen())
          && pool.freeSlots() - (limited ? 1 : type.buffered()) >= pool.slots() / 4
          && !pool.controller().hasWaiters()) {
        pool.controller().review(now);
        while (pool.freeSlots() > 0
            && outbox.hasRoomFor(pool)
            && type.canStart(now)
            && pool.controller().admits(claim.flow(), now)) {
          Taker taker = leases.failedTypes().takerFor(claim, now);
          if (taker == null) {
            break;
          }
          start(type.next(now), claim, taker, now);
          if (limited) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private void fill(Pool pool, long now) {
    pool.slotCounts().count(now);
    pool.controller().review(now);
    List<Flow<TypeDemand>> passed = new ArrayList<>();
    while (pool.freeSlots() > 0 && outbox.hasRoomFor(pool)) {
      Flow<TypeDemand> flow = pool.controller().next(now);
      if (flow == null) {
        break;
      }
      Claim claim = flow.demand().next(now);
      Taker taker = leases.failedTypes().takerFor(claim, now);
      if (taker == null) {
        pool.controller().withdraw(flow);
        passed.add(flow);
      } else if (!pool.key().polled() || flow.isQuick(now) || !sparesPoll(taker)) {
        start(claim.type().next(now), claim, taker, now);
        pool.controller().offer(flow, now);
        noteProbing(claim.type(), now);
      }
    }
    passed.forEach(flow -> pool.controller().offer(flow, now));
    if (pool.queue().peers().wide() && pool.controller().backoff() != null) {
      agenda.backingOff().add(pool);
    }
    if (pool.controller().hasWaiters()) {
      pool.controller().leftWaiting();
      contended.add(pool);
    }
  }

  /**
   * Many pollers ask again only once their whole batch is done, so slow jobs go in the same polls
   * as each other. Returns true if the next poll has quick jobs, and was closed for that reason.
   */
  private static boolean sparesPoll(Taker poll) {
    Pool pool = poll.pool();
    boolean othersExist = pool.running() > poll.busy() || pool.takersWithRoom() > 1;
    if (poll.busy() > 0
        && !poll.hasSlowJob()
        && othersExist
        && pool.controller().hasAssuredShare()) {
      poll.limitTo(poll.busy());
      poll.refresh();
      return true;
    }
    poll.markSlowJob();
    return false;
  }

  private Lease startSuspect(BufferedJob job, Claim claim, Taker taker, long now) {
    Lease lease = start(job, claim, taker, now);
    // A start takes the type out of line, though its other jobs may still be waiting.
    claim.pool().controller().offer(claim.flow(), now);
    return lease;
  }

  private Lease start(BufferedJob job, Claim claim, Taker taker, long now) {
    JobType type = job.type();
    boolean isProbeOfNewest = type.breaker().isOpen() && job == job.lane().newest();
    Lease lease = leases.start(job, claim, taker, now);
    leases.failedTypes().started(taker, type, now);
    claim.tookTurn();
    type.started(job, now);
    outbox.add(lease, job, now);
    if (isProbeOfNewest) {
      prefetcher.returnScouts(job.lane());
    }
    prefetcher.consider(type, now);
    return lease;
  }

  private void noteProbing(JobType type, long now) {
    if (type.turnsAwaitPull()) {
      probed.add(type);
    }
    if (type.buffered() > 0 && (type.breaker().isOpen() || type.hasPriorities())) {
      probed.add(type);
      for (Lane lane : type.lanes()) {
        if (lane.mayHaveRetriesWaiting() && lane.backlog().looksForRetries(now)) {
          prefetcher.consider(type, now);
        }
      }
    }
  }
}
