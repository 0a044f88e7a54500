package io.tidewater.server.scenarios.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Topology;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One run of 27 small nodes in a brownout, among {@link Neighbours}. One healthy job in fifty
 * fails. The busiest healthy types are paused for half a minute, which makes them as late as a long
 * shortage would. Meanwhile a zone is cut off, and nodes are restarted.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LongBrownoutTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int NODES = 27;
  private static final int BUSIEST_TYPES = 2;
  private static final List<Integer> ZONE =
      IntStream.rangeClosed(1, NODES / 3).mapToObj(i -> 3 * i).toList();
  private static final List<Integer> RESTARTED = List.of(5, 10);

  /** Two leads and two seats. */
  private static final int ROLES_A_NODE = 4;

  private final Map<String, Integer> holders = new HashMap<>();
  private int moves;
  private int movesByEndOfFaults;
  private long longestWaitMillis;

  @BeforeAll
  void play() throws IOException {
    var plot = new Incident.Plot("long-brownout.json", new QueueLoad(50, 4, 48), true);
    var incident = new Incident(SEED, NODES, plot);
    incident.runFor(6_000);
    incident.holdNodesToOneCore();
    var neighbours = new Neighbours(incident.world, incident.nodes, SEED);
    run(incident, neighbours, 2);

    IntStream.range(0, BUSIEST_TYPES).forEach(type -> incident.setPaused(type, true));
    run(incident, neighbours, 4);
    incident.cutOff(ZONE);
    run(incident, neighbours, 8);
    incident.world.network().heal();
    for (int node : RESTARTED) {
      run(incident, neighbours, 3);
      Host<?> host = incident.nodes.get(node - 1);
      host.crash();
      run(incident, neighbours, 2);
      host.start();
    }
    run(incident, neighbours, 10);
    IntStream.range(0, BUSIEST_TYPES).forEach(type -> incident.setPaused(type, false));
    run(incident, neighbours, 5);

    movesByEndOfFaults = moves;
    run(incident, neighbours, 10);
    longestWaitMillis = run(incident, neighbours, 15);
    System.out.printf(
        "seed %d: a wait of %d ms, %d moves and then %d%n",
        SEED, longestWaitMillis, movesByEndOfFaults, moves - movesByEndOfFaults);
  }

  @Test
  @ExpectedToFail(
      value = "late-type-waits-at-a-few-dispatchers",
      withExceptions = AssertionError.class)
  void healthyTypesCatchUpWithinFifteenSecondsAndStayPrompt() {
    assertThat(longestWaitMillis).isLessThan(3_000);
  }

  /** Each role of a node that fails leaves and comes back. Half as many again may move. */
  @Test
  void rolesMoveLittleMoreThanTheFaultsRequire() {
    int required = 2 * ROLES_A_NODE * (ZONE.size() + RESTARTED.size());
    assertThat(moves).isLessThanOrEqualTo(required * 3 / 2);
  }

  @Test
  @ExpectedToFail(value = "neighbours-keep-roles-moving", withExceptions = AssertionError.class)
  void noRoleMovesOnceTheFaultsAreOver() {
    assertThat(moves).isEqualTo(movesByEndOfFaults);
  }

  /** Returns the longest healthy wait, in ms. */
  private long run(Incident incident, Neighbours neighbours, int seconds) {
    long longest = 0;
    for (int second = 0; second < seconds; second++) {
      neighbours.planNextSecond();
      longest = Math.max(longest, incident.runFor(1_000).healthyWait());
      countMoves(incident.nodes.getFirst().program().node().topology());
    }
    return longest;
  }

  private void countMoves(Topology topology) {
    topology.shards().forEach(shard -> note("lead " + shard.id(), shard.leaderForNow()));
    topology
        .seatingOf(Incident.QUEUE)
        .seats()
        .forEach(seat -> note("seat " + seat.firstHash(), seat.dispatcher()));
  }

  private void note(String role, int holder) {
    Integer before = holders.put(role, holder);
    moves += before != null && before != holder ? 1 : 0;
  }
}
