package io.tidewater.chaos.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Promise;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.chaos.load.Backup;
import io.tidewater.chaos.load.Load;
import io.tidewater.chaos.load.Sleeper;
import io.tidewater.protocol.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Injects one fault at a time, in an order and on nodes that a seed decides. */
public final class Schedule {
  private static final long REJOIN_MICROS_MAX = 20_000_000;

  private final Cluster cluster;
  private final Load load;
  private final Recorder history;
  private final Random random;
  private final Consumer<String> progress;

  public Schedule(
      Cluster cluster, Load load, Recorder history, long seed, Consumer<String> progress) {
    this.cluster = cluster;
    this.load = load;
    this.history = history;
    this.progress = progress;
    random = new Random(seed);
  }

  /** Runs whole rounds of the faults, each in a new order, until the time is up. */
  public void run(List<FaultKind> kinds, Duration length) throws IOException, InterruptedException {
    long origin = history.now();
    do {
      for (FaultKind kind : shuffled(kinds)) {
        rest(4_000, 6_000);
        List<Node> nodes = shuffled(cluster.members);
        long start = history.now();
        List<Integer> ids = inject(kind, nodes).stream().map(node -> node.id).toList();
        boolean ready = cluster.awaitReady();
        cluster.checkMemory();
        history.add(new Event.Fault(kind.label(), ids, start, history.now()));
        progress.accept(
            "%5.0f s  %s %s, all ready after %.1f s"
                .formatted(
                    (start - origin) / 1e6, kind.label(), ids, (history.now() - start) / 1e6));
        if (!ready) {
          history.breach(
              Promise.AVAILABLE, "not every node became ready after " + kind.label() + " " + ids);
          return;
        }
      }
    } while (history.now() - origin < length.toNanos() / 1_000);
  }

  /** Returns the nodes that it hit. */
  private List<Node> inject(FaultKind kind, List<Node> nodes)
      throws IOException, InterruptedException {
    // As many as the cluster must survive: one of three, or two of five.
    List<Node> minority = nodes.subList(0, 1 + random.nextInt(nodes.size() / 2));
    int one = nodes.getFirst().id;
    int other = nodes.getLast().id;
    List<Integer> side = minority.stream().map(node -> node.id).toList();
    boolean outward = random.nextBoolean();
    return switch (kind) {
      case KILL -> bounce(minority, Node::kill, node -> {});
      case RESTART -> bounce(nodes.subList(0, 1), Node::terminate, node -> {});
      case REJOIN -> rejoin(nodes.getFirst(), nodes.getLast());
      case WIPE -> bounce(nodes.subList(0, 1), Node::kill, Node::wipe);
      case KILL_ALL -> bounce(nodes, Node::kill, node -> {});
      case PAUSE -> pause(minority);
      case CUT_OFF -> partition(minority, (from, to) -> side.contains(from) != side.contains(to));
      case ISOLATE ->
          partition(
              minority,
              (from, to) -> betweenNodes(from, to) && side.contains(from) != side.contains(to));
      case DEPOSED -> depose(nodes.getFirst());
      case ONE_WAY ->
          partition(
              nodes.subList(0, 1),
              (from, to) -> betweenNodes(from, to) && (outward ? from : to) == one);
      case ONE_LINK ->
          partition(
              List.of(nodes.getFirst(), nodes.getLast()),
              (from, to) -> (from == one && to == other) || (from == other && to == one));
      case REFUSE -> refuse(nodes);
      case UNREACHABLE -> hideFromClients(nodes.getFirst(), false);
      case RESET -> hideFromClients(nodes.getFirst(), true);
      case DAMAGE ->
          bounce(nodes.subList(0, 1), Node::kill, node -> node.damage(random.nextLong()));
      case OLD_DISK -> {
        nodes.getFirst().copyDisk();
        rest(2_000, 4_000);
        yield bounce(nodes.subList(0, 1), Node::kill, Node::restoreDisk);
      }
      case OLD_MAJORITY -> oldMajority(nodes);
      case LOST_MAJORITY -> lostMajority(nodes);
      case BACKUP -> backUp(nodes.getFirst());
      case FLURRY -> flurry(nodes);
      case QUOTA -> quota(nodes);
      case DRAIN -> drain(nodes.getFirst());
      case RESIZE -> replace(nodes.getFirst(), List.of());
      case REPLACE -> replace(nodes.getFirst(), List.of(nodes.getLast()));
    };
  }

