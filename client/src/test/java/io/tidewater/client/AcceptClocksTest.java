package io.tidewater.client;

import static io.tidewater.client.ClockStep.mayHideJobs;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.TypeName;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptClocksTest {
  private static final long HOUR = 3_600_000;

  @Test
  void aDueJobStopsOnlyAStepBack() {
    ClusterStats oneDue = stats(3, 2, List.of(), false);

    assertThat(mayHideJobs(-HOUR, oneDue)).isTrue();
    assertThat(mayHideJobs(HOUR, oneDue)).isFalse();
    assertThat(mayHideJobs(0, oneDue)).isFalse();
  }

  @Test
  void delayedJobsDoNotStopAStepBack() {
    assertThat(mayHideJobs(-HOUR, stats(2, 2, List.of(), false))).isFalse();
  }

  @Test
  void incompleteCountsStopAStepBack() {
    assertThat(mayHideJobs(-HOUR, stats(0, 0, List.of(1), false))).isTrue();
    assertThat(mayHideJobs(-HOUR, stats(0, 0, List.of(), true))).isTrue();
  }

  private static ClusterStats stats(
      long unfinished, long delayed, List<Integer> shardsMissing, boolean countsLag) {
    var name = new TypeName("queue", "type");
    var type = new LogType(name, unfinished, delayed, 0, 0, 0, 0, 0, 0, 0);
    return new ClusterStats(
        List.of(),
        List.of(),
        shardsMissing,
        unfinished,
        0,
        List.of(type),
        List.of(),
        0L,
        countsLag);
  }
}
