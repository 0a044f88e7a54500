package io.tidewater.protocol;

import org.jspecify.annotations.Nullable;

/** Time as a state machine is handed it. */
public interface Clock {
  /**
   * How long a machine has been up since the boot with that name. No step of its clock moves it.
   */
  record Uptime(String boot, long millis) {}

  /** Milliseconds since 1970, for due times and recorded deadlines. It may jump. */
  long wallMillis();

  /**
   * The same, or 0 while the machine's clock is unchecked. Only this may make stored data expire.
   */
  default long passedMillis() {
    return wallMillis();
  }

  /**
   * A monotonic time at which, or since which, {@link #wallMillis} is known not to have lagged from
   * a pause of the machine with its clocks.
   */
  default long confirmedAtNanos() {
    return monotonicNanos();
  }

  /** How often {@link #wallMillis} has been found far behind, and moved forward. */
  default long catchUps() {
    return 0;
  }

  /** Nanoseconds from an arbitrary origin, for timeouts. It never goes back. */
  long monotonicNanos();

  /** How long the machine has been suspended, where monotonic time leaves that out. */
  default long sleptMillis() {
    return 0;
  }

  /** Unlike monotonic time, this outlasts the process. Null if the system does not tell. */
  default @Nullable Uptime uptime() {
    return null;
  }

  default long monotonicMillis() {
    return monotonicNanos() / 1_000_000;
  }
}
