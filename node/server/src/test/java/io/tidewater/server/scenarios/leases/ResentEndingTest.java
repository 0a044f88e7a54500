package io.tidewater.server.scenarios.leases;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A dispatcher that missed the verdict on a lease's ending reports it again in each round. */
class ResentEndingTest {
  private final SmallCluster cluster = new SmallCluster(1);
  private final List<Relayed> relayed = new ArrayList<>();
  private long deafUntilMillis;

  /** The longer time outlasts the shard's memory of how leases ended. */
  @ParameterizedTest(name = "verdicts are lost for {0} ms")
  @ValueSource(longs = {1, 150_000})
  void aLossThatCostNoAttemptCountsOnce(long deafMillis) {
    cluster.enqueue("one");
    cluster.enqueue("other");
    cluster.world.runFor(100); // A poll does not wait for a second job that is on its way.
    assertThat(cluster.lease(List.of(), 2, 500)).hasSize(2);
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (!(message instanceof RelayMessage.Feed feed)) {
            return true;
          }
          relayed.addAll(feed.fresh());
          feed.pulled().forEach(pull -> relayed.addAll(pull.jobs()));
          if (deafUntilMillis == 0 && !feed.verdicts().isEmpty()) {
            deafUntilMillis = cluster.world.nowMillis() + deafMillis;
          }
          return feed.verdicts().isEmpty() || cluster.world.nowMillis() >= deafUntilMillis;
        });
    cluster.world.runFor(deafMillis + 2_000);

    assertThat(cluster.lease(60_000)).hasSize(1);
    assertThat(deafUntilMillis).isPositive();
    assertThat(relayed).extracting(Relayed::sharedLosses).containsOnly(1);
  }
}
