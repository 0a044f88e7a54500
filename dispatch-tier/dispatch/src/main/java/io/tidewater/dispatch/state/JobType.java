package io.tidewater.dispatch.state;

import io.tidewater.dispatch.limits.PriorityShares;
import io.tidewater.dispatch.limits.Throttle;
import io.tidewater.dispatch.policy.Breaker;
import io.tidewater.dispatch.policy.WorkerHealth.PeerResults;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One type in one queue: its jobs, in a lane for each priority, and who can run them. A limited
 * tenant's jobs of the type have such a record to themselves, under the tenant's limit too. A
 * type's records share its {@link Breaker}, and its {@link TypeDemand} in each pool.
 */
public final class JobType implements Throttle.Owner {
  /** A type is behind once its next job has waited this long. */
  static final long BEHIND = 250 * Nanos.MILLI;

  /** Half a surrogate pair, which no name may hold. */
  private static final char BEFORE_TENANT = Character.MIN_SURROGATE;

  private final JobQueue queue;
  private final String name;
  private final TypeName fullName;
  private final List<Claim> claims = new ArrayList<>(1);
  private final Lane normal;
  private final Throttle throttle = new Throttle(this);
  private final Breaker breaker;
  private final PeerResults peerResults = new PeerResults();
  private final Agenda agenda;
  private PolicyInForce policy;

  private int recordBytes;
  private int buffered;
  private int running;

  /** Leases that name it, running or not. */
  private int leases;

  private int adopted;
  private long activeAt;
  private long startedAt = Nanos.NEVER;

  /** Whether the scheduler is to look at it in the next flush. */
  private boolean offered;

  /** For {@code TypeEviction}. */
  private boolean namedAgain;

  /** When {@code TypeEviction} first wanted its record, and how many jobs still run from then. */
  private long wantedAt = Nanos.NEVER;

  private int runningSinceWanted;

  /** Its record is being given up. */
  private boolean leaving;

  /** The claim to try first, so that pools take turns. */
  private int nextClaim;

  private final Acquittals acquittals = new Acquittals();
  private boolean lostWithForeignJobs;

  /** Crash suspects. They stand apart, so that the rest need not wait for them. */
  private @Nullable SequencedSet<BufferedJob> suspects;

  /** Only the normal one until another is named; then all, the highest first. */
  private List<Lane> lanes;

  /** Null while it has one lane. */
  private @Nullable PriorityShares shares;

  public JobType(JobQueue queue, TypeName lane, PolicyInForce policy, Agenda agenda) {
    fullName = new TypeName(queue.name(), lane.type());
    normal = new Lane(this, fullName.forTenant(lane.tenant()));
    lanes = List.of(normal);
    this.queue = queue;
    name = lane.type();
    breaker = queue.breakerFor(name);
    this.policy = policy;
    this.agenda = agenda;
  }

  public JobQueue queue() {
    return queue;
  }

  public String name() {
    return name;
  }

  /** The limited tenant whose jobs it has; null if it has those of all the others. */
  public @Nullable String tenant() {
    return normal.name().tenant();
  }

  /** The name of its normal lane. */
  public TypeName laneName() {
    return normal.name();
  }

  /** Tells it from the other records of its queue. A common record's is the type's name. */
  public String key() {
    return keyOf(normal.name());
  }

  static String keyOf(TypeName lane) {
    return lane.tenant() == null ? lane.type() : lane.type() + BEFORE_TENANT + lane.tenant();
  }

  public TypeName fullName() {
    return fullName;
  }

  public List<Claim> claims() {
    return claims;
  }

  public List<Lane> lanes() {
    return lanes;
  }

  public Lane lane(Priority priority) {
    if (priority == Priority.NORMAL) {
      return normal;
    }
    if (shares == null) {
      shares = new PriorityShares();
      lanes =
          laneName()
              .lanes()
              .map(lane -> lane.level() == null ? normal : new Lane(this, lane))
              .toList();
    }
    return lanes.get(priority.position());
  }

  public boolean hasPriorities() {
    return shares != null;
  }

  /** Whether any of its jobs are known to wait in the log. */
  public boolean hasBacklog() {
    return lanes.stream().anyMatch(lane -> !lane.backlog().isEmpty());
  }

  public Throttle throttle() {
    return throttle;
  }

  public Breaker breaker() {
    return breaker;
  }

  public PeerResults peerResults() {
    return peerResults;
  }

  public PolicyInForce policy() {
    return policy;
  }

  public int recordBytes() {
    return recordBytes;
  }

  public int buffered() {
    return buffered;
  }

  public int running() {
    return running;
  }

  public int leases() {
    return leases;
  }

  public long activeAt() {
    return activeAt;
  }

  public long startedAt() {
    return startedAt;
  }

  public boolean leaving() {
    return leaving;
  }

