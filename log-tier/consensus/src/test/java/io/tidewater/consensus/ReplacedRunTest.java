package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two live processes under one ID and one name. {@link History} checks that nothing is lost. */
class ReplacedRunTest {
  private static final long WAL_BYTES = 1 << 20;

  private static Host<Cluster.Node> replaceWhileFrozen(Cluster cluster, int node) {
    cluster.commit(1, 5, 100);
    cluster.host(node).pause();
    cluster.world.network().partition(List.of(node), cluster.nodes());
    Host<Cluster.Node> frozen = cluster.replace(node);
    cluster.await("it has caught up", () -> cluster.replica(node).trouble().isEmpty(), 5_000);
    return frozen;
  }

  /** Each side has a majority of the IDs. */
  private static void thawBeside(Cluster cluster, Host<Cluster.Node> frozen, List<Integer> side) {
    List<Integer> rest =
        cluster.nodes().stream()
            .filter(node -> !side.contains(node))
            .map(node -> cluster.host(node).id())
            .toList();
    cluster.world.network().heal();
    cluster.world.network().partition(side, rest);
    cluster.world.network().partition(List.of(frozen.id()), rest);
    cluster.commit(1, 5, 100);
    frozen.resume();
    cluster.startLoad(20, 100);
    cluster.world.runFor(3_000);
    cluster.stopLoad();
  }

  private static void assertOnlyItStops(Cluster cluster, Host<Cluster.Node> replaced) {
    cluster.world.network().calm();
    cluster.await("the replaced process stops", () -> !replaced.isUp(), 5_000);
    cluster.commit(1, 5, 100);
    cluster.awaitHealthy(5_000);
  }

  @Seeds
  void aReplacedProcessMakesNoMajorityWithAPeerOfItsSuccessor(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    Host<Cluster.Node> frozen = replaceWhileFrozen(cluster, seed % 2 == 0 ? 1 : 3);
    thawBeside(cluster, frozen, List.of(2));
    assertThat(frozen.isUp()).isFalse();
    assertOnlyItStops(cluster, frozen);
  }

  @Seeds
  void norAfterAnyNumberOfPowerCuts(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    Host<Cluster.Node> frozen = replaceWhileFrozen(cluster, 3);
    for (int cut = 0; cut < seed; cut++) {
      cluster.nodes().forEach(node -> cluster.reboot(node, _ -> {}));
      cluster.awaitHealthy(5_000);
    }
    cluster.host(3).powerLoss();
    List.of(1, 2).forEach(node -> cluster.reboot(node, _ -> {}));
    cluster.world.network().heal();
    frozen.resume();
    cluster.world.runFor(3_000);
    assertThat(frozen.isUp()).isFalse();
    assertThat(cluster.leader(1)).isZero();
    cluster.host(3).start();
    assertOnlyItStops(cluster, frozen);
  }

