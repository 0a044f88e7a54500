package io.tidewater.dispatch.state;

import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Pull;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One priority of a type: its backlog, and its buffered jobs. Those stand roughly by due time,
 * except that tenants take turns, and that jobs which were given up or lost go first.
 */
public final class Lane {
  public static final int BYTES = 288;

  /** Lower priorities wait no longer for a pull of this one. */
  private static final long AWAITED_MAX = 100 * Nanos.MILLI;

  private final JobType type;
  private final TypeName name;
  private final Backlog backlog = new Backlog();
  private int buffered;
  private int scouts;
  private @Nullable BufferedJob oldest;
  private @Nullable BufferedJob newest;

  /** The last of those that were put first because they have returned. */
  private @Nullable BufferedJob lastReturned;

  /** Where the search for the next job's place begins, so that a run is merged in one pass. */
  private @Nullable BufferedJob lastMerged;

  /** Null until two tenants have jobs here at once. */
  private @Nullable Rounds rounds;

  private long awaitedSince = Nanos.NEVER;

  Lane(JobType type, TypeName name) {
    this.type = type;
    this.name = name;
  }

  public JobType type() {
    return type;
  }

  public TypeName name() {
    return name;
  }

  public Priority priority() {
    return name.priority();
  }

  public Backlog backlog() {
    return backlog;
  }

  public int buffered() {
    return buffered;
  }

  /** Those that have jobs here; 1 if none has. */
  int tenants() {
    return rounds == null ? 1 : rounds.tenants();
  }

  /** The first in line. */
  @Nullable BufferedJob oldest() {
    return oldest;
  }

  public @Nullable BufferedJob newest() {
    return newest;
  }

  /** Of its jobs here and in the log; {@link Long#MAX_VALUE} if none is known. */
  public long oldestDueAtMillis() {
    long here = oldest == null ? Long.MAX_VALUE : oldest.relayed().dueAtMillis();
    return Math.min(here, backlog.oldestDueAtMillis());
  }

  public boolean isBehind(long now) {
    return oldest != null && now - oldest.dueAt() > JobType.BEHIND;
  }

  /** Whether a tenant has more jobs here than are for this round and the next. */
  public boolean isDeep() {
    return oldest != null
        && newest != null
        && (rounds == null || newest.round() > oldest.round() + 1);
  }

  /** Whether retries may be stuck in the log, behind the first attempts that the breaker holds. */
  public boolean mayHaveRetriesWaiting() {
    return type.breaker().isOpen() && oldest != null && !oldest.isRetry();
  }

  /** In a short line, the first job must not lose its probe to the last. */
  boolean isLong() {
    return scouts > 0 || buffered > backlog.windowJobs();
  }

  public List<BufferedJob> scouts() {
    List<BufferedJob> found = new ArrayList<>(scouts);
    for (BufferedJob job = newest; job != null && found.size() < scouts; job = job.older()) {
      if (job.isScout()) {
        found.add(job);
      }
    }
    return found;
  }

  /** Those that came without a pull. */
  public List<BufferedJob> pushed() {
    List<BufferedJob> found = new ArrayList<>();
    for (BufferedJob job = oldest; job != null; job = job.newer()) {
      if (!job.pulled() && !job.isScout()) {
        found.add(job);
      }
    }
    return found;
  }

  public Pull nextPull(long bufferBytesMax) {
    return backlog.nextPull(name, type.queue().usualJobBytes(), bufferBytesMax, scouts == 0);
  }

  /** For an empty lane: whether a lower one should leave the next slot for jobs on their way. */
  boolean isAwaited(long now) {
    if (!backlog.isBeingPulled()) {
      awaitedSince = Nanos.NEVER;
      return false;
    }
    awaitedSince = awaitedSince == Nanos.NEVER ? now : awaitedSince;
    return now - awaitedSince < AWAITED_MAX;
  }

  void add(BufferedJob job) {
    buffered++;
    scouts += job.isScout() ? 1 : 0;
    awaitedSince = Nanos.NEVER;
    if (rounds == null && oldest != null && !Objects.equals(oldest.tenant(), job.tenant())) {
      rounds = new Rounds(oldest);
    }
    boolean failing = type.breaker().isOpen();
    boolean goesFirst = job.hasReturned() && !failing;
    BufferedJob before =
        goesFirst
            ? lastReturned
            : failing
                ? placeWhileFailing(job)
                : rounds == null ? placeByTime(job) : rounds.add(job);
    BufferedJob after = before == null ? oldest : before.newer();
    job.linkBetween(before, after);
    oldest = before == null ? job : oldest;
    newest = after == null ? job : newest;
    if (goesFirst) {
      lastReturned = job;
      job.standBefore(Objects.requireNonNullElse(after, job));
    }
    if (rounds != null && (failing || goesFirst)) {
      rounds.addLinked(job);
    }
  }

  /** While the breaker is open, the jobs that may pass it must stand first. */
  private @Nullable BufferedJob placeWhileFailing(BufferedJob job) {
    BufferedJob before = job.isRetry() ? null : newest;
    while (before != null && !before.isRetry() && before.dueAt() > job.dueAt()) {
      before = before.older();
    }
    return before;
  }

  /**
   * The job that it is to follow. Each shard sends its young jobs in one run, which is merged with
   * the others' and with pulled jobs here. Pulls alone are already made oldest first. A job that
   * went back for its new payload takes its place again.
   */
  private @Nullable BufferedJob placeByTime(BufferedJob job) {
    boolean isReplaced = job.relayed().job().version() != null;
    if (newest == null
        || !isDueAfter(newest, job)
        || (job.pulled() && newest.pulled() && !isReplaced)) {
      return newest;
    }
    BufferedJob before = Objects.requireNonNullElse(lastMerged, newest);
    while (before != null && before != lastReturned && isDueAfter(before, job)) {
      before = before.older();
    }
    BufferedJob after = before == null ? oldest : before.newer();
    for (; after != null && !isDueAfter(after, job); after = after.newer()) {
      before = after;
    }
    job.standBefore(Objects.requireNonNullElse(after, job));
    lastMerged = job;
    return before;
  }

  private static boolean isDueAfter(BufferedJob one, BufferedJob other) {
    return one.relayed().dueAtMillis() > other.relayed().dueAtMillis();
  }

  void remove(BufferedJob job) {
    if (rounds != null) {
      rounds.remove(job);
    }
    oldest = job.older() == null ? job.newer() : oldest;
    newest = job.newer() == null ? job.older() : newest;
    lastReturned = job == lastReturned ? job.older() : lastReturned;
    lastMerged = job == lastMerged ? job.newer() : lastMerged;
    job.unlink();
    buffered--;
    scouts -= job.isScout() ? 1 : 0;
    rounds = buffered == 0 ? null : rounds;
    Invariant.check(
        (buffered == 0) == (oldest == null), "a lane counts the jobs in its line", name);
  }

  /** Follows the opening of the breaker. */
  void putRetriesFirst() {
    for (BufferedJob job = oldest, next; job != null; job = next) {
      next = job.newer();
      if (job.isRetry()) {
        remove(job);
        add(job);
      }
    }
  }
}
