package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SplitCountsTest {
  private static final int JOBS = 30_000;

  private final LogCluster cluster = new LogCluster(1, 256_000_000, List.of(1));

  /** Returns as the map lists the child, which a look-up of one of its jobs waits for. */
  private void split() {
    cluster.enqueueAtOnce("j", JOBS);
    cluster.startSplit();
    cluster.world.await(
        "the child", () -> !cluster.host(1).program().log.finishedSplits().isEmpty(), 600_000);
    cluster.lookUp(
        IntStream.range(0, JOBS)
            .mapToObj(i -> "j" + i)
            .filter(id -> JobKey.hashOf(id) > Long.MAX_VALUE / 2)
            .findFirst()
            .orElseThrow());
  }

  @Test
  @ExpectedToFail(value = "stats-count-strays", withExceptions = AssertionError.class)
  void eachJobIsCountedOnceAsASplitEnds() {
    split();

    assertThat(cluster.unfinishedOn(1)).isEqualTo(JOBS);
  }

  @Test
  void eachJobIsCountedOnceSoonAfter() {
    split();
    cluster.world.runFor(5_000);

    assertThat(cluster.unfinishedOn(1)).isEqualTo(JOBS);
  }
}
