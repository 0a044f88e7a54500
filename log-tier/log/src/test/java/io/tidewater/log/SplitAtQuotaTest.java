package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import org.junit.jupiter.api.Test;

/** The jobs of a parent that has stopped serving them cannot drain until its child has them. */
class SplitAtQuotaTest {
  private final LogCluster cluster = new LogCluster(1, 8 << 20);
  private boolean hasStopped;
  private boolean holdsPages = true;

  @Test
  void aChildThatRunsOutOfRoomOnceItsParentHasStoppedStillTakesOver() {
    cluster.enqueueAtOnce("job", 50);
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          hasStopped |=
              message instanceof LogMessage.Page page
                  && page.range() != null
                  && page.range().strays();
          return !(hasStopped && holdsPages && message instanceof LogMessage.Page);
        });
    cluster.startSplit();
    cluster.world.await("the parent has stopped", () -> hasStopped, 5_000);

    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(host.drive().usedBytes()));
    cluster.world.runFor(1_000);
    assertThat(isDone()).isFalse();
    holdsPages = false;

    cluster.world.await("the split is done", this::isDone, 2_000);
  }

  private boolean isDone() {
    return cluster.hosts.stream().anyMatch(host -> !host.program().log.finishedSplits().isEmpty());
  }
}
