package io.tidewater.server.scenarios.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A type is failing, so its delayed jobs are held when they fall due. */
class HeldDelaysTest {
  private static final int FAILED = 20;
  private static final int DELAYED = 300;
  private static final long DUE_MILLIS = 30_000;
  private static final long HOUR_MILLIS = 3_600_000;

  private final SmallCluster cluster = new SmallCluster(1);
  private final List<LeaseToken> leased = new ArrayList<>();

  @ParameterizedTest(name = "spilled: {0}")
  @ValueSource(booleans = {false, true})
  void retriesThatFallDueLaterPassThem(boolean spilled) {
    long dueAt = cluster.world.nowMillis() + DUE_MILLIS;
    for (int i = 0; i < FAILED; i++) {
      cluster.enqueue("failed" + i);
    }
    for (int i = 0; i < DELAYED; i++) {
      long delay = dueAt - cluster.world.nowMillis();
      cluster.enqueue(
          new NewJob("delayed" + i, SmallCluster.QUEUE, "a", delay, 0, Map.of(), new byte[1]));
    }
    while (leased.size() < FAILED) {
      failNext(dueAt + 4_000 - cluster.world.nowMillis());
    }
    for (int i = 0; spilled && i < 400; i++) {
      cluster.enqueue(new NewJob("filler" + i, "other", "b", 0, 0, Map.of(), new byte[100_000]));
    }
    cluster.world.runFor(2_000);
    assertThat(cluster.host(1).drive().list("spill").isEmpty()).isNotEqualTo(spilled);
    while (cluster.world.nowMillis() < dueAt + 5_000) {
      failNext(HOUR_MILLIS);
    }

    assertThat(leased).filteredOn(lease -> lease.attempt() == 2).hasSize(FAILED);
    assertThat(leased).as("the others are only probed").hasSizeLessThan(2 * FAILED + 30);

    // None that was passed is lost.
    List<LeaseToken> rest = cluster.lease(List.of(), 100, 10_000);
    for (; !rest.isEmpty(); rest = cluster.lease(List.of(), 100, 10_000)) {
      leased.addAll(rest);
      rest.forEach(lease -> cluster.tellDispatcher(Outcome.of(lease, Outcome.Action.COMPLETE)));
    }
    assertThat(leased).hasSize(2 * FAILED + DELAYED);
  }

  private void failNext(long retryMillis) {
    for (LeaseToken lease : cluster.lease(List.of(), 100, 10_000)) {
      leased.add(lease);
      cluster.tellDispatcher(new Outcome(lease, Outcome.Action.FAIL, "down", retryMillis));
    }
  }
}
