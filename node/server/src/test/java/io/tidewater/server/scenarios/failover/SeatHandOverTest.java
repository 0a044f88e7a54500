package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Pacing;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy queue changes dispatchers while its jobs flow. It is wide if it has 120 workers. */
class SeatHandOverTest {
  private static final String QUEUE = "default";

  private final SmallCluster cluster = new SmallCluster(1, 3, SeatHandOverTest::startNode);
  private int leaver;

  @ParameterizedTest(name = "{0} workers of {1} slots")
  @CsvSource({"1, 64", "8, 8", "120, 4", "120, 64"})
  void aDrainAndItsEndRunNoJobTwiceAndKeepNoneWaiting(int workers, int slots) {
    Traffic traffic = start(workers, slots);

    drainAndReturn();

    assertThat(traffic.reruns).isZero();
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThan(150);
  }

  @ParameterizedTest(name = "{0} workers")
  @ValueSource(ints = {8, 120})
  void aConcurrencyHoldsThroughEveryStep(int workers) {
    var change = new PolicyChange(Policy.EMPTY.withConcurrency(8), List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "type0"), change));
    Traffic traffic = start(workers, 4);
    traffic.runMillis = 20;
    int completedBefore = traffic.completed;
    long startMillis = cluster.world.nowMillis();

    drainAndReturn();

    assertThat(traffic.runningPeak).isEqualTo(8);
    assertThat(traffic.reruns).isZero();
    long mostStarts = (cluster.world.nowMillis() - startMillis) * 8 / 20;
    assertThat((long) traffic.completed - completedBefore).isGreaterThan(mostStarts / 3);
  }

  @ParameterizedTest(name = "{0} workers")
  @ValueSource(ints = {8, 120})
  void aNodeThatRestartsGetsItsSeatBackInSteps(int workers) {
    Traffic traffic = start(workers, 4);

    cluster.host(leaver).execute(life -> life.node().beginStop());
    cluster.world.runFor(3_000);
    cluster.host(leaver).crash();
    cluster.host(leaver).start();
    awaitReturn();

    assertThat(traffic.reruns).isZero();
    assertThat(Traffic.percentile(traffic.waitMillis, 1)).isLessThan(300);
  }

  private static HostedNode startNode(Platform machine) throws IOException {
    Pacing pacing =
        Records.with(Pacing.class, Pacing.DEFAULT, "dispatcherLoad", new QueueLoad(3_000, 40, 100));
    int id = machine.self();
    return HostedNode.with(
        new NodeSettings(
            id,
            "" + id,
            "",
            "",
            true,
            true,
            List.of("1"),
            400 << 20,
            4 << 20,
            8 << 20,
            pacing,
            false),
        machine);
  }

  private Traffic start(int workers, int slots) {
    var traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, slots, 1, workers);
    traffic.runMillis = 5;
    traffic.setRate(450);
    cluster.world.runFor(3_000);
    Seating seating = cluster.node(1).topology().seatingOf(QUEUE);
    assertThat(seating.isWide()).isEqualTo(workers == 120);
    leaver = seating.seats().getFirst().dispatcher();
    traffic.waitMillis.clear();
    return traffic;
  }

  private void drainAndReturn() {
    cluster.ask(1, new ControlRequest.SetDuty(1, leaver, ClusterMap.Duty.DRAINING));
    awaitSeat("another node gets the jobs", seat -> seat.former() == leaver);
    cluster.world.runFor(2_500);
    assertThat(topology().peersOf(QUEUE)).doesNotContain(leaver);
    cluster.ask(1, new ControlRequest.SetDuty(1, leaver, ClusterMap.Duty.ACTIVE));
    awaitReturn();
  }

  private void awaitReturn() {
    awaitSeat("it gets workers", seat -> seat.next() == leaver);
    awaitSeat("it gets jobs", seat -> seat.dispatcher() == leaver && seat.former() != 0);
    cluster.world.runFor(1_500);
    assertThat(topology().isHandingOver()).isFalse();
  }

  private void awaitSeat(String what, Predicate<Seating.Seat> test) {
    cluster.world.await(
        what, () -> topology().seatingOf(QUEUE).seats().stream().anyMatch(test), 10_000);
  }

  private Topology topology() {
    return cluster.node(leaver % 3 + 1).topology();
  }
}
