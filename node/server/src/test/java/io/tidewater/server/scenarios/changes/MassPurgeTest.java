package io.tidewater.server.scenarios.changes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The slots that purged jobs keep. A small quota makes for small entries, which cannot hold all.
 */
final class MassPurgeTest {
  private static final int JOBS = 3_000;

  @Test
  void theListIsNotLoggedAgainForEachJob() {
    SmallCluster cluster = start(3);
    holdAll(cluster, JOBS);
    long before = cluster.host(1).drive().writtenBytes();

    purge(cluster, JOBS);
    assertThat(cluster.host(1).drive().writtenBytes() - before).isLessThan(1_000L * JOBS);
  }

  @Test
  void norForEachReport() {
    SmallCluster cluster = start(1);
    List<LeaseToken> held = holdAll(cluster, JOBS);
    purge(cluster, JOBS);
    long before = cluster.host(1).drive().writtenBytes();

    complete(cluster, held.subList(0, 100));
    assertThat(cluster.host(1).drive().writtenBytes() - before).isLessThan(100 * 10_000L);
  }

  @Test
  void moreSlotsThanFitInAnEntryOutlastSplitsAndARestart() {
    int jobs = 20_000;
    SmallCluster cluster = start(1);
    List<LeaseToken> held = holdAll(cluster, jobs);
    assertThatNoException().isThrownBy(() -> purge(cluster, jobs));
    complete(cluster, held.subList(0, 20));

    IntStream.rangeClosed(2, 4).forEach(cluster::start);
    cluster.world.await(
        "the shard splits", () -> cluster.node(1).topology().map().shards().size() >= 4, 120_000);
    complete(cluster, held.subList(20, 50));
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.awaitReady();

    IntStream.range(0, 100).forEach(i -> cluster.enqueue("later" + i));
    assertThat(leaseAll(cluster)).hasSize(50);
  }

  private static SmallCluster start(int copies) {
    return new SmallCluster(1, copies, machine -> HostedNode.in("", 16_000_000, machine));
  }

  private static List<LeaseToken> holdAll(SmallCluster cluster, int jobs) {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(jobs));
    IntStream.range(0, jobs).forEach(i -> cluster.enqueue("job" + i, "a", 1));
    List<LeaseToken> held = leaseAll(cluster);
    assertThat(held).hasSize(jobs);
    return held;
  }

  /** As with a client, a job starts only if its lease is recorded. */
  private static List<LeaseToken> leaseAll(SmallCluster cluster) {
    List<LeaseToken> held = new ArrayList<>();
    List<LeaseToken> leases;
    do {
      leases = cluster.lease(List.of(), 100, 3_600_000);
      leases.stream()
          .filter(lease ->
              cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.EXTEND)) == Outcome.Status.OK)
          .forEach(held::add);
    } while (!leases.isEmpty());
    return held;
  }

  private static void complete(SmallCluster cluster, List<LeaseToken> leases) {
    leases.forEach(lease -> cluster.tellShard(Outcome.of(lease, Outcome.Action.COMPLETE)));
  }

  private static void purge(SmallCluster cluster, int jobs) {
    long purged = 0;
    var all = new Selection(SmallCluster.QUEUE, "", 0, Long.MAX_VALUE, List.of());
    for (ClusterMap.Shard shard : cluster.node(1).topology().map().shards()) {
      var purge =
          new Sweep(
              1, shard.id(), Operation.PURGE, all, false, JOBS, new byte[0], shard.lastHash());
      for (int node : shard.replicas()) {
        while (cluster.ask(node, purge) instanceof ShardReply.Page page && page.count() > 0) {
          purged += page.count();
        }
      }
    }
    cluster.world.runFor(1_000);
    assertThat(purged).isEqualTo(jobs);
  }
}
