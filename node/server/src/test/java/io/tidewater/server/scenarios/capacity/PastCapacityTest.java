package io.tidewater.server.scenarios.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes whose work takes time, under many producers that each send little. */
@Execution(ExecutionMode.CONCURRENT)
class PastCapacityTest {
  private static final int EVENT_MICROS = 500;
  private static final int PRODUCERS = 60;
  private static final int WORKERS = 400;
  private static final double RATE_STEP = 1.1;

  @ParameterizedTest(name = "{0} nodes, seed {1}")
  @CsvSource({"3, 1, 60", "3, 2, 60", "3, 3, 60", "12, 4, 20"})
  void twiceTheCapacityIsServedAtCapacityAndTheLimitsHoldAgainSoonAfter(
      int nodes, long seed, int seconds) {
    World world = new World(seed);
    Traffic traffic = start(world, nodes);
    int inLimits = highestRate(world, traffic, 100, 100);
    int capacity = highestRate(world, traffic, inLimits, 1_000);

    traffic.setRate(2 * capacity);
    traffic.resendsAfterTimeouts = true;
    int completedBefore = traffic.completed;
    int dialsBefore = traffic.dials;
    world.runFor(seconds * 1_000L);
    assertThat(traffic.completed - completedBefore - traffic.reruns)
        .isGreaterThan(seconds * capacity * 9 / 10);
    assertThat(traffic.dials - dialsBefore).isLessThan(3 * WORKERS);

    traffic.setRate(inLimits / 2);
    world.await("the backlog clears", () -> traffic.unstarted.size() < 10, 120_000);
    world.runFor(5_000);
    assertThat(waitMillisAt(world, traffic, inLimits / 2)).isLessThan(100);
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.99)).isLessThan(25);
  }

  @Test
  void workersThatAreAllStuckSlowNoEnqueue() {
    World world = new World(1);
    Traffic traffic = start(world, 3);
    int inLimits = highestRate(world, traffic, 100, 100);
    waitMillisAt(world, traffic, inLimits);
    long usualMillis = Traffic.percentile(traffic.enqueueMillis, 0.99);

    traffic.stallFor(60_000);
    traffic.enqueueMillis.clear();
    world.runFor(20_000);
    assertThat(traffic.enqueueMillis).hasSizeGreaterThan(20 * inLimits * 99 / 100);
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.99)).isLessThanOrEqualTo(usualMillis);
  }

  @ParameterizedTest(name = "jobs of {0} ms")
  @ValueSource(longs = {6_000, 600_000})
  void aLagThatIsSmallBesideSlowJobsSlowsNoEnqueue(long runMillis) {
    World world = new World(1);
    Traffic traffic = start(world, 3);
    traffic.runMillis = runMillis;
    assertLagSlowsNoEnqueue(world, traffic, 200);
  }

  @Test
  void aLagSlowsNoEnqueueWhereOnlySomeTypesAreSlow() {
    World world = new World(1);
    Traffic traffic = start(world, 3);
    traffic.hungTenths = 7;
    assertLagSlowsNoEnqueue(world, traffic, 200);
  }

  @Test
  @ExpectedToFail(value = "lag-holds-slow-types-senders", withExceptions = AssertionError.class)
  void norDoesALongerLag() {
    World world = new World(1);
    Traffic traffic = start(world, 3);
    traffic.hungTenths = 7;
    assertLagSlowsNoEnqueue(world, traffic, 400);
  }

  @Test
  void twiceTheCapacityIsStillServedWhereHungJobsHoldMostSlots() {
    World world = new World(1);
    Traffic traffic = start(world, 3);
    traffic.hungTenths = 10;
    world.await("they hang", () -> traffic.hung >= 900, 60_000);
    traffic.hungTenths = 0;
    world.runFor(2_000);
    traffic.unstarted.clear();
    int capacity = highestRate(world, traffic, 100, 1_000);

    traffic.setRate(2 * capacity);
    traffic.resendsAfterTimeouts = true;
    int completedBefore = traffic.completed;
    world.runFor(30_000);
    assertThat(traffic.completed - completedBefore - traffic.reruns)
        .isGreaterThan(30 * capacity * 9 / 10);
  }

  private static void assertLagSlowsNoEnqueue(World world, Traffic traffic, long lagMillis) {
    for (int id = 1; id <= 3; id++) {
      var node = (CostlyNode) Objects.requireNonNull(world.host(id)).program();
      node.neighbourLagNanos = lagMillis * 1_000_000;
    }
    traffic.setRate(100);
    world.runFor(2_000);

    traffic.setRate(350);
    traffic.enqueueMillis.clear();
    world.runFor(20_000);
    assertThat(traffic.unstarted).hasSizeGreaterThan(1_000);
    assertThat(traffic.enqueueMillis).hasSizeGreaterThan(20 * 350 * 99 / 100);
    assertThat(Traffic.percentile(traffic.enqueueMillis, 0.99)).isLessThan(100);
  }

  private static Traffic start(World world, int nodes) {
    List<Host<CostlyNode>> hosts =
        IntStream.rangeClosed(1, nodes)
            .mapToObj(id ->
                world.addHost(
                    id, machine -> new CostlyNode(machine, Objects.requireNonNull(world.host(id)))))
            .toList();
    LargeCluster.found(world, hosts, program -> program.node);
    var traffic = new Traffic(world, 100, List.of("1"), 20, 4, PRODUCERS, WORKERS);
    traffic.setRate(100);
    world.runFor(3_000);
    hosts.forEach(host -> host.setEventCostMicros(EVENT_MICROS));
    return traffic;
  }

  /** Raises the rate in steps until the p99 wait reaches the limit, and lets the backlog clear. */
  private static int highestRate(World world, Traffic traffic, int from, long waitMillisMax) {
    int rate = from;
    while (waitMillisAt(world, traffic, (int) (rate * RATE_STEP)) < waitMillisMax) {
      rate = (int) (rate * RATE_STEP);
    }
    traffic.setRate(100);
    world.await("the backlog clears", () -> traffic.unstarted.size() < 10, 60_000);
    return rate;
  }

  private static long waitMillisAt(World world, Traffic traffic, int rate) {
    traffic.setRate(rate);
    traffic.waitMillis.clear();
    traffic.enqueueMillis.clear();
    world.runFor(4_000);
    return Traffic.percentile(traffic.waitMillis, 0.99);
  }
}
