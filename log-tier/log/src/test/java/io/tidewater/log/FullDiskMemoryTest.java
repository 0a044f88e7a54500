package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log takes entries into files that it already has, when no checkpoint can be written. */
class FullDiskMemoryTest {
  /** Twice the budget, and the entry that crosses that. */
  private static final long MEMORY_BYTES_MAX = 2 * LogNode.MEMORY_BYTES + 100_000;

  private static final String ERROR = "e".repeat(2_000);

  private final LogCluster cluster = new LogCluster(1, 96_000_000);
  private final Host<LogNode> full = cluster.host(3);
  private long peakBytes;

  @BeforeEach
  void watchMemory() {
    cluster.world.checkAlways(() -> {
      if (full.isUp()) {
        peakBytes = Math.max(peakBytes, full.program().log.usage().hotMemoryBytes());
      }
    });
  }

  @ParameterizedTest(name = "{0} jobs")
  @ValueSource(ints = {500, 1_500})
  void aFollowerThatCannotWriteFailuresWaitsForRoom(int jobs) {
    growTheLog();
    cluster.enqueueBacklog("a", jobs);
    cluster.world.runFor(5_000);
    full.drive().setCapacityBytes(0);
    failEach(jobs);
    cluster.world.runFor(5_000);

    assertThat(peakBytes).isLessThan(MEMORY_BYTES_MAX);
    assertThat(full.program().log.replicas().getFirst().trouble()).contains("memory");

    full.drive().setCapacityBytes(Long.MAX_VALUE / 2);
    cluster.lead(3);
    assertThat(cluster.lookUp("a" + (jobs - 1)).getFirst().lastError()).isEqualTo(ERROR);
  }

  @Test
  void aFollowerThatWaitsStillLearnsWhatHasFinished() {
    growTheLog();
    cluster.enqueueBacklog("a", 500);
    full.drive().setCapacityBytes(0);
    failEach(500);
    cluster.world.runFor(5_000);
    idsOf(500).forEach(cluster::cancel);
    cluster.world.runFor(5_000);

    assertThat(peakBytes).isLessThan(MEMORY_BYTES_MAX);
    assertThat(cluster.unfinishedOn(3)).isZero();
  }

  @Test
  void aBacklogDrainsAfterARestartWithLessMemory() {
    growTheLog();
    restartWith(20_000_000);
    cluster.enqueueBacklog("a", 6_000);
    cluster.hosts.forEach(host -> cluster.keepFull(host.drive()));
    restartWith(LogNode.MEMORY_BYTES);
    idsOf(6_000).forEach(cluster::cancel);
    cluster.world.runFor(5_000);

    assertThat(peakBytes).isLessThan(MEMORY_BYTES_MAX);
    assertThat(cluster.unfinishedOn(3)).isZero();
  }

  @Test
  void aBacklogDrainsThoughItIsOverANewQuotaAndANewMemory() {
    IntStream.range(0, 400).forEach(i -> enqueueLarge("old" + i));
    restartWith(20_000_000);
    cluster.enqueueBacklog("a", 4_000);
    cluster.quotaBytes = 12_000_000;
    restartWith(LogNode.MEMORY_BYTES);
    idsOf(100).forEach(cluster::cancel);
    cluster.world.runFor(5_000);

    assertThat(peakBytes).isLessThan(MEMORY_BYTES_MAX);
    assertThat(cluster.unfinishedOn(3)).isEqualTo(4_300);
  }

  private void growTheLog() {
    for (int i = 0; i < 400; i++) {
      enqueueLarge("w" + i);
      cluster.cancel("w" + i);
    }
  }

  private void enqueueLarge(String id) {
    cluster.enqueue(new NewJob(id, "q", "t", 0, 0, Map.of(), new byte[50_000]));
  }

  private void restartWith(long memoryBytes) {
    cluster.memoryBytes = memoryBytes;
    cluster.hosts.forEach(Host::crash);
    peakBytes = 0;
    cluster.hosts.forEach(Host::start);
  }

  private void failEach(int jobs) {
    for (int first = 0; first < jobs; first += 20) {
      cluster.failAtOnce(idsOf(jobs).subList(first, first + 20), ERROR);
      cluster.world.runFor(20);
    }
  }

  private static List<String> idsOf(int jobs) {
    return IntStream.range(0, jobs).mapToObj(i -> "a" + i).toList();
  }
}
