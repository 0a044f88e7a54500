package io.tidewater.simulator.faults;

import io.tidewater.protocol.ClusterMap.Duty;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Console;
import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Trouble that destroys synced data. The promises hold while one good copy is left, so only a
 * minority of nodes is ever short of what it once had.
 */
final class DataFaults {
  /** How long a node must be well before it counts as a copy again. */
  private static final int WELL_POLLS = 5;

  private final Stage stage;
  private final World world;
  private final Map<Integer, Drive.Snapshot> backups = new HashMap<>();

  /** How many of each node's losses are not yet made good. Nobody knows when a flipped bit is. */
  private final Map<Integer, Integer> losses = new HashMap<>();

  private boolean awaitsRejoining;

  DataFaults(Stage stage) {
    this.stage = stage;
    this.world = stage.world;
    stage.cluster.nodes().forEach(this::backUp);
  }

  List<Fault> all() {
    return List.of(
        loss("disk wiped", this::wipe),
        loss("disk rolled back", this::rollBack),
        loss("bits flipped", this::flipBits),
        loss("index damaged", this::damageIndex),
        loss("old disk while the other copy is away", backedUp(this::oldDiskWhileOtherCopyIsAway)),
        loss("old disk beside a deposed leader", backedUp(this::oldDiskBesideDeposedLeader)),
        loss("old disk beside a node that joins again", this::oldDiskBesideRejoiningNode),
        loss("old disk copied while its node was stopped", this::oldDiskOfStoppedNode),
        new Fault("most disks swapped for empty ones, and back", this::swapMostDisks));
  }

  /** These are made good in time, so that one disk after another can be lost. */
  List<Fault> wholeDisks() {
    return List.of(
        loss("disk wiped", this::wipe),
        loss("disk rolled back", this::rollBack),
        loss("index damaged", this::damageIndex));
  }

  private Fault loss(String name, Consumer<Host<WatchedNode>> strike) {
    return new Fault(
        name,
        () -> {
          Host<WatchedNode> host = stage.anyNode();
          int copies = Math.min(stage.scenario.copies(), stage.cluster.map().controlNodes().size());
          if (losses.size() + (losses.containsKey(host.id()) ? 0 : 1) <= (copies - 1) / 2) {
            losses.merge(host.id(), 1, Integer::sum);
            stage.noteLostData(host);
            strike.accept(host);
          } else {
            world.count("fault withheld to keep a good copy");
          }
        });
  }

  private void backUp(Host<WatchedNode> host) {
    backups.put(host.id(), host.drive().snapshot());
  }

  private Consumer<Host<WatchedNode>> backedUp(Consumer<Host<WatchedNode>> strike) {
    return host -> {
      backUp(host);
      strike.accept(host);
    };
  }

  /** The copy has all that its node knew when it stopped, and nothing of the life after. */
  private void oldDiskOfStoppedNode(Host<WatchedNode> host) {
    Consumer<Host<WatchedNode>> ambush =
        world.chance(0.5) ? this::oldDiskWhileOtherCopyIsAway : this::oldDiskBesideDeposedLeader;
    new HostFaults(stage)
        .stopGracefully(
            host,
            () -> {
              backUp(host);
              stage.thenOnce(() -> Cluster.isWell(host), () -> ambush.accept(host));
            });
  }