  public Acquittals acquittals() {
    return acquittals;
  }

  /** Whether a poller has lost one of its jobs while it had some from another dispatcher. */
  boolean wasLostWithForeignJobs() {
    return lostWithForeignJobs;
  }

  public void markLostWithForeignJobs() {
    lostWithForeignJobs = true;
  }

  public void changePolicy(PolicyInForce next) {
    policy = next;
  }

  public void paidFor(int bytes) {
    recordBytes = bytes;
  }

  public void markActive(long now) {
    activeAt = now;
  }

  public void markNamedAgain() {
    namedAgain = true;
  }

  /** Whether a shard has named it again since the last call. */
  public boolean takeNamedAgain() {
    boolean was = namedAgain;
    namedAgain = false;
    return was;
  }

  /** Whether all the jobs have ended that ran when it was first asked this. */
  public boolean hasTurnedOver(long now) {
    if (wantedAt == Nanos.NEVER) {
      wantedAt = now;
      runningSinceWanted = running;
    }
    return runningSinceWanted == 0;
  }

  public void setLeaving(boolean leaves) {
    leaving = leaves;
    wantedAt = Nanos.NEVER;
  }

  /** False if it is on the {@link Agenda} already. */
  boolean enterAgenda() {
    boolean was = offered;
    offered = true;
    return !was;
  }

  public void leaveAgenda() {
    offered = false;
  }

  /** Its pools take turns. */
  public Claim nextClaim() {
    nextClaim = (nextClaim + 1) % claims.size();
    return claims.get(nextClaim);
  }

  public void leaseStarted(long now) {
    leases++;
    running++;
    startedAt = now;
    queue.countStart();
  }

  public void leaseStopped(long leaseStartedAt, long now) {
    running--;
    if (leaseStartedAt <= wantedAt && runningSinceWanted > 0) {
      runningSinceWanted--;
    }
    activeAt = now;
  }

  /** The shard has recorded how a stopped lease ended. */
  public void leaseSettled() {
    leases--;
    Invariant.check(
        leases >= running && running >= 0, "a lease stops once, and then settles", fullName);
  }

  void countAdopted(int change) {
    adopted += change;
    Invariant.check(adopted >= 0, "an adopted job is given up once", fullName);
  }

  /** Whether its jobs are wanted here at all. */
  public boolean isServed() {
    return !claims.isEmpty() && !policy.paused() && !leaving;
  }

