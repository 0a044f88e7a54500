package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index holds each write whole in memory outside the heap. */
class LongErrorsTest {
  private static final int JOBS = 1_000;
  private static final int ERROR_CHARS = 2_000;

  @ParameterizedTest(name = "{0} jobs behind them")
  @ValueSource(ints = {0, 3_000})
  void aStormOfFailuresReachesTheIndexInSmallWrites(int laterJobs) {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    List<String> ids = IntStream.range(0, JOBS).mapToObj(i -> "a" + i).toList();
    ids.forEach(cluster::enqueue);
    cluster.enqueueAtOnce("later", laterJobs);
    cluster.world.runFor(2_000);

    cluster.failAtOnce(ids, "e".repeat(ERROR_CHARS));
    cluster.world.runFor(5_000);

    assertThat(cluster.lookUp("a0").getFirst().lastError()).hasSize(ERROR_CHARS);
    assertThat(cluster.host(1).drive().index().largestWriteBytes())
        .isLessThan(JOBS * ERROR_CHARS / 4);
  }

  @Test
  void aCatchUpFetchesThemNoFasterThanTheIndexTakesThem() {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    List<String> ids = IntStream.range(0, JOBS).mapToObj(i -> "a" + i).toList();
    cluster.enqueueBacklog("a", 3 * JOBS);
    cluster.world.runFor(5_000);
    cluster.host(3).crash();
    cluster.failAtOnce(ids, "e".repeat(ERROR_CHARS));
    for (int i = 0; i < 200; i++) {
      cluster.enqueue(new NewJob("w" + i, "q", "t", 0, 0, Map.of(), new byte[20_000]));
      cluster.cancel("w" + i);
    }
    cluster.memoryBytes = 4_000_000;
    cluster.host(3).drive().setMaintenanceQueueMillis(100);
    cluster.host(3).start();
    cluster.lead(3);

    assertThat(cluster.lookUp("a999").getFirst().lastError()).hasSize(ERROR_CHARS);
    assertThat(cluster.host(3).drive().index().largestWriteBytes()).isLessThan(JOBS * ERROR_CHARS);
  }
}
