package io.tidewater.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DamagedIndexException;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * One seeded run: load and faults, then calm. {@link History} checks safety throughout, and at the
 * end every replica must have every committed entry and each group must commit again.
 */
final class RandomFaults {
  private record Backup(int node, Drive.Snapshot snapshot) {}

  private final Cluster cluster;
  private final World world;
  private final SplittableRandom random;
  private final int replicas;
  private final int entryBytesMax;
  private final List<Backup> backups = new ArrayList<>();
  private final Map<Integer, Integer> movesSinceCalm = new TreeMap<>();

  /** Nodes whose disks have lost data since all was last well. They are kept to a minority. */
  private final Set<Integer> amnesiacs = new HashSet<>();

  private int rotting;

  RandomFaults(long seed) {
    random = new SplittableRandom(seed);
    replicas = random.nextInt(3) == 0 ? 5 : 3;
    cluster = new Cluster(seed, replicas + random.nextInt(3), (128 << 10) << random.nextInt(4));
    world = cluster.world;
    cluster.cutsEntries = true;
    cluster.namesDeputies = true;
    entryBytesMax = Math.min(20_000, cluster.consensus(1).entryBytesMax());
    if (seed % 8 == 0) {
      world.network().useCodec(Cluster.CODEC);
    }
  }

  World world() {
    return world;
  }

  void run() {
    for (int node : cluster.nodes()) {
      // It will not cut a damaged log that it cannot copy, and must recover once it has room.
      cluster
          .host(node)
          .mayStopOn(failure ->
              failure.getCause() instanceof DamagedIndexException && !hasRoomToCopyLog(node));
      // A sync that failed in a storm may stop its node only after the calm has begun.
      cluster
          .host(node)
          .onStop(_ -> world.afterMillis(random.nextInt(1000), () -> startIfDown(node)));
    }
    int groups = 1 + random.nextInt(3);
    for (int group = 1; group <= groups; group++) {
      cluster.found(group, someNodes(replicas));
    }
    for (int storm = 0; storm < 3; storm++) {
      cluster.startLoad(List.of(2, 10, 50).get(random.nextInt(3)), entryBytesMax);
      long gapMillis = List.of(20, 150, 700).get(random.nextInt(3));
      for (int i = random.nextInt(5, 30); i > 0; i--) {
        strike(1 + random.nextInt(cluster.nodes().size()));
        world.runFor(random.nextInt(4) == 0 ? random.nextInt(3) : random.nextLong(gapMillis * 2));
      }
      calm();
    }
  }

  /** Links keep all but the mark, the last segment and one whose first batch was torn. */
  private boolean hasRoomToCopyLog(int node) {
    Drive drive = cluster.host(node).drive();
    var sizes = drive.fileSizes();
    int segmentBytes = Collections.max(sizes.subMap("wal/", "wal0").values());
    return drive.usableBytes() >= sizes.getOrDefault("wal.synced", 0) + 2L * segmentBytes;
  }

  private void strike(int node) {
    Host<Cluster.Node> host = cluster.host(node);
    switch (random.nextInt(27)) {
      case 0 -> restart(host, host::crash);
      case 1 -> restart(host, host::powerLoss);
      case 2 -> host.crashAtDiskOperation(1 + random.nextInt(12), random.nextBoolean());
      case 3 -> host.drive().failNextSync();
      case 4, 5 -> cluster.nodes().forEach(this::startIfDown);
      case 6 -> powerCutToAll();
      case 7 -> world.network().partition(List.of(node), cluster.nodes());
      case 8 -> world.network().cutOneWay(node, someNodes(1).getFirst());
      case 9 -> world.network().partition(someNodes(2), someNodes(2));
      case 10, 11 -> world.network().heal();
      case 12 -> disturbNetwork();
      case 13 -> pause(host);
      case 14 -> backups.add(new Backup(node, host.drive().snapshot()));
      case 15 -> forget(host, () -> host.drive().wipe());
      case 16, 17 -> rollBack();
      case 18 -> rot(host);
      case 19, 20 -> move();
      case 21 ->
          host.drive().setLatencyMicros(random.nextBoolean() ? 300 : random.nextInt(400_000));
      case 22 -> host.execute(program -> program.consensus.handOver());
      case 23 -> ambush(host);
      case 24, 25 -> stopGracefully(host);
      default -> squeeze(host);
    }
  }

  private void restart(Host<Cluster.Node> host, Runnable stop) {
    stop.run();
    if (random.nextBoolean()) {
      host.start();
    }
  }

  private void stopGracefully(Host<Cluster.Node> host) {
    if (host.isUp()) {
      cluster.stopGracefully(host.id());
      backups.add(new Backup(host.id(), host.drive().snapshot()));
      restart(host, host::crash);
    }
  }

  private void powerCutToAll() {
    cluster.nodes().forEach(node -> cluster.host(node).powerLoss());
    cluster.nodes().forEach(this::startIfDown);
  }

  private void startIfDown(int node) {
    if (!cluster.host(node).isUp()) {
      cluster.host(node).start();
    }
  }

  private void disturbNetwork() {
    world.network().setLoss(random.nextBoolean() ? 0 : random.nextDouble(0.3));
    world.network().setDuplication(random.nextDouble(0.3));
    world.network().setReordering(random.nextDouble(0.4), 1L << random.nextInt(11));
  }

