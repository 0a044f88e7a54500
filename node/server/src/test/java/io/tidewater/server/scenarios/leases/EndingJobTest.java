package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Jobs are removed while they run, and their type gets a concurrency only afterwards. */
final class EndingJobTest {
  private static final long HOUR = 3_600_000;

  enum Removal {
    CANCEL,
    PURGE,
    LATE_COMPLETION
  }

  private final SmallCluster cluster = new SmallCluster(1);

  @ParameterizedTest(name = "{0}, and then a restart: {1}")
  @CsvSource({"CANCEL,false", "CANCEL,true", "PURGE,false", "LATE_COMPLETION,false"})
  void aJobThatIsRemovedInItsFirstSecondKeepsItsSlot(Removal removal, boolean restarts) {
    cluster.enqueue("running");
    LeaseToken earlier = cluster.lease(HOUR).getFirst();
    cluster.tellDispatcher(Outcome.of(earlier, Action.RELEASE));
    LeaseToken running = cluster.lease(HOUR).getFirst();
    switch (removal) {
      case CANCEL -> cancel("running");
      case PURGE -> cluster.purgeShardOf("running");
      case LATE_COMPLETION -> cluster.tellShard(Outcome.of(earlier, Action.COMPLETE));
    }
    limitTo(1);
    if (restarts) {
      cluster.hosts.forEach(Host::crash);
      cluster.hosts.forEach(Host::start);
      cluster.awaitReady();
    }

    cluster.enqueue("next");
    assertThat(cluster.lease(HOUR)).isEmpty();
    cluster.tellShard(Outcome.of(running, Action.FAIL));
    assertThat(cluster.lease(HOUR)).hasSize(1);
  }

  @Test
  void oneThatHadNotStartedKeepsNone() {
    cluster.enqueue("buffered");
    cluster.tellDispatcher(Outcome.of(cluster.lease(HOUR).getFirst(), Action.RELEASE));
    cluster.world.runFor(200);
    cancel("buffered");
    limitTo(1);

    cluster.enqueue("next");
    assertThat(cluster.lease(HOUR)).hasSize(1);
  }

  @Test
  void itsIdIsFreeAtOnceAndItsSlotWhenItsLeaseEndsUnrenewed() {
    cluster.enqueue("job");
    LeaseToken running = cluster.lease(6_000).getFirst();
    cancel("job");
    limitTo(1);

    assertThat(cluster.lookUp("job")).isEmpty();
    assertThat(cluster.enqueue("job")).isEqualTo(EnqueueResult.Status.SAVED);
    assertThat(cluster.tellShard(new Outcome(running, Action.EXTEND, "", HOUR)))
        .isEqualTo(Outcome.Status.STALE);
    assertThat(cluster.lease(HOUR)).isEmpty();
    cluster.world.runFor(2_000);
    assertThat(cluster.lease(HOUR)).hasSize(1);
  }

  @Test
  void anyNumberKeepTheirSlots() {
    int jobs = 4_000;
    IntStream.range(0, jobs).forEach(i -> cluster.enqueue("job" + i, "a", 1));
    List<LeaseToken> running = new ArrayList<>();
    for (int polls = 0; polls < jobs && running.size() < jobs; polls++) {
      running.addAll(cluster.lease(List.of(), 100, HOUR));
    }
    cluster.world.runFor(2_000);
    IntStream.range(0, jobs).forEach(i -> cancel("job" + i));
    limitTo(jobs + 1);

    cluster.enqueue("first");
    cluster.enqueue("second");
    cluster.tellDispatcher(Outcome.of(cluster.lease(HOUR).getFirst(), Action.EXTEND));
    assertThat(cluster.lease(HOUR)).isEmpty();
  }

  private void cancel(String id) {
    cluster.cancel(SmallCluster.QUEUE, id);
  }

  private void limitTo(int concurrency) {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(concurrency));
  }
}
