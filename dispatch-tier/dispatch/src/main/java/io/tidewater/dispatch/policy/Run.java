package io.tidewater.dispatch.policy;

/** One job's hold on a slot. */
public final class Run<D extends Demand> extends RunningJobs.Link<D> {
  private final Flow<D> flow;
  private final Tier tier;
  private final long startedAt;
  private final boolean wasBehind;
  private final double heldTimeAtStart;
  private final long lagAtStart;

  private long heldBackNanos;
  private boolean ignoredAsLoad;
  private boolean quick;

  Run(Flow<D> flow, Tier tier, long startedAt, boolean wasBehind, double heldTimeAtStart) {
    this.heldTimeAtStart = heldTimeAtStart;
    this.flow = flow;
    this.tier = tier;
    this.startedAt = startedAt;
    this.wasBehind = wasBehind;
    lagAtStart = flow.conduct().lag().total();
  }

  Flow<D> flow() {
    return flow;
  }

  Tier tier() {
    return tier;
  }

  long startedAt() {
    return startedAt;
  }

  boolean wasBehind() {
    return wasBehind;
  }

  double heldTimeAtStart() {
    return heldTimeAtStart;
  }

  /** Its worker kept the outcome for this long, which says nothing about the job. */
  public void wasHeldBack(long nanos) {
    heldBackNanos = nanos;
  }

  /**
   * Its end says nothing of its downstream, as when it is released or cancelled. Nor does that of
   * any SQS message, since consumers keep those that they have failed.
   */
  public void ignoreAsLoad() {
    ignoredAsLoad = true;
  }

  void markQuick() {
    quick = true;
  }

  boolean isQuick() {
    return quick;
  }

  /** One that spans a stall may have lost its lease, however well its downstream is. */
  boolean tellsOfLoad() {
    return !ignoredAsLoad && startedAt >= flow.conduct().lag().stallEndedAt();
  }

  /**
   * Its handler may or may not have been running while the dispatcher lagged. So it counts as being
   * as near to its type's recent runs as that allows, and lag neither condemns nor clears a type.
   */
  long took(long now) {
    Conduct conduct = flow.conduct();
    long most = Math.max(0, now - startedAt - heldBackNanos);
    long least = most - (conduct.lag().total() - lagAtStart);
    return conduct.recentRun() == 0 ? most : Math.clamp((long) conduct.recentRun(), least, most);
  }

  /** By how much it has outlasted its type's habit, unless that is noise. */
  public long delay(long now) {
    long delay = took(now) - (long) flow.conduct().habit();
    return delay > Times.NOISE ? delay : 0;
  }

  /** Like {@link #isOverdue}, but a type with no habit yet may simply have long jobs. */
  public boolean hasOutlastedHabit(long now) {
    return flow.conduct().hasHabit() && isOverdue(now);
  }

  /** Whether it has been out for longer than its type's habit explains. */
  public boolean isOverdue(long now) {
    return took(now) > flow.conduct().overdueAfter();
  }
}
