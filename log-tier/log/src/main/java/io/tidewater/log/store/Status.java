package io.tidewater.log.store;

import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/**
 * All that can change about a job. A job that was never delayed, failed or long leased has none.
 *
 * @param atMillis when it is due, its lease ends, it died, or its ID is forgotten
 * @param leaseId the lease that is open or that reported the last failure; else 0
 */
public record Status(State state, int attempts, long atMillis, long leaseId, String error) {
  /** {@code REMEMBERED} is an empty stand-in that holds a finished job's ID. */
  public enum State {
    WAITING,
    LEASED,
    DEAD,
    REMEMBERED
  }

  public static Status dueAt(long atMillis) {
    return new Status(State.WAITING, 0, atMillis, 0, "");
  }

  /** In UTF-8. */
  static int errorBytesOf(@Nullable Status status) {
    return status == null ? 0 : ByteBufUtil.utf8Bytes(status.error);
  }

  public boolean isUnfinished() {
    return state == State.WAITING || state == State.LEASED;
  }
}
