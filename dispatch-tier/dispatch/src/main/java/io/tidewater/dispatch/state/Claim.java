package io.tidewater.dispatch.state;

import io.tidewater.dispatch.policy.Demand;
import io.tidewater.dispatch.policy.Flow;
import io.tidewater.platform.Invariant;

/** One type's use of one pool's slots. */
public final class Claim implements Demand {
  public static final int BYTES = 280;

  private final JobType type;
  private final Pool pool;
  private final Flow<Claim> flow;
  private int running;
  private int suspectSlots;

  public Claim(JobType type, Pool pool) {
    this.type = type;
    this.pool = pool;
    flow = pool.controller().open(this);
  }

  public JobType type() {
    return type;
  }

  public Pool pool() {
    return pool;
  }

  public Flow<Claim> flow() {
    return flow;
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
    pool.controller().close(flow);
  }

  @Override
  public boolean canStart(long now) {
    return type.canStart(now);
  }

  @Override
  public long waitedFor(long now) {
    return type.waitedFor(now);
  }

  @Override
  public int jobs() {
    return type.buffered();
  }

  @Override
  public void strikesChanged(int strikes) {
    type.tellPeers(strikes);
  }

  @Override
  public double weight() {
    return type.policy().weight();
  }
}
