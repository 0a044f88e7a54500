package io.tidewater.simulator;

import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class TwoRegionsTest {
  static LongStream seeds() {
    return LongStream.range(0, 16);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aPromotedStandbyKeepsEveryPromise(long seed) {
    Result result = Simulation.runTwoRegions(seed, null);
    if (result.failure() != null) {
      throw new AssertionError(
          "replay with: simulator/run " + seed + " --regions --trace", result.failure());
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void aRestoredBackupKeepsEveryPromise(long seed) {
    Result result = Simulation.runBackup(seed, null);
    if (result.failure() != null) {
      throw new AssertionError(
          "replay with: simulator/run " + seed + " --backups --trace", result.failure());
    }
  }
}
