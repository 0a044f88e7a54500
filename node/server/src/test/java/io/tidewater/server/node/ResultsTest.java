package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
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
  void aClusterThatIsBeingUpgradedRefusesThePolicy() {
    SmallCluster old =
        new SmallCluster(
            1,
            1,
            machine -> HostedNode.in("", 400 << 20, true, true, /* holdsFormat= */ true, machine));
    var change = new PolicyChange(Policy.EMPTY.withKeepFinished(1L), List.of());

    assertThat(old.ask(1, new ControlRequest.ChangePolicy(1, new TypeName("a", "*"), change)))
        .isInstanceOfSatisfying(
            Refusal.Rejected.class,
            refusal -> assertThat(refusal.message()).contains("keep_finished_ms"));
  }
}
