package io.tidewater.platform;

/** Checks that a state machine is as its code believes. They are always on. */
public final class Invariants {
  private Invariants() {}

  /** A broken one stops the node, which is safer than going on from a state that nobody foresaw. */
  public static void invariant(boolean holds, String statement) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + statement);
    }
  }
}