  /**
   * Jobs are saved without a minority, and the other nodes return empty. Their own disks are put
   * back later, so nothing is lost unless a shard carries on meanwhile.
   */
  private void swapMostDisks() {
    List<Host<WatchedNode>> nodes = new ArrayList<>(stage.cluster.nodes());
    if (!losses.isEmpty() || nodes.size() != stage.scenario.copies() || stage.scenario.growing()) {
      world.count("fault withheld to keep a good copy");
      return;
    }
    Collections.shuffle(nodes, world.random());
    List<Host<WatchedNode>> most = nodes.subList(nodes.size() / 2, nodes.size());
    most.forEach(host -> losses.put(host.id(), 1));
    nodes.subList(0, nodes.size() / 2).forEach(stage::isolate);
    stage.thenAfter(
        world.random().nextLong(300, 1_500),
        () -> {
          world.network().heal();
          if (!most.stream().allMatch(Cluster::isWell)) {
            // One may have said farewell. Its shards would rightly go on, and then lose two disks.
            most.forEach(host -> losses.remove(host.id()));
            return;
          }
          world.count("most disks were lost at once");
          for (Host<WatchedNode> host : most) {
            stage.noteLostData(host);
            host.powerLoss();
            backUp(host);
            stage.cluster.replaceDisk(host);
            stage.restartAfter(10, host);
          }
          stage.undoAfter(world.random().nextLong(1_500, 4_000), () -> putBack(most));
        });
  }

  private void putBack(List<Host<WatchedNode>> hosts) {
    for (Host<WatchedNode> host : hosts) {
      host.drive().setCapacityBytes(stage.scenario.fileSystemBytes());
      returnOnBackup(host, 10);
    }
  }

  private void wipe(Host<WatchedNode> host) {
    stage.kill(host);
    stage.cluster.replaceDisk(host);
    stage.restartAfter(stage.anyMillis(), host);
    forgiveOnceWell(host, 0);
  }

  private void rollBack(Host<WatchedNode> host) {
    if (world.chance(0.7) || !backups.containsKey(host.id())) {
      backUp(host);
    }
    stage.thenAfter(stage.anyMillis(), () -> returnOnBackup(host, stage.anyMillis()));
  }

  private void returnOnBackup(Host<WatchedNode> host, long downMillis) {
    stage.kill(host);
    host.drive().rollBackTo(Objects.requireNonNull(backups.get(host.id())));
    if (host.drive().usableBytes() == 0) {
      // The older files must fit, though another program has since taken what they gave up.
      host.drive().setCapacityBytes(host.drive().usedBytes());
    }
    stage.restartAfter(downMillis, host);
    forgiveOnceWell(host, 0);
  }

  private void flipBits(Host<WatchedNode> host) {
    List<Map.Entry<String, Integer>> files =
        host.drive().fileSizes().entrySet().stream()
            .filter(file -> file.getValue() > 0 && file.getKey().contains("/"))
            .toList();
    for (int flips = files.isEmpty() ? 0 : world.random().nextInt(1, 5); flips > 0; flips--) {
      Map.Entry<String, Integer> file = stage.anyOf(files);
      int position = world.random().nextInt(file.getValue());
      world.trace("n" + host.id() + " flips bits of " + file.getKey() + " at " + position);
      if (file.getKey().startsWith("wal/")) {
        stage.cluster.flippedBitsOfLog(host.id());
      }
      if (world.chance(0.3)) {
        host.drive().flipBit(file.getKey(), position);
      } else {
        host.drive().garble(file.getKey(), position);
      }
    }
    if (world.chance(0.5)) {
      stage.kill(host);
      stage.restartAfter(stage.anyMillis(), host);
    }
  }

  private void damageIndex(Host<WatchedNode> host) {
    host.drive().index().damage();
    forgiveOnceWell(host, 0);
  }

  /** Jobs are saved on A and B while C is away. A goes down, and B returns on an older disk. */
  private void oldDiskWhileOtherCopyIsAway(Host<WatchedNode> nodeB) {
    List<Host<WatchedNode>> others = otherLogNodes(nodeB);
    int away = stage.scenario.copies() / 2;
    others.subList(0, away).forEach(stage::isolate);
    stage.thenAfter(
        world.random().nextLong(300, 1_500),
        () -> {
          for (Host<WatchedNode> nodeA : others.subList(away, others.size())) {
            stage.kill(nodeA);
            stage.restartAfter(world.random().nextLong(1_000, 2_500), nodeA);
          }
          returnOnBackup(nodeB, 10);
          world.network().heal();
        });
  }

