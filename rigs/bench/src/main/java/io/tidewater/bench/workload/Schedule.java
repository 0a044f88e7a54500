package io.tidewater.bench.workload;

import java.util.Arrays;

/** A value that changes in steps. {@code times} rise from zero. */
public record Schedule(double[] times, double[] values) {
  public static final Schedule ZERO = of(0);

  public static Schedule of(double value) {
    return new Schedule(new double[] {0}, new double[] {value});
  }

  public double at(double seconds) {
    int found = Arrays.binarySearch(times, seconds);
    return values[found >= 0 ? found : Math.max(0, -found - 2)];
  }

  public double integral(double from, double to) {
    double sum = 0;
    for (int step = 0; step < times.length; step++) {
      double end = step + 1 < times.length ? Math.min(to, times[step + 1]) : to;
      sum += values[step] * Math.max(0, end - Math.max(from, times[step]));
    }
    return sum;
  }

  public Schedule multipliedBy(double factor) {
    return new Schedule(times, Arrays.stream(values).map(value -> value * factor).toArray());
  }
}
