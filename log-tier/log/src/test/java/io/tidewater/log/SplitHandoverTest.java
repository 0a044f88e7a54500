package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A split's child changes leader. Its parent may have stopped serving, so no time can be lost. */
class SplitHandoverTest {
  private final LogCluster cluster = new LogCluster(1, 8 << 20, List.of(1, 2, 3, 4, 5));
  private int pages;

  @BeforeEach
  void startASplitThatItsFirstLeaderCannotFinish() {
    cluster.enqueueAtOnce("job", 50);
    cluster
        .world
        .network()
        .tap((_, to, message) -> {
          boolean isImport = message instanceof LogMessage.Page page && page.shard() == 2;
          pages += isImport && to != 1 ? 1 : 0;
          return !isImport || to != 1;
        });
    cluster.startSplit();
  }

  @Test
  void theNewLeaderFindsTheParentsWhereverItIs() {
    cluster.lead(5);
    cluster.world.await(
        "the split is done", () -> !cluster.host(5).program().log.finishedSplits().isEmpty(), 500);
  }

  @Test
  void aNewLeaderWithoutRoomKeepsAskingWhetherTheParentHasStopped() {
    cluster.hosts.forEach(host -> host.drive().setCapacityBytes(host.drive().usedBytes()));
    cluster.world.runFor(1_000);
    cluster.host(1).crash();
    cluster.world.await("a page comes", () -> pages > 0, 5_000);
    cluster.world.runFor(500);

    assertThat(pages).isGreaterThan(5);
    assertThat(cluster.hosts.subList(1, 5))
        .allMatch(host -> host.program().log.finishedSplits().isEmpty());
  }
}
