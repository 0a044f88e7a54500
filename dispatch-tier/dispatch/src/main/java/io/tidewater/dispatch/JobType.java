package io.tidewater.dispatch;

import io.tidewater.dispatch.limits.Throttle;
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
  private final Agenda agenda;
  PolicyInForce policy;

  int recordBytes;
  int buffered;
  int running;

  /** Leases that name it, running or not. */
  int leases;

  long activeAt;
  long startedAt = Nanos.NEVER;

  /** When a peer found it slow, or it arrived here with an old backlog. */
  long suspectedAt = Nanos.NEVER;

  /** Whether the scheduler is to look at it in the next flush. */
  boolean offered;

  /** For {@link TypeEviction}. */
  boolean namedAgain;

  /** Its record is being given up. */
  boolean leaving;

  /** The claim to try first, so that pools take turns. */
  int nextClaim;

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
    return oldest != null && throttle.allows(now);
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

  void add(BufferedJob job) {
    backlog.arrived(job);
    if (job.relayed.runsAlone()) {
      suspects = suspects == null ? new LinkedHashSet<>() : suspects;
      suspects.add(job);
      return;
    }
    job.older = newest;
    if (newest == null) {
      oldest = job;
    } else {
      newest.newer = job;
    }
    newest = job;
    buffered++;
  }

  void remove(BufferedJob job) {
    backlog.left(job);
    if (suspects != null && suspects.remove(job)) {
      suspects = suspects.isEmpty() ? null : suspects;
      return;
    }
    if (job.older == null) {
      oldest = job.newer;
    } else {
      job.older.newer = job.newer;
    }
    if (job.newer == null) {
      newest = job.older;
    } else {
      job.newer.older = job.older;
    }
    job.older = null;
    job.newer = null;
    buffered--;
  }
}
