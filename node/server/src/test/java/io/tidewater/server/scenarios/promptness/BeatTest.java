package io.tidewater.server.scenarios.promptness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes that read their clients on a beat. */
class BeatTest {
  private static final int BEAT_MILLIS = 8;

  private final World world = new World(1);
  private final List<Host<HostedNode>> hosts =
      IntStream.rangeClosed(1, 3).mapToObj(id -> world.addHost(id, HostedNode::on)).toList();
  private long lastSerial;

  @Test
  void anEnqueueWhoseIdIsLookedUpOnDiskDoesNotWaitForASecondBeat() {
    hosts.forEach(host -> host.setBeatMicros(BEAT_MILLIS * 1_000));
    LargeCluster.found(world, hosts, HostedNode::node);
    world.runFor(2_000);
    assertThat(enqueue()).isEqualTo(EnqueueResult.Status.SAVED);
    // A backlog pushes the job out of memory.
    var traffic = new Traffic(world, 100, List.of("1"), 20, 0);
    traffic.setRate(20_000);
    world.runFor(3_000);
    traffic.stopProducing();
    world.runFor(3_000);
    hosts.forEach(host -> host.drive().setReadDelayMillis(1));

    List<Long> millis = new ArrayList<>();
    for (int i = 0; i < 21; i++) {
      world.runFor(3 * BEAT_MILLIS - 2 - world.nowMillis() % BEAT_MILLIS);
      long sentAtMillis = world.nowMillis();
      assertThat(enqueue()).isEqualTo(EnqueueResult.Status.DUPLICATE);
      millis.add(world.nowMillis() - sentAtMillis);
    }
    assertThat(Traffic.percentile(millis, 0.5)).as("%s", millis).isLessThan(BEAT_MILLIS);
  }

  private EnqueueResult.Status enqueue() {
    var job = new NewJob("id", "queue", "type", 0, 0, Map.of(), new byte[100]);
    var shard =
        Objects.requireNonNull(
            hosts.getFirst().program().node().topology().shardOf(JobKey.hashOf(job.id())));
    long[] serials = {++lastSerial};
    List<ShardReply.Enqueued> replies = new ArrayList<>();
    hosts
        .get(shard.preferredLeader() - 1)
        .connect(reply -> replies.add((ShardReply.Enqueued) reply))
        .send(new ShardRequest.Enqueue(1, shard.id(), 77, lastSerial, serials, List.of(job)));
    world.await("it is answered", () -> !replies.isEmpty(), 1_000);
    return replies.getFirst().results().getFirst().status();
  }
}
