package io.tidewater.server.scenarios.capacity;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A queue passes its quota by no more than the reserve for follow-ups, and one job. */
class FollowUpQuotaTest {
  private static final int QUOTA_BYTES = 100_000;
  private static final int JOB_BYTES = 10_000;
  private static final long JOBS_MAX = (QUOTA_BYTES + QUOTA_BYTES / 8) / JOB_BYTES + 1;

  private final SmallCluster cluster = new SmallCluster(1, 1, HostedNode::on);
  private final QuotaUser user = new QuotaUser(cluster);

  FollowUpQuotaTest() {
    user.setQuota(QUOTA_BYTES);
    cluster.world.runFor(500);
  }

  @Test
  void oneEnqueueOfManyJobsStopsAtTheQuota() {
    cluster.enqueueAtOnce(hundredJobs(number -> "job" + number));

    assertThat(unfinished()).isBetween(1L, JOBS_MAX);
  }

  @Test
  @ExpectedToFail(value = "follow-ups-pass-queue-quota", withExceptions = AssertionError.class)
  void soDoTheFollowUpsOfOneCompletion() {
    cluster.enqueue("step");
    LeaseToken lease = cluster.lease(60_000).getFirst();
    int shard = Objects.requireNonNull(user.topology().shardOf(lease.key().hash())).id();
    Outcome done = Outcome.of(lease, Outcome.Action.COMPLETE);

    cluster.ask(1, new ShardRequest.FollowUp(1, shard, done, hundredJobs(_ -> "")));

    assertThat(unfinished()).isBetween(1L, JOBS_MAX);
  }

  private static List<NewJob> hundredJobs(IntFunction<String> idOf) {
    return IntStream.range(0, 100)
        .mapToObj(i -> new NewJob(idOf.apply(i), QUEUE, "t", 0, 0, Map.of(), new byte[JOB_BYTES]))
        .toList();
  }

  private long unfinished() {
    cluster.world.runFor(1_000);
    return cluster.node(1).stats(false).replicas().stream()
        .mapToLong(NodeStats.Replica::unfinished)
        .sum();
  }
}
