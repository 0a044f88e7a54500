package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.server.scenarios.Traffic;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits on seven nodes, while some shard has no majority. */
final class SilentShardLimitTest {
  private static final List<Integer> NODES = IntStream.rangeClosed(1, 7).boxed().toList();
  private static final long LEASE_MILLIS = 30_000;

  /** A horizon is up to 10 s past the last lease. The rest is for finding a stand-in. */
  private static final long STALL_MILLIS_MAX = LEASE_MILLIS + 20_000;

  private final SmallCluster cluster = new SmallCluster(1);

  SilentShardLimitTest() {
    NODES.subList(3, 7).forEach(cluster::start);
    cluster.world.await(
        "the shards split", () -> topology().map().shards().size() >= NODES.size(), 60_000);
    cluster.world.runFor(10_000);
  }

  @ParameterizedTest(name = "the issuer''s own: {0}, jobs of {1} ms")
  @CsvSource({"true, 100", "false, 100", "true, 20000", "false, 20000"})
  void theOtherShardsGoOnWithinTheLimit(boolean home, long runMillis) {
    limit("default", "type0", 2);
    Traffic traffic = startWithBacklog(runMillis);

    // The other shard takes the queue's dispatcher with it, and so all that it knew.
    int dispatcher = topology().dispatchersOf("default", 0).getFirst();
    List<Integer> lost =
        topology().map().shards().stream()
            .map(shard ->
                home
                    ? shardOf("default").replicas().subList(0, 2)
                    : List.of(dispatcher, shard.replicas().getFirst()))
            .filter(pair -> pair.stream().distinct().count() == 2)
            .filter(pair ->
                topology().map().shards().stream()
                    .anyMatch(any -> any.replicas().containsAll(pair)))
            .filter(pair -> home || !shardOf("default").replicas().containsAll(pair))
            .findFirst()
            .orElseThrow();
    lost.forEach(node -> cluster.host(node).powerLoss());
    cluster.world.runFor(STALL_MILLIS_MAX);
    assertThat(startsInNext(traffic, 21_000)).isGreaterThanOrEqualTo(leastStarts(runMillis));

    lost.forEach(node -> cluster.host(node).start());
    cluster.world.runFor(5_000);
    assertThat(startsInNext(traffic, 21_000)).isGreaterThanOrEqualTo(leastStarts(runMillis));
    assertThat(traffic.runningPeak).isEqualTo(2);
  }

  @Test
  void aRateIsKeptAndReachedWithoutTheIssuersShardAndAfterItsReturn() {
    setPolicy("default", "type0", Policy.EMPTY.withRate(50.0));
    Traffic traffic = startWithBacklog(0);
    List<Integer> lost = shardOf("default").replicas().subList(0, 2);

    lost.forEach(node -> cluster.host(node).powerLoss());
    cluster.world.runFor(12_000);
    assertThat(startsInNext(traffic, 5_000)).isBetween(225, 252);

    lost.forEach(node -> cluster.host(node).start());
    for (int second = 0; second < 5; second++) {
      assertThat(startsInNext(traffic, 1_000)).isLessThanOrEqualTo(52);
    }
    assertThat(startsInNext(traffic, 5_000)).isBetween(225, 252);
  }

