package io.tidewater.bench.check;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the servers used during a run, summed over all of them.
 *
 * @param breaches each bound that was passed, in words
 * @param copies how many replicas a job has
 * @param machines those that ran generators, in order
 */
public record Usage(
    List<Sample> samples,
    List<Retained> retained,
    List<String> breaches,
    int nodes,
    int copies,
    long dispatchLimitBytes,
    long diskQuotaBytes,
    List<Machine> machines) {

  public Usage on(List<Machine> all) {
    return new Usage(
        samples, retained, breaches, nodes, copies, dispatchLimitBytes, diskQuotaBytes, all);
  }

  /**
   * The clock's step, CPU and written bytes count from the run's start. Null means that it could
   * not be read.
   */
  public record Sample(
      double seconds,
      long clockStepMillis,
      long dispatchBytes,
      long diskBytes,
      @Nullable Long rssBytes,
      @Nullable Long cpuMicros,
      @Nullable Long writtenBytes) {}

  /** Live heap and off-heap memory, read for the moment that a condition names. */
  public record Retained(double seconds, long bytes) {}

  /** The furthest that the watching machine's wall clock was set forward, or back if negative. */
  public long clockStepMillis() {
    return samples.stream()
        .map(Sample::clockStepMillis)
        .max(Comparator.comparingLong(Math::abs))
        .orElse(0L);
  }
}
