package io.tidewater.bench.workload;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A source of random values. */
public sealed interface Distribution {
  double draw(RandomGenerator random);

  /** Close enough for sizing the generator. */
  double roughMean();

  record Constant(double value) implements Distribution {
    @Override
    public double draw(RandomGenerator random) {
      return value;
    }

    @Override
    public double roughMean() {
      return value;
    }
  }

  record Uniform(double low, double high) implements Distribution {
    @Override
    public double draw(RandomGenerator random) {
      return low + (high - low) * random.nextDouble();
    }

    @Override
    public double roughMean() {
      return (low + high) / 2;
    }
  }

  record LogNormal(double median, double sigma, double cap) implements Distribution {
    @Override
    public double draw(RandomGenerator random) {
      return Math.min(cap, median * Math.exp(sigma * random.nextGaussian()));
    }

    @Override
    public double roughMean() {
      return Math.min(cap, median * Math.exp(sigma * sigma / 2));
    }
  }

  record Mix(double[] weights, List<Distribution> parts) implements Distribution {
    @Override
    public double draw(RandomGenerator random) {
      double left = random.nextDouble();
      int part = 0;
      while (part < weights.length - 1 && left >= weights[part]) {
        left -= weights[part++];
      }
      return parts.get(part).draw(random);
    }

    @Override
    public double roughMean() {
      return IntStream.range(0, weights.length)
          .mapToDouble(part -> weights[part] * parts.get(part).roughMean())
          .sum();
    }
  }
}
