package io.tidewater.dispatch;

import io.tidewater.dispatch.limits.Throttle;
import io.tidewater.dispatch.policy.Breaker;
import io.tidewater.dispatch.policy.WorkerHealth.PeerResults;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** One type in one queue: its buffered jobs in order of arrival, and who can run them. */
final class JobType implements Throttle.Owner {
  /** A type is behind once its next job has waited this long. */
  static final long BEHIND = 250 * Nanos.MILLI;

  final JobQueue queue;
  final String name;
  final TypeName fullName;
  final List<Claim> claims = new ArrayList<>(1);
  final Backlog backlog = new Backlog();
  final Throttle throttle = new Throttle(this);
  final Breaker breaker = new Breaker();
  final PeerResults peerResults = new PeerResults();
  private final Agenda agenda;
  PolicyInForce policy;

  int recordBytes;
  int buffered;
  int running;

  /** Leases that name it, running or not. */
  int leases;

  long activeAt;
  long startedAt = Nanos.NEVER;

  /** Whether the scheduler is to look at it in the next flush. */
  boolean offered;

  /** For {@link TypeEviction}. */
  boolean namedAgain;

  /** Its record is being given up. */
  boolean leaving;

  /** The claim to try first, so that pools take turns. */
  int nextClaim;

  final Acquittals acquittals = new Acquittals();

  /** Jobs that wait to run alone. They stand apart, so that the rest need not wait for them. */
  private @Nullable SequencedSet<BufferedJob> suspects;

  private @Nullable BufferedJob oldest;
  private @Nullable BufferedJob newest;

  JobType(JobQueue queue, String name, PolicyInForce policy, Agenda agenda) {
    fullName = new TypeName(queue.name, name);
    this.queue = queue;
    this.name = name;
    this.policy = policy;
    this.agenda = agenda;
  }

  void changePolicy(PolicyInForce next) {
    policy = next;
  }

  void paidFor(int bytes) {
    recordBytes = bytes;
  }

  void markActive(long now) {
    activeAt = now;
  }

  void markNamedAgain() {
    namedAgain = true;
  }

  /** Whether a shard has named it again since the last call. */
  boolean takeNamedAgain() {
    boolean was = namedAgain;
    namedAgain = false;
    return was;
  }

  void setLeaving(boolean leaves) {
    leaving = leaves;
  }

  /** False if it is on the {@link Agenda} already. */
  boolean enterAgenda() {
    boolean was = offered;
    offered = true;
    return !was;
  }

  void leaveAgenda() {
    offered = false;
  }

  /** Its pools take turns. */
  Claim nextClaim() {
    nextClaim = (nextClaim + 1) % claims.size();
    return claims.get(nextClaim);
  }

  void leaseStarted(long now) {
    leases++;
    running++;
    startedAt = now;
    queue.countStart();
  }

  void leaseStopped(long now) {
    running--;
    activeAt = now;
  }

  /** The shard has recorded how a stopped lease ended. */
  void leaseSettled() {
    leases--;
  }

  /** Whether its jobs are wanted here at all. */
  boolean isServed() {
    return !claims.isEmpty() && !policy.paused() && !leaving;
  }

  /** Whether a worker here could run it. A poller counts while it runs a job too. */
  @Override
  public boolean hasTakers() {
    for (Claim claim : claims) {
      if (claim.pool.key.polled() ? !claim.pool.isUnused() : !claim.pool.takers.isEmpty()) {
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

  boolean canStart(long now) {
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
    long olderBy = backlog.isEmpty() ? 0 : job.relayed.dueAtMillis() - backlog.oldestDueAtMillis();
    long heldMillis = (now - job.dueAt) / Nanos.MILLI + Math.max(0, olderBy);
    return heldMillis >= policy.retryMillis().stream().mapToLong(wait -> wait).sum();
  }

  void firstAttemptFailed(long now) {
    boolean wasOpen = breaker.isOpen();
    breaker.firstAttemptFailed(now);
    for (BufferedJob job = wasOpen || !breaker.isOpen() ? null : oldest; job != null; ) {
      BufferedJob next = job.newer;
      if (job.isRetry()) {
        remove(job);
        add(job);
      }
      job = next;
    }
  }

  void tellPeers(int strikes) {
    if (queue.peers.wide()) {
      agenda.strikes.put(this, strikes);
    }
  }

  /** Whether retries may be stuck in the log, behind the first attempts that the breaker holds. */
  boolean mayHaveRetriesWaiting() {
    return breaker.isOpen() && oldest != null && !oldest.isRetry();
  }

  long waitedFor(long now) {
    return oldest == null ? 0 : now - oldest.dueAt;
  }

  boolean isBehind(long now) {
    return waitedFor(now) > BEHIND;
  }

  boolean isIdle(long now) {
    return buffered == 0 && suspects == null && backlog.isEmpty() && !isPinned(now);
  }

  /** Whether forgetting it would lose track of a lease or a pull, or let it pass its rate. */
  boolean isPinned(long now) {
    return leases > 0 || backlog.hasOpenPulls() || throttle.isTooSoon(now);
  }

  @Nullable BufferedJob oldest() {
    return oldest;
  }

  @Nullable BufferedJob newest() {
    return newest;
  }

  @Nullable BufferedJob firstSuspect() {
    return suspects == null ? null : suspects.getFirst();
  }

  /** A copy. */
  List<BufferedJob> allJobs() {
    List<BufferedJob> jobs = new ArrayList<>(suspects == null ? List.of() : suspects);
    for (BufferedJob job = oldest; job != null; job = job.newer) {
      jobs.add(job);
    }
    return jobs;
  }

  void add(BufferedJob job) {
    backlog.arrived(job);
    if (job.relayed.runsAlone()) {
      suspects = suspects == null ? new LinkedHashSet<>() : suspects;
      suspects.add(job);
      return;
    }
    buffered++;
    // While the breaker is open, the jobs that may pass it must stand first.
    BufferedJob before = breaker.isOpen() && job.isRetry() ? null : newest;
    while (breaker.isOpen() && before != null && !before.isRetry() && before.dueAt > job.dueAt) {
      before = before.older;
    }
    BufferedJob after = before == null ? oldest : before.newer;
    job.linkBetween(before, after);
    oldest = before == null ? job : oldest;
    newest = after == null ? job : newest;
  }

  void remove(BufferedJob job) {
    backlog.left(job);
    if (suspects != null && suspects.remove(job)) {
      suspects = suspects.isEmpty() ? null : suspects;
      return;
    }
    oldest = job.older == null ? job.newer : oldest;
    newest = job.newer == null ? job.older : newest;
    job.unlink();
    buffered--;
  }
}
