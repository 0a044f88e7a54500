package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.lead.Reporter;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.LimitMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LeaseCountsTest {
  @Test
  void aColdLeaseIsCountedThoughMemoryHasForgottenItsType() {
    LogCluster cluster = new LogCluster(1, 16_000_000);
    cluster.enqueue(new NewJob("running", "q", "rare", 0, 0, Map.of(), new byte[1]));
    var lease = new LeaseToken(cluster.lookUp("running").getFirst().key(), 1, 1, 1);
    var extend = new Outcome(lease, Outcome.Action.EXTEND, "", 3_600_000);
    cluster
        .host(1)
        .execute(node ->
            Objects.requireNonNull(node.leader)
                .settlement()
                .settle(extend, Reporter.dispatcher(_ -> true), _ -> {}));
    for (int i = 0; i < 1_500; i++) {
      cluster.enqueue(new NewJob("job" + i, "q", "type" + i, 0, 0, Map.of(), new byte[1_000]));
    }
    cluster.setRarePolicy(Policy.EMPTY.withConcurrency(1));
    List<LimitMessage.Count> counts = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof LimitMessage.LeasesCounted counted) {
            counts.add(Objects.requireNonNull(counted.count()));
            return false;
          }
          return true;
        });

    cluster
        .host(1)
        .execute(node -> {
          long term = Objects.requireNonNull(node.leader).term();
          node.log.receive(
              2,
              new LimitMessage.CountLeases(
                  1, "q", new Epoch(1, term, 1, null), term, 0, null, null));
        });
    cluster.world.await("the count", () -> !counts.isEmpty(), 1_000);

    assertThat(counts.getFirst().open()).isEqualTo(Map.of("rare", 1));
  }
}
