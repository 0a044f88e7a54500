package io.tidewater.platform;

/** What a state machine must keep true. Going on after a breach could lose jobs, so it stops. */
public final class Invariant {
  private Invariant() {}

  /** The state is described only if the check fails. */
  public static void check(boolean holds, String invariant, Object state) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + invariant + ". " + state);
    }
  }
}
