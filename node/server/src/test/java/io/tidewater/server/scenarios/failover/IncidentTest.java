package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.Seating.Seat;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes fail and return while 700 of 4,000 types are slow. Runs 3; {@code -Dnodes=27} is slow. */
class IncidentTest {
  private static final int NODES = Integer.getInteger("nodes", 3);

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void healthyJobsStayPromptWhileNodesFailAndTakeTheirShardsBack(long seed) throws IOException {
    var incident = new Incident(seed, NODES);
    incident.runFor(10_000);

    incident.nodes.get(1).crash();
    assertWithin(1_000, "a kill", incident.runFor(2_000));
    incident.nodes.get(1).start();
    assertWithin(1_000, "its return", incident.runFor(9_300));
    assertThat(seatsOf(incident))
        .anyMatch(seat -> seat.dispatcher() == 2)
        .allMatch(seat -> seat.partner() == 0);
    // A type has a cause only once one of its jobs has waited there.
    assertWithin(1_000, "its return", incident.runFor(500));
    assertThat(slowTypesAt(incident, 1)).isGreaterThan(slowTypesAt(incident, 2) * 3 / 4);

    incident.cutOff(List.of(3));
    assertWithin(1_500, "a cut", incident.runFor(3_000));
    incident.world.network().heal();
    assertWithin(1_000, "its end", incident.runFor(8_000));
  }

  @ParameterizedTest(name = "the node that takes the seat: {0}")
  @ValueSource(booleans = {true, false})
  void healthyJobsStayPromptIfANodeIsCutOffAmidAHandOver(boolean cutsTaker) throws IOException {
    var incident = new Incident(0, NODES);
    incident.runFor(5_000);
    incident.nodes.get(1).crash();
    incident.runFor(1_000);
    incident.nodes.get(1).start();
    incident.world.await(
        "node 2 gets jobs",
        () -> seatsOf(incident).stream().anyMatch(seat -> seat.former() != 0),
        12_000);
    Seat moving =
        seatsOf(incident).stream().filter(seat -> seat.former() != 0).findFirst().orElseThrow();

    incident.cutOff(List.of(cutsTaker ? moving.dispatcher() : moving.former()));

    assertWithin(1_500, "a cut", incident.runFor(3_000));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void healthyTypesThatFallBehindOvertakeAMeteredDrain(long seed) throws IOException {
    var incident = new Incident(seed, NODES);
    incident.runFor(40_000);
    incident.nodes.forEach(host -> host.execute(life -> life.node().drainMeter().limit(600)));
    incident.runFor(8_000);

    incident.workers().forEach(Host::pause);
    incident.runFor(1_000);
    incident.workers().forEach(Host::resume);
    assertWithin(1_500, "the workers' pause", incident.runFor(3_000));
  }

  private static List<Seat> seatsOf(Incident incident) {
    return incident.nodes.get(1).program().node().topology().seatingOf(Incident.QUEUE).seats();
  }

  private static long slowTypesAt(Incident incident, int index) {
    return incident.nodes.get(index).program().node().stats(true).dispatchTypes().stream()
        .filter(type -> type.cause() == Cause.SLOW_HANDLERS)
        .count();
  }

  private static void assertWithin(long waitMillis, String event, Incident.Worst worst) {
    assertThat(worst.enqueue()).as("an enqueue after " + event).isLessThanOrEqualTo(600);
    assertThat(worst.healthyWait()).as("a wait after " + event).isLessThanOrEqualTo(waitMillis);
  }
}
