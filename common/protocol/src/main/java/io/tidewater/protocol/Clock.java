package io.tidewater.protocol;

/** Time as a state machine is handed it. */
public interface Clock {
  /** Milliseconds since 1970, for due times and recorded deadlines. It may jump. */
  long wallMillis();

  /**
   * The same, or 0 while the machine's clock is unchecked. Only this may make stored data expire.
   */
  default long passedMillis() {
    return wallMillis();
  }

  /** Nanoseconds from an arbitrary origin, for timeouts. It never goes back. */
  long monotonicNanos();

  /** How long the machine has been suspended, where monotonic time leaves that out. */
  default long sleptMillis() {
    return 0;
  }

  default long monotonicMillis() {
    return monotonicNanos() / 1_000_000;
  }
}
