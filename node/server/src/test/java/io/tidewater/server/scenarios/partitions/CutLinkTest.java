package io.tidewater.server.scenarios.partitions;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Pacing;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.RouteMessage;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One link between two nodes is cut, so every shard keeps its leader and a majority. */
class CutLinkTest {
  private static final String LINKS =
      """
      1, 2, true
      1, 3, true
      2, 3, true
      1, 2, false
      2, 1, false
      1, 3, false
      3, 1, false
      2, 3, false
      3, 2, false
      """;

  @ParameterizedTest(name = "{0} to {1}, both ways: {2}")
  @CsvSource(textBlock = LINKS)
  void aConcurrencyIsUsedAndNotPassed(int from, int to, boolean bothWays) {
    Traffic traffic = runThroughCut(Policy.EMPTY.withConcurrency(6), from, to, bothWays);
    assertThat(traffic.runningPeak).isLessThanOrEqualTo(6);
  }

  @ParameterizedTest(name = "{0} to {1}, both ways: {2}")
  @CsvSource(textBlock = LINKS)
  void aRateIsUsedAndNotPassed(int from, int to, boolean bothWays) {
    Traffic traffic = runThroughCut(Policy.EMPTY.withRate(50.0), from, to, bothWays);
    assertThat(traffic.startMillis).hasSizeLessThanOrEqualTo(3 * 50);
  }

  @ParameterizedTest(name = "{0} to {1}, both ways: {2}")
  @CsvSource(textBlock = LINKS)
  void everyNodeHasWholeStatistics(int from, int to, boolean bothWays) {
    SmallCluster cluster = settledCluster();
    cut(cluster, from, to, bothWays);
    cluster.world.runFor(3_000);
    IntStream.rangeClosed(1, 3).forEach(node -> assertWholeStatistics(cluster, node));
  }

