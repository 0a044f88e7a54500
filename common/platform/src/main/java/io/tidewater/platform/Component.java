package io.tidewater.platform;

/** A state machine as its node drives it, beside the messages that it is handed. */
public interface Component {
  /** How often {@link #tick} is called. */
  long TICK_MILLIS = 10;

  /** The longest gap between ticks while {@link #isAtRest}. */
  long RESTING_TICK_MILLIS = 40;

  /** Acts on the passing of time. It must be nearly free when idle. */
  void tick();

  /** Follows each batch of events: sends and writes what they gave rise to, together. */
  void flush();

  /** Whether nothing is under way, so that late ticks harm nobody. Asked after each flush. */
  default boolean isAtRest() {
    return false;
  }
}
