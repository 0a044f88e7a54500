package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A concurrency comes to apply to running jobs. */
class LateLimitTest {
  enum Change {
    OWN_CONCURRENCY,
    JOINS_A_SHARED_LIMIT,
    SHARED_LIMIT_GAINS_A_CONCURRENCY
  }

  private final SmallCluster cluster = new SmallCluster(1);
  private final Rules rules = new Rules(cluster);

  @ParameterizedTest
  @EnumSource
  void theyCountThoughTheQueuesLeasesWereCountedBefore(Change change) {
    rules.putLimit("two", new Limit(0, 2));
    rules.putLimit("rate", new Limit(1_000, 0));
    rules.setPolicy("mail", Policy.EMPTY.withRate(1_000.0));
    rules.setPolicy("a", Policy.EMPTY.withLimit("rate"));
    IntStream.range(0, 4).forEach(i -> cluster.enqueue("job-" + i));
    List<LeaseToken> running = List.of(leaseOne("a"), leaseOne("a"));
    cluster.world.runFor(2_000);
    var dispatcher = cluster.host(running.getFirst().dispatcher());
    dispatcher.crash();
    cluster.world.runFor(3_000);
    dispatcher.start();
    cluster.awaitReady();
    cluster.world.runFor(15_000);
    cluster.enqueue("mail", "mail", 1);
    cluster.tellDispatcher(Outcome.of(leaseOne("mail"), Outcome.Action.COMPLETE));

    switch (change) {
      case OWN_CONCURRENCY -> rules.setPolicy("a", Policy.EMPTY.withConcurrency(2));
      case JOINS_A_SHARED_LIMIT -> rules.setPolicy("a", Policy.EMPTY.withLimit("two"));
      case SHARED_LIMIT_GAINS_A_CONCURRENCY -> rules.putLimit("rate", new Limit(1_000, 2));
    }

    assertThat(cluster.lease(List.of("a"), 1, 600_000)).isEmpty();
    cluster.tellShard(Outcome.of(running.getFirst(), Outcome.Action.COMPLETE));
    leaseOne("a");
  }

  @ParameterizedTest(name = "set {0} ms after they began")
  @ValueSource(longs = {0, 990, 3_000})
  void thoseThatADispatcherHoldsCountOnce(long afterMillis) {
    IntStream.range(0, 8).forEach(i -> cluster.enqueue("job-" + i));
    List<LeaseToken> running = List.of(leaseOne("a"), leaseOne("a"), leaseOne("a"));
    cluster.world.runFor(afterMillis);
    rules.setPolicy("a", Policy.EMPTY.withConcurrency(4));
    cluster.world.runFor(2_000);

    leaseOne("a");
    assertThat(cluster.lease(List.of("a"), 1, 600_000)).isEmpty();
    cluster.tellDispatcher(Outcome.of(running.getFirst(), Outcome.Action.COMPLETE));
    leaseOne("a");
    assertThat(cluster.lease(List.of("a"), 1, 600_000)).isEmpty();
  }

  private LeaseToken leaseOne(String type) {
    List<LeaseToken> leases = cluster.lease(List.of(type), 1, 600_000);
    assertThat(leases).hasSize(1);
    return leases.getFirst();
  }
}