  /** Whether a worker here could run it. A poller counts while it runs a job too. */
  @Override
  public boolean hasTakers() {
    for (Claim claim : claims) {
      if (claim.pool().key().polled()
          ? !claim.pool().isUnused()
          : !claim.pool().takers().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean hasJobs() {
    return buffered > 0 || suspects != null;
  }

  @Override
  public Priority priority() {
    return nextLane().priority();
  }

  @Override
  public void offer() {
    agenda.offer(this);
  }

  @Override
  public boolean needsOnlyAPermit(long now) {
    return hasJobToStart(now) && claims.stream().anyMatch(claim -> claim.pool().freeSlots() > 0);
  }

  public boolean canStart(long now) {
    return hasJobToStart(now) && throttle.allows(now);
  }

  private boolean hasJobToStart(long now) {
    BufferedJob next = oldest();
    return next != null
        && passesBreaker(next, now)
        && (shares == null || !awaitsAnotherThan(next.lane(), now));
  }

  /**
   * A pull brings only a few jobs at first. Between two pulls no lower priority may start, and no
   * higher one either once the turn is this one's.
   */
  private boolean awaitsAnotherThan(Lane next, long now) {
    if (breaker.isOpen()) {
      return false;
    }
    Priority owed = Objects.requireNonNull(shares).next(waitingPriorities());
    return lanes.stream()
        .filter(lane ->
            lane.priority().position() < next.priority().position() || lane.priority() == owed)
        .anyMatch(lane -> lane.buffered() == 0 && lane.isAwaited(now));
  }

  private Lane nextLane() {
    if (shares == null || buffered == 0) {
      return normal;
    }
    for (Lane lane : breaker.isOpen() ? lanes : List.<Lane>of()) {
      if (lane.buffered() > 0 && !lane.mayHaveRetriesWaiting()) {
        return lane;
      }
    }
    return lane(shares.next(bufferedPriorities()));
  }

  /** Among its jobs here and in the log. */
  Priority highestPriority() {
    int waiting = shares == null ? 0 : waitingPriorities();
    return waiting == 0
        ? Priority.NORMAL
        : Priority.ALL.get(Integer.numberOfTrailingZeros(waiting));
  }

  /** Whether the jobs of its highest priority are on their way here. */
  boolean awaitsPull(long now) {
    Lane lane = lane(highestPriority());
    return lane.buffered() == 0 && throttle.isOpen(now) && !breaker.isOpen() && lane.isAwaited(now);
  }

  /** Whether its type's records stand in line, but must wait for the jobs whose turn it is. */
  public boolean turnsAwaitPull() {
    for (Claim claim : claims) {
      if (claim.turnsAwaitPull()) {
        return true;
      }
    }
    return false;
  }

  int tenantsInLine() {
    return nextLane().tenants();
  }

  private int bufferedPriorities() {
    int all = 0;
    for (Lane lane : lanes) {
      all |= lane.buffered() > 0 ? PriorityShares.bitOf(lane.priority()) : 0;
    }
    return all;
  }

  /** A job is also passed over while it waits in the log. */
  private int waitingPriorities() {
    int all = bufferedPriorities();
    for (Lane lane : lanes) {
      all |= lane.backlog().isEmpty() ? 0 : PriorityShares.bitOf(lane.priority());
    }
    return all;
  }

  /**
   * Retries keep to their schedule, and no job is held for longer than all its retries would take.
   */
  private boolean passesBreaker(BufferedJob job, long now) {
    if (breaker.admitsFirstAttempt(now) || job.isRetry()) {
      return true;
    }
    // An older job in the log cannot be fetched until this one makes room.
    Backlog backlog = job.lane().backlog();
    long olderBy =
        backlog.isEmpty() || job.isScout()
            ? 0
            : job.relayed().dueAtMillis() - backlog.oldestDueAtMillis();
    long heldMillis = (now - job.dueAt()) / Nanos.MILLI + Math.max(0, olderBy);
    return heldMillis >= policy.retryMillis().stream().mapToLong(wait -> wait).sum();
  }

  public void firstAttemptFailed(long now) {
    boolean wasOpen = breaker.isOpen();
    breaker.firstAttemptFailed(now);
    if (!wasOpen && breaker.isOpen()) {
      for (JobType each : queue.recordsOf(name).toList()) {
        each.lanes.forEach(Lane::putRetriesFirst);
        // The scheduler then keeps offering it, for its probes and for the end of the outage.
        each.offer();
      }
      claims.forEach(claim -> claim.flow().beganToFail());
    }
  }

  void tellPeers(int strikes) {
    if (queue.peers().wide()) {
      agenda.strikes().put(this, strikes);
    }
  }

  public long waitedFor(long now) {
    BufferedJob next = oldest();
    return next == null ? 0 : now - next.dueAt();
  }

  public boolean isIdle(long now) {
    return buffered == 0
        && suspects == null
        && !hasBacklog()
        && !isPinned(now)
        && !throttle.remembersAStart(now);
  }

  /** Whether forgetting it would lose track of a lease or a pull, or let it pass its rate. */
  public boolean isPinned(long now) {
    return leases + adopted > 0
        || throttle.fillsSlots()
        || lanes.stream().anyMatch(lane -> lane.backlog().hasOpenPulls())
        || throttle.hasJustStarted(now);
  }

  /** Only if it {@link #canStart}. */
  public BufferedJob next(long now) {
    Lane lane = nextLane();
    boolean probesNewest =
        breaker.probesNewest(now) && lane.mayHaveRetriesWaiting() && lane.isLong();
    return Objects.requireNonNull(probesNewest ? lane.newest() : lane.oldest());
  }

  /** The first in line. */
  public @Nullable BufferedJob oldest() {
    return nextLane().oldest();
  }

  /** The job that is to start last. */
  public @Nullable BufferedJob newest() {
    for (Lane lane : lanes.reversed()) {
      if (lane.buffered() > 0) {
        return lane.newest();
      }
    }
    return null;
  }

  public @Nullable BufferedJob firstSuspect() {
    return suspects == null ? null : suspects.getFirst();
  }

  /** A copy. */
  public List<BufferedJob> allJobs() {
    List<BufferedJob> jobs = new ArrayList<>(suspects == null ? List.of() : suspects);
    for (Lane lane : lanes) {
      for (BufferedJob job = lane.oldest(); job != null; job = job.newer()) {
        jobs.add(job);
      }
    }
    return jobs;
  }

  public void add(BufferedJob job) {
    job.lane().backlog().arrived(job);
    if (job.relayed().isSuspect()) {
      suspects = suspects == null ? new LinkedHashSet<>() : suspects;
      suspects.add(job);
      return;
    }
    buffered++;
    job.lane().add(job);
  }

  /** Like {@link #remove}, for a job that has started. */
  public void started(BufferedJob job, long now) {
    if (shares != null) {
      shares.served(job.lane().priority(), waitingPriorities());
    }
    remove(job);
    job.lane().backlog().started(job, now);
  }

  public void remove(BufferedJob job) {
    job.lane().backlog().left(job);
    if (suspects != null && suspects.remove(job)) {
      suspects = suspects.isEmpty() ? null : suspects;
      return;
    }
    job.lane().remove(job);
    buffered--;
  }
}