  private interface Step {
    void on(Node node) throws IOException, InterruptedException;
  }

  private List<Node> bounce(List<Node> nodes, Step stop, Step whileDown)
      throws IOException, InterruptedException {
    if (nodes.size() > 1) {
      each(nodes, node -> node.signal("STOP")); // So that none outlives another by much.
    }
    each(nodes, stop);
    each(nodes, whileDown);
    rest(100, 3_000);
    each(nodes, cluster::start);
    return nodes;
  }

  /** A node that stopped gracefully must come back without waiting for a peer that is down. */
  private List<Node> rejoin(Node dead, Node restarted) throws IOException, InterruptedException {
    dead.kill();
    rest(2_000, 4_000);
    bounce(List.of(restarted), Node::terminate, node -> {});
    cluster.awaitAlive(List.of(restarted));
    long start = history.now();
    while (!restarted.isReady()) {
      if (history.now() - start > REJOIN_MICROS_MAX) {
        history.breach(
            Promise.AVAILABLE,
            "node " + restarted.id + " stopped gracefully, and then waited for node " + dead.id);
        break;
      }
      Thread.sleep(50);
    }
    cluster.start(dead);
    return List.of(dead, restarted);
  }

  private List<Node> drain(Node node) throws InterruptedException {
    cluster.setDuty(node, ClusterMap.Duty.DRAINING);
    rest(4_000, 6_000);
    cluster.setDuty(node, ClusterMap.Duty.ACTIVE);
    return List.of(node);
  }

  private List<Node> pause(List<Node> nodes) throws IOException, InterruptedException {
    each(nodes, node -> node.signal("STOP"));
    rest(1_500, 6_000);
    each(nodes, node -> node.signal("CONT"));
    return nodes;
  }

  private List<Node> partition(List<Node> nodes, Network.Cut cut) throws InterruptedException {
    cluster.network.cut(cut);
    rest(2_000, 7_000);
    if (!cluster.network.heldNodes()) {
      throw new IllegalStateException(
          "the partition stopped no traffic between nodes, so it tested nothing");
    }
    cluster.network.heal();
    return nodes;
  }

  /**
   * A leader sleeps through its replacement, and wakes where no peer can tell it. For some hundred
   * milliseconds it believes that it leads, and so does a client that has been idle meanwhile.
   */
  private List<Node> depose(Node node) throws IOException, InterruptedException {
    try (Sleeper client = load.sleeper(cluster.addresses())) {
      client.enqueue();
      cluster.network.cut(
          (from, to) -> betweenNodes(from, to) && (from == node.id) != (to == node.id));
      node.signal("STOP");
      rest(1_500, 2_500);
      client.haveOthersCancel();
      node.signal("CONT");
      client.askAgain();
    }
    rest(500, 1_500);
    cluster.network.heal();
    return List.of(node);
  }

  /** Each node in turn cannot be dialled for less than it takes to record a lease. */
  private List<Node> refuse(List<Node> nodes) throws IOException, InterruptedException {
    for (Node node : nodes) {
      cluster.network.turnClientsAway(node.id);
      rest(400, 900);
      cluster.network.listen(node.id);
      rest(1_000, 1_500);
    }
    return nodes;
  }

  /** Jobs are saved while a minority is away. Of their holders, one returns on an old disk. */
  private List<Node> oldMajority(List<Node> nodes) throws IOException, InterruptedException {
    int minority = nodes.size() / 2;
    List<Node> away = nodes.subList(0, minority);
    Node rolledBack = nodes.get(minority);
    List<Node> holders = nodes.subList(minority + 1, nodes.size());
    List<Node> returning = nodes.subList(0, minority + 1);
    if (random.nextBoolean()) {
      rolledBack.copyDisk();
    } else {
      // This copy says that its node stopped gracefully, which must not vouch for it twice.
      bounce(List.of(rolledBack), Node::terminate, Node::copyDisk);
      cluster.awaitReady();
    }
    rest(2_000, 3_000);
    each(away, Node::kill);
    rest(3_000, 4_000);
    each(holders, Node::kill);
    rolledBack.kill();
    rolledBack.restoreDisk();
    expectOutage(returning);
    each(holders, cluster::start);
    return nodes;
  }

