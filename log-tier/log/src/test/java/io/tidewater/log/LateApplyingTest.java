package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.world.Host;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Followers of a busy shard, whose jobs live for some milliseconds. */
class LateApplyingTest {
  private static final int JOBS = 200;

  private final LogCluster cluster = new LogCluster(1, 40_000_000);

  @BeforeEach
  void readClientsOnABeat() {
    cluster.hosts.forEach(host -> host.setBeatMicros(1_000));
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.lead(1);
  }

  @Test
  void noFollowerAddsAJobThatHasFinishedMeanwhile() {
    // As the spare follower begins to trail, it gets one job's end long after the job.
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue("early" + i);
      cluster.complete("early" + i);
    }
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue("brief" + i);
      cluster.world.runFor(5);
      assertThat(cluster.unfinishedOn(1)).isOne();
      assertThat(cluster.unfinishedOn(2) + cluster.unfinishedOn(3)).isZero();
      cluster.complete("brief" + i);
    }
    cluster.enqueue("lasting");
    cluster.world.runFor(300);
    assertThat(IntStream.rangeClosed(1, 3).mapToLong(cluster::unfinishedOn)).containsOnly(1L);
  }

  @Test
  void theNextLeaderHasJustTheUnfinishedJobs() {
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue("job" + i);
      if (i % 3 != 0) {
        cluster.complete("job" + i);
      }
    }
    cluster.host(1).crash();
    cluster.lead(2);
    for (int i = 0; i < JOBS; i++) {
      assertThat(cluster.lookUp("job" + i)).as("job%s", i).hasSize(i % 3 == 0 ? 1 : 0);
    }
  }
}
