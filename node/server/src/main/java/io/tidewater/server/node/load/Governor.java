package io.tidewater.server.node.load;

import io.tidewater.protocol.Clock;

/**
 * Decides what a busy node holds back. One rule says who yields: a node that cannot do everything
 * finishes five jobs for every four that it saves. What it finishes beyond that is the drain's
 * <em>surplus</em>.
 *
 * <ul>
 *   <li>While enqueues queue and there is a surplus, the drain gives it up.
 *   <li>While enqueues queue and there is none, heavy senders share a smaller window.
 *   <li>While deliveries lack CPU, every new job needs the credit that a finished one earns.
 * </ul>
 *
 * <p>See journal/one-governor.md. For the log's thread.
 */
public final class Governor {
  private static final double FINISHED_PER_SAVED = 1.25;

  /** A mean delay needs the enqueues of several ticks. */
  private static final long DRAIN_REVIEW_NANOS = 50_000_000;

  /** What a drain may add to an enqueue's time. Past this the log's thread is close to full. */
  private static final long DRAIN_ADDS_NANOS = 4_000_000;

  /** It yields to this much delay even if it is not the cause. */
  private static final long DRAIN_YIELDS_AT_NANOS = 20_000_000;

  private static final double USUAL_MEMORY_SECONDS = 2;

  /** The most by which one review moves the drain's limit. */
  private static final double DRAIN_STEP = 0.2;

  /** A limit that is not used grows no further than this, so that every drain starts gently. */
  private static final double DRAIN_HEADROOM = 1.5;

  private static final double DRAIN_PER_SECOND_MIN = 1_000;

  private static final long WINDOW_BYTES_MIN = 64 << 10;

  /** The jobs that may be taken in beyond those that finish, as the time in which so many do. */
  private static final double BURST_SECONDS = 0.1;

  private static final double GROWTH_HALVES_IN_SECONDS = 0.1;
  private static final double GROWTH_DOUBLES_IN_SECONDS = 0.25;

  private static final double GROWTH_HEADROOM = 4;

  /** Senders that were held, or had no leader, would otherwise all be let in at once. */
  private static final long CREDIT_LINGERS_NANOS = 5_000_000_000L;

  /** Of the jobs that finish. It is where the search for spare CPU starts from. */
  private static final double GROWTH_SHARE_MIN = 0.02;

  private static final double GROWTH_PER_SECOND_MIN = 20;

  /**
   * A node's figures at one moment.
   *
   * @param saved new jobs of the shards that were led here, ever. A resend is none
   * @param finished likewise
   * @param pulled jobs out of the backlog, ever
   * @param roundNanos the mean time for which an enqueue waits for the loop, outside its own turn
   * @param isShortOfCpu whether more enqueues here would cost deliveries
   */
  public record Reading(
      long saved, long finished, long pulled, long roundNanos, boolean isShortOfCpu) {}

  /** Jobs a second, as moving averages. */
  private static final class Rates {
    private final double memorySeconds;
    double saved;
    double finished;
    double pulled;

    Rates(double memorySeconds) {
      this.memorySeconds = memorySeconds;
    }

    void add(long savedJobs, long finishedJobs, long pulledJobs, double seconds) {
      double weight = Math.min(1, seconds / memorySeconds);
      saved += weight * (savedJobs / seconds - saved);
      finished += weight * (finishedJobs / seconds - finished);
      pulled += weight * (pulledJobs / seconds - pulled);
    }
  }

  /** For the drain, which must speed up within a second. */
  private final Rates recent = new Rates(0.2);

  /** For the credit. In an overload jobs finish in bursts, some hundred milliseconds apart. */
  private final Rates steady = new Rates(0.5);

  private final Clock clock;
  private Reading last = new Reading(0, 0, 0, 0, false);
  private long readAtNanos;

  private long drainReviewedAtNanos;
  private long timed;
  private long queuedNanos;

  /** The time in queues while the drain has no surplus, which slowing it cannot win back. */
  private double usualQueuedNanos;

  private double drainPerSecond = DRAIN_PER_SECOND_MIN;

  private long windowBytes = WINDOW_BYTES_MIN;
  private long windowShrinksFromNanos;

  private boolean needsCredit;
  private long neededAtNanos;
  private double credit;

  /** How fast the backlog may grow while jobs need credit, with the CPU that is left. */
  private double growthPerSecond;

  /** The backlog's growth since its lowest point in this shortage. */
  private long piledUp;

  public Governor(Clock clock) {
    this.clock = clock;
    readAtNanos = clock.monotonicNanos();
    drainReviewedAtNanos = readAtNanos;
    windowShrinksFromNanos = readAtNanos;
  }

  /** The jobs a second that may be pulled out of the backlog, or {@link Long#MAX_VALUE}. */
  public long drainPerSecond() {
    return recent.saved < 1 ? Long.MAX_VALUE : (long) drainPerSecond;
  }

  public boolean seesJobsFinish() {
    return recent.finished >= 1;
  }

  /** How many bytes of heavy senders' enqueues the node works on at once. */
  long windowBytes() {
    return windowBytes;
  }

  boolean hasCredit() {
    return !needsCredit || credit > 0;
  }

  /**
   * A request holds credit until it is answered, and only its new jobs use that up. It is taken
   * whole, and what it overdraws is paid back before the next.
   */
  void started(int jobs) {
    credit -= jobs;
  }

