package io.tidewater.dispatch.state;

/** Units for times, which count from the dispatcher's start. */
public final class Nanos {
  public static final long MILLI = 1_000_000;
  public static final long SECOND = 1_000 * MILLI;

  /** Long before any other time, yet safe to subtract. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  private Nanos() {}
}
