package io.tidewater.server.scenarios.answers;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ResultsTest {
  private static final int SLOTS = 600;

  @Test
  void resultsThatOverflowTheDispatcherAreKeptAndFreeTheirSlots() {
    SmallCluster cluster = new SmallCluster(1);
    new Rules(cluster).setPolicy("*", Policy.EMPTY.withKeepFinished(600_000L));
    IntStream.range(0, 2 * SLOTS).forEach(i -> cluster.enqueue("job" + i));
    List<Delivery> started = new ArrayList<>();
    int dispatcher = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    cluster
        .host(dispatcher)
        .connect(message -> {
          if (message instanceof WorkerReply.Deliveries more) {
            started.addAll(more.jobs());
          }
        })
        .send(new WorkerRequest.Subscribe(1, SmallCluster.QUEUE, List.of(), SLOTS, 0, List.of()));
    cluster.world.await("the slots fill", () -> started.size() == SLOTS, 5_000);
    List<Outcome> outcomes =
        started.stream()
            .map(job ->
                Outcome.of(job.lease(), Outcome.Action.COMPLETE).withResult(new byte[64 << 10]))
            .toList();

    var answers =
        ((WorkerReply.Settled) cluster.ask(dispatcher, new WorkerRequest.Report(1, outcomes)))
            .results();
    assertThat(answers).containsOnly(Outcome.Status.OK, Outcome.Status.ELSEWHERE);
    cluster.world.runFor(1_000);
    assertThat(started)
        .as("a result that the worker still holds keeps its slot")
        .hasSize(SLOTS + Collections.frequency(answers, Outcome.Status.OK));
    IntStream.range(0, SLOTS)
        .filter(i -> answers.get(i) == Outcome.Status.ELSEWHERE)
        .forEach(i -> cluster.tellShard(outcomes.get(i)));

    cluster.world.await("the slots fill again", () -> started.size() == 2 * SLOTS, 5_000);
    assertThat(started).map(job -> job.job().id()).doesNotHaveDuplicates();
    assertThat(started.subList(0, SLOTS))
        .allSatisfy(job ->
            assertThat(
                    Objects.requireNonNull(cluster.lookUp(job.job().id()).getFirst().end())
                        .result())
                .hasSize(64 << 10));
  }

  @Test
  void aCompletionThatReachesItsDispatcherBeforeThePolicyLeavesItsResultOrNoRecord() {
    assertThat(completeJustBeforeThePolicy(new byte[7]))
        .allSatisfy(end -> assertThat(end.result()).hasSize(7));
  }

  @Test
  void oneWithNoResultStillNamesItsRun() {
    assertThat(completeJustBeforeThePolicy(null))
        .singleElement()
        .satisfies(end -> assertThat(end.run()).isNotNull());
  }

  private static List<JobView.End> completeJustBeforeThePolicy(byte @Nullable [] result) {
    SmallCluster cluster = new SmallCluster(1);
    cluster.world.runFor(3_000);
    Topology topology = cluster.node(1).topology();
    var keep = new PolicyChange(Policy.EMPTY.withKeepFinished(600_000L), List.of());
    var probe = new ControlRequest.ChangePolicy(1, new TypeName("other", "*"), keep);
    int controller =
        IntStream.rangeClosed(1, 3)
            .filter(node -> !(cluster.ask(node, probe) instanceof Refusal))
            .findFirst()
            .orElseThrow();
    String queue = nameThat(any -> topology.dispatchersOf(any, 1).getFirst() != controller);
    int dispatcher = topology.dispatchersOf(queue, 1).getFirst();
    String id =
        nameThat(any ->
            Objects.requireNonNull(topology.shardOf(JobKey.hashOf(any))).preferredLeader()
                != dispatcher);
    int shard = Objects.requireNonNull(topology.shardOf(JobKey.hashOf(id))).id();
    int leader = Objects.requireNonNull(topology.shardOf(JobKey.hashOf(id))).preferredLeader();
    cluster.enqueue(new NewJob(id, queue, "a", 0, 0, Map.of(), new byte[1]));
    var poll = new WorkerRequest.Poll(1, queue, List.of(), 1, 3_000, 60_000);
    Delivery job = ((WorkerReply.Deliveries) cluster.ask(dispatcher, poll)).jobs().getFirst();
    Outcome done = Outcome.of(job.lease(), Outcome.Action.COMPLETE).withResult(result);

    List<Object> answers = new ArrayList<>();
    var worker = cluster.host(dispatcher).connect(answers::add);
    cluster.world.runFor(20);
    cluster.host(dispatcher).pause();
    worker.send(new WorkerRequest.Report(1, List.of(done)));
    cluster.world.runFor(20);
    // The answer to this waits for the dispatcher.
    cluster
        .host(controller)
        .connect(_ -> {})
        .send(new ControlRequest.ChangePolicy(1, new TypeName(queue, "*"), keep));
    cluster.world.await(
        "the shard's node has the policy",
        () -> cluster.node(leader).topology().policyOf(queue, "a").keepFinishedMillis() > 0,
        1_000);
    cluster.world.runFor(100);
    cluster.host(dispatcher).resume();
    cluster.world.await("the completion is answered", () -> !answers.isEmpty(), 5_000);

    var lookUp = new ShardRequest.Lookup(1, shard, List.of(queue), id, true, true, null);
    var page = (ShardReply.Page) cluster.ask(leader, lookUp);
    return page.jobs().stream().map(view -> Objects.requireNonNull(view.end())).toList();
  }

  private static String nameThat(Predicate<String> suits) {
    return IntStream.range(0, 1_000).mapToObj(i -> "n" + i).filter(suits).findFirst().orElseThrow();
  }
}
