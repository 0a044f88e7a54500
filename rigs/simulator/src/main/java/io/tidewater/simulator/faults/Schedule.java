package io.tidewater.simulator.faults;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Strikes at random times with the faults that the weather allows. */
public final class Schedule {
  private static final long STRAINING_MICROS = 25_000;

  private final Stage stage;
  private final World world;
  private final Cluster cluster;
  private final List<Host<?>> clients;
  private long wholeAtMillis;

  public Schedule(World world, Cluster cluster, Scenario scenario, List<Host<?>> clients) {
    this.stage = new Stage(world, cluster, scenario);
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
  }

  public void start() {
    if (stage.scenario.owesPayloads()) {
      slowAllDisks();
    }
    switch (stage.scenario.weather()) {
      case CALM -> expectCalm();
      case RELAY_FAILOVERS -> repeat(List.of(new Fault("relay failover", this::failRelay)), 1_500);
      case DISPATCHER_LOSSES ->
          repeat(List.of(new Fault("dispatcher lost", this::loseDispatcher)), 3_000);
      case ROLLING_RESTARTS ->
          repeat(List.of(new Fault("rolling restart", this::restartOne)), 1_000);
      case STARVATION -> cluster.nodes().forEach(this::starve);
      case CLOCKS -> {
        cluster.audits().history().allowBorrowedTime();
        repeat(new ClockFaults(stage).all(), 700);
      }
      case FULL_DISKS -> {
        startStorm();
        long millis = world.random().nextLong(stage.scenario.loadMillis());
        stage.thenAfter(millis, new HostFaults(stage)::takeLastByte);
      }
      case STORM -> startStorm();
    }
    if (stage.scenario.growing()) {
      repeat(new Growth(stage).all(), 1_200);
    }
  }

  /** Undoes every fault that can be undone, and starts every node. */
  public void end() {
    world.trace("faults end");
    stage.end();
  }

  public boolean keepsDisksFull() {
    return stage.isFilledForGood();
  }

  /** Whether only a node that lost data, and has no room to get it back, holds the shard up. */
  public boolean waitsForLostCopy(ClusterMap.Shard shard) {
    return new LostCopies(stage).areAwaitedBy(shard);
  }

  /** The other program gives its space back. */
  public void freeDisks(long resumeMillis) {
    cluster.audits().quota().expectRoomIn(resumeMillis);
    stage.freeDisks();
  }

  /** Again and again, since a node that restarts has to find its disk strained anew. */
  private void slowAllDisks() {
    world.count("fault: all disks slow");
    for (Host<WatchedNode> host : cluster.nodes()) {
      host.drive().setLatencyMicros(STRAINING_MICROS);
      stage.undoAfter(300, () -> host.drive().setLatencyMicros(stage.scenario.diskMicros()));
    }
    stage.thenAfter(world.random().nextLong(500, 2_500), this::slowAllDisks);
  }

  private void expectCalm() {
    cluster.audits().runs().expectPromptOffers();
    if (!stage.scenario.growing() && stage.scenario.logNodes() == stage.scenario.copies()) {
      cluster.forbidElections();
    }
  }

  /** A storm has only some kinds of fault, so that each gets its chance to go deep. */
  private void startStorm() {
    cluster.audits().runs().allowReruns();
    List<Fault> faults = new ArrayList<>(new NetworkFaults(stage, clients).all());
    faults.addAll(new HostFaults(stage).all());
    DataFaults data = new DataFaults(stage);
    faults.addAll(data.all());
    if (stage.scenario.owesPayloads() && world.chance(0.7)) {
      stage.thenAfter(1_000, () -> repeat(data.wholeDisks(), 500));
    }
    faults.add(new Fault("client frozen", this::freezeClient));
    faults.add(new Fault("client killed", this::killClient));
    Collections.shuffle(faults, world.random());
    int kinds = stage.anyOf(List.of(1, 2, 3, 5, 8, faults.size()));
    repeat(faults.subList(0, kinds), stage.anyOf(List.of(300, 800, 2_000)));
  }

  private void repeat(List<Fault> faults, long meanGapMillis) {
    stage.thenAfter(
        world.random().nextLong(2 * meanGapMillis),
        () -> {
          Fault fault = stage.anyOf(faults);
          world.trace("FAULT " + fault.name());
          world.count("fault: " + fault.name());
          fault.strike().run();
          repeat(faults, meanGapMillis);
        });
  }

  private void failRelay() {
    List<Host<WatchedNode>> leaders = cluster.shardLeaders();
    if (leaders.isEmpty() || !isWhole()) {
      return;
    }
    Host<WatchedNode> leader = stage.anyOf(leaders);
    long millis = stage.anyMillis();
    wholeAtMillis = world.nowMillis() + millis;
    switch (world.random().nextInt(4)) {
      case 0 -> stage.pauseFor(millis, leader);
      case 1 -> {
        // Through a node that joins meanwhile it could lead again, out of its dispatchers' reach.
        int nodesMax =
            stage.scenario.logNodes() + stage.scenario.dispatchNodes() + Growth.JOINS_MAX;
        IntStream.rangeClosed(1, nodesMax).forEach(node -> world.network().cut(leader.id(), node));
        stage.healAfter(millis);
      }
      default -> {
        stage.kill(leader);
        stage.restartAfter(millis, leader);
      }
    }
  }

  private void starve(Host<WatchedNode> host) {
    long millis = world.random().nextLong(1, stage.anyOf(List.of(100, 300, 800)));
    stage.thenAfter(
        world.random().nextLong(150, stage.anyOf(List.of(300, 3_000))),
        () -> {
          world.count("fault: node starved");
          stage.pauseFor(millis, host);
          stage.thenAfter(millis, () -> starve(host));
        });
  }

  private void restartOne() {
    if (isWhole()) {
      new HostFaults(stage).stopGracefully(stage.anyNode());
    }
  }

  private boolean isWhole() {
    return world.nowMillis() > wholeAtMillis && cluster.nodes().stream().allMatch(Cluster::isWell);
  }

  private void loseDispatcher() {
    List<Host<WatchedNode>> dispatchers =
        cluster.running().stream().filter(host -> cluster.settingsOf(host).dispatch()).toList();
    if (dispatchers.size() > 1) {
      Host<WatchedNode> victim = stage.anyOf(dispatchers);
      cluster.audits().runs().dispatcherLost(victim.id());
      stage.kill(victim);
      stage.restartAfter(stage.anyMillis(), victim);
    }
  }

  private void freezeClient() {
    stage.pauseFor(stage.anyMillis(), stage.anyOf(clients));
  }

  private void killClient() {
    Host<?> client = stage.anyOf(clients);
    if (client.isUp()) {
      client.crash();
      stage.undoAfter(stage.anyMillis(), client::start);
    }
  }
}