  @ParameterizedTest(name = "{0} to {1}")
  @CsvSource({"1, 2", "2, 1", "1, 3", "3, 1", "2, 3", "3, 2"})
  void permitsGoRoundAOneWayCutBeforeTheConnectionBreaks(int from, int to) {
    SmallCluster cluster = settledCluster();
    var change = new PolicyChange(Policy.EMPTY.withRate(50.0), List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName("default", "*"), change));
    new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, 8).setRate(40);
    cluster.world.runFor(2_000);
    cut(cluster, from, to, false);
    cluster.world.runFor(700);
    List<Message> lost = new ArrayList<>();
    List<Message> carried = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((sender, receiver, message) -> {
          if (sender == from && receiver == to && message instanceof LimitMessage) {
            lost.add(message);
          } else if (sender == from
              && message instanceof RouteMessage.Detour detour
              && detour.destination() == to
              && Node.codec().decode(detour.message()) instanceof LimitMessage copy) {
            carried.add(copy);
          }
          return true;
        });
    cluster.world.runFor(1_000);
    // It takes one lost message to raise the doubt.
    assertThat(carried).hasSizeGreaterThanOrEqualTo(lost.size() - 1);
  }

  @Test
  void statisticsAreWholeBeforeTheConnectionIsKnownToBeBroken() {
    SmallCluster cluster = settledCluster();
    cut(cluster, 1, 2, true);
    assertWholeStatistics(cluster, 1);
  }

  @Test
  void statisticsAreWholeWhicheverLinkOfALargerClusterIsCut() {
    SmallCluster cluster = eightNodes();
    for (int other = 1; other < 8; other++) {
      cut(cluster, 8, other, true);
      cluster.world.runFor(3_000);
      assertWholeStatistics(cluster, 8);
      assertWholeStatistics(cluster, other);
      cluster.world.network().heal();
      cluster.world.runFor(3_000);
    }
  }

  @Test
  void statisticsOfALargerClusterHaveANodeThatIsCutFromTheControlLeader() {
    SmallCluster cluster = eightNodes();
    cut(cluster, 8, controlLeader(cluster), true);
    cluster.world.runFor(Pacing.DEFAULT.downMillis() + 5_000);
    assertWholeStatistics(cluster, 7);
    assertThat(cluster.node(7).topology().map().members()).noneMatch(ClusterMap.Member::down);
  }

  @ParameterizedTest(name = "from the leader: {0}, both ways: {1}, {2} ms before")
  @CsvSource({"true, true, 50", "true, false, 50", "false, false, 50", "true, true, 8000"})
  void aPauseAppliesWithinASecondAtADispatcherThatIsCutFromTheControlLeader(
      boolean fromLeader, boolean bothWays, long cutMillis) {
    SmallCluster cluster = settledCluster();
    int leader = controlLeader(cluster);
    Topology topology = cluster.node(leader).topology();
    String queue = queueDispatchedBy(topology, node -> node != leader);
    int dispatcher = topology.dispatchersOf(queue, 1).getFirst();
    enqueueHundred(cluster, queue);
    var poll = new WorkerRequest.Poll(1, queue, List.of(), 1, 500, 30_000);
    cluster.ask(dispatcher, poll);

    cut(cluster, fromLeader ? leader : dispatcher, fromLeader ? dispatcher : leader, bothWays);
    cluster.world.runFor(cutMillis);
    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    cluster.ask(leader, new ControlRequest.ChangePolicy(1, new TypeName(queue, "*"), pause));
    cluster.world.runFor(1_001);

    assertThat(((WorkerReply.Deliveries) cluster.ask(dispatcher, poll)).jobs()).isEmpty();
  }

  @Test
  void aPauseIsNotConfirmedUntilItReachesNodesThatAreCutOffWithAShardsMajority() {
    SmallCluster cluster = eightNodes();
    int leader = controlLeader(cluster);
    Topology topology = cluster.node(leader).topology();
    List<Integer> pair =
        topology.map().shards().stream()
            .map(shard -> shard.replicas().subList(0, 2))
            .filter(two -> !two.contains(leader) && !topology.map().controlNodes().containsAll(two))
            .findFirst()
            .orElseThrow();
    String queue = queueDispatchedBy(topology, pair::contains);
    enqueueHundred(cluster, queue);
    var others = IntStream.rangeClosed(1, 8).boxed().filter(id -> !pair.contains(id)).toList();
    cluster.world.network().partition(pair, others);
    cluster.world.runFor(8_000);

    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());
    var request = new ControlRequest.ChangePolicy(1, new TypeName(queue, "*"), pause);
    assertThat(((Refusal.Redirect) cluster.ask(leader, request)).awaitedShards()).isNotEmpty();
    cluster.world.network().heal();
    assertThat(cluster.ask(leader, request)).isInstanceOf(ControlReply.class);

    var poll = new WorkerRequest.Poll(1, queue, List.of(), 1, 500, 30_000);
    var reply = cluster.ask(topology.dispatchersOf(queue, 1).getFirst(), poll);
    assertThat(reply instanceof WorkerReply.Deliveries given ? given.jobs() : List.of()).isEmpty();
  }

  static String queueDispatchedBy(Topology topology, IntPredicate node) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "q" + i)
        .filter(name -> node.test(topology.dispatchersOf(name, 1).getFirst()))
        .findFirst()
        .orElseThrow();
  }

  static void enqueueHundred(SmallCluster cluster, String queue) {
    for (int i = 0; i < 100; i++) {
      cluster.enqueue(new NewJob("job" + i, queue, "t", 0, 0, Map.of(), new byte[1]));
    }
  }

  @Test
  void aNodeThatIsCutFromTheControlLeaderTakesAPolicy() {
    SmallCluster cluster = settledCluster();
    int leader = controlLeader(cluster);
    int other = leader % 3 + 1;
    cut(cluster, leader, other, true);
    var pause = new PolicyChange(Policy.EMPTY.withPaused(true), List.of());

    assertThat(
            cluster.ask(other, new ControlRequest.ChangePolicy(1, new TypeName("q", "*"), pause)))
        .isInstanceOf(ControlReply.class);
  }

  @Test
  void nothingGoesRoundOnceTheLinkIsBack() {
    SmallCluster cluster = settledCluster();
    List<Integer> senders = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((from, _, message) -> !(message instanceof RouteMessage.Detour) || senders.add(from));
    cut(cluster, 1, 2, true);
    assertWholeStatistics(cluster, 1);
    assertThat(senders).contains(1, 2, 3);

    cluster.world.network().heal();
    cluster.world.runFor(1_500);
    senders.clear();
    IntStream.rangeClosed(1, 3).forEach(node -> assertWholeStatistics(cluster, node));
    assertThat(senders).isEmpty();
  }

  /** Ends with three seconds in which more jobs come than the limit allows. */
  private static Traffic runThroughCut(Policy limit, int from, int to, boolean bothWays) {
    SmallCluster cluster = settledCluster();
    var change = new PolicyChange(limit.withLease(2_000L), List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName("default", "*"), change));
    var traffic = new Traffic(cluster.world, 100, List.of("1", "2", "3"), 1, 8);
    traffic.runMillis = 100;
    traffic.setRate(10);
    cluster.world.runFor(2_000);

    cut(cluster, from, to, bothWays);
    cluster.world.runFor(6_000);
    traffic.waitMillis.clear();
    cluster.world.runFor(6_000);
    assertThat(traffic.waitMillis).hasSizeGreaterThan(55).allMatch(millis -> millis < 1_000);

    traffic.startMillis.clear();
    traffic.setRate(200);
    cluster.world.runFor(3_000);
    assertThat(traffic.startMillis).hasSizeGreaterThan(120);
    return traffic;
  }

  private static SmallCluster settledCluster() {
    SmallCluster cluster = new SmallCluster(1);
    cluster.world.runFor(10_000);
    assertWholeStatistics(cluster, 1);
    return cluster;
  }

  private static SmallCluster eightNodes() {
    SmallCluster cluster = new SmallCluster(1);
    IntStream.rangeClosed(4, 8).forEach(cluster::start);
    cluster.world.runFor(90_000);
    return cluster;
  }

  private static int controlLeader(SmallCluster cluster) {
    return cluster.node(1).stats(false).replicas().stream()
        .filter(replica -> replica.shard() == 0)
        .findFirst()
        .orElseThrow()
        .leader();
  }

  private static void cut(SmallCluster cluster, int from, int to, boolean bothWays) {
    cluster.world.network().cutOneWay(from, to);
    if (bothWays) {
      cluster.world.network().cutOneWay(to, from);
    }
  }

  private static void assertWholeStatistics(SmallCluster cluster, int node) {
    var reply =
        (ControlReply.Stats) cluster.ask(node, new ControlRequest.GetStats(1, true, true, ""));
    assertThat(reply.stats().silent()).isEmpty();
    assertThat(reply.stats().shardsMissing()).isEmpty();
  }
}