  @Test
  void aSlowRateIsKeptByAStandInAndAfterIt() {
    setPolicy("default", "type0", Policy.EMPTY.withRate(1 / 30.0));
    Traffic traffic = startWithBacklog(0);
    List<Integer> lost = shardOf("default").replicas().subList(0, 2);
    for (int round = 0; round < 2; round++) {
      // The dispatcher remembers the last start too.
      int dispatcher = topology().dispatchersOf("default", 0).getFirst();
      cluster.hosts.stream()
          .filter(host -> host.id() == dispatcher || lost.contains(host.id()))
          .forEach(Host::powerLoss);
      cluster.world.runFor(40_000);
      cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
      cluster.world.runFor(30_000);
    }

    List<Long> starts = traffic.startMillis;
    assertThat(starts).hasSizeGreaterThanOrEqualTo(4);
    for (int i = 1; i < starts.size(); i++) {
      assertThat(starts.get(i) - starts.get(i - 1)).isGreaterThan(29_900);
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 2));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noRunOfLongPartitionsLetsTheLimitBePassed(long seed) {
    setPolicy("default", "type0", Policy.EMPTY.withConcurrency(3).withLease(8_000L));
    Traffic traffic = startWithBacklog(5_000);
    var random = new Random(seed);

    for (int round = 0; round < 12; round++) {
      List<Integer> order = new ArrayList<>(NODES);
      Collections.shuffle(order, random);
      int side = random.nextInt(2, 4);
      cluster.world.network().partition(order.subList(0, side), order.subList(side, NODES.size()));
      cluster.world.runFor(random.nextInt(1_000, 25_000));
      cluster.world.network().heal();
      cluster.world.runFor(random.nextInt(3_000));
    }

    assertThat(traffic.runningPeak).isEqualTo(3);
    cluster.world.runFor(20_000);
    assertThat(startsInNext(traffic, 11_000)).isGreaterThanOrEqualTo(6);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void norWhereEachShardHasAHorizonOfItsOwn(long seed) {
    setPolicy("default", "type0", Policy.EMPTY.withConcurrency(3).withLease(90_000L));
    Traffic traffic = startWithBacklog(80_000);
    var random = new Random(seed);

    for (int round = 0; round < 6; round++) {
      List<Integer> order = new ArrayList<>(NODES);
      Collections.shuffle(order, random);
      cluster.world.network().partition(order.subList(0, 3), order.subList(3, NODES.size()));
      cluster.world.runFor(random.nextInt(20_000, 120_000));
      cluster.world.network().heal();
      cluster.world.runFor(random.nextInt(30_000));
    }

    assertThat(traffic.runningPeak).isEqualTo(3);
    assertThat(traffic.startMillis).hasSizeGreaterThan(6);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void norDoPartitionsAndCrashesLetASlowRateBePassed(long seed) {
    setPolicy("default", "type0", Policy.EMPTY.withRate(1 / 4.0));
    Traffic traffic = startWithBacklog(0);
    var random = new Random(seed);

    for (int round = 0; round < 12; round++) {
      List<Integer> order = new ArrayList<>(NODES);
      Collections.shuffle(order, random);
      int side = random.nextInt(1, 4);
      cluster.world.network().partition(order.subList(0, side), order.subList(side, NODES.size()));
      cluster.world.runFor(random.nextInt(500, 15_000));
      cluster.world.network().heal();
      cluster.world.runFor(random.nextInt(1_000));
      cluster.host(order.getLast()).crash();
      cluster.host(order.getLast()).start();
      cluster.world.runFor(random.nextInt(3_000));
    }

    cluster.world.runFor(20_000);
    assertThat(startsInNext(traffic, 21_000)).isGreaterThanOrEqualTo(5);
    List<Long> starts = traffic.startMillis;
    for (int i = 1; i < starts.size(); i++) {
      assertThat(starts.get(i) - starts.get(i - 1)).isGreaterThan(3_900);
    }
  }

  private Traffic startWithBacklog(long runMillis) {
    var traffic =
        new Traffic(cluster.world, 100, NODES.stream().map(String::valueOf).toList(), 1, 8);
    traffic.runMillis = runMillis;
    cluster.world.runFor(3_000);
    traffic.stopProducing();
    cluster.world.runFor(500);
    return traffic;
  }

  /** Two slots for 21 s, at four fifths of their best. */
  private static int leastStarts(long runMillis) {
    return (int) Math.max(2, 2 * 21_000 / runMillis * 4 / 5);
  }

  private int startsInNext(Traffic traffic, long millis) {
    int before = traffic.startMillis.size();
    cluster.world.runFor(millis);
    return traffic.startMillis.size() - before;
  }

  @ParameterizedTest(name = "limited from the start: {0}")
  @ValueSource(booleans = {true, false})
  void aShardThatIsCutOffKeepsItsSlotUntilItsLeaseEndsAndCannotRenewIt(boolean fromTheStart) {
    if (fromTheStart) {
      limit(SmallCluster.QUEUE, "a", 1);
    }
    int dispatcher = topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst();
    String id =
        ids().stream()
            .filter(any -> !shardOf(any).replicas().subList(0, 2).contains(dispatcher))
            .findFirst()
            .orElseThrow();
    ClusterMap.Shard shard = shardOf(id);
    cluster.enqueue(id);
    LeaseToken lease = cluster.lease(0).getFirst();
    long endMillis = cluster.world.nowMillis() + 100_000;
    assertThat(cluster.tellDispatcher(extension(lease, 100_000))).isEqualTo(Outcome.Status.OK);
    if (!fromTheStart) {
      limit(SmallCluster.QUEUE, "a", 1);
    }
    ids().forEach(cluster::enqueue);

    List<Integer> side = shard.replicas().subList(0, 2);
    cluster
        .world
        .network()
        .partition(side, NODES.stream().filter(node -> !side.contains(node)).toList());
    cluster.world.runFor(10_000);
    List<Message> replies = new ArrayList<>();
    var renewal = new ShardRequest.Settle(1, shard.id(), false, List.of(extension(lease, 900_000)));
    side.forEach(node -> cluster.host(node).connect(replies::add).send(renewal));

    while (!cluster.startsAJobBesideASilentShard()) {
      assertThat(cluster.world.nowMillis()).isLessThan(endMillis + 20_000);
    }
    assertThat(cluster.world.nowMillis()).isGreaterThan(endMillis);
    assertThat(replies)
        .filteredOn(WorkerReply.Settled.class::isInstance)
        .map(reply -> ((WorkerReply.Settled) reply).results())
        .containsExactly(List.of(Outcome.Status.STALE));
  }

  @Test
  void aLongLeaseThatHasEndedHoldsUpNoOtherShard() {
    limit(SmallCluster.QUEUE, "a", 1);
    cluster.enqueue("long");
    LeaseToken lease = cluster.lease(0).getFirst();
    cluster.tellDispatcher(extension(lease, 12 * 3_600_000L));
    cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.COMPLETE));
    cluster.world.runFor(30_000);
    ids().forEach(cluster::enqueue);
    shardOf(SmallCluster.QUEUE).replicas().subList(0, 2).forEach(n -> cluster.host(n).powerLoss());
    cluster.world.runFor(STALL_MILLIS_MAX);

    assertThat(IntStream.range(0, 5)).anyMatch(_ -> !cluster.lease(0).isEmpty());
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(longs = {0, 40_000})
  void norDoesOneThatEndsWhileAnotherShardIsSilent(long openMillis) {
    limit(SmallCluster.QUEUE, "a", 1);
    List<Integer> lost = shardOf(idAwayFromControl()).replicas().subList(0, 2);
    String id =
        IntStream.range(0, 100)
            .mapToObj(i -> "other" + i)
            .filter(any -> !shardOf(any).replicas().containsAll(lost))
            .findFirst()
            .orElseThrow();
    cluster.enqueue(id);
    LeaseToken lease = cluster.lease(0).getFirst();
    cluster.tellDispatcher(extension(lease, 12 * 3_600_000L));
    cluster.world.runFor(openMillis);
    forgetAndSilence(idAwayFromControl());
    assertThat(cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE)))
        .isEqualTo(Outcome.Status.OK);
    enqueueWhereShardsAreUp();
    cluster.world.runFor(STALL_MILLIS_MAX);

