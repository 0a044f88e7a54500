package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader is paused with its clocks, and keeps the lead as its peers are away. */
final class PausedLeaderEnqueueTest {
  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  @ExpectedToFail(value = "paused-leader-dates-jobs-early", withExceptions = AssertionError.class)
  void aPlainJobThatItSavesAsItWakesIsDatedNoEarlierThanItWasSent() {
    cluster.world.runFor(5_000);
    var shard = Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf("job")));
    int leader = shard.preferredLeader();
    List<Message> replies = new ArrayList<>();
    var link = cluster.host(leader).connect(replies::add);
    cluster.world.runFor(100);
    cluster.host(leader).pauseWithClocks();
    cluster.hosts.stream().filter(host -> !host.isPaused()).forEach(Host::pause);
    cluster.world.runFor(900);

    long sentAtMillis = cluster.host(leader % 3 + 1).wallMillis();
    var job = new NewJob("job", SmallCluster.QUEUE, "t", 0, 0, Map.of(), new byte[1]);
    link.send(new ShardRequest.Enqueue(1, shard.id(), 77, 1, new long[] {1}, List.of(job)));
    cluster.world.runFor(10);
    cluster.hosts.forEach(Host::resume);
    cluster.world.runFor(2_000);

    assertThat(cluster.lookUp("job").getFirst().job().enqueuedAtMillis())
        .isGreaterThan(sentAtMillis - 250);
  }
}
