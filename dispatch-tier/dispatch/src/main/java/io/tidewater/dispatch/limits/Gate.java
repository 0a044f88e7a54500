package io.tidewater.dispatch.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.Claims;
import io.tidewater.protocol.message.LimitMessage.Permit;
import io.tidewater.protocol.message.LimitMessage.Want;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** This dispatcher's part of one limit, and the types that wait for it. */
final class Gate {
  /** Starts that were missed are made up for this long, which covers the gap between ticks. */
  private static final long CATCH_UP = MILLISECONDS.toNanos(25);

  /** Permits are kept between jobs that come this often, which then start at once. */
  private static final long LINGER = SECONDS.toNanos(1);

  private static final long STARTS_LAST = MILLISECONDS.toNanos(LimitMessage.STARTS_LAST_MILLIS);
  private static final long STARTS_LAST_MAX =
      MILLISECONDS.toNanos(LimitMessage.STARTS_LAST_MILLIS_MAX);

  private static final long LATE_STARTS = MILLISECONDS.toNanos(LimitMessage.LATE_STARTS_MILLIS);
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Limit.Name name;
  private final QueuePermits permits;
  private final Set<Throttle> members = new LinkedHashSet<>();
  private final Waiters waiting = new Waiters();

  /** Null until a shared limit meets a priority. */
  private @Nullable Contest contest;

  private int concurrency;
  private long interval;

  private int running;
  private int runningMax;

  /** The most that ran since the last request, and one more if any started. */
  private int demand;

  // Starts outlast one request, so that there are some while it is on its way.
  private int olderStarts;
  private int newerStarts;

  /** The starts of the latest answers. It falls slowly, as two in a row may be cut short. */
  private int usualGrant;

  /** Starts of jobs that are leased, and wait for that to be recorded. */
  private int pendingStarts;

  /** From then on the issuer may have been replaced, and only so many starts may be used. */
  private long lateFrom = NEVER;

  private int lateStarts;
  private long startsLapseAt = NEVER;
  private long lastStartAt = NEVER;
  private long usedAt = NEVER;

  /** Whether a start must be claimed. See {@link Claims}. */
  private boolean isSlow;

  private long lastUsedClaim;
  private long nextClaim;

  /** The last that was used, and the number of the one before it. */
  private @Nullable StartClaim usedClaim;

  private long earlierUsedClaim;
  private @Nullable StartClaim claim;

  /** The claim that was open when the last request was made. */
  private @Nullable StartClaim askedClaim;

  Gate(QueuePermits permits, Limit.Name name) {
    this.permits = permits;
    this.name = name;
  }

  Limit.Name name() {
    return name;
  }

  void setLimit(Limit limit, RandomGenerator random) {
    if (isSlow != SlowStart.isNeededFor(limit)) {
      isSlow = !isSlow;
      olderStarts = 0;
      newerStarts = 0;
    }
    if (isSlow && nextClaim == 0) {
      lastUsedClaim = random.nextLong(1, 1L << 62);
      nextClaim = lastUsedClaim + 1;
    }
    concurrency = limit.concurrency();
    double rate = limit.ratePerSecond();
    interval = rate > 0 ? (long) Math.clamp(1e9 / rate, 1, 1e18) : 0;
  }

  void join(Throttle member, int itsRunning) {
    if (members.add(member)) {
      count(itsRunning);
    }
  }

  void leave(Throttle member, int itsRunning) {
    members.remove(member);
    if (contest != null) {
      contest.leave(member);
    }
    waiting.remove(member);
    count(-itsRunning);
    permits.forgetIfUnused(this);
  }

  boolean isInUse() {
    return permits.uses(this);
  }

  boolean hasMembers() {
    return !members.isEmpty();
  }

  boolean limitsConcurrency() {
    return concurrency > 0;
  }

  boolean hasSlots() {
    return !limitsConcurrency() || runningMax > 0;
  }

  boolean isFull() {
    return freeSlots() <= 0;
  }

  boolean isTooSoon(long now) {
    return claim != null || now - lastStartAt < interval;
  }

  /** Whether it would forget a start with its last type, sooner after it than {@code within}. */
  boolean needsItsMember(long within, long now) {
    return members.size() == 1 && now - lastStartAt < Math.min(interval, within);
  }

  boolean isOpen(long now) {
    return !isFull() && freeStarts(now) > 0 && !isTooSoon(now);
  }

  /** Whether it is the turn of the member's priority. */
  boolean letsPass(Throttle member, long now) {
    Contest among = contestWith(member);
    Priority own = member.owner().priority();
    Priority next = among == null ? own : among.next(member, now);
    if (next != own) {
      waiting.wake(next, 1, now);
    }
    return next == own;
  }

  private @Nullable Contest contestWith(Throttle member) {
    if (contest == null && name.shared() && member.owner().priority() != Priority.NORMAL) {
      contest = new Contest();
      members.forEach(contest::enter);
    }
    return contest;
  }

  void await(Throttle member) {
    Contest among = contestWith(member);
    if (among != null) {
      among.enter(member);
    }
    if (waiting.add(member)) {
      permits.use(this);
    }
  }

