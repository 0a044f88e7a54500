package io.tidewater.control;

import static io.tidewater.control.CopyingCluster.MINUTE;
import static io.tidewater.control.CopyingCluster.QUEUE;
import static io.tidewater.control.CopyingCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Member;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The planner among machines whose load follows the roles that it gives them. */
class RoomTest {
  private static final int NODES = 12;

  private final CopyingCluster cluster = new CopyingCluster(NODES, id -> "zone" + id % 3);
  private final List<ClusterMap> changes = new ArrayList<>();

  /** Each node has 1,000 jobs a second, so its cost is its load while all is even. */
  RoomTest() {
    cluster.intake = 1_000 * NODES;
    cluster.hasBusyQueue = true;
    setCosts(0.4);
    cluster.run(MINUTE);
    cluster.resetCounts();
    cluster.onChange = changes::add;
  }

  @Test
  void aStarvedNodeGivesUpWhatItMustInSecondsAndGetsItBackOnlyOnceItHasRoom() {
    cluster.tickMillis = 250;
    cluster.machine(1).cost = 1.3;
    cluster.run(10 * SECOND);
    assertThat(busiest()).isLessThan(Room.SHORT + Room.MARGIN);
    cluster.run(MINUTE);
    assertThat(busiest()).isLessThan(Room.SHORT);

    changes.clear();
    cluster.tickMillis = SECOND;
    cluster.run(10 * MINUTE);
    assertThat(changes).as("it is given no trials").isEmpty();

    cluster.machine(1).cost = 0.4;
    cluster.run(30 * SECOND);
    assertAllIsAtHome();
    assertThat(cluster.moves + cluster.splits).isZero();
  }

  @Test
  void aHiccupMovesNothing() {
    cluster.machine(1).lagMicros = 200_000;
    cluster.run(2 * SECOND);
    cluster.machine(1).lagMicros = 1_000;
    cluster.run(MINUTE);
    assertThat(changes).isEmpty();
  }

  @ParameterizedTest(name = "of commits: {0}")
  @ValueSource(booleans = {false, true})
  void aLastingDelayCostsANodeALeadInSeconds(boolean ofCommits) {
    cluster.machines.values().forEach(machine -> machine.probeMicros = 4_000);
    cluster.run(10 * SECOND);
    long before = leadsAt(1);
    if (ofCommits) {
      cluster.machine(1).probeMicros = 60_000;
    } else {
      cluster.machine(1).lagMicros = 30_000;
    }
    cluster.run(4 * SECOND);
    assertThat(leadsAt(1)).isLessThan(before);
  }

  @Test
  void aNodeThatHasJustGainedARoleHasTimeToWarmUp() {
    long before = leadsAt(1);
    cluster.stop(1);
    cluster.run(30 * SECOND);
    cluster.start(1);
    for (int second = 0; leadsAt(1) < before; second++) {
      assertThat(second).isLessThan(120);
      cluster.run(SECOND);
    }
    cluster.machine(1).lagMicros = 200_000;
    cluster.run(5 * SECOND);
    assertThat(leadsAt(1)).isEqualTo(before);
    cluster.run(4 * SECOND);
    assertThat(leadsAt(1)).isLessThan(before);
  }

  @Test
  void rolesGoHomeWhereNeighboursMakeAllNodesLagAlike() {
    setCosts(0.3);
    cluster.machines.values().forEach(machine -> machine.lagMicros = 30_000);
    cluster.stop(1);
    cluster.run(20 * SECOND);
    cluster.start(1);
    cluster.run(MINUTE);
    assertAllIsAtHome();
  }

  @Test
  void aSeatsHandOverIsFinishedThoughItsHeirLagsAsTheWorkersArrive() {
    cluster.stop(1);
    cluster.run(20 * SECOND);
    cluster.start(1);
    cluster.tickMillis = 250;
    for (int ticks = 0; seats().noneMatch(seat -> seat.next() == 1); ticks++) {
      assertThat(ticks).isLessThan(240);
      cluster.run(250);
    }
    cluster.machine(1).lagMicros = 50_000;
    cluster.run(SECOND);
    assertThat(seats()).anyMatch(seat -> seat.dispatcher() == 1);
  }

  @Test
  void nothingMovesWhereAllAreBusy() {
    IntStream.rangeClosed(1, NODES).forEach(node -> cluster.machine(node).cost = 0.8 + node / 50.0);
    cluster.run(2 * MINUTE);
    assertThat(changes).isEmpty();
  }

  @Test
  void whileAZoneIsOutAStarvedSurvivorsSeatsGoToOtherTeams() {
    cluster.machine(1).cost = 0.7;
    cluster.machine(2).cost = 0.6;
    List.of(3, 6, 9, 12).forEach(cluster::stop);
    cluster.run(20 * SECOND);
    assertThat(busiest()).isLessThan(Room.SHORT + Room.MARGIN);
    assertThat(cluster.dispatchedAt(1) + cluster.dispatchedAt(2)).isLessThan(2_001);

    List.of(3, 6, 9, 12).forEach(cluster::start);
    setCosts(0.4);
    cluster.run(MINUTE);
    assertAllIsAtHome();
  }