  /** A majority returns with empty disks. Then all but a minority get their own back. */
  private List<Node> lostMajority(List<Node> nodes) throws IOException, InterruptedException {
    List<Node> emptied = nodes.subList(0, nodes.size() / 2 + 1);
    each(emptied, Node::kill);
    each(emptied, Node::unplugDisk);
    if (random.nextBoolean()) {
      bounce(nodes.subList(emptied.size(), nodes.size()), Node::kill, node -> {});
    }
    expectOutage(emptied);
    bounce(emptied.subList(0, 1), Node::kill, Node::restoreDisk);
    each(emptied.subList(1, emptied.size()), Node::discardCopy);
    return nodes;
  }

  /** Starts nodes that must then serve nothing. */
  private void expectOutage(List<Node> returning) throws IOException, InterruptedException {
    long start = history.now();
    each(returning, cluster::start);
    cluster.awaitAlive(returning); // On a busy machine that alone can outlast the probes.
    for (int probe = 0; probe < 40; probe++) {
      Thread.sleep(200);
      returning.stream()
          .filter(Node::isReady)
          .forEach(node ->
              history.breach(
                  Promise.OLD_DISK,
                  "node " + node.id + " was ready while every holder of some jobs was down"));
    }
    history.add(new Event.Outage(start, history.now()));
  }

  /** Long enough for a lease that was lost on the way to run out, and the job to come again. */
  private List<Node> hideFromClients(Node node, boolean reset) throws InterruptedException {
    cluster.network.hideFromLoad(node.id, reset);
    rest(17_000, 19_000);
    if (!cluster.network.heldLoad()) {
      throw new IllegalStateException("no client was cut off, so the fault tested nothing");
    }
    cluster.network.heal();
    return List.of(node);
  }

  /** A node is killed as the backup starts, or during it. */
  private List<Node> backUp(Node victim) throws IOException, InterruptedException {
    CompletableFuture<Void> killed =
        CompletableFuture.runAsync(
            victim::kill, CompletableFuture.delayedExecutor(random.nextInt(200), MILLISECONDS));
    Backup backup = load.backUp(cluster.backupFile());
    killed.join();
    cluster.start(victim);
    try (Cluster spare = cluster.foundSpare()) {
      Thread.sleep(Kind.LEASE_MILLIS); // A job is listed only once its lease has run out.
      history.add(backup.restore(spare.addresses()));
      spare.discardData();
    }
    Files.delete(backup.file());
    return List.of(victim);
  }

  /** Faults that overlap, and that strike while the last is still being mended. */
  private List<Node> flurry(List<Node> nodes) throws IOException, InterruptedException {
    for (int step = 0; step < 10; step++) {
      Node node = nodes.get(random.nextInt(nodes.size()));
      switch (random.nextInt(5)) {
        case 0 -> {
          node.kill();
          cluster.start(node);
        }
        case 1 -> {
          node.signal("STOP");
          rest(400, 1_200);
          node.signal("CONT");
        }
        case 2 -> cluster.network.heal();
        default ->
            cluster.network.cut(
                (from, to) -> betweenNodes(from, to) && (from == node.id) != (to == node.id));
      }
      rest(200, 1_500);
    }
    cluster.network.heal();
    return nodes;
  }

  private List<Node> quota(List<Node> nodes) throws IOException, InterruptedException {
    load.flood(Cluster.QUOTA_BYTES);
    rest(2_000, 3_000);
    bounce(nodes.subList(0, 1), Node::kill, node -> {});
    cluster.awaitReady();
    load.drainFlood();
    rest(5_000, 6_000);
    return nodes;
  }

  /** Grows the cluster, which splits a shard, and then removes a node. */
  private List<Node> replace(Node removed, List<Node> killedMeanwhile)
      throws IOException, InterruptedException {
    Node added = cluster.newMember();
    cluster.start(added);
    rest(3_000, 6_000);
    bounce(killedMeanwhile, Node::kill, node -> {});
    cluster.awaitReady();
    rest(2_000, 4_000);
    cluster.beginRemoval(removed);
    removed.awaitExit("its removal", 120);
    removed.wipe();
    return Stream.concat(Stream.of(added, removed), killedMeanwhile.stream()).toList();
  }

  private static boolean betweenNodes(int from, int to) {
    return from != Network.CLIENT && to != Network.CLIENT;
  }

  private static void each(List<Node> nodes, Step step) throws IOException, InterruptedException {
    for (Node node : nodes) {
      step.on(node);
    }
  }

  private <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  private void rest(int leastMillis, int mostMillis) throws InterruptedException {
    Thread.sleep(random.nextInt(leastMillis, mostMillis));
  }
}
