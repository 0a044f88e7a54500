package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DueCountsTest {
  @Test
  void jobsThatFallDueTogetherAreCountedOnceAcrossSeveralReads() {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    for (int i = 0; i < 2_000; i++) {
      long delayMillis = i < 1_700 ? 1_000 : 3_600_000;
      cluster.enqueue(new NewJob("a" + i, "q", "type", delayMillis, 0, Map.of(), new byte[1]));
    }
    cluster.world.runFor(2_000);
    cluster.lead(2);
    cluster.world.runFor(1_500);

    AtomicLong due = new AtomicLong();
    Objects.requireNonNull(cluster.host(2).program().leader)
        .store()
        .forEachDueCount((_, count) -> due.addAndGet(count));
    assertThat(due).hasValue(1_700);
  }
}
