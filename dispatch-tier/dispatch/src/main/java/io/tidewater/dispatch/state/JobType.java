package io.tidewater.dispatch.state;

import io.tidewater.dispatch.limits.Throttle;
import io.tidewater.dispatch.policy.Breaker;
import io.tidewater.dispatch.policy.WorkerHealth.PeerResults;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** One type in one queue: its buffered jobs in order of arrival, and who can run them. */
public final class JobType implements Throttle.Owner {
  /** A type is behind once its next job has waited this long. */
  static final long BEHIND = 250 * Nanos.MILLI;

  private final JobQueue queue;
  private final String name;
  private final TypeName fullName;
  private final List<Claim> claims = new ArrayList<>(1);
  private final Backlog backlog = new Backlog();
  private final Throttle throttle = new Throttle(this);
  private final Breaker breaker = new Breaker();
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

  /** Its record is being given up. */
  private boolean leaving;

  /** The claim to try first, so that pools take turns. */
  private int nextClaim;

  private final Acquittals acquittals = new Acquittals();
  private boolean lostWithForeignJobs;

  /** Crash suspects. They stand apart, so that the rest need not wait for them. */
  private @Nullable SequencedSet<BufferedJob> suspects;

  private @Nullable BufferedJob oldest;
  private @Nullable BufferedJob newest;

  public JobType(JobQueue queue, String name, PolicyInForce policy, Agenda agenda) {
    fullName = new TypeName(queue.name(), name);
    this.queue = queue;
    this.name = name;
    this.policy = policy;
    this.agenda = agenda;
  }

  public JobQueue queue() {
    return queue;
  }

  public String name() {
    return name;
  }

  public TypeName fullName() {
    return fullName;
  }

  public List<Claim> claims() {
    return claims;
  }

  public Backlog backlog() {
    return backlog;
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

  public void setLeaving(boolean leaves) {
    leaving = leaves;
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

  public void leaseStopped(long now) {
    running--;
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
    return oldest != null || suspects != null;
  }

  @Override
  public void offer() {
    agenda.offer(this);
  }

  public boolean canStart(long now) {
    return oldest != null && passesBreaker(oldest, now) && throttle.allows(now);
  }

  /**
   * Retries keep to their schedule, and no job is held for longer than all its retries would take.
   */
  private boolean passesBreaker(BufferedJob job, long now) {
    if (breaker.admitsFirstAttempt(now) || job.isRetry()) {
      return true;
    }
    // An older job in the log cannot be fetched until this one makes room.
    long olderBy =
        backlog.isEmpty() ? 0 : job.relayed().dueAtMillis() - backlog.oldestDueAtMillis();
    long heldMillis = (now - job.dueAt()) / Nanos.MILLI + Math.max(0, olderBy);
    return heldMillis >= policy.retryMillis().stream().mapToLong(wait -> wait).sum();
  }

  public void firstAttemptFailed(long now) {
    boolean wasOpen = breaker.isOpen();
    breaker.firstAttemptFailed(now);
    for (BufferedJob job = wasOpen || !breaker.isOpen() ? null : oldest; job != null; ) {
      BufferedJob next = job.newer();
      if (job.isRetry()) {
        remove(job);
        add(job);
      }
      job = next;
    }
  }

  void tellPeers(int strikes) {
    if (queue.peers().wide()) {
      agenda.strikes().put(this, strikes);
    }
  }

  /** Whether retries may be stuck in the log, behind the first attempts that the breaker holds. */
  public boolean mayHaveRetriesWaiting() {
    return breaker.isOpen() && oldest != null && !oldest.isRetry();
  }

  public long waitedFor(long now) {
    return oldest == null ? 0 : now - oldest.dueAt();
  }

  public boolean isBehind(long now) {
    return waitedFor(now) > BEHIND;
  }

  public boolean isIdle(long now) {
    return buffered == 0
        && suspects == null
        && backlog.isEmpty()
        && !isPinned(now)
        && !throttle.remembersAStart(now);
  }

  /** Whether forgetting it would lose track of a lease or a pull, or let it pass its rate. */
  public boolean isPinned(long now) {
    return leases + adopted > 0 || backlog.hasOpenPulls() || throttle.hasJustStarted(now);
  }

  public @Nullable BufferedJob oldest() {
    return oldest;
  }

  public @Nullable BufferedJob newest() {
    return newest;
  }

  public @Nullable BufferedJob firstSuspect() {
    return suspects == null ? null : suspects.getFirst();
  }

  /** A copy. */
  public List<BufferedJob> allJobs() {
    List<BufferedJob> jobs = new ArrayList<>(suspects == null ? List.of() : suspects);
    for (BufferedJob job = oldest; job != null; job = job.newer()) {
      jobs.add(job);
    }
    return jobs;
  }

  public void add(BufferedJob job) {
    backlog.arrived(job);
    if (job.relayed().isSuspect()) {
      suspects = suspects == null ? new LinkedHashSet<>() : suspects;
      suspects.add(job);
      return;
    }
    buffered++;
    // While the breaker is open, the jobs that may pass it must stand first.
    BufferedJob before = breaker.isOpen() && job.isRetry() ? null : newest;
    // A job that went back for its new payload takes its place again.
    boolean isReplaced = job.relayed().job().version() != null;
    while (before != null
        && (breaker.isOpen() ? !before.isRetry() : isReplaced)
        && before.dueAt() > job.dueAt()) {
      before = before.older();
    }
    BufferedJob after = before == null ? oldest : before.newer();
    job.linkBetween(before, after);
    oldest = before == null ? job : oldest;
    newest = after == null ? job : newest;
  }

  public void remove(BufferedJob job) {
    backlog.left(job);
    if (suspects != null && suspects.remove(job)) {
      suspects = suspects.isEmpty() ? null : suspects;
      return;
    }
    oldest = job.older() == null ? job.newer() : oldest;
    newest = job.newer() == null ? job.older() : newest;
    job.unlink();
    buffered--;
    Invariant.check(
        (buffered == 0) == (oldest == null), "a type counts the jobs in its line", fullName);
  }
}
