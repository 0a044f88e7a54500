package io.tidewater.dispatch.policy;

/** One type in one pool. It is a handle: only its {@link SlotController} looks inside. */
public final class Flow<D extends Demand> {
  private final D demand;
  private final long id;

  private final Conduct conduct;

  private final Parole parole = new Parole();

  private final WaitingFlows.Place place = new WaitingFlows.Place();

  /** Whether it has been slow since it last caught up, and so may be overloading something. */
  private boolean sluggish;

  private long sluggishSince;

  /** The strikes that the queue's other dispatchers know of. */
  private int strikesShared;

  private boolean hasHabitElsewhere;

  Flow(D demand, long id, Lag lag) {
    conduct = new Conduct(lag);
    this.demand = demand;
    this.id = id;
  }

  long id() {
    return id;
  }

  Conduct conduct() {
    return conduct;
  }

  Parole parole() {
    return parole;
  }

  WaitingFlows.Place place() {
    return place;
  }

  public D demand() {
    return demand;
  }

  public boolean isWaiting() {
    return place.tier() != null;
  }

  /** Of its last few jobs. */
  public double meanRun() {
    return conduct.recentRun();
  }

  /** How many of its jobs in a row have been overdue. */
  public int strikes(long now) {
    return conduct.isOverdue(now) ? conduct.strikes(now) : 0;
  }

  /** Whether its next job is likely to get a slot soon, and so is worth having at hand. */
  public boolean isFavoured(long now) {
    // One that has yet to run here must get its first try, or it would be evicted untried.
    int strikesMax = conduct.startedAt() == Times.NEVER ? Conduct.STRIKES_MAX - 1 : 0;
    return strikes(now) <= strikesMax && (!sluggish || parole.isQuick());
  }

  /** Only then can its late jobs be called slow. */
  public boolean hasHabitAnywhere() {
    return hasHabitElsewhere || conduct.hasHabit();
  }

  public void markHabitElsewhere() {
    hasHabitElsewhere = true;
  }

  /** If its one good job only just beat a timeout, the timeouts would pass for usual runs. */
  public void beganToFail() {
    conduct.forgetHabitOfOneJob();
  }

  /** A type that hangs ends no job, and so would go on passing for quick. */
  boolean goesFirstInLimit(long now) {
    return parole.isQuick() && !conduct.isOverdue(now);
  }

  boolean isSluggish() {
    return sluggish;
  }

  /** Whether it has been sluggish from that time on. */
  boolean isSluggishSince(long time) {
    return sluggish && time >= sluggishSince;
  }

  void setSluggish(boolean isSluggish, long now) {
    sluggish = isSluggish;
    sluggishSince = now;
  }

  /** Takes in how many strikes it has at another dispatcher. */
  void hear(int strikes, long now) {
    conduct.hear(Math.min(strikes, Conduct.STRIKES_MAX), now);
    strikesShared = strikes == 0 ? 0 : Math.max(strikesShared, strikes);
  }

  /** Peers hear of more strikes only if those are wanted, and of an acquittal always. */
  void tellPeers(boolean wanted, long now) {
    int strikes = strikes(now);
    if (strikes == 0 ? strikesShared > 0 : strikes > strikesShared && wanted) {
      strikesShared = strikes;
      demand.strikesChanged(strikes);
    }
  }

  /** Whether its next job is likely to give its slot back soon. */
  public boolean isQuick(long now) {
    return !conduct.isLong() && !conduct.isOverdue(now);
  }
}