  /** {@code timedJobs} are those that went through the log, and each queued for so long. */
  void answered(int jobs, int timedJobs, long jobQueuedNanos) {
    credit += jobs;
    timed += timedJobs;
    queuedNanos += timedJobs * jobQueuedNanos;
  }

  /**
   * Sizes the window by the time that one enqueue took.
   *
   * @param heldBytes its size if others wait for its room, and else 0
   * @param usedBytes of the window
   */
  void reviewWindow(long tookNanos, long targetNanos, long heldBytes, long usedBytes) {
    if (hasSurplus()) {
      windowBytes += heldBytes;
    } else if (tookNanos <= targetNanos) {
      // The nearer to the target, the slower it grows.
      windowBytes += (long) (heldBytes * (1 - (double) tookNanos / targetNanos));
    } else if (clock.monotonicNanos() - windowShrinksFromNanos >= 0) {
      double kept = Math.max(0.5, (double) targetNanos / tookNanos);
      long inUse = Math.min(windowBytes, 2 * usedBytes + WINDOW_BYTES_MIN);
      windowBytes = Math.max(WINDOW_BYTES_MIN, (long) (inUse * kept));
      windowShrinksFromNanos = clock.monotonicNanos() + tookNanos;
    }
  }

  /** Call it at each tick. */
  public void review(Reading reading) {
    long now = clock.monotonicNanos();
    double seconds = Math.max(1e-6, (now - readAtNanos) / 1e9);
    long saved = reading.saved() - last.saved();
    long finished = reading.finished() - last.finished();
    recent.add(saved, finished, reading.pulled() - last.pulled(), seconds);
    steady.add(saved, finished, reading.pulled() - last.pulled(), seconds);
    piledUp = reading.isShortOfCpu() ? Math.max(0, piledUp + saved - finished) : 0;
    queuedNanos += saved * reading.roundNanos();
    credit -= saved;
    last = reading;
    readAtNanos = now;

    reviewCredit(reading.isShortOfCpu(), finished, seconds);
    if (now - drainReviewedAtNanos >= DRAIN_REVIEW_NANOS) {
      reviewDrain((double) queuedNanos / Math.max(1, timed), (now - drainReviewedAtNanos) / 1e9);
      drainReviewedAtNanos = now;
      timed = 0;
      queuedNanos = 0;
    }
  }

  /** The drain goes as fast as it can without delaying enqueues, much as LEDBAT yields a link. */
  private void reviewDrain(double meanQueuedNanos, double seconds) {
    if (!hasSurplus()) {
      // A drain begins with a hiccup, which must not pass for usual until it ends.
      double errorNanos = Math.min(meanQueuedNanos - usualQueuedNanos, DRAIN_ADDS_NANOS);
      usualQueuedNanos += Math.min(1, seconds / USUAL_MEMORY_SECONDS) * errorNanos;
    }
    double borneNanos = Math.min(usualQueuedNanos + DRAIN_ADDS_NANOS, DRAIN_YIELDS_AT_NANOS);
    double room = Math.clamp((borneNanos - meanQueuedNanos) / DRAIN_ADDS_NANOS, -1, 1);
    double wanted =
        room < 0
            ? Math.min(drainPerSecond, recent.pulled) * (1 + DRAIN_STEP * room)
            : Math.min(drainPerSecond * (1 + DRAIN_STEP * room), DRAIN_HEADROOM * recent.pulled);
    double guaranteed = Math.max(DRAIN_PER_SECOND_MIN, recent.pulled - surplusPerSecond());
    drainPerSecond = Math.max(wanted, guaranteed);
  }

  /** Completions clock the intake, as acknowledgements do in TCP. */
  private void reviewCredit(boolean isShort, long finished, double seconds) {
    if (isShort && !needsCredit) {
      needsCredit = true;
      growthPerSecond = steady.saved - steady.finished;
      credit = steady.finished * BURST_SECONDS;
    }
    if (needsCredit) {
      boolean isUsed = credit <= 0;
      neededAtNanos = isShort || isUsed ? readAtNanos : neededAtNanos;
      // A limit that is not used must not grow, as when the node has just lost its leads.
      boolean grows = isUsed || growthPerSecond < GROWTH_HEADROOM * steady.saved;
      double doublings =
          isShort
              ? -seconds / GROWTH_HALVES_IN_SECONDS
              : grows ? seconds / GROWTH_DOUBLES_IN_SECONDS : 0;
      growthPerSecond =
          Math.max(
              growthPerSecond * Math.pow(2, Math.min(1, doublings)),
              Math.max(GROWTH_PER_SECOND_MIN, steady.finished * GROWTH_SHARE_MIN));
      // Only this shortage's jobs are paid back, or a backlog of delayed ones would never be.
      boolean paysBack = piledUp > steady.finished * BURST_SECONDS;
      double earned = finished / (paysBack ? FINISHED_PER_SAVED : 1);
      credit =
          Math.min(
              credit + earned + growthPerSecond * seconds,
              (steady.finished + growthPerSecond) * BURST_SECONDS);
      needsCredit = readAtNanos - neededAtNanos < CREDIT_LINGERS_NANOS;
    }
  }

  private boolean hasSurplus() {
    return surplusPerSecond() > 1;
  }

  private double surplusPerSecond() {
    return recent.finished - recent.saved * FINISHED_PER_SAVED;
  }
}
