package io.tidewater.simulator.faults;

import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** What every fault needs: a choice of victims, and a way to be undone later or at the end. */
final class Stage {
  final World world;
  final Cluster cluster;
  final Scenario scenario;
  private final Set<Runnable> undos = new LinkedHashSet<>();
  private final Set<Integer> lostData = new HashSet<>();
  private final long endsAtMillis;
  private boolean over;
  private boolean filledForGood;

  Stage(World world, Cluster cluster, Scenario scenario) {
    this.world = world;
    this.cluster = cluster;
    this.scenario = scenario;
    endsAtMillis = world.nowMillis() + scenario.loadMillis();
  }

  /** Until faults end. */
  long millisLeft() {
    return endsAtMillis - world.nowMillis();
  }

  void noteLostData(Host<WatchedNode> host) {
    lostData.add(host.id());
  }

  boolean hasLostData(Host<WatchedNode> host) {
    return lostData.contains(host.id());
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  /** Half the time a shard's leader, since that is where faults hurt. */
  Host<WatchedNode> anyNode() {
    List<Host<WatchedNode>> leaders = cluster.shardLeaders();
    return anyOf(leaders.isEmpty() || world.chance(0.5) ? cluster.nodes() : leaders);
  }

  /** From a blink, through the length of an election, to long enough to fall behind the log. */
  long anyMillis() {
    return world.random().nextLong(1, anyOf(List.of(50, 400, 1_500, 1_500, 5_000)));
  }

  /** Runs the step after the wait, or when faults end if that is sooner. */
  void undoAfter(long millis, Runnable undo) {
    undos.add(undo);
    world.afterMillis(
        millis,
        () -> {
          if (undos.remove(undo)) {
            undo.run();
          }
        });
  }

  /** Runs a further step of a fault after the wait, unless faults have ended. */
  void thenAfter(long millis, Runnable step) {
    world.afterMillis(
        millis,
        () -> {
          if (!over) {
            step.run();
          }
        });
  }

  /** Runs a further step of a fault as soon as the condition holds, unless faults have ended. */
  void thenOnce(BooleanSupplier condition, Runnable step) {
    thenAfter(10, condition.getAsBoolean() ? step : () -> thenOnce(condition, step));
  }

  void kill(Host<WatchedNode> host) {
    if (world.chance(0.5)) {
      host.powerLoss();
    } else {
      host.crash();
    }
  }

  void restartAfter(long millis, Host<WatchedNode> host) {
    undoAfter(millis, () -> cluster.restart(host));
  }

  void pauseFor(long millis, Host<?> host) {
    if (host.isUp() && !host.isPaused()) {
      host.pause();
      undoAfter(millis, host::resume);
    }
  }

  /** Cuts the node off from the other nodes. Clients still reach it. */
  void isolate(Host<WatchedNode> host) {
    cluster.nodes().forEach(other -> world.network().cut(host.id(), other.id()));
  }

  void healAfter(long millis) {
    undoAfter(millis, () -> world.network().heal());
  }

  /** True the first time only. */
  boolean fillsForGood() {
    boolean first = !filledForGood;
    filledForGood = true;
    return first;
  }

  void freeDisks() {
    filledForGood = false;
    cluster.nodes().forEach(host -> host.drive().setCapacityBytes(scenario.fileSystemBytes()));
  }

  boolean isFilledForGood() {
    return filledForGood;
  }

  void end() {
    over = true;
    for (Host<WatchedNode> host : cluster.nodes()) {
      host.drive().disarm();
    }
    List<Runnable> pending = List.copyOf(undos);
    undos.clear();
    pending.forEach(Runnable::run);
    world.network().calm();
    cluster.nodes().forEach(cluster::restart);
  }
}
