package io.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DownstreamsTest {
  private static final long MILLI = 1_000_000;
  private final Workload workload =
      Workloads.with("/downstreams/db", "[[0, 100], [2, 10]]", "/groups/0/calls", "['db']");

  @Test
  void aLineKeepsToItsCapacityAndSavesNothingWhileIdle() {
    Downstreams lines = Downstreams.unshared(workload);
    assertThat(LongStream.generate(() -> lines.call(0, 1_990 * MILLI) / MILLI).limit(4))
        .containsExactly(1_990L, 2_000L, 2_100L, 2_200L);
  }

  @Test
  void processesOfAMachineShareOneLineAndMachinesDivideIt(@TempDir Path dir) throws IOException {
    Downstreams one =
        Downstreams.sharedThrough(dir.resolve("lines"), workload, new Part(0, 2, 0, 2));
    Downstreams two =
        Downstreams.sharedThrough(dir.resolve("lines"), workload, new Part(0, 2, 1, 2));
    assertThat(one.call(0, 0)).isZero();
    assertThat(two.call(0, 0)).isEqualTo(20 * MILLI);
  }
}