  void started(Throttle member, long now) {
    waiting.remove(member);
    if (contest != null) {
      contest.started(member);
    }
    usedAt = now;
    demand = Math.max(demand, running + 1);
    if (isSlow) {
      return;
    }
    lastStartAt = Math.max(lastStartAt + interval, now - CATCH_UP);
    lateStarts -= now < lateFrom ? 0 : 1;
    if (olderStarts > 0) {
      olderStarts--;
    } else if (newerStarts > 0) {
      newerStarts--;
    }
  }

  boolean limitsRate() {
    return interval > 0;
  }

  boolean isSlow() {
    return isSlow;
  }

  void openClaim(StartClaim opened, long now) {
    permits.use(this);
    if (!isSlow) {
      pendingStarts++;
      return;
    }
    claim = opened;
    permits.hurry(now);
  }

  void closeClaim(StartClaim closed, boolean used, long now) {
    if (closed != claim) {
      pendingStarts--;
      if (!used && !isSlow) {
        olderStarts++;
        lastStartAt -= interval;
      }
      return;
    }
    if (used) {
      usedClaim = closed;
      earlierUsedClaim = lastUsedClaim;
      lastUsedClaim = nextClaim;
      lastStartAt = now;
    }
    nextClaim++;
    claim = null;
    usedAt = now;
    olderStarts = 0;
    newerStarts = 0;
    permits.askSoon();
  }

  /** Its job has not started after all. The start before it was a whole interval earlier. */
  void takeBack(StartClaim unused, long now) {
    if (unused == usedClaim) {
      usedClaim = null;
      lastUsedClaim = earlierUsedClaim;
      lastStartAt = NEVER;
      usedAt = now;
      permits.use(this);
      permits.askSoon();
    }
  }

  void refuseOverdueClaim(long now) {
    if (claim != null && claim.isOverdue(now)) {
      claim.decide(this, false, now);
    }
  }

  void count(int change) {
    running += change;
    if (change > 0 && limitsConcurrency()) {
      permits.use(this);
    } else if (change < 0 && limitsConcurrency() && running >= runningMax) {
      // The slot is no longer this dispatcher's, and another may be waiting for it.
      permits.askSoon();
    }
  }

  /** Offers as many of the waiting types as could start a job. */
  void wake(long now) {
    waiting.wake(isTooSoon(now) ? 0 : Math.min(freeSlots(), freeStarts(now)), now);
  }

  /** Permits of another epoch are void. */
  void enter(Epoch epoch) {
    runningMax = 0;
    members.forEach(member -> member.enter(epoch));
  }

  /** Whether jobs wait, and it has far fewer starts than usual. A slow rate's often has none. */
  boolean isCutShortBy(Permit permit) {
    return !waiting.isEmpty() && permit.starts() < usualGrant / 2;
  }

  /** Returns true if that frees slots, which another dispatcher may be waiting for. */
  boolean grant(Permit permit, long askedAt, long now) {
    startsLapseAt = Math.min(now + STARTS_LAST, askedAt + STARTS_LAST_MAX);
    lateFrom = askedAt + STARTS_LAST;
    lateStarts = limitsRate() ? 1 + (int) (LATE_STARTS / interval / permits.dispatchers()) : 0;
    int held = Math.max(running, runningMax);
    runningMax = permit.runningMax();
    usualGrant = Math.max(permit.starts(), usualGrant * 3 / 4);
    newerStarts += permit.starts();
    refuseOverdueClaim(now);
    if (claim != null && claim == askedClaim && permit.granted() != null && now < startsLapseAt) {
      claim.decide(this, permit.granted(), now);
    }
    return limitsConcurrency() && Math.max(running, runningMax) < held;
  }

  /** Gives up its slots if it has no use for them, and returns whether it then holds nothing. */
  boolean closeIfIdle(long now) {
    waiting.removeIf(member -> !member.owner().hasJobs());
    boolean idle =
        waiting.isEmpty()
            && claim == null
            && (running == 0 || !limitsConcurrency())
            && olderStarts + newerStarts + pendingStarts == 0
            && now - usedAt >= LINGER;
    if (idle) {
      runningMax = 0;
    }
    return idle;
  }

  Want want(long now) {
    boolean waits =
        waiting.anyMatch(member -> member.owner().hasTakers() && member.hasSlotsBefore(this));
    usedAt = waits ? now : usedAt;
    var want =
        new Want(
            name,
            limitsConcurrency() ? Math.max(running, runningMax) : 0,
            waits ? Want.ALL : Math.max(demand, running),
            now - usedAt < LINGER,
            newerStarts + pendingStarts,
            olderStarts,
            isSlow ? new Claims(lastUsedClaim, nextClaim, claim != null) : null);
    askedClaim = claim;
    demand = 0;
    olderStarts = newerStarts;
    newerStarts = 0;
    return want;
  }

  private int freeSlots() {
    return limitsConcurrency() ? Math.min(runningMax, concurrency) - running : Integer.MAX_VALUE;
  }

  private int freeStarts(long now) {
    if (interval == 0) {
      return Integer.MAX_VALUE;
    }
    int starts = now < startsLapseAt ? olderStarts + newerStarts : 0;
    return now < lateFrom ? starts : Math.min(starts, lateStarts);
  }
}
