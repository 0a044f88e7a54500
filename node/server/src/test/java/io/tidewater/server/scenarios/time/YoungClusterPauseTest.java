package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.TimeMessage;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A leader is paused with its clocks before it has heard that its peers keep the time. */
class YoungClusterPauseTest {
  private static final long DELAY_MILLIS = 60_000;

  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  void aDelayThatItDatesAsItWakesIsWhole() {
    cluster.world.runFor(5_000);
    var shard = Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf("job")));
    int leader = shard.preferredLeader();
    List<Message> replies = new ArrayList<>();
    var link = cluster.host(leader).connect(replies::add);
    answerAsGuessesForAWhile(leader);
    cluster.host(leader).pauseWithClocks();
    cluster.hosts.stream().filter(host -> !host.isPaused()).forEach(Host::pause);
    cluster.world.runFor(4_000);

    long sentAtMillis = cluster.host(leader % 3 + 1).wallMillis();
    var job = new NewJob("job", SmallCluster.QUEUE, "t", DELAY_MILLIS, 0, Map.of(), new byte[1]);
    link.send(new ShardRequest.Enqueue(1, shard.id(), 77, 1, new long[] {1}, List.of(job)));
    cluster.world.runFor(10);
    cluster.hosts.forEach(Host::resume);
    cluster.world.await("the answer", () -> !replies.isEmpty(), 5_000);

    assertThat(replies.getFirst()).isInstanceOf(ShardReply.Enqueued.class);
    assertThat(cluster.lookUp("job").getFirst().job().dueAtMillis())
        .isGreaterThan(sentAtMillis + DELAY_MILLIS - 250);
  }

  /** As its peers do in a cluster's first moments. */
  private void answerAsGuessesForAWhile(int node) {
    var guessing = new AtomicBoolean(true);
    cluster
        .world
        .network()
        .tap((from, to, message) -> {
          if (!guessing.get() || to != node || !(message instanceof TimeMessage.Answer answer)) {
            return true;
          }
          TimeMessage.Clocks kept = answer.clocks();
          var guess =
              new TimeMessage.Answer(
                  answer.question(),
                  new TimeMessage.Clocks(kept.machineMillis(), kept.clusterMillis(), 0, 0, false));
          cluster.host(node).execute(program -> program.receive(from, guess));
          return false;
        });
    cluster.world.runFor(1_500);
    guessing.set(false);
  }
}
