package io.tidewater.server.scenarios.leases;

import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/**
 * Jobs reach their worker late, after a change of their limit, and it asks whether they may start.
 */
final class LoweredLimitTest {
  private static final int JOBS = 3;

  private final SmallCluster cluster = new SmallCluster(1);

  @Test
  void theyDoNotStartTogetherUnderALoweredKeyConcurrency() {
    assertThat(startsAfterChangeTo(1, "*", Policy.EMPTY::withKeyConcurrency, "key"))
        .isLessThanOrEqualTo(1);
    assertThat(cluster.lease(List.of(), JOBS, 30_000)).hasSize(1);
  }

  @Test
  void norUnderALoweredConcurrency() {
    assertThat(startsAfterChangeTo(1, "a", Policy.EMPTY::withConcurrency, ""))
        .isLessThanOrEqualTo(1);
    assertThat(cluster.lease(List.of(), JOBS, 30_000)).hasSize(1);
  }

  @Test
  void aRaisedLimitHoldsNoneBack() {
    assertThat(startsAfterChangeTo(JOBS + 1, "*", Policy.EMPTY::withKeyConcurrency, "key"))
        .isEqualTo(JOBS);
  }

  private long startsAfterChangeTo(int jobs, String type, IntFunction<Policy> limit, String key) {
    set(type, limit.apply(JOBS));
    for (int job = 0; job < JOBS; job++) {
      cluster.enqueue(key.isEmpty() ? "job" + job : OrderedId.whole(key, "job" + job));
    }
    List<LeaseToken> leases = new ArrayList<>();
    for (int poll = 0; poll < JOBS && leases.size() < JOBS; poll++) {
      leases.addAll(cluster.lease(List.of(), JOBS, 30_000));
    }
    assertThat(leases).hasSize(JOBS);
    cluster.world.runFor(1_300);

    set(type, limit.apply(jobs));

    return leases.stream()
        .map(lease ->
            new Outcome(lease, Outcome.Action.EXTEND, "", 30_000, /* precedesStart= */ true))
        .filter(check -> cluster.tellDispatcher(check) == Outcome.Status.OK)
        .count();
  }

  private void set(String type, Policy policy) {
    var change = new PolicyChange(policy, List.of());
    assertThat(
            cluster.ask(1, new ControlRequest.ChangePolicy(1, new TypeName(QUEUE, type), change)))
        .isInstanceOf(ControlReply.PolicyFound.class);
  }
}
