package io.tidewater.simulator;

import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.history.Violation;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one seed went.
 *
 * @param failure the broken check or the exception; null if the seed passed
 */
public record Result(
    long seed,
    Scenario scenario,
    long fingerprint,
    long simulatedMillis,
    Map<String, Long> counts,
    @Nullable Throwable failure) {

  /** The check that failed, or where the exception came from. */
  public String verdict() {
    return switch (failure) {
      case null -> "passed";
      case Violation violation -> violation.check().name();
      default ->
          failure.getClass().getSimpleName()
              + Arrays.stream(failure.getStackTrace())
                  .filter(frame -> frame.getClassName().startsWith("io.tidewater"))
                  .findFirst()
                  .map(frame -> " at " + frame.getFileName() + ":" + frame.getLineNumber())
                  .orElse("");
    };
  }
}
