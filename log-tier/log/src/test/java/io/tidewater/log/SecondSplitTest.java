package io.tidewater.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.store.ShardStore;
import io.tidewater.protocol.ClusterMap.Split;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NodeStats;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SecondSplitTest {
  private static final long QUARTER = Long.MAX_VALUE / 4;

  @Test
  void aChildTakesNoneOfTheJobsThatItsParentStillHasFromAnEarlierSplit() {
    LogCluster cluster = new LogCluster(1, 8 << 20);
    cluster.enqueueAtOnce("job", 200);
    for (Split split :
        List.of(
            new Split(1, 2, 2 * QUARTER, Long.MAX_VALUE),
            new Split(1, 3, QUARTER, 2 * QUARTER - 1))) {
      cluster.startSplit(split);
      cluster.world.await(
          "the split is done",
          () -> cluster.host(1).program().log.finishedSplits().contains(split.child()),
          5_000);
    }

    long inRange =
        IntStream.range(0, 200).filter(i -> JobKey.hashOf("job" + i) / QUARTER == 1).count();
    assertThat(cluster.host(1).program().log.replicas())
        .filteredOn(replica -> replica.shard() == 3)
        .extracting(NodeStats.Replica::unfinished)
        .containsExactly(inRange);
    // The counts leave out jobs beyond a shard's range, but those would still take room.
    ShardStore child = requireNonNull(cluster.host(1).program().leader).store();
    assertThat(child.shard()).isEqualTo(3);
    List<Long> quarters = new ArrayList<>();
    child.forEachResident(job -> quarters.add(job.hash() / QUARTER));
    assertThat(quarters).containsOnly(1L);
  }
}
