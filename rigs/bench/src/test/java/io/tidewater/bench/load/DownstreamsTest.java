package io.tidewater.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.bench.Workloads;
import io.tidewater.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void aCallToAHungLineWaitsUntilItIsBack() {
    Workload hung = Workloads.with("/downstreams/db", "[[0, 100], [2, 0], [5, 100]]");
    assertThat(Downstreams.unshared(hung).call(0, 3_000 * MILLI) / MILLI).isEqualTo(5_000);
  }

  @ParameterizedTest
  @CsvSource({"10, 50, true", "20, 50, true", "40, 200, true", "200, 2000, false"})
  void callsPastTheKneeTakeLongerByTheSquareUntilTheyTimeOut(
      int calls, long millis, boolean served) {
    Workload collapsing =
        Workloads.with("/downstreams/db", "{'capacity': 400, 'knee': 20, 'timeout_ms': 2000}");
    Collapsing downstream = Objects.requireNonNull(Downstreams.unshared(collapsing).collapsing(0));
    var time =
        new Time() {
          final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
          long now;

          @Override
          public long nanos() {
            return now;
          }

          @Override
          public void at(long nanos, Runnable task) {
            tasks.add(() -> now = nanos);
            tasks.add(task);
          }
        };
    List<Boolean> replies = new ArrayList<>();
    for (int i = 0; i < calls; i++) {
      downstream.call(time, replies::add);
    }
    while (!time.tasks.isEmpty()) {
      time.tasks.remove().run();
    }
    assertThat(replies).hasSize(calls).containsOnly(served);
    assertThat(time.now / MILLI).isBetween(millis, millis + 1);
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
