package io.tidewater.server.scenarios.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Priority;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.Standing;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** A job that has reached the head of a backlog, and whose run ends without a result. */
class ReturnedJobTest {
  private static final int BACKLOG = 900;
  private static final long LEASE_MILLIS = 4_000;

  enum End {
    RELEASED,
    LOST_ALONE,
    LOST_WITH_ITS_DISPATCHER
  }

  enum Backlog {
    AT_THE_DISPATCHER,
    IN_THE_LOG,
    OF_DELAYED_JOBS,
    OF_TENANTS,
    ON_DISK_AFTER_A_RESTART
  }

  private final SmallCluster cluster = new SmallCluster(1);

  @CartesianTest
  void itDoesNotWaitThroughTheBacklogAgain(
      @CartesianTest.Enum End end, @CartesianTest.Enum Backlog backlog) {
    Delivery first = startFirstOf(backlog);
    switch (end) {
      case RELEASED -> cluster.tellDispatcher(Outcome.of(first.lease(), Action.RELEASE));
      case LOST_ALONE -> cluster.world.runFor(LEASE_MILLIS);
      case LOST_WITH_ITS_DISPATCHER -> restart(List.of(cluster.host(first.lease().dispatcher())));
    }
    if (backlog == Backlog.ON_DISK_AFTER_A_RESTART) {
      cluster.spillAll();
      restart(cluster.hosts);
    }
    // The workers go on meanwhile, or the dispatcher would give its jobs back.
    assertThat(startsBefore(first, 1_000, 50)).isLessThan(50);
  }

  @ParameterizedTest(name = "given back before the backup: {0}")
  @ValueSource(booleans = {false, true})
  void itKeepsItsPlaceInARestore(boolean released) {
    Delivery first = startFirstOf(Backlog.IN_THE_LOG);
    if (released) {
      cluster.tellDispatcher(Outcome.of(first.lease(), Action.RELEASE));
    }
    List<ClusterMap.Shard> shards = cluster.node(1).topology().shards();
    List<List<JobView>> backup =
        shards.stream().map(shard -> sweep(Operation.EXPORT, shard)).toList();
    shards.forEach(shard -> sweep(Operation.PURGE, shard));
    restart(cluster.hosts);

    new Rules(cluster).closeFor("backup");
    backup.forEach(this::restore);
    new Rules(cluster).closeFor(null);

    assertThat(startsBefore(first, 1_000, 50)).isLessThan(50);
  }

  private List<JobView> sweep(Operation operation, ClusterMap.Shard shard) {
    var all = new Selection("", "", 0, Long.MAX_VALUE, List.of());
    return cluster
        .askShard(
            shard.firstHash(),
            id ->
                new ShardRequest.Sweep(
                    1, id, operation, all, false, BACKLOG, new byte[0], shard.lastHash()),
            ShardReply.Page.class)
        .jobs();
  }

  private void restore(List<JobView> jobs) {
    long[] serials = LongStream.rangeClosed(1, jobs.size()).toArray();
    ShardReply.Page saved =
        cluster.askShard(
            jobs.getFirst().key().hash(),
            shard -> new ShardRequest.Restore(1, shard, 9, 1, serials, jobs, "backup"),
            ShardReply.Page.class);
    assertThat(saved.count()).isEqualTo(jobs.size());
  }

  @Test
  void aLostOneStillWaitsOutItsBackoff() {
    Delivery first = startFirstOf(Backlog.IN_THE_LOG);
    cluster.world.runFor(LEASE_MILLIS);
    long dueAt = cluster.lookUp(first.job().id()).getFirst().atMillis();
    assertThat(dueAt).isGreaterThan(cluster.node(1).timeMillis() + 1_000);

    assertThat(startsBefore(first, 100, 300)).isLessThan(300);
    assertThat(cluster.node(1).timeMillis()).isBetween(dueAt, dueAt + 1_000);
  }

  @Test
  void aSnoozedOneGivesItsPlaceUp() {
    Delivery first = startFirstOf(Backlog.IN_THE_LOG);
    cluster.tellDispatcher(new Outcome(first.lease(), Action.RELEASE, "", 1));
    assertThat(startsBefore(first, 10, BACKLOG)).isGreaterThan(BACKLOG / 2);
  }

  @Test
  void aSnoozedOneGoesBehindAMuchOlderBacklogInOtherShards() {
    cluster.enqueueAtOnce(
        IntStream.range(0, BACKLOG)
            .mapToObj(
                i -> new NewJob("j" + i, SmallCluster.QUEUE, "t", 0, 0, Map.of(), new byte[8]))
            .toList());
    cluster.world.runFor(60_000);
    Delivery first = cluster.deliveries(List.of(), 1, LEASE_MILLIS).getFirst();
    cluster.world.runFor(2_000);
    cluster.tellDispatcher(new Outcome(first.lease(), Action.RELEASE, "", 1));
    assertThat(startsBefore(first, 10, BACKLOG)).isGreaterThan(BACKLOG * 9 / 10);
  }

  private Delivery startFirstOf(Backlog backlog) {
    new Rules(cluster).setPolicy("t", Policy.EMPTY.withRetries(List.of(10_000L)));
    if (backlog == Backlog.AT_THE_DISPATCHER) {
      assertThat(cluster.lease(LEASE_MILLIS)).isEmpty();
    }
    long delayMillis = backlog == Backlog.OF_DELAYED_JOBS ? 1 : 0;
    cluster.enqueueAtOnce(
        IntStream.range(0, BACKLOG)
            .mapToObj(i -> {
              var job =
                  new NewJob(
                      "j" + i, SmallCluster.QUEUE, "t", delayMillis, 0, Map.of(), new byte[8]);
              return backlog == Backlog.OF_TENANTS
                  ? job.with(Standing.of("t" + i % 3, Priority.HIGH))
                  : job;
            })
            .toList());
    Delivery first = cluster.deliveries(List.of(), 1, LEASE_MILLIS).getFirst();
    // By then the log has the lease.
    cluster.world.runFor(2_000);
    return first;
  }

  private void restart(List<? extends Host<?>> hosts) {
    hosts.forEach(Host::crash);
    hosts.forEach(Host::start);
    cluster.awaitReady();
  }

  private int startsBefore(Delivery returned, long gapMillis, int startsMax) {
    int starts = 0;
    for (; starts < startsMax; starts++) {
      Delivery next = cluster.deliveries(List.of(), 1, 60_000).getFirst();
      if (next.job().id().equals(returned.job().id())) {
        break;
      }
      cluster.tellDispatcher(Outcome.of(next.lease(), Action.COMPLETE));
      cluster.world.runFor(gapMillis);
    }
    return starts;
  }
}
