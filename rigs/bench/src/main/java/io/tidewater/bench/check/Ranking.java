package io.tidewater.bench.check;

import io.tidewater.bench.plan.Ticks;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Exact percentiles, by nearest rank, of the values of some numbers below a bound. It counts the
 * values' high bits and then their low ones, as sorting those of a large run would take seconds and
 * gigabytes. A negative value counts as zero.
 */
final class Ranking {
  private static final int LOW_BITS = 16;
  private static final int LOW_MASK = (1 << LOW_BITS) - 1;

  private final int bound;
  private final IntPredicate picked;
  private final IntUnaryOperator valueOf;
  private final int[] byHighBits;

  Ranking(int bound, IntPredicate picked, IntUnaryOperator valueOf) {
    this.bound = bound;
    this.picked = picked;
    this.valueOf = valueOf;
    byHighBits = countsOf(value -> value >>> LOW_BITS);
  }

  static int rank(int count, double percentile) {
    return Math.max(0, (int) Math.ceil(count * percentile / 100 - 1e-9) - 1);
  }

  static double millis(int ticks) {
    return ticks == Ticks.NEVER ? Double.POSITIVE_INFINITY : ticks / (double) Ticks.PER_MILLI;
  }

  int count() {
    return Arrays.stream(byHighBits).sum();
  }

  /** For values that are ticks. NaN if there is none. */
  double millisAt(double percentile) {
    return count() == 0 ? Double.NaN : millis(at(percentile));
  }

  /** There must be a value. */
  int at(double percentile) {
    int rank = rank(count(), percentile);
    int high = indexOf(rank, byHighBits);
    int[] byLowBits = countsOf(value -> value >>> LOW_BITS == high ? value & LOW_MASK : -1);
    return high << LOW_BITS | indexOf(rank - Arrays.stream(byHighBits, 0, high).sum(), byLowBits);
  }

  private static int indexOf(int rank, int[] counts) {
    int index = 0;
    for (int below = counts[0]; below <= rank; below += counts[index]) {
      index++;
    }
    return index;
  }

  /** How many values have each index. One with a negative index is left out. */
  private int[] countsOf(IntUnaryOperator indexOf) {
    return Span.covering(bound)
        .map(span -> {
          int[] counts = new int[1 << LOW_BITS];
          for (int number = span.from(); number < span.to(); number++) {
            if (picked.test(number)) {
              int index = indexOf.applyAsInt(Math.max(0, valueOf.applyAsInt(number)));
              if (index >= 0) {
                counts[index]++;
              }
            }
          }
          return counts;
        })
        .reduce(
            (some, more) -> IntStream.range(0, some.length).map(i -> some[i] + more[i]).toArray())
        .orElseThrow();
  }
}
