package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ShardRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The leader's reads are slow, as on a starved node, and no job finishes. */
class OutrunSplitTest {
  @Test
  void aSplitEndsWhileTheBacklogGrows() {
    assertThat(endsWithABatchEvery(1_000)).isTrue();
  }

  @Test
  void alsoIfItGrowsFasterThanItIsCopied() {
    assertThat(endsWithABatchEvery(100)).isTrue();
  }

  private static boolean endsWithABatchEvery(long millis) {
    LogCluster cluster = new LogCluster(1, 24_000_000);
    cluster.enqueueBacklog("a", 1_000);
    cluster.host(1).drive().setReadQueueMillis(200);
    cluster.startSplit();
    long endMillis = cluster.world.nowMillis() + 20_000;
    for (int batch = 0; cluster.world.nowMillis() < endMillis; batch++) {
      send(cluster, batch);
      cluster.world.runFor(millis);
      if (!cluster.host(1).program().log.finishedSplits().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static void send(LogCluster cluster, int batch) {
    long[] serials = LongStream.rangeClosed(1, 50).toArray();
    List<NewJob> jobs =
        Arrays.stream(serials)
            .mapToObj(i -> new NewJob(batch + "-" + i, "q", "t", 0, 0, Map.of(), new byte[600]))
            .toList();
    cluster
        .host(1)
        .connect(_ -> {})
        .send(new ShardRequest.Enqueue(1, 1, 100 + batch, 1, serials, jobs));
  }
}