  @Test
  void aNodeThatIsFullFromTheRoleThatItTookDoesNotPassItOn() {
    cluster.machine(1).cost = 1.3;
    for (int second = 0; second < 10 && changes.isEmpty(); second++) {
      cluster.run(SECOND);
    }
    int taker = cluster.map.shards().getFirst().leaderForNow();
    assertThat(taker).isNotEqualTo(1);
    cluster.machine(taker).lagMicros = 200_000;
    cluster.run(12 * SECOND);
    assertThat(changes).allMatch(map -> map.shards().getFirst().leaderForNow() == taker);
  }

  @Test
  void aNewControlLeaderMovesNothingUntilAnyRecoveryIsOver() {
    cluster.replaceControlLeader();
    cluster.machine(1).cost = 1.3;
    cluster.run(25 * SECOND);
    assertThat(changes).isEmpty();
    cluster.run(15 * SECOND);
    assertThat(busiest()).isLessThan(Room.SHORT + Room.MARGIN);
  }

  @Test
  void aWholeTeamThatIsShortGivesUpItsSeats() {
    List.of(1, 2, 3).forEach(node -> cluster.machine(node).cost = 1.1);
    cluster.run(30 * SECOND);
    assertThat(busiest()).isLessThan(Room.SHORT);
  }

  @Test
  void aShardThatIsTooMuchForAnyNodeChangesHandsEverMoreSeldom() {
    cluster.hotIntake = 5_000;
    cluster.run(20 * MINUTE);
    changes.clear();
    cluster.run(20 * MINUTE);
    assertThat(changes.stream().map(map -> map.shards().getFirst().leaderForNow()).toList())
        .satisfies(leaders ->
            assertThat(
                    IntStream.range(1, leaders.size())
                        .filter(i -> !leaders.get(i).equals(leaders.get(i - 1))))
                .hasSizeLessThanOrEqualTo(4));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3})
  void aLoadThatVariesFromSecondToSecondMovesLittle(int seed) {
    var random = new Random(seed);
    for (int second = 0; second < 600; second++) {
      cluster.machines.values().forEach(each -> each.cost = 0.62 + 0.1 * random.nextGaussian());
      cluster.run(SECOND);
    }
    assertThat(changes).hasSizeLessThan(30);
  }

  @Test
  void aNodeThatIsShortWithNoRoleLeftIsSlowUntilItHasRoom() {
    cluster.machine(1).cost = 4;
    cluster.run(30 * SECOND);
    assertThat(cluster.map.members()).filteredOn(Member::isSlow).map(Member::id).containsExactly(1);
    cluster.machine(1).cost = 0.4;
    cluster.run(30 * SECOND);
    assertAllIsAtHome();
  }

  @Test
  void aLeaderIsNotBlamedForCommitsThatAStarvedFollowerHoldsUp() {
    cluster.machine(1).cost = 4;
    cluster.machine(2).probeMicros = 300_000;
    cluster.run(MINUTE);
    assertThat(cluster.map.shards()).filteredOn(shard -> shard.leaderForNow() == 2).hasSize(3);
  }

  @Test
  void nodesThatJoinInABrownoutTakeSeatsAtOnceAndNothingIsCopiedInTheDrain() {
    cluster.backlogBytesPerSecond = 20e6;
    cluster.run(4 * MINUTE);
    cluster.backlogBytesPerSecond = -10e6;
    cluster.run(MINUTE);
    setCosts(0.9);
    cluster.machines.values().forEach(machine -> machine.lagMicros = 5_000);
    List.of(13, 14, 15).forEach(cluster::start);
    List.of(13, 14, 15).forEach(node -> cluster.machine(node).cost = 0.9);
    cluster.run(30 * SECOND);
    assertThat(List.of(13, 14, 15)).allMatch(node -> cluster.dispatchedAt(node) >= 1_000);
    cluster.run(4 * MINUTE);
    assertThat(cluster.moves + cluster.splits).isZero();
  }

  @Test
  void aQueueWidensForItsDispatchersSakeAndANewControlLeaderKeepsItSo() {
    cluster.workers = 1;
    cluster.run(5 * MINUTE);
    assertThat(new Topology(cluster.map).widthOf(QUEUE)).isGreaterThan(1);
    assertThat(busiest()).isLessThan(Room.SHORT);

    changes.clear();
    cluster.replaceControlLeader();
    cluster.run(5 * MINUTE);
    assertThat(changes).isEmpty();
  }

  private Stream<Seating.Seat> seats() {
    return new Topology(cluster.map).seatingOf(QUEUE).seats().stream();
  }

  private void setCosts(double cost) {
    cluster.machines.values().forEach(machine -> machine.cost = cost);
  }

  private long leadsAt(int node) {
    return cluster.map.shards().stream().filter(shard -> shard.leaderForNow() == node).count();
  }

  private double busiest() {
    return IntStream.rangeClosed(1, NODES)
        .filter(node -> cluster.machine(node).up)
        .mapToDouble(cluster::demandAt)
        .max()
        .orElseThrow();
  }

  private void assertAllIsAtHome() {
    var topology = new Topology(cluster.map);
    assertThat(cluster.map.members()).noneMatch(Member::isSlow);
    for (Shard shard : topology.shards()) {
      assertThat(shard.interimLeader()).isNull();
      assertThat(topology.dispatchersOf(QUEUE, shard.firstHash()))
          .startsWith(shard.preferredLeader());
    }
  }
}
