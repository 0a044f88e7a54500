package io.tidewater.server.scenarios.answers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitStatsTest {
  private static final int JOBS = 45_000;

  private final SmallCluster cluster = new SmallCluster(1);
  private long senders;
  private boolean hasHandedOver;

  @ParameterizedTest(name = "with a power cut at the handover: {0}")
  @ValueSource(booleans = {false, true})
  void statsCountEachJobOnceAllThroughSplits(boolean cutsPower) {
    cluster.world.runFor(5_000);
    cluster.node(1).topology().shards().forEach(this::fill);
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          hasHandedOver |=
              message instanceof LogMessage.Page page
                  && page.range() != null
                  && page.range().strays();
          return true;
        });
    cluster.start(4);

    boolean awaitsCut = cutsPower;
    int whole = 0;
    for (int look = 0; look < 1_500; look++) {
      cluster.world.runFor(10);
      if (awaitsCut && hasHandedOver) {
        awaitsCut = false;
        cluster.hosts.forEach(Host::powerLoss);
        cluster.hosts.forEach(Host::start);
      }
      if (cluster.ask(1, new ControlRequest.GetStats(1, true, true))
              instanceof ControlReply.Stats(_, ClusterStats stats)
          && stats.shardsMissing().isEmpty()) {
        whole++;
        assertThat(stats.unfinished()).isEqualTo(JOBS);
        assertThat(stats.logTypes()).extracting(LogType::unfinished).containsOnly(JOBS / 5L);
        assertThat(stats.logTypes().stream().mapToLong(LogType::delayed).sum()).isEqualTo(JOBS / 9);
      }
    }
    assertThat(cluster.node(1).topology().shards()).hasSizeGreaterThan(3);
    assertThat(whole).isGreaterThan(1_200);
  }

  @Test
  void anIdleShardForgetsWhereItWasCut() throws IOException {
    cluster.world.runFor(5_000);
    cluster.start(4);
    cluster.world.runFor(60_000);

    assertThat(cluster.node(1).topology().shards()).hasSizeGreaterThan(3);
    for (ClusterMap.Shard shard : cluster.node(1).topology().shards()) {
      for (int node : shard.replicas()) {
        var rows = new LaneRows(cluster.host(node).drive().index(), new Keys(shard.id()));
        assertThat(rows.readCut()).isNull();
      }
    }
  }

  private void fill(ClusterMap.Shard shard) {
    IntStream.range(0, JOBS)
        .mapToObj(i ->
            new NewJob(
                "job" + i,
                "q",
                "type" + i % 5,
                i % 9 == 0 ? 3_600_000 : 0,
                0,
                Map.of(),
                new byte[10]))
        .filter(job -> shard.equals(cluster.node(1).topology().shardOf(JobKey.hashOf(job.id()))))
        .gather(Gatherers.windowFixed(500))
        .forEach(batch -> send(shard, batch));
  }

  private void send(ClusterMap.Shard shard, List<NewJob> batch) {
    long[] serials = LongStream.rangeClosed(1, batch.size()).toArray();
    var request = new ShardRequest.Enqueue(1, shard.id(), ++senders, 1, serials, batch);
    assertThat(
            shard.replicas().stream()
                .anyMatch(node -> cluster.ask(node, request) instanceof ShardReply.Enqueued))
        .isTrue();
  }
}
