package io.tidewater.protocol;

import io.tidewater.protocol.mirror.ShardCopy;
import io.tidewater.protocol.wire.Extension;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's figures. {@code logTypes} covers the shards that it leads.
 *
 * @param timeMillis cluster time
 * @param times null unless the types were asked for
 * @param clockErrorMillis how far its machine's clock is ahead of most machines', or 0 if they
 *     agree
 * @param clockGapMillis how far those are ahead of cluster time, or 0 if they agree with it
 */
public record NodeStats(
    int id,
    boolean ready,
    long dispatchBytes,
    long dispatchLimitBytes,
    long diskBytes,
    long diskQuotaBytes,
    Space space,
    long timeMillis,
    long clockErrorMillis,
    long clockGapMillis,
    @Nullable Times times,
    List<Replica> replicas,
    List<LogType> logTypes,
    List<DispatchType> dispatchTypes) {

  /** From an enqueue's arrival at its leader until its answer, and the times of leases. */
  public record Times(Histogram.Counts enqueues, LeaseTimes leases) {}

  /** From a job's falling due until its lease, and from then until its worker's outcome. */
  public record LeaseTimes(Histogram.Counts waits, Histogram.Counts runs) {}

  /** The same node with this space, and with no types. */
  public NodeStats summary(Space shown) {
    return new NodeStats(
        id,
        ready,
        dispatchBytes,
        dispatchLimitBytes,
        diskBytes,
        diskQuotaBytes,
        shown,
        timeMillis,
        clockErrorMillis,
        clockGapMillis,
        times,
        replicas,
        List.of(),
        List.of());
  }

  /**
   * The disk as the quota accounts for it, which is what decides a refusal.
   *
   * @param roomBytes how much more this node would take in jobs, or -1 if it stores none
   * @param exhausted a shard that it leads refuses every new job
   * @param fullQueues those whose own quota such a shard enforces now
   */
  public record Space(long roomBytes, boolean exhausted, List<String> fullQueues) {
    public static final Space NONE = new Space(-1, false, List.of());
  }

  /**
   * What is kept of finished jobs.
   *
   * @param dropped how many records went early for want of room, since the node started
   */
  public record Finished(long records, long bytes, long dropped) {
    /** Over these replicas. */
    public static Finished sum(Stream<Replica> replicas) {
      return replicas
          .map(Replica::finished)
          .filter(Objects::nonNull)
          .reduce(
              new Finished(0, 0, 0),
              (a, b) ->
                  new Finished(a.records + b.records, a.bytes + b.bytes, a.dropped + b.dropped));
    }
  }

  /** See {@link Replica#copiesOwed} and {@link Replica#copiesOwedMillis}. */
  public record Debt(long jobs, long ageMillis) {
    /** Over these replicas. Those of one shard owe much the same jobs, so only the most count. */
    public static Debt sum(List<Replica> replicas) {
      Map<Integer, Long> byShard = new HashMap<>();
      replicas.forEach(replica -> byShard.merge(replica.shard(), replica.copiesOwed(), Math::max));
      return new Debt(
          byShard.values().stream().mapToLong(Long::longValue).sum(),
          replicas.stream().mapToLong(Replica::copiesOwedMillis).max().orElse(0));
    }

    public static Debt ofNodes(List<NodeStats> nodes) {
      return sum(nodes.stream().flatMap(node -> node.replicas().stream()).toList());
    }
  }

  public Finished finished() {
    return Finished.sum(replicas.stream());
  }

  /**
   * A replica here; shard 0 is the control group. {@code trouble} says for whom it waits and why.
   *
   * @param lastHash where the range of a leader ends, which a split changes before the map does
   * @param countsLag true if a leader's totals wait for a checkpoint, as they can after a split
   * @param debt null if it has put off no payload
   */
  public record Replica(
      int shard,
      boolean leading,
      int leader,
      long term,
      long unfinished,
      long dead,
      String trouble,
      @Extension(value = 453, advisory = true) @Nullable Long salvaged,
      @Extension(value = 541, advisory = true) @Nullable Long lastHash,
      @Extension(value = 857, advisory = true) @Nullable Finished finished,
      @Extension(value = 2332, advisory = true) @Nullable Boolean countsLag,
      @Extension(value = 5304, advisory = true) @Nullable Debt debt,
      @Extension(value = 6203, advisory = true) @Nullable ShardCopy mirror) {
    public Replica(
        int shard,
        boolean leading,
        int leader,
        long term,
        long unfinished,
        long dead,
        String trouble) {
      this(
          shard,
          leading,
          leader,
          term,
          unfinished,
          dead,
          trouble,
          null,
          null,
          null,
          null,
          null,
          null);
    }

    /** The jobs whose payloads it has put off writing. */
    public long copiesOwed() {
      return debt == null ? 0 : debt.jobs();
    }

    /** How long it has owed some without a break, since its node started. */
    public long copiesOwedMillis() {
      return debt == null ? 0 : debt.ageMillis();
    }

    /** Those of the dead letters that a salvage has made. */
    public long salvagedCount() {
      return salvaged == null ? 0 : salvaged;
    }
  }

  /**
   * A type as the log sees it. The last four count from when the present leader took over.
   *
   * @param oldestDueAtMillis of the jobs that are due and not yet dispatched; 0 if there is none
   * @param leased the jobs whose leases are on record, and so outlive their dispatchers
   * @param blockedJobs those that wait behind others of their order key; null for none
   * @param newUseAtMillis on some row of its queue, if it has yet to join the {@link UsedQueues}
   * @param mayBeOlder set if it has blocked jobs whose age its leader does not know
   */
  public record LogType(
      TypeName name,
      long unfinished,
      long delayed,
      long dead,
      long bytes,
      long oldestDueAtMillis,
      long enqueued,
      long completed,
      long failed,
      long removed,
      @Extension(value = 160, advisory = true) @Nullable Long leased,
      @Extension(value = 709, advisory = true) @Nullable Long blockedJobs,
      @Extension(value = 752, advisory = true) @Nullable Long agedOutLetters,
      @Extension(value = 973, advisory = true) @Nullable Long newUseAtMillis,
      @Extension(value = 5200, advisory = true) @Nullable Boolean mayBeOlder) {
    public LogType(
        TypeName name,
        long unfinished,
        long delayed,
        long dead,
        long bytes,
        long oldestDueAtMillis,
        long enqueued,
        long completed,
        long failed,
        long removed) {
      this(
          name,
          unfinished,
          delayed,
          dead,
          bytes,
          oldestDueAtMillis,
          enqueued,
          completed,
          failed,
          removed,
          null,
          null,
          null,
          null,
          null);
    }

    public LogType withName(TypeName other) {
      return new LogType(
          other,
          unfinished,
          delayed,
          dead,
          bytes,
          oldestDueAtMillis,
          enqueued,
          completed,
          failed,
          removed,
          leased,
          blockedJobs,
          agedOutLetters,
          newUseAtMillis,
          mayBeOlder);
    }

    public long recordedLeases() {
      return leased == null ? 0 : leased;
    }

    public LogType withRecordedLeases(long count) {
      return count == recordedLeases()
          ? this
          : new LogType(
              name,
              unfinished,
              delayed,
              dead,
              bytes,
              oldestDueAtMillis,
              enqueued,
              completed,
              failed,
              removed,
              count,
              blockedJobs,
              agedOutLetters,
              newUseAtMillis,
              mayBeOlder);
    }

    public long blocked() {
      return blockedJobs == null ? 0 : blockedJobs;
    }

    public LogType withBlocked(long count) {
      return count == blocked()
          ? this
          : new LogType(
              name,
              unfinished,
              delayed,
              dead,
              bytes,
              oldestDueAtMillis,
              enqueued,
              completed,
              failed,
              removed,
              leased,
              count,
              agedOutLetters,
              newUseAtMillis,
              mayBeOlder);
    }

    /** Those of the removed that were dead letters past {@code keep_dead_ms}. */
    public long agedOut() {
      return agedOutLetters == null ? 0 : agedOutLetters;
    }

    /** 0 for none. */
    public long newUse() {
      return newUseAtMillis == null ? 0 : newUseAtMillis;
    }

    public LogType withNewUse(long atMillis) {
      return atMillis == newUse()
          ? this
          : Records.with(LogType.class, this, "newUseAtMillis", atMillis);
    }

    public boolean isAgeUnknown() {
      return mayBeOlder != null;
    }

    public LogType withAgeUnknownIf(boolean unknown) {
      return unknown ? Records.with(LogType.class, this, "mayBeOlder", true) : this;
    }

    public LogType withAgedOut(long count) {
      return count == agedOut() ? this : Records.with(LogType.class, this, "agedOutLetters", count);
    }

    /** A list of types must fit a message, and a small node. This is some 50,000 short names. */
    public static final long LIST_BYTES_MAX = 5 << 20;

    public static final long ROW_BYTES = 64;

    /** What a row counts for in a list. */
    public static long bytesOf(TypeName name) {
      return ROW_BYTES + name.sizeBytes();
    }
  }

  /**
   * A type as a dispatcher sees it.
   *
   * @param oldestDueAtMillis of the buffered jobs; 0 if there is none
   * @param recorded those of the running jobs that their leaders count too, in one node's figures
   */
  public record DispatchType(
      TypeName name,
      int buffered,
      int running,
      long meanRunMicros,
      long oldestDueAtMillis,
      Cause cause,
      @Extension(value = 161, advisory = true) @Nullable Integer recorded) {
    public DispatchType(
        TypeName name,
        int buffered,
        int running,
        long meanRunMicros,
        long oldestDueAtMillis,
        Cause cause) {
      this(name, buffered, running, meanRunMicros, oldestDueAtMillis, cause, null);
    }

    public DispatchType withCause(Cause other) {
      return other == cause
          ? this
          : new DispatchType(
              name, buffered, running, meanRunMicros, oldestDueAtMillis, other, recorded);
    }

    public Cause.View view() {
      return new Cause.View(cause, buffered, running);
    }

    public int unrecordedLeases() {
      return recorded == null ? running : running - recorded;
    }
  }

  /** Why a type's jobs are waiting. */
  public enum Cause {
    NONE,
    SLOW_HANDLERS,
    WORKERS_BUSY,
    NO_WORKERS,
    RATE_LIMIT,
    CONCURRENCY_LIMIT,
    PAUSED,
    /**
     * First attempts keep failing, so the type is only probed, and its other jobs wait uncharged.
     */
    FAILING,
    /** Its running jobs are overdue, and none comes back. */
    HUNG,
    /** A job is overdue, and a few more are tried before the type counts as slow. */
    ON_TRIAL,
    /** Fewer at once were found to complete more. */
    BACKED_OFF,
    /** It is healthy, but other types' hung jobs hold the slots. */
    SLOTS_HUNG,
    /** Its jobs wait for earlier ones of their order keys, which no dispatcher sees. */
    ORDER_KEYS,
    /** Its only workers hold jobs and are overdue to ask for more. They are full, or have died. */
    WORKERS_SILENT,
    /** The node that could tell has not answered, or the queue is changing its dispatcher. */
    UNKNOWN,
    /** Some of its jobs are those of a tenant that is paused or at its limit. */
    TENANT_LIMIT;

    /** What one node sees of a type. */
    public record View(Cause cause, long buffered, long running) {
      /** A dispatcher that a queue is leaving or joining may have its jobs and not its workers. */
      public Cause combinedWith(View other) {
        boolean prevails =
            cause.weight() == other.cause.weight()
                ? buffered >= other.buffered
                : cause.weight() > other.cause.weight();
        View chosen = prevails ? this : other;
        View overruled = prevails ? other : this;
        return chosen.cause == NO_WORKERS && overruled.cause == NONE && overruled.running > 0
            ? UNKNOWN
            : chosen.cause;
      }
    }

    /** A node that sees workers knows better than one that sees none. */
    private int weight() {
      return switch (this) {
        case NONE -> 0;
        case ORDER_KEYS, TENANT_LIMIT -> 1;
        case NO_WORKERS -> 2;
        case UNKNOWN -> 3;
        case WORKERS_SILENT -> 4;
        default -> 5;
      };
    }
  }
}
