package io.tidewater.consensus.raft;

/**
 * Terms come in blocks, and a group moves to the next only when an operator accepts a loss. No term
 * that the lost disks knew is then used again, their logs can win no election if they come back,
 * and every replica can tell from the term alone that it has happened.
 */
public final class Epochs {
  private static final long TERMS = 10_000_000;

  /** The relay keeps a term in 31 bits. */
  private static final long LAST = 200;

  private Epochs() {}

  public static long of(long term) {
    return term / TERMS;
  }

  public static long firstTermOf(long epoch) {
    return epoch * TERMS;
  }

  static long firstTermAfter(long term) {
    return of(term) < LAST ? firstTermOf(of(term) + 1) : term + 1;
  }
}
