package io.tidewater.dispatch.state;

import io.tidewater.dispatch.policy.Flow;
import io.tidewater.platform.Invariant;

/** One record's use of one pool's slots. */
public final class Claim {
  public static final int BYTES = 280;

  private final JobType type;
  private final Pool pool;
  private final TypeDemand demand;
  private int running;
  private int suspectSlots;

  public Claim(JobType type, Pool pool) {
    this.type = type;
    this.pool = pool;
    Claim sibling = type.queue().anyClaimOn(pool, type.name());
    demand = sibling == null ? new TypeDemand(this) : sibling.demand;
    if (sibling != null) {
      demand.join();
    }
  }

  public JobType type() {
    return type;
  }

  public Pool pool() {
    return pool;
  }

  /** That of all the records of its type. */
  public Flow<TypeDemand> flow() {
    return demand.flow();
  }

  /** Whether its type has had other records in this pool. */
  public boolean takesTurns() {
    return demand.isShared();
  }

  boolean turnsAwaitPull() {
    return demand.awaitsPull();
  }

  /** Precedes asking the pool's controller for a slot. */
  public void mayHaveJob() {
    demand.mayHaveJob(this);
  }

  /** Precedes the job's leaving its record. */
  public void tookTurn() {
    demand.started(this);
  }

  public void leaseStarted(Lease lease) {
    running++;
    countSuspect(lease, 1);
    pool.leaseStarted(lease);
  }

  public void leaseStopped(Lease lease, long now) {
    running--;
    Invariant.check(running >= 0, "a job stops in the pool where it started", type.fullName());
    countSuspect(lease, -1);
    pool.leaseStopped(now);
  }

  void countAdopted(int change) {
    running += change;
    type.countAdopted(change);
  }

  /** How many slots, or polls, its running crash suspects hold. */
  public int suspectSlots() {
    return suspectSlots;
  }

  private void countSuspect(Lease lease, int change) {
    if (lease.isSuspect()) {
      int slots = lease.sentTo().countSuspects(change);
      suspectSlots += slots;
      pool.countSuspectSlots(slots);
    }
  }

  boolean isRunning() {
    return running > 0;
  }

  public void close() {
    demand.leave(this);
  }
}