    assertThat(IntStream.range(0, 5)).anyMatch(_ -> !cluster.lease(0).isEmpty());
  }

  @ParameterizedTest(name = "cancelled: {0}")
  @ValueSource(booleans = {false, true})
  void oneThatIsStillOpenKeepsItsSlotThroughReviews(boolean cancelled) {
    limit(SmallCluster.QUEUE, "a", 1);
    cluster.enqueue("long");
    long endMillis = cluster.world.nowMillis() + 200_000;
    cluster.tellDispatcher(extension(cluster.lease(0).getFirst(), 200_000));
    if (cancelled) {
      cluster.cancel(SmallCluster.QUEUE, "long");
    }
    cluster.world.runFor(40_000);
    ids().forEach(cluster::enqueue);
    forgetAndSilence("long");

    assertNextStartFollows(endMillis);
  }

  @Test
  void soDoesOneWhoseLimitWasLiftedForAWhile() {
    limit(SmallCluster.QUEUE, "a", 1);
    String id = idAwayFromControl();
    cluster.enqueue(id);
    long endMillis = extendFar(cluster.lease(0).getFirst());
    liftLimit();
    ids().forEach(cluster::enqueue);
    forgetAndSilence(id);
    limit(SmallCluster.QUEUE, "a", 1);

    assertNextStartFollows(endMillis);
  }

  @ParameterizedTest(name = "its shard falls silent: {0}")
  @ValueSource(booleans = {false, true})
  void soDoesOneThatWasCancelledWhileItsLimitWasLifted(boolean silent) {
    limit(SmallCluster.QUEUE, "a", 1);
    String id = idAwayFromControl();
    cluster.enqueue(id);
    long endMillis = extendFar(cluster.lease(0).getFirst());
    liftLimit();
    cluster.cancel(SmallCluster.QUEUE, id);
    cluster.world.runFor(30_000);
    ids().forEach(cluster::enqueue);
    if (silent) {
      forgetAndSilence(id);
    }
    limit(SmallCluster.QUEUE, "a", 1);

    assertNextStartFollows(endMillis);
  }

  private void liftLimit() {
    var lift = new PolicyChange(Policy.EMPTY, List.of(PolicyChange.Field.CONCURRENCY));
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, "a"), lift));
    cluster.world.runFor(40_000);
    assertThat(topology().hasConcurrencyLimit(SmallCluster.QUEUE, "a")).isFalse();
  }

  @ParameterizedTest(name = "extended under the limit: {0}")
  @ValueSource(booleans = {false, true})
  void soDoesOneThatBeganBeforeItsLimit(boolean extendedLater) {
    String id = idAwayFromControl();
    cluster.enqueue(id);
    LeaseToken lease = cluster.lease(0).getFirst();
    long endMillis = extendedLater ? 0 : extendFar(lease);
    limit(SmallCluster.QUEUE, "a", 1);
    endMillis = extendedLater ? extendFar(lease) : endMillis;
    cluster.world.runFor(2_000);
    // No job has waited for the limit, so no dispatcher has asked for a count.
    loseShardOf(id);
    enqueueWhereShardsAreUp();

    assertNextStartFollows(endMillis);
  }

  @Test
  void aLimitIsNotConfirmedUntilItCountsTheLeasesOfEveryShard() {
    String id = idAwayFromControl();
    cluster.enqueue(id);
    long endMillis = extendFar(cluster.lease(0).getFirst());
    ids().forEach(cluster::enqueue);
    forgetAndSilence(id);
    var change = new PolicyChange(Policy.EMPTY.withConcurrency(1), List.of());
    var request = new ControlRequest.ChangePolicy(1, new TypeName(SmallCluster.QUEUE, "a"), change);
    assertThat(((Refusal.Redirect) cluster.ask(1, request)).awaitedShards())
        .contains(shardOf(id).id());

    cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
    assertThat(cluster.ask(1, request)).isInstanceOf(ControlReply.class);
    loseShardOf(id);

    assertNextStartFollows(endMillis);
  }

  /** Policies can still be set once its shard is lost. */
  private String idAwayFromControl() {
    return IntStream.range(0, 100)
        .mapToObj(i -> "long" + i)
        .filter(id -> {
          List<Integer> lost = shardOf(id).replicas().subList(0, 2);
          return !lost.contains(1) && !topology().map().controlNodes().containsAll(lost);
        })
        .findFirst()
        .orElseThrow();
  }

  /** Returns the lease's new end. */
  private long extendFar(LeaseToken lease) {
    long endMillis = cluster.world.nowMillis() + 200_000;
    assertThat(cluster.tellDispatcher(extension(lease, 200_000))).isEqualTo(Outcome.Status.OK);
    return endMillis;
  }

  /** The issuer and the dispatcher forget the lease too. */
  private void forgetAndSilence(String id) {
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(5_000);
    loseShardOf(id);
  }

  private void loseShardOf(String id) {
    shardOf(id).replicas().subList(0, 2).forEach(node -> cluster.host(node).powerLoss());
    cluster.world.runFor(10_000);
  }

  private void enqueueWhereShardsAreUp() {
    assertThat(ids().stream().filter(this::hasMajority).map(cluster::enqueue))
        .isNotEmpty()
        .containsOnly(EnqueueResult.Status.SAVED);
  }

  private boolean hasMajority(String id) {
    return shardOf(id).replicas().stream().filter(node -> cluster.host(node).isUp()).count() > 1;
  }

  private void assertNextStartFollows(long endMillis) {
    while (!cluster.startsAJobBesideASilentShard()) {
      assertThat(cluster.world.nowMillis()).isLessThan(endMillis + 30_000);
    }
    assertThat(cluster.world.nowMillis()).isGreaterThan(endMillis);
  }

  private static List<String> ids() {
    return IntStream.range(0, 30).mapToObj(i -> "job" + i).toList();
  }

  private static Outcome extension(LeaseToken lease, long millis) {
    return new Outcome(lease, Outcome.Action.EXTEND, "", millis);
  }

  private void limit(String queue, String type, int jobs) {
    setPolicy(queue, type, Policy.EMPTY.withConcurrency(jobs));
  }

  private void setPolicy(String queue, String type, Policy policy) {
    var change = new PolicyChange(policy, List.of());
    cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(queue, type), change));
    cluster.world.runFor(1_000);
  }

  private ClusterMap.Shard shardOf(String name) {
    return Objects.requireNonNull(topology().shardOf(JobKey.hashOf(name)));
  }

  private Topology topology() {
    return cluster.node(1).topology();
  }
}
