package io.tidewater.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** A range of the hashes of job IDs, with both its ends. */
public record Hashes(long first, long last) {
  private static final long HALF = 1L << 62;

  /** The ranges that none of these covers, in order. */
  public static List<Hashes> gapsBetween(Collection<Hashes> ranges) {
    List<Hashes> gaps = new ArrayList<>();
    long covered = -1;
    for (Hashes range : ranges.stream().sorted(Comparator.comparingLong(Hashes::first)).toList()) {
      if (range.first - 1 > covered) {
        gaps.add(new Hashes(covered + 1, range.first - 1));
      }
      covered = Math.max(covered, range.last);
    }
    if (covered < Long.MAX_VALUE) {
      gaps.add(new Hashes(covered + 1, Long.MAX_VALUE));
    }
    return gaps;
  }

  /** Whether they cover over half of all hashes, so that any two such sets meet. */
  public static boolean areMost(Collection<Hashes> ranges) {
    long lacking = gapsBetween(ranges).stream().mapToLong(gap -> gap.last - gap.first + 1).sum();
    return Long.compareUnsigned(lacking, HALF) < 0;
  }

  public boolean overlapsAny(Collection<Hashes> others) {
    return others.stream().anyMatch(other -> first <= other.last && other.first <= last);
  }
}
