package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import io.tidewater.server.rehearsal.HostedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The slots that purged jobs keep are logged as one list. */
final class MassPurgeTest {
  private static final int JOBS = 3_000;

  @Test
  void theListIsNotLoggedAgainForEachJob() {
    // A small quota makes for small entries, which the list then outgrows.
    var cluster = new SmallCluster(1, 3, machine -> HostedNode.in("", 16_000_000, machine));
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(JOBS));
    for (int i = 0; i < JOBS; i++) {
      cluster.enqueue("job" + i);
    }
    for (int held = 0; held < JOBS; ) {
      List<LeaseToken> leases = cluster.lease(List.of(), 100, 3_600_000);
      assertThat(leases).isNotEmpty();
      leases.forEach(lease -> cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.EXTEND)));
      held += leases.size();
    }
    long before = cluster.host(1).drive().writtenBytes();

    long purged = 0;
    var all = new Selection(SmallCluster.QUEUE, "", 0, Long.MAX_VALUE, List.of());
    for (ClusterMap.Shard shard : cluster.node(1).topology().map().shards()) {
      var purge =
          new Sweep(
              1, shard.id(), Operation.PURGE, all, false, JOBS, new byte[0], shard.lastHash());
      for (int node = 1; node <= 3; node++) {
        purged += cluster.ask(node, purge) instanceof ShardReply.Page page ? page.count() : 0;
      }
    }
    cluster.world.runFor(1_000);

    assertThat(purged).isEqualTo(JOBS);
    assertThat(cluster.host(1).drive().writtenBytes() - before).isLessThan(1_000L * JOBS);
  }
}
