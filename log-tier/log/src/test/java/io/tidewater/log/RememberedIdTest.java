package io.tidewater.log;

import static io.tidewater.protocol.EnqueueResult.Status.DUPLICATE;
import static io.tidewater.protocol.EnqueueResult.Status.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RememberedIdTest {
  @Test
  void cancellingFreesAnIdThatCompletingWouldHold() {
    LogCluster cluster = new LogCluster(1, 8_000_000);
    cluster.rememberRareIdsFor(60_000);
    cluster.enqueue("rare");
    cluster.cancel("rare");
    assertThat(cluster.enqueue("rare")).isEqualTo(SAVED);
    cluster.complete("rare");
    assertThat(cluster.enqueue("rare")).isEqualTo(DUPLICATE);
  }

  @Test
  void anIdThatWasFreedIsNotHeldAgainWhenTheClockGoesBack() {
    LogCluster cluster = new LogCluster(1, 8_000_000);
    cluster.rememberRareIdsFor(60_000);
    assertThat(cluster.enqueue("rare")).isEqualTo(SAVED);
    cluster.complete("rare");
    assertThat(cluster.enqueue("rare")).isEqualTo(DUPLICATE);
    cluster.rememberRareIdsFor(0);

    cluster.host(1).jumpWallClock(120_000);
    assertThat(cluster.enqueue("rare")).isEqualTo(SAVED);
    cluster.host(1).jumpWallClock(-120_000);
    cluster.complete("rare");

    assertThat(cluster.enqueue("rare")).isEqualTo(SAVED);
  }
}
