package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.world.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterTimeTest {
  private static final long HOUR = 3_600_000;

  private final SmallCluster cluster = new SmallCluster(1);

  private void assertTimeIsOffBy(long millis, int... nodes) {
    for (int node : nodes) {
      assertThat(cluster.node(node).timeMillis() - Host.EPOCH_MILLIS - cluster.world.nowMillis())
          .as("node " + node)
          .isCloseTo(millis, within(10L));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR, 400, -400})
  void oneWrongClockShiftsNothingEvenWithAPeerDown(long millis) {
    cluster.host(3).crash();
    cluster.host(1).jumpWallClock(millis);
    assertTimeIsOffBy(0, 1, 2);
    cluster.world.runFor(130_000);
    assertTimeIsOffBy(0, 1, 2);
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aNodeThatStartsWithAWrongClockTakesItsOnlyPeersTime(long millis) {
    cluster.host(1).crash();
    cluster.host(1).jumpWallClock(millis);
    cluster.host(1).start();
    cluster.host(3).crash();
    cluster.world.runFor(1_100);
    assertTimeIsOffBy(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void twoNodesThatStartTogetherPickTheRightClock(long millis) {
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.host(1).jumpWallClock(millis);
    cluster.host(1).start();
    cluster.host(2).start();
    cluster.world.runFor(1_200);
    assertTimeIsOffBy(0, 1, 2);
  }

  @Test
  void aTimeThatCameByASlowRoundTripIsRefined() {
    cluster.host(1).crash();
    cluster.host(1).jumpWallClock(HOUR);
    cluster.host(2).pause();
    cluster.host(3).pause();
    cluster.host(1).start();
    cluster.world.runFor(400);
    cluster.host(2).resume();
    cluster.host(3).resume();
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, 1, 2, 3);
  }

  @Test
  void mostClocksMoveClusterTimeOnlyIfTheyStayMoved() {
    cluster.host(1).jumpWallClock(HOUR);
    cluster.host(2).jumpWallClock(HOUR);
    cluster.world.runFor(50_000);
    assertTimeIsOffBy(0, 1, 2, 3);
    cluster.world.runFor(15_000);
    assertTimeIsOffBy(HOUR, 1, 2, 3);
  }

  @Test
  void aClockThatCreepsAwayIsOutvoted() {
    for (int step = 0; step < 100; step++) {
      cluster.host(1).jumpWallClock(20);
      cluster.world.runFor(1_000);
    }
    assertTimeIsOffBy(0, 1, 2, 3);
  }
}
