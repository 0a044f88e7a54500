package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.control.ClusterClock;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.FenceTable;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterTimeTest {
  private static final long HOUR = 3_600_000;

  private final SmallCluster cluster = new SmallCluster(1);

  private long errorOf(int node) {
    return errorOf(cluster, node);
  }

  private static long errorOf(SmallCluster cluster, int node) {
    return cluster.node(node).timeMillis() - Host.EPOCH_MILLIS - cluster.world.nowMillis();
  }

  private void assertTimeIsOffBy(long millis, int... nodes) {
    assertTimeIsOffBy(cluster, millis, nodes);
  }

  private static void assertTimeIsOffBy(SmallCluster cluster, long millis, int... nodes) {
    for (int node : nodes) {
      assertThat(errorOf(cluster, node)).as("node " + node).isCloseTo(millis, within(10L));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR, 400, -400})
  void oneWrongClockShiftsNothingEvenWithAPeerDown(long millis) {
    cluster.host(3).crash();
    cluster.host(1).jumpWallClock(millis);
    assertTimeIsOffBy(0, 1, 2);
    cluster.world.runFor(130_000);
    assertTimeIsOffBy(0, 1, 2);
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void aNodeThatStartsWithAWrongClockTakesItsOnlyPeersTime(long millis) {
    cluster.host(1).crash();
    cluster.host(1).jumpWallClock(millis);
    cluster.host(1).start();
    cluster.host(3).crash();
    cluster.world.runFor(1_100);
    assertTimeIsOffBy(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR, -HOUR})
  void twoNodesThatStartTogetherPickTheRightClock(long millis) {
    cluster.world.runFor(1_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.host(1).jumpWallClock(millis);
    cluster.host(1).start();
    cluster.host(2).start();
    cluster.world.runFor(1_200);
    assertTimeIsOffBy(0, 1, 2);
  }

  @Test
  void aNodeThatStartsWithItsClockAheadKeepsItsFinishedJobs() {
    var keep = new PolicyChange(Policy.EMPTY.withKeepFinished(HOUR / 2), List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, "*"), keep));
    cluster.enqueue("job");
    cluster.cancel(SmallCluster.QUEUE, "job");
    cluster.spillAll();

    for (Host<?> host : cluster.hosts) {
      host.crash();
      host.jumpWallClock(HOUR);
      host.start();
      cluster.world.runFor(3_000);
      host.jumpWallClock(-HOUR);
      cluster.awaitReady();
    }

    assertThat(cluster.lookUp("job")).hasSize(1);
  }

  @Test
  void andItsRecordOfWhenASlowRateLastStartedAJob() {
    var start = new SlowStart(1, Host.EPOCH_MILLIS, Host.EPOCH_MILLIS + HOUR / 2, 1);
    List<Fence> kept = new ArrayList<>();
    Host<HostedNode> host =
        cluster.world.addHost(
            4,
            platform -> {
              FenceTable table = new FenceTable(new ClusterClock(platform));
              table.apply(
                  new Fence(
                      "q",
                      new Epoch(1, 1, 1, null),
                      0,
                      Horizon.NONE,
                      0,
                      0,
                      null,
                      null,
                      List.of(start)),
                  0);
              kept.addAll(table.rows());
              return HostedNode.on(platform);
            });
    host.jumpWallClock(HOUR);
    host.start();

    assertThat(kept).flatMap(Fence::starts).containsExactly(start);
  }

  @Test
  void aTimeThatCameByASlowRoundTripIsRefined() {
    cluster.host(1).crash();
    cluster.host(1).jumpWallClock(HOUR);
    cluster.host(2).pause();
    cluster.host(3).pause();
    cluster.host(1).start();
    cluster.world.runFor(400);
    cluster.host(2).resume();
    cluster.host(3).resume();
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, 1, 2, 3);
  }

  /** A right clock, whose reader can lose the processor just after reading the wall time. */
  private static final class StallingClock implements Clock {
    private long elapsedMillis;
    private long nextStallMillis;

    @Override
    public long wallMillis() {
      long shown = Host.EPOCH_MILLIS + elapsedMillis;
      elapsedMillis += nextStallMillis;
      nextStallMillis = 0;
      return shown;
    }

    @Override
    public long monotonicNanos() {
      return elapsedMillis * 1_000_000;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 200, 15_000})
  void aStallBetweenReadingTheTwoClocksDoesNotSetTimeBack(long stallMillis) {
    StallingClock machine = new StallingClock();
    List<Long> errors = new ArrayList<>();
    var member = new ClusterMap.Member(4, "4", "", "", true, true);
    ClusterMap alone = Records.with(ClusterMap.class, ClusterMap.NONE, "members", List.of(member));
    Host<HostedNode> host =
        cluster.world.addHost(
            4,
            platform -> {
              machine.nextStallMillis = stallMillis;
              ClusterClock clock = new ClusterClock(platform.withClock(machine));
              errors.add(clock.wallMillis() - machine.wallMillis());
              // With no peer to ask, a tick takes the time from the machine.
              machine.elapsedMillis += 1_000;
              machine.nextStallMillis = stallMillis;
              clock.tick(alone);
              assertThat(clock.isAgreed()).isTrue();
              errors.add(clock.wallMillis() - machine.wallMillis());
              return HostedNode.on(platform);
            });
    host.start();

    assertThat(errors).containsExactly(0L, 0L);
  }

  @ParameterizedTest
  @ValueSource(longs = {50, -50})
  void aClockThatCreepsAwayIsNotFollowedEvenWithAPeerDown(long stepMillis) {
    cluster.host(3).crash();
    for (int step = 0; step < 600; step++) {
      cluster.host(1).jumpWallClock(stepMillis);
      cluster.world.runFor(100);
      assertThat(errorOf(1)).isBetween(-260L, 260L);
    }
    assertThat(cluster.node(1).stats(false).clockErrorMillis()).isNotZero();
  }

  @Test
  void aNodeWithNoReplicaComparesItsClockToo() {
    IntStream.rangeClosed(4, 9).forEach(cluster::start);
    cluster.world.runFor(1_000);
    cluster.ask(1, new ControlRequest.SetDuty(1, 9, ClusterMap.Duty.DRAINING));
    cluster.world.runFor(20_000);
    assertThat(cluster.node(9).stats(false).replicas()).isEmpty();
    for (int step = 0; step < 120; step++) {
      cluster.host(9).jumpWallClock(50);
      cluster.world.runFor(100);
    }
    assertTimeIsOffBy(0, 9);
  }

  /** To them it looks just like a cluster whose other clock is ahead. */
  @Test
  @ExpectedToFail(value = "two-clocks-at-a-cold-start", withExceptions = AssertionError.class)
  void twoNodesThatStartTogetherAfterALongOutagePickTheRightClock() {
    cluster.hosts.forEach(Host::powerLoss);
    cluster.world.runFor(2 * HOUR);
    cluster.host(1).jumpWallClock(-HOUR);
    cluster.host(1).start();
    cluster.host(2).start();
    cluster.world.runFor(5_000);
    assertTimeIsOffBy(0, 1, 2);
  }

  @Test
  void aThirdNodePutsTheWrongOfTwoClocksRightAtOnce() {
    cluster.hosts.forEach(Host::powerLoss);
    cluster.world.runFor(2 * HOUR);
    cluster.host(1).jumpWallClock(-HOUR);
    cluster.host(1).start();
    cluster.host(2).start();
    cluster.world.runFor(5_000);
    cluster.host(3).start();
    cluster.world.runFor(3_000);
    assertTimeIsOffBy(0, 1, 2, 3);
  }

  @Test
  void soDoesTheThirdOfFive() {
    var five = new SmallCluster(1, 5, HostedNode::on);
    five.world.runFor(2_000);
    five.hosts.forEach(Host::crash);
    five.world.runFor(2 * HOUR);
    five.host(1).jumpWallClock(-12_000);
    for (int node = 1; node <= 3; node++) {
      five.host(node).start();
      five.world.runFor(node < 3 ? 1_500 : 200);
    }
    assertTimeIsOffBy(five, 0, 1, 2, 3);
  }

  /** A paused guest's clocks, which both miss the pause. */
  private record Guest(Clock machine, LongSupplier missedMillis) implements Clock {
    @Override
    public long wallMillis() {
      return machine.wallMillis() - missedMillis.getAsLong();
    }

    @Override
    public long monotonicNanos() {
      return machine.monotonicNanos() - missedMillis.getAsLong() * 1_000_000;
    }
  }

  @ParameterizedTest(name = "for {0} ms, with a peer down: {1}")
  @CsvSource({"600,false", "8000,false", "8000,true"})
  void aMachineWhoseClocksStoodStillTakesItsPeersTime(long pauseMillis, boolean withPeerDown) {
    AtomicLong missed = new AtomicLong();
    SmallCluster guests = withNodeOneMissing(missed);
    if (withPeerDown) {
      guests.host(3).crash();
    }
    guests.world.runFor(2_000);
    guests.host(1).pause();
    guests.world.runFor(pauseMillis);
    missed.set(pauseMillis);
    guests.host(1).resume();

    guests.world.runFor(1_200);
    assertTimeIsOffBy(guests, 0, 1, 2);
    guests.world.runFor(70_000);
    assertTimeIsOffBy(guests, 0, 1, 2);
  }

  @ParameterizedTest(name = "for {0} ms")
  @ValueSource(longs = {600, 950})
  void aShortPauseDoesNotTakeItsOnlyPeersTimeBack(long pauseMillis) {
    cluster.host(3).crash();
    for (int pause = 0; pause < 10; pause++) {
      // Each begins at another point between two questions.
      cluster.world.runFor(4_100 - pauseMillis);
      cluster.host(1).pauseWithClocks();
      cluster.world.runFor(pauseMillis);
      cluster.host(1).resume();
      cluster.host(1).jumpWallClock(pauseMillis);
    }
    cluster.world.runFor(3_000);

    assertThat(List.of(errorOf(1), errorOf(2))).allMatch(millis -> Math.abs(millis) <= 250);
  }

  /** The request is read before any peer's word. */
  @Test
  void aJobThatItSavesAtOnceGetsItsWholeDelay() {
    AtomicLong missed = new AtomicLong();
    SmallCluster guests = withNodeOneMissing(missed, 1);
    List.of(2, 3).forEach(guests::start);
    guests.world.runFor(20_000);
    String id =
        IntStream.range(0, 100)
            .mapToObj(job -> "job" + job)
            .filter(each ->
                Objects.requireNonNull(guests.node(1).topology().shardOf(JobKey.hashOf(each)))
                    .replicas()
                    .contains(1))
            .findFirst()
            .orElseThrow();
    guests.host(1).pause();
    guests.world.network().partition(List.of(1), List.of(2, 3));
    guests.world.runFor(8_000);
    missed.set(8_000);
    guests.world.network().heal();
    guests.host(1).resume();

    guests.enqueue(new NewJob(id, SmallCluster.QUEUE, "a", 12_000, 0, Map.of(), new byte[1]));
    guests.world.runFor(7_000);

    assertThat(guests.lease(0)).isEmpty();
  }

  @Test
  void aMachineWhoseClocksBothRunFastDoesNotTakeItsOnlyPeerAlong() {
    assertTimeIsOffBy(afterASlewOfNodeOneWithThreeDown(), 0, 2);
  }

  @Test
  void norDoesItGoAheadItself() {
    assertThat(errorOf(afterASlewOfNodeOneWithThreeDown(), 1)).isLessThan(500);
  }

  private static SmallCluster afterASlewOfNodeOneWithThreeDown() {
    AtomicLong missed = new AtomicLong();
    SmallCluster guests = withNodeOneMissing(missed);
    guests.host(3).crash();
    for (int step = 0; step < 300; step++) {
      missed.addAndGet(-8);
      guests.world.runFor(100);
    }
    return guests;
  }

  private static SmallCluster withNodeOneMissing(AtomicLong millis) {
    return withNodeOneMissing(millis, 3);
  }

  private static SmallCluster withNodeOneMissing(AtomicLong millis, int copies) {
    return new SmallCluster(
        1,
        copies,
        machine ->
            HostedNode.on(
                machine.withClock(
                    new Guest(machine.clock(), () -> machine.self() == 1 ? millis.get() : 0))));
  }

  @ParameterizedTest
  @CsvSource({"120000,120000", "-120000,0"})
  void aRestoreMovesTheTimeUpToItsBackupsAndNeverBack(long backupAheadMillis, long movedMillis) {
    cluster.world.runFor(2_000);
    long passedMillis = cluster.node(1).timeMillis() + backupAheadMillis;

    cluster.ask(1, new ControlRequest.AcceptClocks(1, true, passedMillis));
    cluster.world.runFor(5_000);

    assertTimeIsOffBy(movedMillis, 1, 2, 3);
  }

  @Test
  void aClockThatCreepsAwayIsOutvoted() {
    for (int step = 0; step < 100; step++) {
      cluster.host(1).jumpWallClock(20);
      cluster.world.runFor(1_000);
    }
    assertTimeIsOffBy(0, 1, 2, 3);
  }
}
