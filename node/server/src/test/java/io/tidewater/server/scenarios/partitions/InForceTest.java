package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.control.ControlMessage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds once an edit of a policy or a schedule has been confirmed. */
class InForceTest {
  /** It is not in the control group, and so learns of the map only from messages about it. */
  private static final int OUTSIDER = 8;

  private final SmallCluster cluster = new SmallCluster(1);
  private IntPredicate tellsOutsider = _ -> true;

  @Test
  void calmEditsWaitForNoTick() {
    cluster.world.runFor(5_000);
    fill("q");
    long start = cluster.world.nowMillis();
    for (int i = 0; i < 300; i++) {
      assertThat(cluster.ask(i % 3 + 1, pauseOf("q" + i))).isInstanceOf(ControlReply.class);
    }
    assertThat(cluster.world.nowMillis() - start).isLessThan(300 * 10);
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 2, 3})
  void aDeadNodeDelaysOnlyTheEditsDuringItsFailover(int dead) {
    cluster.world.runFor(5_000);
    fill("q");
    cluster.host(dead).powerLoss();
    int live = dead % 3 + 1;
    assertThat(cluster.ask(live, pauseOf("other"))).isInstanceOf(ControlReply.class);

    for (int i = 0; i < 50; i++) {
      cluster.world.runFor(200);
      long start = cluster.world.nowMillis();
      assertThat(cluster.ask(live, pauseOf("other" + i))).isInstanceOf(ControlReply.class);
      assertThat(cluster.world.nowMillis() - start).isLessThan(100);
    }
  }

  @Test
  void neitherAPauseNorItsRepeatIsConfirmedWhileADispatcherLacksIt() {
    grow();
    String queue = outsidersQueue();
    fill(queue);
    assertThat(poll(OUTSIDER, queue)).isNotEmpty();
    tellsOutsider = _ -> false;

    for (int i = 0; i < 2; i++) {
      assertThat(((Refusal.Redirect) cluster.ask(1, pauseOf(queue))).awaitedShards()).isNotEmpty();
    }

    tellsOutsider = _ -> true;
    assertThat(cluster.ask(1, pauseOf(queue))).isInstanceOf(ControlReply.class);
    assertThat(poll(OUTSIDER, queue)).isEmpty();
  }

  @Test
  void aDispatcherThatNoShardHearsHasStoppedByTheTimeOfTheConfirmation() {
    grow();
    String queue = outsidersQueue();
    fill(queue);
    assertThat(poll(OUTSIDER, queue)).isNotEmpty();
    tellsOutsider = _ -> false;
    IntStream.range(1, OUTSIDER).forEach(node -> cluster.world.network().cutOneWay(OUTSIDER, node));

    assertThat(cluster.ask(1, pauseOf(queue))).isInstanceOf(ControlReply.class);

    assertThat(poll(OUTSIDER, queue)).isEmpty();
  }

  @Test
  void aDispatcherThatReturnsWithAnOldMapGetsNoPausedJob() {
    grow();
    String queue = outsidersQueue();
    fill(queue);
    cluster.host(OUTSIDER).crash();
    assertThat(cluster.ask(1, pauseOf(queue))).isInstanceOf(ControlReply.class);
    tellsOutsider = _ -> false;
    cluster.host(OUTSIDER).start();

    for (int i = 0; i < 15; i++) {
      cluster.world.runFor(500);
      assertThat(poll(OUTSIDER, queue)).isEmpty();
    }
  }

  @Test
  void aLeaderWithAnOldMapMakesNoTickOfADeletedScheduleAndGetsTheMapFromAPeer() {
    grow();
    ClusterMap.Shard shard =
        topology().map().shards().stream()
            .filter(any -> any.replicas().contains(OUTSIDER) && any.preferredLeader() != OUTSIDER)
            .findFirst()
            .orElseThrow();
    String queue = queueDispatchedBy(node -> node != OUTSIDER);
    var job = new NewJob("", queue, "t", 0, 0, Map.of(), new byte[1]);
    cluster.ask(1, new ControlRequest.PutSchedule(1, "s", new Schedule("", "UTC", 100, job)));
    cluster.world.runFor(1_000);
    cluster.host(OUTSIDER).crash();
    assertThat(cluster.ask(1, new ControlRequest.PutSchedule(1, "s", null)))
        .isInstanceOf(ControlReply.class);
    long ticks = replica(shard.preferredLeader(), shard).unfinished();

    tellsOutsider = _ -> false;
    cluster.host(OUTSIDER).start();
    cluster.world.runFor(3_000);
    cluster
        .world
        .network()
        .tap((from, _, message) -> from == OUTSIDER || !asksForVotes(message, shard));
    cluster.host(shard.preferredLeader()).crash();
    cluster.world.runFor(10_000);
    assertThat(replica(OUTSIDER, shard).leader()).isEqualTo(OUTSIDER);
    assertThat(replica(OUTSIDER, shard).unfinished()).isEqualTo(ticks);

    tellsOutsider = shard.replicas()::contains;
    cluster.world.await("it serves", () -> replica(OUTSIDER, shard).leading(), 500);
  }

  @Test
  void aLeaderThatWasReadingMakesNoTickOfADeletedSchedule() {
    var job = new NewJob("", "q", "t", 0, 0, Map.of(), new byte[1]);
    long tickMillis = (cluster.node(1).timeMillis() / 20_000 + 1) * 20_000;
    // A tick reads the index only if that may know its ID.
    String id = Schedule.jobIdOf("s", tickMillis);
    cluster.enqueue(job.withId(id));
    cluster.spillAll();
    cluster.cancel("q", id);
    cluster.ask(1, new ControlRequest.PutSchedule(1, "s", new Schedule("", "UTC", 20_000, job)));
    cluster.hosts.forEach(host -> host.drive().setReadDelayMillis(1_000));
    assertThat(cluster.node(1).timeMillis()).isLessThan(tickMillis);
    cluster.world.runFor(tickMillis + 100 - cluster.node(1).timeMillis());

    assertThat(cluster.ask(1, new ControlRequest.PutSchedule(1, "s", null)))
        .isInstanceOf(ControlReply.class);
    long jobs = unfinished();
    cluster.world.runFor(5_000);

    assertThat(unfinished()).isEqualTo(jobs);
  }

  private long unfinished() {
    return cluster.hosts.stream().mapToLong(host -> host.program().node().unfinishedLed()).sum();
  }

  private static boolean asksForVotes(Message message, ClusterMap.Shard shard) {
    return message instanceof ConsensusMessage.Urgent urgent
        && urgent.messages().stream()
            .anyMatch(any -> any instanceof RaftMessage.VoteRequest && any.group() == shard.id());
  }

  private void grow() {
    IntStream.rangeClosed(4, OUTSIDER).forEach(cluster::start);
    cluster.world.runFor(90_000);
    assertThat(topology().map().controlNodes()).doesNotContain(OUTSIDER);
    cluster
        .world
        .network()
        .tap((from, to, message) ->
            to != OUTSIDER
                || tellsOutsider.test(from)
                || !(message instanceof ControlMessage.Update
                    || message instanceof RouteMessage.Detour));
  }

  private NodeStats.Replica replica(int node, ClusterMap.Shard shard) {
    return cluster.node(node).stats(false).replicas().stream()
        .filter(replica -> replica.shard() == shard.id())
        .findFirst()
        .orElseThrow();
  }

  private String outsidersQueue() {
    return queueDispatchedBy(node -> node == OUTSIDER);
  }

  private String queueDispatchedBy(IntPredicate node) {
    return CutLinkTest.queueDispatchedBy(topology(), node);
  }

  private void fill(String queue) {
    CutLinkTest.enqueueHundred(cluster, queue);
  }

  private List<Delivery> poll(int node, String queue) {
    Message reply = cluster.ask(node, new WorkerRequest.Poll(1, queue, List.of(), 1, 500, 30_000));
    return reply instanceof WorkerReply.Deliveries given ? given.jobs() : List.of();
  }

  private static ControlRequest pauseOf(String queue) {
    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    return new ControlRequest.ChangePolicy(1, new TypeName(queue, "*"), pause);
  }

  private Topology topology() {
    return cluster.node(1).topology();
  }
}
