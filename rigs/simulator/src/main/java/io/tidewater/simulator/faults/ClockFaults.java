package io.tidewater.simulator.faults;

import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;

/**
 * Faults of every clock at once, and of a whole machine's. The checks go by true time, and allow
 * nothing for a fault's size. Most nodes stay up, as nothing can measure a stop of them all.
 */
final class ClockFaults {
  private final Stage stage;
  private final World world;
  private long wholeAtMillis;

  /** The scenario's log nodes must not dispatch. */
  ClockFaults(Stage stage) {
    this.stage = stage;
    this.world = stage.world;
  }

  List<Fault> all() {
    return List.of(
        new Fault("every clock stepped", this::stepEveryClock),
        new Fault("every clock creeps", () -> creep(stage.anyOf(List.of(-40, 40)), 100)),
        new Fault("machine paused with its clocks", () -> pauseMachine(false)),
        new Fault("machine paused with its clocks, and its peers away", () -> pauseMachine(true)),
        new Fault("log node killed", this::restartOne));
  }

  /** As by one time server, whose word reaches each machine at its own time. */
  private void stepEveryClock() {
    long millis = stage.anyOf(List.of(200L, 700L, 20_000L, 3_600_000L));
    long stepMillis = world.chance(0.7) ? millis : -millis;
    for (Host<WatchedNode> host : stage.cluster.nodes()) {
      world.afterMillis(world.random().nextLong(300), () -> host.jumpWallClock(stepMillis));
    }
  }

  private void creep(long stepMillis, int steps) {
    stage.cluster.nodes().forEach(host -> host.jumpWallClock(stepMillis));
    if (steps > 1) {
      stage.thenAfter(50, () -> creep(stepMillis, steps - 1));
    }
  }

  /**
   * Only a leader that does not dispatch, as the right to start jobs relies on a steady clock. With
   * its peers away it keeps the lead, and dates what has waited for it.
   */
  private void pauseMachine(boolean withPeersAway) {
    List<Host<WatchedNode>> leaders = stage.cluster.shardLeaders();
    long millis = stage.anyMillis();
    if (leaders.isEmpty() || !claimWholeCluster(millis)) {
      return;
    }
    Host<WatchedNode> host = stage.anyOf(leaders);
    host.pauseWithClocks();
    if (withPeersAway) {
      logNodes().forEach(peer -> stage.pauseFor(millis, peer));
    }
    stage.undoAfter(millis, host::resume);
    // Its time daemon notices in the end.
    world.afterMillis(millis + stage.anyMillis(), () -> host.jumpWallClock(millis));
  }

  private void restartOne() {
    long millis = stage.anyMillis();
    if (claimWholeCluster(millis)) {
      Host<WatchedNode> host = stage.anyOf(logNodes());
      stage.kill(host);
      stage.restartAfter(millis, host);
    }
  }

  /** Dispatchers stay up, so that no job may run twice. */
  private List<Host<WatchedNode>> logNodes() {
    return stage.cluster.running().stream()
        .filter(host -> !stage.cluster.settingsOf(host).dispatch())
        .toList();
  }

  private boolean claimWholeCluster(long forMillis) {
    boolean isWhole =
        world.nowMillis() > wholeAtMillis
            && stage.cluster.nodes().stream().allMatch(Cluster::isWell);
    if (isWhole) {
      wholeAtMillis = world.nowMillis() + forMillis;
    }
    return isWhole;
  }
}
