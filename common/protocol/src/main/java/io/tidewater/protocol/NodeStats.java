package io.tidewater.protocol;

import java.util.List;

/** One node's figures. {@code logTypes} covers the shards that it leads. */
public record NodeStats(
    int id,
    boolean ready,
    long dispatchBytes,
    long dispatchLimitBytes,
    long diskBytes,
    long diskQuotaBytes,
    List<Replica> replicas,
    List<LogType> logTypes,
    List<DispatchType> dispatchTypes) {

  /**
   * A replica here; shard 0 is the control group. {@code trouble} says for whom it waits and why.
   */
  public record Replica(
      int shard,
      boolean leading,
      int leader,
      long term,
      long unfinished,
      long dead,
      String trouble) {}

  /**
   * A type as the log sees it. The last four count from when the present leader took over.
   *
   * @param oldestDueAtMillis of the jobs that are due and not yet dispatched; 0 if there is none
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
      long removed) {}

  /**
   * A type as a dispatcher sees it.
   *
   * @param oldestDueAtMillis of the buffered jobs; 0 if there is none
   */
  public record DispatchType(
      TypeName name,
      int buffered,
      int running,
      long meanRunMicros,
      long oldestDueAtMillis,
      Cause cause) {}

  /** Why a type's jobs are waiting. */
  public enum Cause {
    NONE,
    SLOW_HANDLERS,
    WORKERS_BUSY,
    NO_WORKERS,
    RATE_LIMIT,
    CONCURRENCY_LIMIT,
    PAUSED
  }
}
