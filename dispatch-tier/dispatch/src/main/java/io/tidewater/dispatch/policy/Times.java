package io.tidewater.dispatch.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The spans that the policy goes by. */
final class Times {
  /** Long before any other time, yet safe to subtract. */
  static final long NEVER = Long.MIN_VALUE / 2;

  /** A wait or a delay shorter than this is noise: a batch, a round trip or a short pause. */
  static final long NOISE = MILLISECONDS.toNanos(50);

  /** Jobs longer than this would make others wait too long if they took the last slots. */
  static final long LONG_RUN = MILLISECONDS.toNanos(200);

  /** A type that has waited this long is behind. It is half of the second that is promised. */
  static final long BEHIND = MILLISECONDS.toNanos(500);

  /** What has gone on for this long is no hiccup: it outlasts a failover or a long pause. */
  static final long LASTING = SECONDS.toNanos(2);

  /** How long evidence lasts: long enough to span an incident's onset, short enough to adapt. */
  static final long MEMORY = SECONDS.toNanos(30);

  private Times() {}
}