  /** B helps to replace a frozen leader, forgets that, and then meets only the old leader. */
  private void oldDiskBesideDeposedLeader(Host<WatchedNode> nodeB) {
    List<Host<WatchedNode>> others = otherLogNodes(nodeB);
    List<Host<WatchedNode>> leaders = stage.cluster.shardLeaders();
    Host<WatchedNode> deposed =
        others.stream().filter(leaders::contains).findFirst().orElse(others.getFirst());
    long frozenMillis = world.random().nextLong(600, 1_500);
    stage.isolate(deposed);
    stage.pauseFor(frozenMillis + 20, deposed);
    stage.thenAfter(
        frozenMillis,
        () -> {
          world.network().heal();
          for (Host<WatchedNode> other : stage.cluster.nodes()) {
            if (!other.equals(deposed) && !other.equals(nodeB)) {
              world.network().partition(List.of(other.id()), List.of(deposed.id(), nodeB.id()));
            }
          }
          returnOnBackup(nodeB, 1);
          stage.healAfter(world.random().nextLong(500, 1_500));
        });
  }

  /**
   * While C sleeps, A's replicas move to D. Just as A is given one again, D is cut off and B
   * returns on a disk that names A, B and C.
   */
  private void oldDiskBesideRejoiningNode(Host<WatchedNode> nodeB) {
    List<Host<WatchedNode>> others = otherLogNodes(nodeB);
    if (others.size() != 3 || stage.scenario.growing() || awaitsRejoining) {
      rollBack(nodeB);
      return;
    }
    awaitsRejoining = true;
    Host<WatchedNode> nodeA = others.get(0);
    Host<WatchedNode> nodeC = others.get(1);
    backUp(nodeB);
    stage.pauseFor(Integer.MAX_VALUE, nodeC);
    setDuty(nodeA, Duty.DRAINING);
    int replicas = Cluster.replicasOf(nodeA).size();
    stage.thenOnce(
        () -> nodeA.isUp() && Cluster.replicasOf(nodeA).size() <= replicas / 2,
        () -> {
          Set<Integer> kept = groupsOn(nodeA);
          setDuty(nodeA, Duty.ACTIVE);
          stage.thenOnce(
              () -> !kept.containsAll(groupsOn(nodeA)),
              () -> {
                world.count("an old disk met a node that was joining again");
                stage.isolate(others.get(2));
                stage.healAfter(world.random().nextLong(1_000, 2_500));
                returnOnBackup(nodeB, 1);
                nodeC.resume();
              });
        });
  }

  private static Set<Integer> groupsOn(Host<WatchedNode> host) {
    return Cluster.replicasOf(host).stream()
        .map(NodeStats.Replica::shard)
        .collect(Collectors.toSet());
  }

  private void setDuty(Host<WatchedNode> host, Duty duty) {
    new Console(world, stage.cluster).send(new ControlRequest.SetDuty(1, host.id(), duty), _ -> {});
  }

  private List<Host<WatchedNode>> otherLogNodes(Host<WatchedNode> host) {
    List<Host<WatchedNode>> others = new ArrayList<>(stage.cluster.nodes());
    others.removeIf(other -> other.equals(host) || !stage.cluster.settingsOf(other).log());
    Collections.shuffle(others, world.random());
    return others;
  }

  /** A node on an old map does not know what it has lost, and so reports no trouble. */
  private boolean hasItsReplicas(Host<WatchedNode> host) {
    Set<Integer> open = groupsOn(host);
    return stage.cluster.latestMapEver().groups().stream()
        .allMatch(group -> !group.replicas().contains(host.id()) || open.contains(group.id()));
  }

  private void forgiveOnceWell(Host<WatchedNode> host, int wellPolls) {
    if (wellPolls == WELL_POLLS) {
      losses.computeIfPresent(host.id(), (_, count) -> count == 1 ? null : count - 1);
      return;
    }
    stage.thenAfter(
        100,
        () -> {
          boolean well =
              Cluster.isWell(host) && hasItsReplicas(host) && !host.drive().index().isDamaged();
          forgiveOnceWell(host, well && !host.isPaused() ? wellPolls + 1 : 0);
        });
  }
}
