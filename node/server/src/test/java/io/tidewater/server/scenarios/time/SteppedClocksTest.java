package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClockSteps;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SteppedClocksTest {
  private static final long HOUR = 3_600_000;

  private SmallCluster cluster = new SmallCluster(1);

  private void stepEveryClock(long millis) {
    cluster.hosts.forEach(host -> host.jumpWallClock(millis));
  }

  private void enqueueDelayed(long millis) {
    cluster.enqueue(new NewJob("job", SmallCluster.QUEUE, "a", millis, 0, Map.of(), new byte[1]));
  }

  /** From true time, on every node. */
  private void assertTimeIsOffBy(long millis, long gapMillis) {
    for (Host<HostedNode> host : cluster.hosts) {
      NodeStats stats = cluster.node(host.id()).stats(false);
      assertThat(stats.timeMillis() - Host.EPOCH_MILLIS - cluster.world.nowMillis())
          .as("the error of node " + host.id())
          .isCloseTo(millis, within(10L));
      assertThat(stats.clockGapMillis())
          .as("the gap at node " + host.id())
          .isCloseTo(gapMillis, within(10L));
    }
  }

  @Test
  void aStepOfEveryClockShortensNoDelay() {
    enqueueDelayed(80_000);
    stepEveryClock(15_000);
    cluster.world.runFor(70_000);
    assertThat(cluster.lease(0)).isEmpty();
    cluster.world.runFor(10_000);
    assertThat(cluster.lease(0)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"3,3600000", "3,-3600000", "3,400", "1,3600000"})
  void aStepOfEveryClockIsShownAsAGapUntilItIsUndone(int copies, long millis) {
    cluster = new SmallCluster(1, copies, HostedNode::on);
    stepEveryClock(millis);
    cluster.world.runFor(130_000);
    assertTimeIsOffBy(0, millis);
    assertThat(cluster.node(1).stats(false).clockErrorMillis()).isZero();

    stepEveryClock(-millis);
    cluster.world.runFor(2_100);
    assertTimeIsOffBy(0, 0);
  }

  /** Its monotonic clock misses a sleep, and its wall clock does not. */
  private record Laptop(Clock machine, LongSupplier slept) implements Clock {
    @Override
    public long wallMillis() {
      return machine.wallMillis();
    }

    @Override
    public long monotonicNanos() {
      return machine.monotonicNanos() - sleptMillis() * 1_000_000;
    }

    @Override
    public long sleptMillis() {
      return slept.getAsLong();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSleepCountsAsTimeThatHasPassed(int copies) {
    AtomicLong slept = new AtomicLong();
    cluster =
        new SmallCluster(
            1,
            copies,
            machine -> HostedNode.on(machine.withClock(new Laptop(machine.clock(), slept::get))));
    cluster.hosts.forEach(Host::pause);
    cluster.world.runFor(60_000);
    slept.set(60_000);
    cluster.hosts.forEach(Host::resume);
    enqueueDelayed(30_000);
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, 0);
    assertThat(cluster.lease(0)).isEmpty();
  }

  @Test
  void aStepOfMostClocksShiftsNothing() {
    cluster.host(1).jumpWallClock(HOUR);
    cluster.host(2).jumpWallClock(HOUR);
    cluster.world.runFor(130_000);
    assertTimeIsOffBy(0, HOUR);
    assertThat(cluster.node(3).stats(false).clockErrorMillis()).isCloseTo(-HOUR, within(10L));
  }

  @Test
  void aSmallStepIsMadeUpSlowly() {
    stepEveryClock(100);
    cluster.world.runFor(20_000);
    assertThat(cluster.node(1).timeMillis() - Host.EPOCH_MILLIS - cluster.world.nowMillis())
        .isBetween(1L, 11L);
    cluster.world.runFor(300_000);
    assertTimeIsOffBy(100, 0);
  }

  @Test
  void clocksThatAllCreepAheadGainAtMostAMillisecondInTwoSeconds() {
    for (int step = 0; step < 200; step++) {
      stepEveryClock(50);
      cluster.world.runFor(100);
    }
    assertThat(cluster.node(1).timeMillis() - Host.EPOCH_MILLIS - cluster.world.nowMillis())
        .isLessThanOrEqualTo(11);
  }

  @Test
  void nodesThatWereDownDuringAStepTakeTheTimeOfTheOneThatWasNot() {
    cluster.host(1).crash();
    cluster.host(2).crash();
    stepEveryClock(HOUR);
    cluster.host(1).start();
    cluster.host(2).start();
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, HOUR);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aGapOutlastsAStopOfEveryNode(int copies) {
    cluster = new SmallCluster(1, copies, HostedNode::on);
    stepEveryClock(HOUR);
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.world.runFor(30_000);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, HOUR);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aStepWhileEveryNodeIsStoppedEndsNoDelayIfTheMachinesStayUp(int copies) {
    cluster = new SmallCluster(1, copies, HostedNode::on);
    enqueueDelayed(HOUR / 2);
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(Host::crash);
    cluster.world.runFor(30_000);
    stepEveryClock(HOUR);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(5_000);

    assertThat(cluster.lease(1_000)).isEmpty();
    assertTimeIsOffBy(0, HOUR);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aStopWhileTheClocksAreBehindLosesNoTimeIfTheMachinesStayUp(int copies) {
    cluster = new SmallCluster(1, copies, HostedNode::on);
    stepEveryClock(-HOUR);
    cluster.world.runFor(40_000);
    cluster.hosts.forEach(Host::crash);
    cluster.world.runFor(30_000);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, -HOUR);
  }

  @Test
  void clocksThatWereAheadAndArePutRightDuringAStopLeaveNoGap() {
    stepEveryClock(HOUR);
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(Host::crash);
    cluster.world.runFor(30_000);
    stepEveryClock(-HOUR);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, 0);
  }

  @Test
  void clocksThatWereBehindAndArePutRightDuringAStopGiveTheRightTime() {
    stepEveryClock(-HOUR);
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(Host::powerLoss);
    stepEveryClock(HOUR);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, 0);
  }

  @Test
  void aClusterThatStartsWithEveryClockBehindGoesOnFromItsOwnPast() {
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(Host::powerLoss);
    stepEveryClock(-HOUR);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    assertThat(cluster.node(1).timeMillis()).isGreaterThan(Host.EPOCH_MILLIS);
    assertThat(cluster.node(1).stats(false).clockGapMillis()).isNegative();
  }

  @Test
  void aThirdNodeDoesNotCorrectAGuessByWhichADelayCounts() {
    cluster = new SmallCluster(1, 1, HostedNode::on);
    List.of(2, 3).forEach(cluster::start);
    cluster.awaitReady();
    cluster.hosts.forEach(Host::powerLoss);
    cluster.world.runFor(2 * HOUR);
    cluster.host(1).jumpWallClock(-HOUR);
    cluster.host(1).start();
    cluster.host(2).start();
    cluster.world.runFor(5_000);
    enqueueDelayed(HOUR / 2);
    cluster.host(3).start();
    cluster.world.runFor(5_000);
    assertTimeIsOffBy(-HOUR, HOUR);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aCommandClosesTheGapOnEveryNodeEvenOneThatIsAway(long millis) {
    IntStream.rangeClosed(4, 8).forEach(cluster::start);
    cluster.awaitReady();
    stepEveryClock(millis);
    cluster.world.runFor(3_000);
    if (millis < 0) {
      new Rules(cluster).closeFor(ClockSteps.NAME);
    }
    cluster.host(2).crash();
    cluster.host(3).pause();

    assertThat(cluster.ask(8, new ControlRequest.AcceptClocks(1, millis > 0)))
        .isInstanceOf(ControlReply.Done.class);

    cluster.world.runFor(3_000);
    cluster.host(2).start();
    cluster.host(3).resume();
    cluster.world.runFor(2_000);
    assertTimeIsOffBy(millis, 0);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(millis, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "3600000, false, waits_end_early",
    "-3600000, false, cluster_open",
    "-3600000, true, cluster_open"
  })
  void aBareRequestMovesNothing(long millis, boolean endsWaitsEarly, String code) {
    enqueueDelayed(HOUR / 2);
    stepEveryClock(millis);
    cluster.world.runFor(3_000);

    assertThat(cluster.ask(1, new ControlRequest.AcceptClocks(1, endsWaitsEarly)))
        .isInstanceOfSatisfying(
            Refusal.Rejected.class, refusal -> assertThat(refusal.code()).isEqualTo(code));

    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, millis);
    assertThat(cluster.lease(0)).isEmpty();
  }

  @Test
  void theCommandGoesByMostClocksAndNotByThatOfTheNodeThatIsAsked() {
    stepEveryClock(HOUR);
    cluster.host(1).jumpWallClock(HOUR);
    cluster.world.runFor(3_000);
    cluster.ask(1, new ControlRequest.AcceptClocks(1, true));
    cluster.world.runFor(2_000);
    assertTimeIsOffBy(HOUR, 0);
  }

  @Test
  void theCommandIsRefusedWhileNoTwoClocksAgree() {
    cluster.host(1).jumpWallClock(HOUR);
    cluster.host(2).jumpWallClock(2 * HOUR);
    cluster.world.runFor(3_000);
    assertThat(cluster.ask(1, new ControlRequest.AcceptClocks(1, true)))
        .isInstanceOf(Refusal.Rejected.class);
    assertTimeIsOffBy(0, 0);
  }
}
