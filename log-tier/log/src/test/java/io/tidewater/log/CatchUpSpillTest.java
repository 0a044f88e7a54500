package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.JobKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatchUpSpillTest {
  private static final int COPIED = 3_000;
  private static final int FRESH = 5;

  @Test
  void aReplicaThatCatchesUpLeavesTheNewJobsOfTheNodesOtherShardsInMemory() {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    cluster.startSplit();
    cluster.world.await(
        "the split", () -> !cluster.host(1).program().log.finishedSplits().isEmpty(), 60_000);
    cluster.lookUp(idsOf(2, 1).getFirst());
    idsOf(1, COPIED).forEach(cluster::enqueue);
    cluster.host(3).powerLoss();
    cluster.host(3).drive().wipe();
    var copying = new AtomicBoolean();
    cluster
        .world
        .network()
        .tap((_, _, message) ->
            copying.get() || !(message instanceof LogMessage.Page page && page.shard() == 1));
    cluster.memoryBytes = 20_000_000;
    cluster.host(3).start();
    cluster.world.runFor(3_000);
    idsOf(2, FRESH).forEach(cluster::enqueue);
    cluster.world.await("the new jobs", () -> cluster.unfinishedOn(3) == FRESH, 1_000);

    copying.set(true);
    cluster.world.await("the copy", () -> cluster.unfinishedOn(3) == COPIED + FRESH, 60_000);

    assertThat(cluster.host(3).drive().fileSizes().subMap("spill/", "spill0").keySet())
        .isNotEmpty()
        .allMatch(name -> name.startsWith("spill/1-"));
  }

  private static List<String> idsOf(int shard, int count) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "a-job-of-three-kilobytes-" + i)
        .filter(id -> (JobKey.hashOf(id) < Long.MAX_VALUE / 2 ? 1 : 2) == shard)
        .limit(count)
        .toList();
  }
}
