package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The ways in which a lack of room still stops a cluster. */
class OutOfRoomTest {
  private static final long QUOTA_BYTES = 4_000_000;

  private final LogCluster cluster = new LogCluster(1, QUOTA_BYTES);

  @Test
  @ExpectedToFail(value = "reserved-blocks-stop-draining", withExceptions = AssertionError.class)
  void aBacklogDrainsThoughAllThatIsFreedGoesToRootsReserve() {
    cluster.enqueueAtOnce("a", 1_500);
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(0));
    IntStream.range(0, 1_500).forEach(i -> cluster.cancel("a" + i));
    assertThat(cluster.unfinishedOn(1)).isZero();
  }

  @Test
  @ExpectedToFail(value = "full-majority-lacks-jobs", withExceptions = AssertionError.class)
  void aShardDrainsThoughItNeedsAFullReplicaThatIsBehind() {
    cluster.host(3).drive().setCapacityBytes(cluster.host(3).drive().usedBytes());
    cluster.enqueueAtOnce("a", 1_500);
    cluster.host(2).crash();
    IntStream.range(0, 1_500).forEach(i -> cluster.cancel("a" + i));
    assertThat(cluster.unfinishedOn(1)).isZero();
  }
}
