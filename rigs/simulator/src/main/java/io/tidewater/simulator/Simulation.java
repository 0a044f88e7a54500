package io.tidewater.simulator;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Reply;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.Console;
import io.tidewater.simulator.cluster.Scenario;
import io.tidewater.simulator.faults.Schedule;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.history.FinalAudit;
import io.tidewater.simulator.history.History;
import io.tidewater.simulator.load.Load;
import io.tidewater.simulator.regions.BackupAndRestore;
import io.tidewater.simulator.regions.TwoRegions;
import io.tidewater.world.Describe;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One seed's run: found a cluster, load it under faults, let it recover, and audit the result. */
public final class Simulation {
  private static final long RECOVERY_MILLIS_MAX = 60_000;
  private static final long RESUME_MILLIS = 3_000;
  private static final long POLL_MILLIS = 100;

  private final World world;
  private final Scenario scenario;
  private final Cluster cluster;
  private final Console console;
  private final Load load;

  private Simulation(World world, Scenario scenario) {
    this.world = world;
    this.scenario = scenario;
    cluster = new Cluster(world, scenario);
    console = new Console(world, cluster);
    load = new Load(world, cluster, scenario);
  }

  /** The result depends on the seed alone, whether it is traced or not. */
  public static Result run(long seed, @Nullable Consumer<String> tracer) {
    return run(seed, tracer, (world, scenario) -> new Simulation(world, scenario).play());
  }

  /** Runs a primary and its standby instead, which have a shape of their own. */
  public static Result runTwoRegions(long seed, @Nullable Consumer<String> tracer) {
    return run(seed, tracer, (world, _) -> new TwoRegions(world).play());
  }

  /** Likewise, for a cluster that is backed up and another that restores it. */
  public static Result runBackup(long seed, @Nullable Consumer<String> tracer) {
    return run(seed, tracer, (world, _) -> new BackupAndRestore(world).play());
  }

