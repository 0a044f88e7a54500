package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopiesOwedTest {
  private static final int ROUNDS = 15;
  private static final int JOBS_PER_ROUND = 60;

  private final SmallCluster cluster = new SmallCluster(1);

  private NodeStats.Debt debt() {
    var reply = (ControlReply.Stats) cluster.ask(1, new ControlRequest.GetStats(1, true, true));
    return NodeStats.Debt.ofNodes(reply.stats().nodes());
  }

  private List<String> objectionsTo(int node) {
    var reply = cluster.ask(1, new ControlRequest.OkToStop(1, List.of(node)));
    return ((ControlReply.StopVerdict) reply).objections();
  }

  private void buildABacklog(int diskMicros) {
    cluster.world.runFor(2_000);
    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(diskMicros));
    for (int round = 0; round < ROUNDS; round++) {
      cluster.enqueueAtOnce(
          IntStream.range(round * JOBS_PER_ROUND, (round + 1) * JOBS_PER_ROUND)
              .mapToObj(i ->
                  new NewJob("j" + i, SmallCluster.QUEUE, "t", 0, 0, Map.of(), new byte[40_000]))
              .toList());
    }
    cluster.world.runFor(300);
  }

  @Test
  void disksThatKeepUpOweNothing() {
    buildABacklog(2_000);
    assertThat(debt().jobs()).isZero();
  }

  @Test
  void aDebtIsCountedOnceAndNoHolderMayStopUntilItIsPaid() {
    buildABacklog(12_000);
    assertThat(debt().jobs()).isBetween(100L, (long) ROUNDS * JOBS_PER_ROUND);
    assertThat(debt().ageMillis()).isPositive();
    assertThat(objectionsTo(2)).anyMatch(text -> text.contains("with every payload"));

    cluster.hosts.forEach(host -> host.drive().setLatencyMicros(300));
    cluster.world.runFor(10_000);
    assertThat(debt().jobs()).isZero();
    assertThat(objectionsTo(2)).isEmpty();
  }
}
