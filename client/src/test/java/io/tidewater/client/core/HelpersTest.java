package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardRequest;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HelpersTest {
  private final FakeCluster cluster = new FakeCluster();

  @Test
  void anOutcomeTriesEveryNodeThoughOnlyOneWasUpForAWhile() {
    cluster.dead.addAll(Set.of(1, 3));
    var ofLostDispatcher = new LeaseToken(new JobKey(1, 2), 9, 9, 9, 9);
    var unused = cluster.core.report(Outcome.of(ofLostDispatcher, Outcome.Action.COMPLETE));
    assertThat(nodesThatTurnItAwayIn(4_000)).containsExactly(2);
    cluster.dead.clear();
    assertThat(nodesThatTurnItAwayIn(5_500)).containsExactlyInAnyOrder(1, 2, 3);
  }

  private Set<Integer> nodesThatTurnItAwayIn(long millis) {
    Set<Integer> nodes = new HashSet<>();
    for (long i = 0; i < millis; i++) {
      cluster.run(1);
      for (var arrival : cluster.take(ShardRequest.Settle.class)) {
        nodes.add(arrival.node());
        arrival.answer(new Refusal.Redirect(arrival.message().requestId(), arrival.node(), 0));
      }
    }
    return nodes;
  }
}
