package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterMap.Shard;
import io.tidewater.protocol.QueueLoad;
import io.tidewater.protocol.Seating;
import io.tidewater.protocol.Seating.Seat;
import io.tidewater.protocol.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SeatPlanTest {
  private static final String QUEUE = "busy";
  private static final long[] LOTS =
      new SplittableRandom(1).longs(10_000, 0, Long.MAX_VALUE).toArray();

  private PlannedCluster cluster = PlannedCluster.founded(6, 3);

  @Test
  void atFullWidthAShardFeedsItsLeaderAndFailsOverToItsDeputy() {
    assertThat(cluster.widthAt(45_000, 3_000, 12_000)).isEqualTo(6);
    for (Shard shard : cluster.map.shards()) {
      assertThat(topology().dispatchersOf(QUEUE, shard.firstHash()))
          .startsWith(shard.preferredLeader(), LeaderPlan.deputyOf(shard, topology()));
    }
  }

  @Test
  void aLostNodesShardsAndWorkersStayWhereTheyWentByThemselves() {
    cluster.widthAt(45_000, 3_000, 12_000);
    Topology before = topology();
    cluster.away.add(2);
    cluster.step();

    for (long lot : LOTS) {
      List<Integer> was = before.dispatchersOfWorker(QUEUE, lot);
      int is = topology().dispatchersOfWorker(QUEUE, lot).getFirst();
      assertThat(is).isEqualTo(was.get(was.getFirst() == 2 ? 1 : 0));
      assertThat(Objects.requireNonNull(topology().shardOf(lot)).leaderForNow()).isEqualTo(is);
    }
    assertThat(cluster.step()).isFalse();
  }

  @Test
  void aNodeThatReturnsGetsOneThingAtATime() {
    cluster.widthAt(45_000, 3_000, 12_000);
    ClusterMap whole = cluster.map;
    cluster.away.add(2);
    cluster.settle();
    cluster.away.clear();

    List<String> steps = new ArrayList<>();
    while (cluster.step()) {
      steps.add(
          "%d led, %d awaited, %d fed"
              .formatted(
                  cluster.map.shards().stream().filter(shard -> shard.leaderForNow() == 2).count(),
                  seats().stream().filter(seat -> seat.next() == 2).count(),
                  seats().stream().filter(seat -> seat.dispatcher() == 2).count()));
    }

    assertThat(steps)
        .containsExactly(
            "1 led, 0 awaited, 0 fed",
            "2 led, 1 awaited, 0 fed",
            "2 led, 0 awaited, 1 fed",
            "2 led, 1 awaited, 1 fed",
            "2 led, 0 awaited, 2 fed",
            "2 led, 0 awaited, 2 fed");
    assertThat(cluster.map.withVersion(0)).isEqualTo(whole.withVersion(0));
  }

  @Test
  void aNodeThatReturnsGetsNothingUntilItIsWarm() {
    cluster.widthAt(45_000, 3_000, 12_000);
    cluster.away.add(2);
    cluster.settle();
    cluster.away.clear();
    cluster.warming.add(2);
    cluster.settle();
    assertThat(cluster.map.shards()).noneMatch(shard -> shard.leaderForNow() == 2);
    assertThat(seats()).noneMatch(seat -> seat.dispatcher() == 2 || seat.next() == 2);

    cluster.warming.clear();
    cluster.settle();
    assertThat(seats()).filteredOn(seat -> seat.dispatcher() == 2).hasSize(2);
  }

  @Test
  void noShardIsSplitOrMovedForANewcomerUntilItIsWarm() {
    cluster.widthAt(45_000, 3_000, 12_000);
    cluster.calmMillis = 10_000;
    cluster.add(7, 7);
    cluster.warming.add(7);
    cluster.settle();
    assertThat(cluster.map.shards()).noneMatch(shard -> shard.replicas().contains(7));

    cluster.warming.clear();
    cluster.settle();
    assertThat(cluster.map.shards()).anyMatch(shard -> shard.replicas().contains(7));
  }

  @Test
  void aNodeThatLagsUnderItsFirstShardGetsNoMoreUntilItHasCaughtUp() {
    cluster.widthAt(45_000, 3_000, 12_000);
    cluster.away.add(2);
    cluster.settle();
    cluster.away.clear();
    cluster.step();
    cluster.lagMicros.put(2, 100_000L);

    assertThat(cluster.step()).isFalse();
    assertThat(workersByNode()).doesNotContainKey(2);
    cluster.lagMicros.clear();
    cluster.settle();
    assertThat(workersByNode()).containsKey(2);
  }

  @ParameterizedTest(name = "neighbour {0}")
  @ValueSource(ints = {0, 1})
  void aNodeThatReturnsFirstRelievesTheNeighbourThatLags(int neighbour) {
    cluster.widthAt(45_000, 3_000, 12_000);
    cluster.away.add(2);
    cluster.settle();
    Shard urgent =
        cluster.map.shards().stream().filter(s -> s.preferredLeader() == 2).toList().get(neighbour);
    cluster.lagMicros.put(urgent.leaderForNow(), 100_000L);
    cluster.away.clear();
    cluster.step();

    assertThat(cluster.map.shards().stream().filter(shard -> shard.leaderForNow() == 2))
        .extracting(Shard::id)
        .containsExactly(urgent.id());
  }

  @Test
  void aHandOverIsCalledOffIfItsReceiverFails() {
    cluster.widthAt(45_000, 3_000, 12_000);
    cluster.away.add(2);
    cluster.settle();
    List<Seat> without = seats();
    cluster.away.clear();
    cluster.step();
    cluster.step();
    assertThat(seats()).anyMatch(seat -> seat.next() == 2);

    cluster.away.add(2);
    cluster.settle();
    assertThat(seats()).isEqualTo(without);
  }

  @Test
  void whileAQueueWidensJobsGoOnlyWhereTheirWorkersAlreadyAre() {
    cluster.widthAt(1_000, 10, 400);
    cluster.queues.put(QUEUE, new Survey.Queue(new QueueLoad(45_000, 3_000, 12_000), 1, 60_000));
    for (Topology before = topology(); cluster.step(); before = topology()) {
      for (Shard shard : cluster.map.shards()) {
        long hash = shard.firstHash();
        assertThat(topology().dispatchersOf(QUEUE, hash).getFirst())
            .isIn(
                before.dispatchersOfWorker(QUEUE, hash).getFirst(),
                before.dispatchersOfWorker(QUEUE, hash + 1).getFirst());
      }
      assertThat(seats().stream().map(Seat::next).filter(node -> node != 0))
          .doesNotHaveDuplicates();
    }
    assertThat(workersByNode()).hasSize(6);
  }

  @Test
  void aQueueThatWidensMovesWorkersOnlyToItsNewDispatchersAndEvenly() {
    cluster = PlannedCluster.founded(30, 3);
    assertThat(cluster.widthAt(100_000, 1_000, 4_000)).isEqualTo(7);
    Topology narrow = topology();
    Set<Integer> old = workersByNode().keySet();
    assertThat(cluster.widthAt(100_000, 3_000, 12_000)).isEqualTo(15);

    for (long lot : LOTS) {
      int is = topology().dispatchersOfWorker(QUEUE, lot).getFirst();
      assertThat(is == narrow.dispatchersOfWorker(QUEUE, lot).getFirst() || !old.contains(is))
          .isTrue();
    }
    assertThat(workersByNode().values()).hasSize(15).allMatch(count -> count > 600 && count < 733);
  }

  @Test
  void aFewLargeWorkersKeepAQueueToTheDispatchersThatTheyCanSitAt() {
    cluster = PlannedCluster.founded(12, 3);
    assertThat(cluster.widthAt(100_000, 1, 20_000)).isEqualTo(3);
    assertThat(topology().seatingOf(QUEUE).spread()).isEqualTo(4);
    assertThat(cluster.widthAt(100_000, 10_000, 1_280_000)).isEqualTo(12);
    assertThat(topology().seatingOf(QUEUE).spread()).isEqualTo(1);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void afterAnyTroubleThePlanRestsOnWellNodesAndAQuietQueueLeavesTheMap(int seed) {
    var random = new SplittableRandom(seed);
    cluster = PlannedCluster.founded(9, 3);
    for (int round = 0; round < 30; round++) {
      cluster.away.clear();
      cluster.slow.clear();
      (random.nextBoolean() ? cluster.away : cluster.slow).add(1 + random.nextInt(9));
      cluster.add(10 + round / 10, 10 + round / 10);
      for (int steps = random.nextInt(4); steps > 0; steps--) {
        cluster.step();
      }
      cluster.widthAt(1_000L << random.nextInt(7), 500, 50_000);
      assertThat(seats()).allMatch(seat -> seat.partner() == 0);
      assertThat(seats().stream().flatMap(s -> List.of(s.dispatcher(), s.standby()).stream()))
          .noneMatch(node -> cluster.away.contains(node) || cluster.slow.contains(node));
    }
    cluster.away.clear();
    cluster.queues.clear();
    cluster.settle();
    assertThat(topology().seatingOf(QUEUE)).isEqualTo(Seating.NONE);
  }

  private Map<Integer, Long> workersByNode() {
    Topology topology = topology();
    return Arrays.stream(LOTS)
        .mapToObj(lot -> topology.dispatchersOfWorker(QUEUE, lot).getFirst())
        .collect(Collectors.groupingBy(node -> node, TreeMap::new, Collectors.counting()));
  }

  private List<Seat> seats() {
    return topology().seatingOf(QUEUE).seats();
  }

  private Topology topology() {
    return new Topology(cluster.map);
  }
}
