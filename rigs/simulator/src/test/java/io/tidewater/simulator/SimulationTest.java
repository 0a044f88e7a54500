package io.tidewater.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class SimulationTest {
  static LongStream seeds() throws IOException {
    return LongStream.concat(LongStream.range(0, 350), onceFailed()).distinct();
  }

  private static LongStream onceFailed() throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/once-failed.txt")).stream()
        .map(line -> line.replaceFirst("#.*", "").strip())
        .filter(line -> !line.isEmpty())
        .flatMap(line -> Stream.of(line.split(" +")))
        .mapToLong(Long::parseLong);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPromiseHolds(long seed) {
    pass(seed);
  }

  static Result pass(long seed) {
    Result result = Simulation.run(seed, null);
    if (result.failure() != null) {
      throw new AssertionError("replay with: simulator/run " + seed + " --trace", result.failure());
    }
    return result;
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aSeedReplaysExactlyWhetherTracedOrNot(long seed) {
    CRC32C first = new CRC32C();
    CRC32C second = new CRC32C();
    Result traced =
        Simulation.run(seed, line -> first.update(line.getBytes(StandardCharsets.UTF_8)));
    Simulation.run(seed, line -> second.update(line.getBytes(StandardCharsets.UTF_8)));
    Result silent = Simulation.run(seed, null);
    assertThat(second.getValue()).isNotZero().isEqualTo(first.getValue());
    assertThat(silent.fingerprint()).isEqualTo(traced.fingerprint());
    assertThat(silent.counts()).isEqualTo(traced.counts());
  }
}
