package io.tidewater.dispatch.policy;

/** The spans that more than one part of the policy goes by. */
final class Times {
  static final long MILLI = 1_000_000;
  static final long SECOND = 1_000 * MILLI;

  /** Long before any other time, yet safe to subtract. */
  static final long NEVER = Long.MIN_VALUE / 2;

  /** A type that has waited this long is behind. It is half of the second that is promised. */
  static final long BEHIND = 500 * MILLI;

  /** A wait or a delay shorter than this is noise: a batch, a round trip or a short pause. */
  static final long NOISE = 50 * MILLI;

  /** Jobs longer than this would make others wait too long if they took the last slots. */
  static final long LONG_RUN = 200 * MILLI;

  /** How long evidence lasts: long enough to span an incident's onset, short enough to adapt. */
  static final long MEMORY = 30 * SECOND;

  private Times() {}
}
