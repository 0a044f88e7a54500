package io.tidewater.bench.workload;

import java.util.random.RandomGenerator;

/** The continuous form of Zipf's law, which needs no table of its ranks. */
public record Zipf(int ranks, double exponent) {
  /** From 0. */
  public int draw(RandomGenerator random) {
    double power = 1 - exponent;
    double drawn =
        power == 0
            ? Math.pow(ranks + 1, random.nextDouble())
            : Math.pow(1 + random.nextDouble() * (Math.pow(ranks + 1, power) - 1), 1 / power);
    return Math.min(ranks, (int) drawn) - 1;
  }
}
