package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Clock;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Neighbours whose clocks go wrong together, as guests of one machine can, keep no time of their
 * own.
 */
final class OneTimeTest {
  private long gainedMillis;

  /** Both of its clocks gain together. */
  private record FastClock(Clock machine, LongSupplier gainedMillis) implements Clock {
    @Override
    public long wallMillis() {
      return machine.wallMillis() + gainedMillis.getAsLong();
    }

    @Override
    public long monotonicNanos() {
      return machine.monotonicNanos() + gainedMillis.getAsLong() * 1_000_000;
    }
  }

  @ParameterizedTest(name = "nodes {1} to {2} of {0}")
  @CsvSource({"5,1,2", "7,1,3", "7,5,7", "6,1,3", "27,1,13", "27,20,27", "100,1,40"})
  void machinesThatWerePausedTogetherTakeTheOthersTime(int nodes, int first, int last) {
    SmallCluster cluster = clusterOf(nodes, 0, 0);
    List<Host<HostedNode>> paused = cluster.hosts.subList(first - 1, last);

    paused.forEach(Host::pauseWithClocks);
    cluster.world.runFor(5_000);
    paused.forEach(Host::resume);
    cluster.world.runFor(3_000);

    assertThat(cluster.hosts)
        .allSatisfy(host -> assertThat(errorOf(cluster, host)).isBetween(-250L, 250L));
  }

  @ParameterizedTest(name = "nodes {1} to {2} of {0}, by {3} ms in 100")
  @CsvSource({
    "5,1,2,8",
    "7,1,3,8",
    "7,1,3,-8",
    "7,5,7,8",
    "27,1,9,8",
    "27,20,27,-8",
    "100,70,100,8"
  })
  void machinesThatDriftTogetherStayWithTheOthers(int nodes, int first, int last, long stepMillis) {
    SmallCluster cluster = clusterOf(nodes, first, last);

    for (int step = 0; step < 100; step++) {
      gainedMillis += stepMillis;
      cluster.world.runFor(100);
    }

    // They have drifted by 0.8 s, and are put right about once a second.
    assertThat(cluster.hosts)
        .allSatisfy(host -> assertThat(errorOf(cluster, host)).isBetween(-250L, 250L));
  }

  private SmallCluster clusterOf(int nodes, int firstFast, int lastFast) {
    var cluster =
        new SmallCluster(
            1,
            3,
            machine ->
                HostedNode.on(
                    machine.self() < firstFast || machine.self() > lastFast
                        ? machine
                        : machine.withClock(new FastClock(machine.clock(), () -> gainedMillis))));
    IntStream.rangeClosed(4, nodes).forEach(cluster::start);
    cluster.world.runFor(4_000);
    return cluster;
  }

  private static long errorOf(SmallCluster cluster, Host<HostedNode> host) {
    return host.program().node().timeMillis() - Host.EPOCH_MILLIS - cluster.world.nowMillis();
  }
}
