package io.tidewater.dispatch;

/** Units for times, which count from the dispatcher's start. */
final class Nanos {
  static final long MILLI = 1_000_000;
  static final long SECOND = 1_000 * MILLI;

  /** Long before any other time, yet safe to subtract. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private Nanos() {}
}
