package io.tidewater.server.scenarios.answers;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.NodeStats.LogType;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StaleCountsTest {
  private static final int LEASES = 6_000;

  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);

  @Test
  void aNewLeaderEndsMoreSpilledLeasesThanItsRelayHasRoomFor() {
    leaveSpilledLeases(true);

    cluster.world.runFor(65_000);

    assertThat(leases()).isZero();
  }

  @Test
  void theListOfWorkersHasThemAllUntilThen() {
    leaveSpilledLeases(false);
    assertThat(listedLeases()).isEqualTo(LEASES);

    cluster.world.runFor(65_000);

    assertThat(listedLeases()).isZero();
  }

  private int listedLeases() {
    var list =
        (WorkerReply.Listed)
            cluster.ask(1, new WorkerRequest.ListWorkers(1, QUEUE, Long.MIN_VALUE, 10));
    return list.workers().stream().mapToInt(WorkerView::slots).sum();
  }

  private void leaveSpilledLeases(boolean bySqs) {
    for (int batch = 0; batch < LEASES / 500; batch++) {
      String prefix = batch + "-";
      cluster.enqueueAtOnce(
          IntStream.range(0, 500)
              .mapToObj(i -> new NewJob(prefix + i, QUEUE, "a", 0, 0, Map.of(), new byte[1]))
              .toList());
    }
    var poll = new WorkerRequest.Poll(1, QUEUE, List.of(), 1_000, 3_000, 60_000, bySqs, 0, null);
    for (int held = 0; held < LEASES; ) {
      held += ((WorkerReply.Deliveries) cluster.ask(1, poll)).jobs().size();
    }
    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "a"), pause));
    cluster.enqueue("hides the leases from a peek");
    cluster.spillAll();
    cluster.host(1).crash();
    cluster.host(1).start();
    cluster.world.runFor(3_000);
    assertThat(leases()).isEqualTo(LEASES);
  }

  @Test
  void countsThatAHungDiskKeepsOldSaySo() {
    cluster.enqueue("spilled");
    cluster.spillAll();
    cluster.host(1).drive().setMaintenanceQueueMillis(20_000);
    cluster.cancel(QUEUE, "spilled");
    cluster.world.runFor(2_000);

    ClusterStats old = stats();
    assertThat(unfinishedByType(old)).isGreaterThan(old.unfinished());
    assertThat(old.countsLag()).isTrue();

    cluster.host(1).drive().setMaintenanceQueueMillis(0);
    cluster.world.runFor(45_000);
    ClusterStats fresh = stats();
    assertThat(unfinishedByType(fresh)).isEqualTo(fresh.unfinished());
    assertThat(fresh.countsLag()).isNull();
  }

  @Test
  void aLeaderThatWasReplacedInAPauseDoesNotPassOffItsCountsAsWhole() {
    SmallCluster three = new SmallCluster(1);
    three.world.runFor(5_000);
    List<Integer> led =
        three.node(1).stats(false).replicas().stream()
            .filter(replica -> replica.leading() && replica.shard() > 0)
            .map(NodeStats.Replica::shard)
            .toList();
    List<Message> replies = new ArrayList<>();
    var link = three.host(1).connect(replies::add);
    three.world.runFor(100);
    three.host(1).pause();
    three.world.network().partition(List.of(1), List.of(2, 3));
    three.world.runFor(5_000);

    link.send(new ControlRequest.GetStats(1, true, true));
    three.world.runFor(100);
    three.host(1).resume();
    three.world.await("the reply", () -> !replies.isEmpty(), 5_000);

    assertThat(((ControlReply.Stats) replies.getFirst()).stats().shardsMissing()).containsAll(led);
  }

  private static long unfinishedByType(ClusterStats stats) {
    return stats.logTypes().stream().mapToLong(LogType::unfinished).sum();
  }

  private long leases() {
    return stats().logTypes().stream().mapToLong(LogType::recordedLeases).sum();
  }

  private ClusterStats stats() {
    return ((ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true)))
        .stats();
  }
}
