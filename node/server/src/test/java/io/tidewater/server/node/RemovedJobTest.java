package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A job that waits at a dispatcher is removed at its shard. */
class RemovedJobTest {
  enum Removal {
    CANCEL,
    LATE_COMPLETION
  }

  private final SmallCluster cluster = new SmallCluster(1);
  private int dispatcher;

  @BeforeEach
  void settle() {
    cluster.world.runFor(3_000);
    dispatcher = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
  }

  @ParameterizedTest(name = "{0}, with the shard's leader cut off too: {1}")
  @CsvSource({"CANCEL,false", "CANCEL,true", "LATE_COMPLETION,false", "LATE_COMPLETION,true"})
  void aDispatcherThatIsCutOffDoesNotStartItOnceThatIsConfirmed(Removal removal, boolean leads) {
    String id = idLedByDispatcher(leads);
    Request request = bufferAndPrepare(removal, id);
    List<Integer> others =
        IntStream.rangeClosed(1, 3).filter(n -> n != dispatcher).boxed().toList();
    cluster.world.network().partition(List.of(dispatcher), others);
    for (int tries = 0; cluster.ask(others.get(tries % 2), request) instanceof Refusal; tries++) {
      assertThat(tries).isLessThan(100);
      cluster.world.runFor(20);
    }

    Message reply =
        cluster.ask(dispatcher, new WorkerRequest.Poll(1, SmallCluster.QUEUE, List.of(), 1, 0, 0));
    assertThat(reply instanceof WorkerReply.Deliveries got ? got.jobs() : List.of()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void withNoFaultItIsConfirmedWithoutWaitingForATimeout(Removal removal) {
    String id = idLedByDispatcher(false);
    Request request = bufferAndPrepare(removal, id);
    long askedMillis = cluster.world.nowMillis();

    assertThat(cluster.ask(shardOf(id).preferredLeader(), request)).isNotInstanceOf(Refusal.class);
    assertThat(cluster.world.nowMillis() - askedMillis).isLessThan(100);
  }

  private Request bufferAndPrepare(Removal removal, String id) {
    cluster.enqueue(id);
    LeaseToken lease = cluster.lease(60_000).getFirst();
    cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.RELEASE));
    cluster.world.runFor(200);
    assertThat(cluster.lookUp(id).getFirst().state()).isEqualTo(JobView.State.DISPATCHED);
    int shard = shardOf(id).id();
    return switch (removal) {
      case CANCEL -> new ShardRequest.Cancel(1, shard, SmallCluster.QUEUE, id);
      case LATE_COMPLETION ->
          new ShardRequest.Settle(
              1, shard, false, List.of(Outcome.of(lease, Outcome.Action.COMPLETE)));
    };
  }

  private String idLedByDispatcher(boolean leads) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "job" + i)
        .filter(id -> (shardOf(id).preferredLeader() == dispatcher) == leads)
        .findFirst()
        .orElseThrow();
  }

  private ClusterMap.Shard shardOf(String id) {
    return Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)));
  }
}
