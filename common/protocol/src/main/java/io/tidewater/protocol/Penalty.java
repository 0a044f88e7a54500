package io.tidewater.protocol;

/**
 * A wait that doubles with each relapse. It has a cap, because the evidence for a relapse can be
 * wrong time after time. Its unit is its user's.
 */
public record Penalty(long first, long cap) {
  public Penalty {
    if (first <= 0 || cap < first) {
      throw new IllegalArgumentException("a penalty cannot go from " + first + " to " + cap);
    }
  }

  /** The wait that follows a relapse after this one, which is 0 if there has been none. */
  public long after(long previous) {
    return previous > cap / 2 ? cap : Math.max(first, 2 * previous);
  }
}
