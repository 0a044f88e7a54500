package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Demand;
import io.tidewater.client.core.Dialer;
import io.tidewater.client.core.Sweep;
import io.tidewater.client.core.SweepRun;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes that lose some or all of their peers, while clients still reach them. */
class CutOffTest {
  private static final String QUEUE = "default";

  @Test
  void aCutOffNodeTellsNoPollThatTheQueueIsEmptyUntilItIsBack() {
    SmallCluster cluster = new SmallCluster(1);
    cluster.world.network().partition(List.of(1), List.of(2, 3));
    cluster.world.runFor(2_500);
    assertThat(pollAt(cluster, 1)).isInstanceOf(Refusal.Redirect.class);
    assertThat(pollAt(cluster, 2)).isInstanceOf(WorkerReply.Deliveries.class);

    cluster.world.network().heal();
    cluster.world.runFor(500);
    assertThat(pollAt(cluster, 1)).isInstanceOf(WorkerReply.Deliveries.class);
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 2, 3})
  void aNodeThatHearsItsPeersButCannotSendIsCutOffAndNotReadyUntilItCan(int mute) {
    SmallCluster cluster = new SmallCluster(1);
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(host -> cluster.world.network().cutOneWay(mute, host.id()));
    cluster.world.runFor(3_500);

    for (int step = 0; step < 200; step++) {
      cluster.world.runFor(100);
      for (int id = 1; id <= 3; id++) {
        assertThat(cluster.node(id).isCutOff()).as("node %d is cut off", id).isEqualTo(id == mute);
        assertThat(cluster.node(id).ready()).as("node %d is ready", id).isEqualTo(id != mute);
      }
    }

    cluster.world.network().heal();
    cluster.world.runFor(500);
    assertThat(cluster.node(mute).isCutOff()).isFalse();
    cluster.awaitReady();
  }

  @Test
  void andSaysSoWithinTwoSeconds() {
    SmallCluster cluster = new SmallCluster(1);
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(host -> cluster.world.network().cutOneWay(1, host.id()));
    cluster.world.runFor(2_500);
    assertThat(cluster.node(1).isCutOff()).isTrue();
  }

  @Test
  void soIsOneWithoutShards() {
    SmallCluster cluster = new SmallCluster(1);
    cluster.start(4);
    cluster.world.runFor(5_000);
    cluster.ask(1, new ControlRequest.SetDuty(1, 4, ClusterMap.Duty.DRAINING));
    cluster.world.runFor(60_000);
    assertThat(cluster.node(4).topology().map().shards())
        .noneMatch(shard -> shard.replicas().contains(4));
    assertThat(cluster.node(4).ready()).isTrue();
    cluster.hosts.forEach(host -> cluster.world.network().cutOneWay(4, host.id()));
    cluster.world.runFor(3_500);

    for (int step = 0; step < 200; step++) {
      cluster.world.runFor(100);
      assertThat(cluster.node(4).isCutOff()).isTrue();
    }
  }

  @Test
  void butNotOneThatCanStillServeThroughAPeer() {
    for (int id = 1; id <= 3; id++) {
      for (int turn = 1; turn <= 2; turn++) {
        SmallCluster cluster = new SmallCluster(1);
        cluster.world.runFor(3_000);
        cluster.world.network().cutOneWay(id, (id - 1 + turn) % 3 + 1);
        cluster.world.network().cutOneWay((id + 2 - turn) % 3 + 1, id);
        cluster.world.runFor(10_000);
        assertThat(cluster.node(id).isCutOff()).isFalse();
      }
    }
  }

  @Test
  void nodesThatAreCutOffWithOneShardTellNoPollThatTheQueueIsEmpty() {
    SmallCluster cluster = new SmallCluster(1);
    IntStream.rangeClosed(4, 5).forEach(cluster::start);
    cluster.world.runFor(60_000);
    List<Integer> minority =
        cluster.node(1).topology().map().shards().getFirst().replicas().subList(0, 2);
    var others = IntStream.rangeClosed(1, 5).boxed().filter(id -> !minority.contains(id)).toList();
    cluster.world.network().partition(minority, others);
    cluster.world.runFor(5_000);
    assertThat(pollAt(cluster, minority.getFirst())).isInstanceOf(Refusal.Redirect.class);
  }

  @Test
  @ExpectedToFail(value = "workers-stay-at-cut-off-node", withExceptions = AssertionError.class)
  void norDoesTheSideWithTheControlGroup() {
    SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);
    List.of(2, 3).forEach(cluster::start);
    cluster.world.runFor(20_000);
    cluster.world.network().partition(List.of(3), List.of(1, 2));
    cluster.world.runFor(5_000);
    assertThat(pollAt(cluster, 1)).isNotEqualTo(new WorkerReply.Deliveries(1, List.of()));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aNodeThatHasLostItsPeersStartsNoJobASecondLater(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    cluster.world.runFor(5_000);
    int survivor = cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    IntStream.range(0, 60).forEach(job -> cluster.enqueue("job" + job));
    List<Long> startsMillis = new ArrayList<>();
    var link =
        cluster
            .host(survivor)
            .connect(reply -> {
              if (reply instanceof WorkerReply.Deliveries got && !got.jobs().isEmpty()) {
                startsMillis.add(cluster.world.nowMillis());
              }
            });
    cluster.lease(60_000);
    cluster.world.runFor(100);
    long lostAtMillis = cluster.world.nowMillis();
    cluster.hosts.stream().filter(host -> host.id() != survivor).forEach(Host::pause);
    cluster.world.runFor(990);

    for (int poll = 1; poll < 20; poll++) {
      link.send(new WorkerRequest.Poll(poll, SmallCluster.QUEUE, List.of(), 1, 10, 0));
      cluster.world.runFor(20);
    }

    assertThat(startsMillis).allMatch(millis -> millis - lostAtMillis < 1_000);
  }

  /** Until then the job keeps its permit, and its lease is running out. */
  @Test
  void aCutOffDispatcherSendsItsWorkersOnWithTheirOutcomes() {
    SmallCluster cluster = new SmallCluster(1);
    cluster.world.runFor(5_000);
    Host<Poller> worker = cluster.world.addHost(100, at -> new Poller(cluster.world, at, 1));
    worker.start();
    worker.execute(Poller::poll);
    for (int job = 0; job < 10; job++) {
      cluster.enqueue(new NewJob("job" + job, QUEUE, "a", 0, 0, Map.of(), new byte[1]));
    }
    cluster.world.runFor(2_000);
    List<Delivery> jobs = List.copyOf(worker.program().jobs);
    int lone = jobs.getFirst().lease().dispatcher();
    var others = IntStream.rangeClosed(1, 3).filter(id -> id != lone).boxed().toList();
    cluster.world.network().partition(List.of(lone), others);
    List<Outcome.Status> answers = new ArrayList<>();

    for (Delivery job : jobs) {
      Outcome done = Outcome.of(job.lease(), Outcome.Action.COMPLETE);
      worker.execute(poller -> {
        var _ = poller.core.report(done).thenAccept(answers::add);
      });
    }
    cluster.world.runFor(2_900);

    assertThat(answers).hasSize(10).containsOnly(Outcome.Status.OK);
  }

  @ParameterizedTest(name = "node {0} is dead, and the bound is the caller's: {1}")
  @CsvSource({"2,false", "3,false", "2,true", "3,true"})
  void aPurgeBesideAShardWithNoLeaderEmptiesTheOthersAndThenFails(int dead, boolean ownBound) {
    SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);
    List.of(2, 3).forEach(cluster::start);
    cluster.world.runFor(20_000);
    List<String> elsewhere =
        IntStream.range(0, 30)
            .mapToObj(job -> "job" + job)
            .filter(id ->
                !Objects.requireNonNull(cluster.node(1).topology().shardOf(JobKey.hashOf(id)))
                    .replicas()
                    .contains(dead))
            .toList();
    elsewhere.stream().skip(1).forEach(cluster::enqueue);
    cluster.host(dead).crash();
    Host<Poller> client = cluster.world.addHost(100, at -> new Poller(cluster.world, at, 1));
    client.start();
    var all = new Selection(SmallCluster.QUEUE, "", 0, Long.MAX_VALUE, List.of());
    Sweep purge = new Sweep(Operation.PURGE, all, false);
    Sweep sweep = ownBound ? purge.boundedAt(cluster.node(1).timeMillis() + 10) : purge;
    List<CompletableFuture<?>> ends = new ArrayList<>();
    List<String> resumable = new ArrayList<>();

    client.execute(poller -> ends.add(toItsEnd(poller.core.sweepRun(sweep, null), resumable)));
    cluster.world.runFor(5_000);
    cluster.enqueue(elsewhere.getFirst());
    cluster.world.runFor(15_000);

    assertThat(ends.getFirst()).isCompletedExceptionally();
    assertThat(resumable).as("cursors at which a stop would succeed").doesNotHaveDuplicates();
    assertThat(elsewhere)
        .filteredOn(id -> !cluster.lookUp(id).isEmpty())
        .containsExactly(elsewhere.getFirst());
  }

  private static CompletableFuture<Integer> toItsEnd(SweepRun run, List<String> resumable) {
    return run.step(4)
        .thenCompose(page -> {
          if (page.cursor() == null) {
            return CompletableFuture.completedFuture(0);
          }
          if (run.failureIfStopped() == null) {
            resumable.add(page.cursor());
          }
          return toItsEnd(run, resumable);
        });
  }

  @Test
  void aNodeIsNotCutOffWhileAnyShardHasAMajorityInReach() {
    World world = new World(1);
    List<Host<HostedNode>> hosts = LargeCluster.form(world, 7, 400 << 20);
    world.runFor(10_000);
    var map = hosts.getFirst().program().node().topology().map();
    map.controlNodes().stream().limit(3).forEach(id -> hosts.get(id - 1).crash());

    for (int step = 0; step < 100; step++) {
      world.runFor(100);
      assertThat(hosts).filteredOn(Host::isUp).noneMatch(host -> host.program().node().isCutOff());
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void workersLeaveAQueuesTwoDispatchersWhenBothAreCutOff(long seed) {
    World world = new World(seed);
    List<Host<HostedNode>> hosts = LargeCluster.form(world, 7, 400 << 20);
    world.runFor(10_000);
    List<Integer> ranked = hosts.getFirst().program().node().topology().dispatchersOf(QUEUE, 0);
    var traffic = new Traffic(world, 100, List.of("1", "2", "3"));
    traffic.setRate(50);
    world.runFor(1_000);

    for (int node : ranked.subList(0, 2)) {
      var others = IntStream.rangeClosed(1, 7).filter(id -> id != node).boxed().toList();
      world.network().partition(List.of(node), others);
    }
    traffic.resendsAfterTimeouts = true;
    world.runFor(4_000);
    traffic.waitMillis.clear();
    world.runFor(2_000);
    assertThat(traffic.waitMillis).hasSizeGreaterThan(50).allMatch(millis -> millis < 1_000);
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 2, 3})
  void aClientThatReachesTheMajorityGetsItsStatisticsWhicheverNodeIsCutOff(int lone) {
    SmallCluster cluster = new SmallCluster(1);
    Host<Poller> client = clientThatHasAskedForStats(cluster);
    var others = IntStream.rangeClosed(1, 3).filter(id -> id != lone).boxed().toList();
    cluster.world.network().partition(List.of(lone), others);
    cluster.world.runFor(3_000);

    ClusterStats stats = statsFor(client);

    assertThat(stats.silent()).containsExactly(lone);
    assertThat(stats.shardsMissing()).isEmpty();
  }

  @Test
  void aClientThatReachesOnlyALoneNodeStillGetsWhatThatSees() {
    SmallCluster cluster = new SmallCluster(1);
    Host<Poller> client = clientThatHasAskedForStats(cluster);
    cluster.world.network().partition(List.of(1, client.id()), List.of(2, 3));
    cluster.world.runFor(3_000);

    assertThat(statsFor(client).silent()).containsExactly(2, 3);
  }

  /** It has then settled on one node for such questions. */
  private static Host<Poller> clientThatHasAskedForStats(SmallCluster cluster) {
    Host<Poller> client = cluster.world.addHost(100, at -> new Poller(cluster.world, at, 1));
    client.start();
    client.execute(Poller::map);
    cluster.world.runFor(1_000);
    assertThat(statsFor(client).silent()).isEmpty();
    return client;
  }

  private static ClusterStats statsFor(Host<Poller> client) {
    List<ControlReply> replies = new ArrayList<>();
    client.execute(poller -> {
      var _ =
          poller
              .core
              .control(id -> new ControlRequest.GetStats(id, true, true))
              .thenAccept(replies::add);
    });
    client.program().world.await("the statistics come", () -> !replies.isEmpty(), 8_000);
    return ((ControlReply.Stats) replies.getFirst()).stats();
  }

  @Test
  void aClientThatWatchesTheMapAtACutOffNodeStillLearnsOfChanges() {
    SmallCluster cluster = new SmallCluster(1);
    Host<Poller> client = cluster.world.addHost(100, at -> new Poller(cluster.world, at, 1));
    client.start();
    client.execute(poller -> poller.core.watchTopology());
    client.execute(Poller::map);
    cluster.world.runFor(1_000);
    int watched =
        IntStream.rangeClosed(1, 3)
            .filter(id ->
                client.connections().stream().anyMatch(cluster.host(id).connections()::contains))
            .findFirst()
            .orElseThrow();
    var others = IntStream.rangeClosed(1, 3).filter(id -> id != watched).boxed().toList();

    cluster.world.network().partition(List.of(watched), others);
    cluster.world.runFor(3_000);
    var change = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    cluster.ask(
        others.getFirst(), new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, "a"), change));
    cluster.world.runFor(5_000);

    long stale = cluster.node(watched).topology().map().version();
    client.execute(Poller::map);
    cluster.world.runFor(10);
    assertThat(client.program().mapVersion).isGreaterThan(stale);
  }

  /** As a gateway's client does, it shares its own node's side of the cut. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void anOpenPollAtOneEndOfACutLinkGetsJobsFromTheOther(long seed) {
    SmallCluster cluster = new SmallCluster(seed);
    List<Integer> ranked = cluster.node(1).topology().dispatchersOf(QUEUE, 0);
    int far = ranked.get(0);
    int own = ranked.get(1);
    Host<Poller> gateway = cluster.world.addHost(100, at -> new Poller(cluster.world, at, own));
    gateway.start();
    gateway.execute(Poller::poll);
    cluster.world.runFor(1_000);

    cluster.world.network().partition(List.of(far), List.of(own, gateway.id()));
    cluster.world.runFor(6_000);
    for (int job = 0; job < 10; job++) {
      cluster.enqueue(new NewJob("job" + job, QUEUE, "a", 0, 0, Map.of(), new byte[1]));
    }
    cluster.world.runFor(1_000);
    assertThat(gateway.program().jobs).hasSize(10);
  }

  private static Message pollAt(SmallCluster cluster, int node) {
    List<Message> replies = new ArrayList<>();
    var poll = new WorkerRequest.Poll(1, QUEUE, List.of(), 1, 100, 0);
    cluster.host(node).connect(replies::add).send(poll);
    cluster.world.runFor(700);
    return replies.getLast();
  }

  static final class Poller implements Program {
    private final List<Delivery> jobs = new ArrayList<>();
    private final World world;
    private final Host<?> host;
    final ClientCore core;
    private long mapVersion;

    Poller(World world, Platform platform, int seed) {
      this.world = world;
      host = Objects.requireNonNull(world.host(platform.self()));
      core =
          new ClientCore(
              platform.clock(), platform.random(), this::dial, List.of("" + seed), 15_000);
    }

    void map() {
      var _ = core.topology().thenAccept(known -> mapVersion = known.map().version());
    }

    void poll() {
      CompletableFuture<List<Delivery>> more =
          core.poll(new Demand(QUEUE, List.of(), 10, 0), 20_000).jobs();
      var _ = more.thenAccept(jobs::addAll).thenRun(this::poll);
    }

    @Override
    public void tick() {
      core.tick();
    }

    @Override
    public void flush() {
      core.flush();
    }

    private Link dial(String address, long clusterId, int node, Dialer.Listener listener) {
      Host<?> server = Objects.requireNonNull(world.host(Integer.parseInt(address)));
      return host.dial(server, listener::opened, listener::received, listener::closed);
    }
  }
}
