package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica reads a log far faster than its checkpoints free memory. */
class ReplayMemoryTest {
  /** A {@link LogNode}'s budget, and half as much again for the entry that crosses it. */
  private static final long MEMORY_BYTES_MAX = 300_000;

  private final LogCluster cluster = new LogCluster(1, 96_000_000);

  @Test
  void aReturningNodeAppliesABacklogWithinItsMemory() {
    cluster.host(3).crash();
    cluster.enqueueBacklog("a", 5_000);

    assertThat(peakMemoryAfterStartOf(3)).isLessThan(MEMORY_BYTES_MAX);
    assertThat(cluster.unfinishedOn(3)).isEqualTo(5_000);
  }

  @Test
  void aReturningNodeAppliesErrorsOfColdJobsWithinItsMemory() {
    cluster.enqueueBacklog("a", 2_000);
    cluster.world.runFor(5_000);
    cluster.host(3).crash();
    for (int first = 0; first < 1_000; first += 10) {
      List<String> ids = IntStream.range(first, first + 10).mapToObj(i -> "a" + i).toList();
      cluster.failAtOnce(ids, "e".repeat(2_000));
      cluster.world.runFor(50);
    }

    assertThat(peakMemoryAfterStartOf(3)).isLessThan(MEMORY_BYTES_MAX);
    cluster.lead(3);
    assertThat(cluster.lookUp("a999").getFirst().lastError()).hasSize(2_000);
  }

  private long peakMemoryAfterStartOf(int id) {
    AtomicLong peak = new AtomicLong();
    cluster.host(id).start();
    cluster.world.runUntil(
        () -> {
          if (cluster.host(id).isUp()) {
            long bytes = cluster.host(id).program().log.usage().hotMemoryBytes();
            peak.accumulateAndGet(bytes, Math::max);
          }
          return false;
        },
        20_000);
    return peak.get();
  }
}