  @Seeds
  void norWithPeersThatNeverHeardItsSuccessor(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 5, WAL_BYTES);
    int nextMachine = 6;
    cluster.world.network().partition(List.of(nextMachine), List.of(2, 3, 4));
    cluster.world.network().partition(List.of(4), cluster.nodes());
    Host<Cluster.Node> frozen = replaceWhileFrozen(cluster, 5);
    thawBeside(cluster, frozen, List.of(3, 4));
    assertOnlyItStops(cluster, frozen);
  }

  @Seeds
  void norWithAPeerThatHasLostItsDiskSince(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 3, WAL_BYTES);
    Host<Cluster.Node> frozen = replaceWhileFrozen(cluster, 3);
    cluster.world.network().cut(2, cluster.host(3).id());
    cluster.reboot(2, Drive::wipe);
    cluster.awaitHealthy(5_000);
    thawBeside(cluster, frozen, List.of(2));
    assertOnlyItStops(cluster, frozen);
  }

  @Seeds
  void norWithAPeerThatHasJoinedSince(long seed) {
    Cluster cluster = new Cluster(seed, 4, WAL_BYTES);
    cluster.found(1, List.of(1, 2, 3));
    Host<Cluster.Node> frozen = replaceWhileFrozen(cluster, 3);
    cluster.world.network().cut(4, cluster.host(3).id());
    cluster.aim(1, List.of(1, 3, 4), 1);
    cluster.awaitHealthy(5_000);
    thawBeside(cluster, frozen, List.of(4));
    assertOnlyItStops(cluster, frozen);
  }

  @Seeds
  void aProcessDoesNotStopForDeadRunsThatOnlyAnAbsentPeerKnew(long seed) {
    Cluster cluster = Cluster.ofOneGroup(seed, 5, WAL_BYTES);
    cluster.world.network().partition(List.of(4, 5), List.of(1, 2, 3));
    for (int run = 0; run <= seed % 4; run++) {
      cluster.restart(5, _ -> {});
      cluster.world.runFor(500);
    }
    cluster.world.network().heal();
    cluster.world.network().partition(List.of(4), cluster.nodes());
    cluster.reboot(5, Drive::wipe);
    cluster.await("it has caught up", () -> cluster.replica(5).trouble().isEmpty(), 5_000);
    cluster.world.network().heal();
    cluster.commit(1, 5, 100);
    cluster.world.runFor(1_000);
    cluster.awaitHealthy(5_000);
  }

  @Seeds
  void norForFarHigherOnesThatItHearsOfAfterItHasTakenPart(long seed) {
    checkThatItOutlivesFarHigherRuns(seed, 0);
  }

  @Test
  @ExpectedToFail(
      value = "emptied-node-takes-itself-for-replaced",
      withExceptions = ReplacedException.class)
  void norIfItsClockIsBehindTheirStart() {
    checkThatItOutlivesFarHigherRuns(2, 60_000);
  }

  private static void checkThatItOutlivesFarHigherRuns(long seed, long behindMillis) {
    Cluster cluster = Cluster.ofOneGroup(seed, 5, WAL_BYTES);
    var oldDisk = cluster.host(5).drive().snapshot();
    cluster.world.network().partition(List.of(4, 5), List.of(1, 2, 3));
    for (int run = 0; run < 8; run++) {
      cluster.restart(5, _ -> {});
      cluster.world.runFor(500);
    }
    cluster.world.network().heal();
    cluster.world.network().partition(List.of(4), cluster.nodes());
    cluster.host(5).jumpWallClock(-behindMillis);
    cluster.reboot(5, seed % 2 == 0 ? Drive::wipe : drive -> drive.rollBackTo(oldDisk));
    cluster.await("it has caught up", () -> cluster.replica(5).trouble().isEmpty(), 5_000);
    cluster.world.network().heal();
    cluster.commit(1, 5, 100);
    cluster.world.runFor(1_000);
    assertThat(cluster.host(5).isUp()).isTrue();
    cluster.awaitHealthy(5_000);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void nothingIsLostWhileTwoProcessesRunAmidPartitionsAndRestarts(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int size = random.nextBoolean() ? 3 : 5;
    Cluster cluster = Cluster.ofOneGroup(seed, size, WAL_BYTES);
    cluster.world.network().setReordering(0.1, 50);
    cluster.startLoad(20, 100);
    int node = 1 + random.nextInt(size);
    Host<Cluster.Node> replaced = cluster.replace(node);
    List<Integer> machines = new ArrayList<>(cluster.nodes());
    machines.set(node - 1, cluster.host(node).id());
    for (int step = 0; step < 6; step++) {
      Collections.shuffle(machines, random);
      int beside = step == 0 ? random.nextInt(size / 2) : size / 2;
      List<Integer> rest = machines.subList(beside, size);
      cluster.world.network().heal();
      cluster.world.network().partition(machines.subList(0, beside), rest);
      cluster.world.network().partition(List.of(node), rest);
      cluster.world.network().cut(rest.getFirst(), rest.get(random.nextInt(rest.size())));
      if (random.nextInt(3) == 0) {
        cluster.reboot(1 + random.nextInt(size), _ -> {});
      }
      cluster.world.runFor(random.nextInt(2_000));
    }
    cluster.stopLoad();
    assertOnlyItStops(cluster, replaced);
  }
}
