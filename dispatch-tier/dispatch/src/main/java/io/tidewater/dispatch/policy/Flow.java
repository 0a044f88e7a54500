package io.tidewater.dispatch.policy;

import org.jspecify.annotations.Nullable;

/** One type in one pool. It is a handle: only its {@link SlotController} looks inside. */
public final class Flow<D extends Demand> {
  final D demand;
  final long id;
  final Conduct conduct = new Conduct();

  // Its place among the WaitingFlows, which must not change while it is there.
  @Nullable Tier tier;
  double rank;
  double tieRank;
  double catchUpRank;
  boolean catchesUp;
  boolean starved;

  /** Slot time used over weight, on the pool's virtual clock. */
  double virtualTime;

  /** Whether it has been slow since it last caught up, and so may be overloading something. */
  boolean sluggish;

  long sluggishSince;

  /** The strikes that the queue's other dispatchers know of. */
  int strikesShared;

  Flow(D demand, long id) {
    this.demand = demand;
    this.id = id;
  }

  public D demand() {
    return demand;
  }

  public boolean isWaiting() {
    return tier != null;
  }

  /** Of its last few jobs. */
  public double meanRun() {
    return conduct.recentRun();
  }

  /** How many of its jobs in a row have been overdue. */
  public int strikes(long now) {
    return conduct.overdueStrikes(now);
  }

  /** Whether its next job is likely to get a slot soon, and so is worth having at hand. */
  public boolean isFavoured(long now) {
    // One that has yet to run here must get its first try, or it would be evicted untried.
    int strikesMax = conduct.startedAt() == Times.NEVER ? Conduct.STRIKES_MAX - 1 : 0;
    return strikes(now) <= strikesMax && !sluggish;
  }

  /** Whether its next job is likely to give its slot back soon. */
  public boolean isQuick(long now) {
    return conduct.isQuick(now);
  }
}
