package io.tidewater.log.store;

import io.netty.buffer.ByteBufUtil;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.wire.Extension;
import org.jspecify.annotations.Nullable;

/**
 * All that can change about a job. A job that was never delayed, failed or long leased has none.
 *
 * @param atMillis when it is due, its lease ends, it died, or its ID is forgotten
 * @param leaseId the lease that is open or that reported the last failure; else 0
 * @param sharedLosses how often its lease was lost along with others, which costs no attempt, since
 *     a worker last reported on it; null for never
 */
public record Status(
    State state,
    int attempts,
    long atMillis,
    long leaseId,
    String error,
    @Extension(50) @Nullable Integer sharedLosses) {
  /** {@code REMEMBERED} is an empty stand-in that holds a finished job's ID. */
  public enum State {
    WAITING,
    LEASED,
    DEAD,
    REMEMBERED
  }

  public Status(State state, int attempts, long atMillis, long leaseId, String error) {
    this(state, attempts, atMillis, leaseId, error, null);
  }

  public int losses() {
    return sharedLosses == null ? 0 : sharedLosses;
  }

  public Status withLosses(int losses) {
    return new Status(state, attempts, atMillis, leaseId, error, losses == 0 ? null : losses);
  }

  /** Keeps what its earlier runs have shown: the error and the losses. */
  public Status next(State nextState, int nextAttempts, long nextAtMillis, long nextLeaseId) {
    return new Status(nextState, nextAttempts, nextAtMillis, nextLeaseId, error, sharedLosses);
  }

  public static Status dueAt(long atMillis) {
    return new Status(State.WAITING, 0, atMillis, 0, "");
  }

  /** That of a job which is restored. Its lease is void, but it waits for that to end. */
  public static Status of(JobView view) {
    State state =
        switch (view.state()) {
          case WAITING, DELAYED, DISPATCHED, LEASED -> State.WAITING;
          case DEAD -> State.DEAD;
          case REMEMBERED -> State.REMEMBERED;
        };
    return new Status(state, view.attempts(), view.atMillis(), 0, view.lastError());
  }

  /** It shows a job that is delayed or dispatched as waiting. */
  public JobView viewOf(JobKey key, Job job) {
    return new JobView(key, job, JobView.State.valueOf(state.name()), attempts, atMillis, error);
  }

  /** In UTF-8. */
  static int errorBytesOf(@Nullable Status status) {
    return status == null ? 0 : ByteBufUtil.utf8Bytes(status.error);
  }

  public boolean isUnfinished() {
    return state == State.WAITING || state == State.LEASED;
  }
}
