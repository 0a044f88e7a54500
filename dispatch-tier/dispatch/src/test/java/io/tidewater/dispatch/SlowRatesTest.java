package io.tidewater.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** More rate-limited types than a dispatcher has room for. */
class SlowRatesTest {
  private static final int TENANTS = 1_000;

  private final Rig rig = new Rig(1, 400_000, 1, 1);
  private final FakeShard shard = rig.shards.getFirst();

  @Test
  void eachRunsItsFirstJobAndNoneItsSecondTooSoon() {
    rig.setPolicy("*", Policies.rate(1 / 600.0));
    new FakeWorker(rig, List.of(), 16, false, FakeWorker.sleeping(rig, 1));
    List<FakeJob> firsts = enqueueForEachTenant();
    rig.runMillis(30_000);
    assertThat(firsts).allMatch(job -> job.finished);

    List<FakeJob> seconds = enqueueForEachTenant();
    rig.runMillis(10_000);
    assertThat(seconds).allMatch(job -> job.starts == 0);
    assertAnUnlimitedTypeRunsAtOnce();
  }

  @Test
  void aSharedRateThatIsUsedUpKeepsNoOtherTypeOut() {
    rig.setLimit("api", new Limit(1, 0));
    rig.setPolicy("*", Policy.EMPTY.withLimit("api"));
    new FakeWorker(rig, List.of(), 16, false, FakeWorker.sleeping(rig, 1));
    List<FakeJob> jobs = enqueueForEachTenant();
    rig.runMillis(10_000);
    assertThat(jobs).filteredOn(job -> job.starts > 0).hasSizeBetween(8, 11);
    for (int i = 0; i < 5; i++) {
      assertAnUnlimitedTypeRunsAtOnce();
    }
  }

  @Test
  @ExpectedToFail(value = "rate-limit-pins-types", withExceptions = AssertionError.class)
  void firstJobsRunAmongMoreTypesThanAnIssuerKeepsTrackOf() {
    var large = new Rig(1, 256 << 20, 1, 1);
    large.setPolicy("*", Policies.rate(1 / 600.0));
    new FakeWorker(large, List.of(), 20_000, false, FakeWorker.sleeping(large, 1));
    List<FakeJob> jobs = new ArrayList<>();
    while (jobs.size() <= 100_000) {
      for (int i = 0; i < 1_000; i++) {
        jobs.add(large.shards.getFirst().enqueue("tenant" + jobs.size(), 10, 0));
      }
      large.runMillis(100);
    }
    large.runMillis(3_000);
    assertThat(jobs.stream().filter(job -> job.finished).count()).isEqualTo(jobs.size());
  }

  private List<FakeJob> enqueueForEachTenant() {
    return IntStream.range(0, TENANTS).mapToObj(i -> shard.enqueue("tenant" + i, 10, 0)).toList();
  }

  private void assertAnUnlimitedTypeRunsAtOnce() {
    String queue = "other" + rig.shards.size();
    var other = new FakeShard(rig, rig.shards.size() + 1, rig.node(1), queue);
    rig.shards.add(other);
    // A queue with no type at all may borrow room, so it first gets one that goes on running.
    new FakeWorker(rig, queue, List.of(), 4, false, FakeWorker.sleeping(rig, 600_000));
    other.enqueue("export", 10, 0);
    rig.runMillis(1_300);
    FakeJob job = other.enqueue("mail", 10, 0);
    rig.runMillis(1_000);
    assertThat(job.starts).isOne();
  }
}
