package io.tidewater.simulator.faults;

import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.List;

/** Trouble with processes, disks and clocks that destroys nothing which was synced. */
final class HostFaults {
  private static final long STOP_MILLIS_MAX = 3_000;
  private static final long HOUR_MILLIS = 3_600_000;

  private final Stage stage;
  private final World world;
  private boolean hasWrongClock;

  HostFaults(Stage stage) {
    this.stage = stage;
    this.world = stage.world;
  }

  List<Fault> all() {
    return List.of(
        new Fault("node killed", () -> kill(stage.anyNode())),
        new Fault("node killed in a disk task", this::killInDiskTask),
        new Fault("power cut to every node", this::blackout),
        new Fault("power cut after a restart", this::cutPowerAfterRestart),
        new Fault("graceful restart", () -> stopGracefully(stage.anyNode())),
        new Fault("node paused", () -> stage.pauseFor(stage.anyMillis(), stage.anyNode())),
        new Fault("slow disk", this::slowDisk),
        new Fault("full disk", this::fullDisk),
        new Fault("last byte taken", this::takeLastByte),
        new Fault("failed fsync", () -> stage.anyNode().drive().failNextSync()),
        new Fault("clock jump", this::clockJump),
        new Fault("wrong clock", this::wrongClock));
  }

  private void kill(Host<WatchedNode> host) {
    stage.kill(host);
    stage.restartAfter(stage.anyMillis(), host);
  }

  private void killInDiskTask() {
    stage.anyNode().crashAtDiskOperation(world.random().nextInt(1, 30), world.chance(0.7));
  }

  /** The second life finds, in the page cache alone, what the first did not live to sync. */
  private void cutPowerAfterRestart() {
    Host<WatchedNode> host = stage.anyNode();
    switch (world.random().nextInt(3)) {
      case 0 -> host.drive().index().crashBeforeNextSync();
      case 1 -> host.drive().failNextSync();
      default -> host.crashAtDiskOperation(world.random().nextInt(1, 30), false);
    }
    Runnable cut =
        () -> {
          host.powerLoss();
          stage.restartAfter(stage.anyMillis(), host);
        };
    stage.thenOnce(
        () -> !host.isUp(),
        () -> stage.thenOnce(host::isUp, () -> stage.thenAfter(stage.anyMillis(), cut)));
  }

  private void blackout() {
    for (Host<WatchedNode> host : stage.cluster.nodes()) {
      host.powerLoss();
      stage.restartAfter(world.random().nextLong(1, 600), host);
    }
  }

  void stopGracefully(Host<WatchedNode> host) {
    stopGracefully(host, () -> {});
  }

  void stopGracefully(Host<WatchedNode> host, Runnable onceStopped) {
    if (host.isUp()) {
      host.execute(life -> life.node().beginStop());
      stopWhenReady(host, host.program(), world.nowMillis() + STOP_MILLIS_MAX, onceStopped);
    }
  }

  /** A stop that has begun must end, even after faults have. */
  private void stopWhenReady(
      Host<WatchedNode> host, WatchedNode life, long deadlineMillis, Runnable onceStopped) {
    if (!host.isUp() || !life.equals(host.program())) {
      return;
    }
    if (life.node().mayStop() || world.nowMillis() > deadlineMillis) {
      host.crash();
      onceStopped.run();
      stage.restartAfter(world.random().nextLong(1, 500), host);
    } else {
      world.afterMillis(10, () -> stopWhenReady(host, life, deadlineMillis, onceStopped));
    }
  }

  private void slowDisk() {
    Drive drive = stage.anyNode().drive();
    drive.setLatencyMicros(stage.anyOf(List.of(20_000, 100_000, 600_000)));
    stage.undoAfter(stage.anyMillis(), () -> drive.setLatencyMicros(stage.scenario.diskMicros()));
  }

  private void fullDisk() {
    if (stage.isFilledForGood()) {
      return;
    }
    long millis = stage.anyMillis();
    stage.cluster.audits().quota().diskFullFor(millis);
    for (Host<?> host : world.chance(0.3) ? stage.cluster.nodes() : List.of(stage.anyNode())) {
      Drive drive = host.drive();
      drive.setCapacityBytes(
          Math.min(
              stage.scenario.fileSystemBytes(),
              drive.usedBytes() + world.random().nextInt(20_000)));
      stage.undoAfter(
          millis,
          () -> {
            if (!stage.isFilledForGood()) {
              drive.setCapacityBytes(stage.scenario.fileSystemBytes());
            }
          });
    }
  }

  /**
   * Another program writes until every disk is full, and keeps the space until all jobs are done.
   * It may go on to take whatever is freed, for a while or to the end.
   */
  void takeLastByte() {
    if (stage.fillsForGood()) {
      world.trace("the last byte is taken");
      stage.cluster.audits().quota().diskFullFor(Integer.MAX_VALUE);
      for (Host<WatchedNode> host : stage.cluster.nodes()) {
        long untilMillis = world.nowMillis() + stage.anyOf(List.of(0, 1_000, Integer.MAX_VALUE));
        fill(host, stage.anyOf(List.of(1, 30)), untilMillis);
      }
    }
  }

  private void fill(Host<WatchedNode> host, int steps, long untilMillis) {
    Drive drive = host.drive();
    // An empty node has nothing to drain, and needs room for its first files.
    boolean empty = drive.index().rowCount() == 0 && !drive.fileSizes().containsKey("ballast");
    if (empty || !stage.isFilledForGood()) {
      drive.setCapacityBytes(stage.scenario.fileSystemBytes());
      return;
    }
    drive.setCapacityBytes(drive.usedBytes() + drive.usableBytes() * (steps - 1) / (steps + 3));
    if (steps > 1 || world.nowMillis() < untilMillis) {
      world.afterMillis(20, () -> fill(host, Math.max(1, steps - 1), untilMillis));
    }
  }

  /** One clock of three or more is off by an hour, often through a restart, and shifts nothing. */
  private void wrongClock() {
    if (stage.scenario.copies() < 3 || hasWrongClock) {
      return;
    }
    Host<WatchedNode> host = stage.anyNode();
    long millis = world.chance(0.5) ? HOUR_MILLIS : -HOUR_MILLIS;
    hasWrongClock = true;
    stage.cluster.audits().history().allowBorrowedTime();
    host.jumpWallClock(millis);
    if (world.chance(0.3)) {
      kill(host);
    }
    stage.undoAfter(
        4 * stage.anyMillis(),
        () -> {
          host.jumpWallClock(-millis);
          hasWrongClock = false;
        });
  }

  private void clockJump() {
    Host<WatchedNode> host = stage.anyNode();
    long millis = stage.anyMillis() * (world.chance(0.5) ? 1 : -1);
    stage.cluster.audits().history().allowSkew(Math.abs(millis));
    host.jumpWallClock(millis);
    stage.undoAfter(2 * stage.anyMillis(), () -> host.jumpWallClock(-millis));
  }
}
