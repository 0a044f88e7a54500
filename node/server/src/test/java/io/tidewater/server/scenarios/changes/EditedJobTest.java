package io.tidewater.server.scenarios.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a job whose payload is replaced gets from its shard to a worker. */
class EditedJobTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final Set<Integer> opening = new HashSet<>();
  private boolean losesDemands = true;
  private boolean losesOpenings = true;

  private void edit(String id, int payloadBytes) {
    var job = new NewJob(id, SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[payloadBytes]);
    cluster.enqueue(job.withOptions(0, true));
  }

  private LeaseToken runOne() {
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.COMPLETE));
    return lease;
  }

  @ParameterizedTest(name = "{0} edits while one job runs")
  @ValueSource(ints = {1, 5})
  void itKeepsItsPlaceInLineHoweverOftenItIsEdited(int edits) {
    for (int i = 0; i < 220; i++) {
      cluster.enqueue(i == 20 ? "hot" : "other" + i);
      cluster.world.runFor(20);
    }
    JobKey hot = cluster.lookUp("hot").getFirst().key();

    int ranBefore = 0;
    for (; ranBefore < 100 && !runOne().key().equals(hot); ranBefore++) {
      for (int i = 0; i < edits; i++) {
        cluster.world.runFor(125 / edits);
        edit("hot", 100);
        cluster.world.runFor(125 / edits);
      }
    }
    assertThat(ranBefore).isLessThan(40);
  }

  @Test
  void itAndTheOthersKeepTheirOrderWhenShardsSendYoungJobsInRuns() {
    List<JobKey> enqueued = new ArrayList<>();
    for (int i = 0; i < 45; i++) {
      cluster.enqueue("job" + i);
      enqueued.add(cluster.lookUp("job" + i).getFirst().key());
    }

    // The first poll takes the first job that reaches the dispatcher, from whichever shard.
    enqueued.remove(runOne().key());
    edit("job9", 100);
    cluster.world.runFor(100);

    assertThat(Stream.generate(() -> runOne().key()).limit(enqueued.size()))
        .containsExactlyElementsOf(enqueued);
  }

  @Test
  void itStartsThoughEditsComeFasterThanItCanBeRead() {
    edit("hot", 100);
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(host -> host.drive().setReadDelayMillis(30));
    int shard = shardOf(cluster.lookUp("hot").getFirst());
    Topology topology = cluster.node(1).topology();
    var editor =
        cluster
            .host(Objects.requireNonNull(topology.shard(shard)).preferredLeader())
            .connect(_ -> {});
    List<Message> replies = new ArrayList<>();
    var poller =
        cluster
            .host(topology.dispatchersOf(SmallCluster.QUEUE, 1).getFirst())
            .connect(replies::add);
    var job =
        new NewJob("hot", SmallCluster.QUEUE, "a", 0, 0, Map.of(), new byte[100])
            .withOptions(0, true);

    for (long serial = 1; serial <= 120; serial++) {
      editor.send(new ShardRequest.Enqueue(serial, shard, 9, 1, new long[] {serial}, List.of(job)));
      if (serial == 20) {
        poller.send(new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, 20_000, 0));
      }
      cluster.world.runFor(10);
    }

    assertThat(replies).hasAtLeastOneElementOfType(WorkerReply.Deliveries.class);
  }

  @Test
  void aMergeOfALaterJobWithItsIdTakesNoJobFromItsDispatcher() {
    cluster.enqueue("first");
    runOne();
    cluster.enqueue("doc");
    cluster.world.runFor(50);
    JobView buffered = cluster.lookUp("doc").getFirst();
    Job later =
        buffered
            .job()
            .enqueuedAt(
                buffered.job().enqueuedAtMillis() + 1, buffered.job().enqueuedAtMillis() + 1);
    var view =
        new JobView(buffered.key(), later, JobView.State.WAITING, 0, later.dueAtMillis(), "");

    var restore =
        new ShardRequest.Restore(1, shardOf(buffered), 9, 1, new long[] {1}, List.of(view));
    cluster.hosts.forEach(host -> cluster.ask(host.id(), restore));
    cluster.world.runFor(50);

    assertThat(buffered.state()).isEqualTo(JobView.State.DISPATCHED);
    assertThat(runOne().key()).isEqualTo(buffered.key());
  }

  private int shardOf(JobView job) {
    return Objects.requireNonNull(cluster.node(1).topology().shardOf(job.key().hash())).id();
  }

  @Test
  void anEditBetweenTwoRoundsReachesTheDispatcherThatHasTheJob() {
    bufferAndEndRound();

    cluster.world.afterMillis(200, () -> losesOpenings = false);
    edit("doc", 100);
    cluster.world.runFor(1_000);

    Long newest = cluster.lookUp("doc").getFirst().job().version();
    assertThat(runOne().version()).isNotNull().isEqualTo(newest);
  }

  @Test
  void ifThatOneIsWrittenOffItSendsPollsToTheOneThatHasTheEdit() {
    bufferAndEndRound();

    edit("doc", 100);
    losesOpenings = false;
    cluster.world.runFor(1_000);

    Long newest = cluster.lookUp("doc").getFirst().job().version();
    var poll = new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, 3_000, 60_000);
    int first = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    int next = ((Refusal.Redirect) cluster.ask(first, poll)).leader();
    LeaseToken lease = ((WorkerReply.Deliveries) cluster.ask(next, poll)).jobs().getFirst().lease();
    assertThat(lease.version()).isNotNull().isEqualTo(newest);
  }

  private void bufferAndEndRound() {
    cluster.enqueue("first");
    runOne();
    cluster.enqueue("doc");
    cluster.world.runFor(50);
    JobView buffered = cluster.lookUp("doc").getFirst();
    assertThat(buffered.state()).isEqualTo(JobView.State.DISPATCHED);
    int shard = shardOf(buffered);
    // A relay starts a new round when it has missed a demand.
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof RelayMessage.Demand demand
              && demand.shard() == shard
              && losesDemands) {
            losesDemands = false;
            return false;
          }
          if (message instanceof RelayMessage.Open open && losesOpenings) {
            opening.add(open.shard());
            return false;
          }
          return true;
        });
    cluster.world.await("a new round", () -> opening.contains(shard), 2_000);
  }
}