  private void pause(Host<Cluster.Node> host) {
    if (host.isUp()) {
      host.pause();
      world.afterMillis(random.nextInt(1500), host::resume);
    }
  }

  /** Holds back checkpoints, entries or disk space. */
  private void squeeze(Host<Cluster.Node> host) {
    switch (random.nextInt(3)) {
      case 0 -> host.execute(node -> node.machines.values().forEach(m -> m.checkpointing = false));
      case 1 -> {
        Room room = List.of(Room.values()).get(random.nextInt(Room.values().length));
        host.execute(node -> node.machines.values().forEach(machine -> machine.room = room));
      }
      default -> {
        long least = Math.max(cluster.walBytes / 2 + 4096, host.drive().usedBytes());
        host.drive().setCapacityBytes(least + random.nextInt(30_000));
      }
    }
  }

  /** Commits without some nodes, then leaves them alone with one that has forgotten it. */
  private void ambush(Host<Cluster.Node> host) {
    List<Integer> away = someNodes(replicas / 2);
    List<Integer> others = new ArrayList<>(cluster.nodes());
    others.removeAll(away);
    Drive.Snapshot old = host.drive().snapshot();
    world.network().partition(away, others);
    world.runFor(random.nextInt(1200));
    world.network().heal();
    others.removeIf(node -> node == host.id());
    world.network().partition(others, cluster.nodes());
    forget(host, () -> host.drive().rollBackTo(old));
    startIfDown(host.id());
    world.runFor(random.nextInt(1200));
  }

  private void rollBack() {
    if (!backups.isEmpty()) {
      Backup backup = backups.get(random.nextInt(backups.size()));
      Host<Cluster.Node> host = cluster.host(backup.node);
      forget(host, () -> host.drive().rollBackTo(backup.snapshot));
    }
  }

  private void forget(Host<Cluster.Node> host, Runnable loss) {
    if (mayLoseData(host.id())) {
      world.count("disk wiped or rolled back");
      restart(
          host,
          () -> {
            host.crash();
            if (random.nextBoolean()) {
              host.powerLoss();
            }
            host.drive().setCapacityBytes(Long.MAX_VALUE);
            loss.run();
          });
    }
  }

  /** A flipped bit may be found long after, so its node stays suspect to the end of the run. */
  private void rot(Host<Cluster.Node> host) {
    List<Map.Entry<String, Integer>> files = List.copyOf(host.drive().fileSizes().entrySet());
    if (files.isEmpty() || (rotting != 0 && rotting != host.id()) || !mayLoseData(host.id())) {
      return;
    }
    rotting = host.id();
    for (int i = 0; i < 5; i++) {
      Map.Entry<String, Integer> file = files.get(random.nextInt(files.size()));
      int at = random.nextInt(1 + file.getValue() / 4096) * 4096 + random.nextInt(200);
      if (at < file.getValue()) {
        cluster.flipBit(host.id(), file.getKey(), at);
      }
    }
  }

  private boolean mayLoseData(int node) {
    if (amnesiacs.size() < replicas / 2) {
      amnesiacs.add(node);
    }
    return amnesiacs.contains(node);
  }

  private void move() {
    int group = 1 + random.nextInt(cluster.groups().size());
    List<Integer> voters = someNodes(replicas);
    movesSinceCalm.merge(group, 1, Integer::sum);
    cluster.aim(group, voters, random.nextBoolean() ? 0 : voters.getFirst());
  }

  private void calm() {
    world.network().calm();
    for (int node : cluster.nodes()) {
      Host<Cluster.Node> host = cluster.host(node);
      host.drive().disarm();
      host.drive().setLatencyMicros(300);
      host.drive().setCapacityBytes(Long.MAX_VALUE);
      host.resume();
      startIfDown(node);
      for (DigestMachine machine : host.program().machines.values()) {
        machine.checkpointing = true;
        machine.room = Room.AVAILABLE;
      }
    }
    cluster.stopLoad();
    cluster.awaitHealthy(20_000);
    for (int group : cluster.groups()) {
      cluster.commit(group, 3, 100);
    }
    cluster.awaitHealthy(20_000);
    world.runFor(20);
    movesSinceCalm.keySet().forEach(cluster::tidy);
    movesSinceCalm.clear();
    cluster.groups().forEach(this::checkPayloads);
    amnesiacs.removeIf(node -> node != rotting);
    for (int node : cluster.nodes()) {
      long onDisk =
          cluster.host(node).drive().fileSizes().tailMap("wal/").values().stream()
              .mapToLong(s -> s)
              .sum();
      assertThat(onDisk).as("the write-ahead log's size").isLessThanOrEqualTo(cluster.walBytes);
    }
  }

  /** The replicas that moves left behind are gone, and the next storm may take other disks. */
  private void checkPayloads(int group) {
    for (long index : cluster.history(group).indexes()) {
      assertThat(cluster.holders(group, index))
          .as("copies of the payload of entry %d of group %d", index, group)
          .isGreaterThan(replicas / 2);
    }
  }

  private List<Integer> someNodes(int count) {
    List<Integer> nodes = new ArrayList<>(cluster.nodes());
    Collections.shuffle(nodes, random);
    return nodes.subList(0, count);
  }
}
