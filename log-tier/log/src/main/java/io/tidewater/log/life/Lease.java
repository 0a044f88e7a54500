package io.tidewater.log.life;

import org.jspecify.annotations.Nullable;

/**
 * A lease as the log has it.
 *
 * @param endsAtMillis as its worker asked for, and users see it
 * @param lengthMillis that with which it began, if its dispatcher has said
 */
public record Lease(long id, long endsAtMillis, @Nullable Long lengthMillis) {
  /**
   * The node that comes to judge a lease may be ahead of the one that recorded it, by as much as
   * each may differ from cluster time.
   */
  public static final long GRACE_MILLIS = 500;

  /** When it has ended by every node's clock. */
  public long overAtMillis() {
    return endsAtMillis + GRACE_MILLIS;
  }
}
