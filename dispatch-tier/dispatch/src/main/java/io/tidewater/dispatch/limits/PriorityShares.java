package io.tidewater.dispatch.limits;

import io.tidewater.protocol.Priority;

/**
 * Which priority starts next: the highest that wants to, unless a lower one has been passed over
 * for long. Those that want to are given as a set of {@link #bitOf bits}.
 */
public final class PriorityShares {
  /** By position, after how many starts of higher ones a priority gets one. */
  private static final int[] PASSES_MAX = {0, 10, 20};

  private final int[] passes = new int[PASSES_MAX.length];

  public static int bitOf(Priority priority) {
    return 1 << priority.position();
  }

  /** At least one must want to. */
  public Priority next(int wanting) {
    int highest = Integer.numberOfTrailingZeros(wanting);
    for (int level = passes.length - 1; level > highest; level--) {
      if ((wanting >> level & 1) != 0 && passes[level] >= PASSES_MAX[level]) {
        return Priority.ALL.get(level);
      }
    }
    return Priority.ALL.get(highest);
  }

  /** It has had its turn, while these wanted one. */
  public void served(Priority priority, int wanting) {
    passes[priority.position()] = 0;
    for (int level = priority.position() + 1; level < passes.length; level++) {
      passes[level] += wanting >> level & 1;
    }
  }
}