  private static Result run(
      long seed, @Nullable Consumer<String> tracer, BiConsumer<World, Scenario> play) {
    World world = new World(seed);
    if (tracer != null) {
      world.traceTo(tracer);
    }
    Scenario scenario = draw(world);
    Throwable failure = null;
    try {
      ScopedValue.where(LogTap.WORLD, world).run(() -> play.accept(world, scenario));
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    return new Result(
        seed, scenario, world.fingerprint(), world.nowMillis(), world.counts(), failure);
  }

  static Scenario.Weather weatherOf(long seed) {
    return draw(new World(seed)).weather();
  }

  private static Scenario draw(World world) {
    return Scenario.draw(world.random().split());
  }

  private void play() {
    found();
    Schedule faults = new Schedule(world, cluster, scenario, startLoad());
    faults.start();
    world.runFor(scenario.loadMillis());
    faults.end();
    load.stop();
    if (faults.keepsDisksFull()) {
      awaitDrainOnFullDisks(faults);
      faults.freeDisks(RESUME_MILLIS);
      // Shards may hold enqueues whose clients have given up, and will now save them.
      world.runFor(RESUME_MILLIS);
      load.sendBeacon();
    }
    if (scenario.smallFileSystem() && scenario.growing()) {
      // Dead letters may fill such disks, and a split rightly waits for room.
      await(Check.EVERY_JOB_FINISHES, this::leadersHaveNoJobs);
      if (!world.runUntil(() -> cluster.map().forming().isEmpty(), 10_000)) {
        enlargeDisks(Check.CLUSTER_RECOVERS, "a split");
      }
    }
    await(Check.CLUSTER_RECOVERS, cluster::isSettled);
    await(Check.EVERY_CALL_ANSWERED, load::isQuiet);
    Check.WORKFLOWS_END.require(
        holdsInTime(load::workflowsHaveEnded), () -> load.describeWorkflows() + cluster.describe());
    load.judgeScripts();
    History history = cluster.audits().history();
    awaitTicks(history);
    load.deleteSchedule();
    await(Check.EVERY_JOB_FINISHES, this::isDrained);
    sendBeacons();
    await(Check.STATS_EXACT, load::listsIdleWorkers);
    if (scenario.weather().isStormy() && world.chance(0.25)) {
      cutPowerAtRest();
    }
    List<JobView> dead = load.listDead();
    Set<JobKey> deadKeys = dead.stream().map(JobView::key).collect(Collectors.toSet());
    Check.DEAD_LETTERS_EXACT.require(deadKeys.size() == dead.size(), () -> "one is listed twice");
    FinalAudit.check(history, deadKeys);
    awaitExactStats(dead);
    load.deleteDead();
    await(Check.DISK_FREED, cluster::holdsNoJobs);
  }

  private void found() {
    Reply reply = console.call(new ControlRequest.Init(1, scenario.copies(), scenario.logNodes()));
    Check.CLUSTER_RECOVERS.require(reply instanceof ControlReply.Done, reply::toString);
    await(Check.CLUSTER_RECOVERS, cluster::isSettled);
    load.setPolicies();
    await(Check.CLUSTER_RECOVERS, cluster::isSettled);
  }

  private List<Host<?>> startLoad() {
    world.trace("load starts");
    load.start();
    return load.hosts();
  }

  /** Ticks wait while dead letters fill a shard's disks, and must all come once there is room. */
  private void awaitTicks(History history) {
    BooleanSupplier allCame = () -> history.ticksMissing().isEmpty();
    boolean came = holdsInTime(allCame);
    if (!came
        && scenario.smallFileSystem()
        && cluster.running().stream()
            .anyMatch(host -> host.program().node().stats(false).space().exhausted())) {
      enlargeDisks(Check.ONE_JOB_A_TICK, "a tick");
      came = holdsInTime(allCame);
    }
    Check.ONE_JOB_A_TICK.require(
        came, () -> "no job for " + history.ticksMissing() + cluster.describe());
  }

  /** Fails the check unless jobs really fill them. */
  private void enlargeDisks(Check check, String waiter) {
    cluster.audits().quota().requireFullOfJobs(check, () -> waiter + " waits" + cluster.describe());
    world.count(waiter + " needed larger disks");
    cluster.nodes().forEach(host -> host.drive().setCapacityBytes(2 * scenario.quotaBytes()));
  }

  private void awaitDrainOnFullDisks(Schedule faults) {
    if (!holdsInTime(this::leadersHaveNoJobs)) {
      // No type can be resumed while the control group waits.
      boolean controlWaits =
          cluster.map().groups().stream()
              .anyMatch(group -> group.id() == 0 && faults.waitsForLostCopy(group));
      Topology topology = new Topology(cluster.map());
      // A concurrency is promised to stop its jobs while half of the hashes have no majority.
      boolean halfWaits =
          undrainedShards().stream()
                  .filter(faults::waitsForLostCopy)
                  .mapToDouble(shard -> shard.lastHash() - shard.firstHash() + 1.0)
                  .sum()
              >= Long.MAX_VALUE / 2.0;
      Predicate<TypeName> held =
          name ->
              (controlWaits && topology.policyOf(name.queue(), name.type()).paused())
                  || (halfWaits && topology.hasConcurrencyLimit(name.queue(), name.type()));
      Check.DRAINS_ON_A_FULL_DISK.require(
          undrainedShards().stream()
              .allMatch(shard -> faults.waitsForLostCopy(shard) || hasOnlyJobsOf(held, shard)),
          cluster::describe);
      world.count("a lost copy found no room, and its shard needed it");
    }
  }

  /** Statistics are by node, so this also asks it of the leader's other shards. */
  private boolean hasOnlyJobsOf(Predicate<TypeName> types, ClusterMap.Shard shard) {
    return cluster.nodes().stream()
        .filter(host ->
            Cluster.replicasOf(host).stream()
                .anyMatch(replica -> replica.shard() == shard.id() && replica.leading()))
        .anyMatch(host ->
            host.program().node().stats(true).logTypes().stream()
                .allMatch(type -> type.unfinished() == 0 || types.test(type.name())));
  }

  private boolean leadersHaveNoJobs() {
    return undrainedShards().isEmpty();
  }

  /** A full follower may lag, and the map may wait for room to be saved. */
  private List<ClusterMap.Shard> undrainedShards() {
    Set<Integer> drained =
        cluster.nodes().stream()
            .flatMap(host -> Cluster.replicasOf(host).stream())
            .filter(replica -> replica.leading() && replica.unfinished() == 0)
            .map(NodeStats.Replica::shard)
            .collect(Collectors.toSet());
    return cluster.map().shards().stream().filter(shard -> !drained.contains(shard.id())).toList();
  }

  private boolean isDrained() {
    return cluster.isSettled()
        && cluster.nodes().stream()
            .flatMap(host -> Cluster.replicasOf(host).stream())
            .allMatch(replica -> replica.unfinished() == 0);
  }

  private void sendBeacons() {
    world.runFor(1_000);
    cluster.audits().runs().expectPromptOffers();
    for (int i = 0; i < 4; i++) {
      load.sendBeacon();
      world.runFor(5);
    }
    await(Check.EVERY_CALL_ANSWERED, load::isQuiet);
    await(Check.EVERY_JOB_FINISHES, this::isDrained);
  }

  /** What has finished must stay finished, and what is dead must stay listed. */
  private void cutPowerAtRest() {
    cluster.nodes().forEach(Host::powerLoss);
    cluster.nodes().forEach(cluster::restart);
    await(Check.CLUSTER_RECOVERS, this::isDrained);
  }

  private void awaitExactStats(List<JobView> dead) {
    Map<TypeName, Long> expected = new TreeMap<>();
    for (JobView view : dead) {
      expected.merge(new TypeName(view.job().queue(), view.job().type()), 1L, Long::sum);
    }
    long deadlineMillis = world.nowMillis() + 10_000;
    while (true) {
      Reply reply = console.call(new ControlRequest.GetStats(1, true, true));
      if (reply instanceof ControlReply.Stats stats && isExact(stats, expected, dead.size())) {
        return;
      }
      Check.STATS_EXACT.require(
          world.nowMillis() < deadlineMillis,
          () -> "dead letters are " + expected + ", but stats say " + Describe.value(reply));
      world.runFor(3 * POLL_MILLIS);
    }
  }

  private static boolean isExact(
      ControlReply.Stats stats, Map<TypeName, Long> dead, int deadInAll) {
    Map<TypeName, Long> reported =
        stats.stats().logTypes().stream()
            .filter(type -> type.dead() != 0)
            .collect(Collectors.toMap(NodeStats.LogType::name, NodeStats.LogType::dead));
    Map<Integer, Set<Long>> deadByShard = new HashMap<>();
    for (NodeStats node : stats.stats().nodes()) {
      for (NodeStats.Replica replica : node.replicas()) {
        deadByShard.computeIfAbsent(replica.shard(), _ -> new HashSet<>()).add(replica.dead());
      }
    }
    return stats.stats().unfinished() == 0
        && stats.stats().dead() == deadInAll
        && reported.equals(dead)
        && deadByShard.values().stream().allMatch(counts -> counts.size() == 1)
        && stats.stats().logTypes().stream()
            .allMatch(type -> type.unfinished() == 0 && type.delayed() == 0)
        && stats.stats().dispatchTypes().stream()
            .allMatch(type -> type.buffered() + type.running() == 0);
  }

  private void await(Check check, BooleanSupplier condition) {
    check.require(holdsInTime(condition), cluster::describe);
  }

  private boolean holdsInTime(BooleanSupplier condition) {
    long deadlineMillis = world.nowMillis() + RECOVERY_MILLIS_MAX;
    while (!condition.getAsBoolean()) {
      if (world.nowMillis() >= deadlineMillis) {
        return false;
      }
      world.runFor(POLL_MILLIS);
    }
    return true;
  }
}
