package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseCountsTest {
  private static final Selection RARE = new Selection("q", "rare", 0, Long.MAX_VALUE, List.of());

  private final LogCluster cluster = new LogCluster(1, 16_000_000);
  private long epochs;

  @Test
  void aColdLeaseIsCountedThoughMemoryHasForgottenItsType() {
    start();
    spill(1_500);

    assertThat(count()).isEqualTo(Map.of("rare", 1));
  }

  @ParameterizedTest(name = "among {0} types")
  @ValueSource(ints = {1, 1500})
  void aRemovedJobsLeaseIsCountedAfterARestartUntilItsWorkerReports(int types) {
    LeaseToken lease = start();
    ShardUser user = new ShardUser(cluster);
    assertThat(user.pages(Operation.PURGE, RARE).getFirst().count()).isOne();

    spillAndRestart(types);

    assertThat(cluster.lookUp("running")).isEmpty();
    assertThat(user.sweep(Operation.EXPORT, RARE)).isEmpty();
    assertThat(count()).isEqualTo(Map.of("rare", 1));
    user.report(lease, Outcome.Action.COMPLETE, 0);
    assertThat(count()).isEmpty();
  }

  @ParameterizedTest(name = "and its dead letter is deleted: {0}")
  @ValueSource(booleans = {false, true})
  void soIsThatOfAJobWhichARestoreDisplaces(boolean deleted) {
    LeaseToken lease = start();
    ShardUser source = new ShardUser();
    source.cluster.world.runFor(10_000);
    source.enqueue("running", "a later job");
    ShardUser user = new ShardUser(cluster);
    cluster.world.runFor(11_000);
    user.restore(source.sweep(Operation.EXPORT, RARE));
    assertThat(user.sweep(Operation.LIST_DEAD, RARE)).hasSize(1);
    if (deleted) {
      user.pages(Operation.DELETE_DEAD, RARE);
    }
    spillAndRestart(1);

    assertThat(count()).isEqualTo(Map.of("rare", 1));
    user.report(lease, Outcome.Action.COMPLETE, 0);
    assertThat(count()).isEmpty();
  }

  @Test
  void aPurgeOfRunningJobsMakesRoomAtTheQuotaAndTheyStillCount() {
    ShardUser user = new ShardUser(cluster);
    int running = fill("running");
    for (int i = 0; i < running; i++) {
      user.record(user.lease("running" + i), ShardUser.HOUR);
    }
    user.pages(Operation.PURGE, RARE);
    cluster.world.runFor(5_000);

    assertThat(fill("later")).isGreaterThan(running * 3 / 4);
    assertThat(count()).isEqualTo(Map.of("rare", running));
  }

  private int fill(String prefix) {
    int saved = 0;
    while (cluster.enqueue(
            new NewJob(prefix + saved, "q", "rare", 0, 0, Map.of(), new byte[20_000]))
        == EnqueueResult.Status.SAVED) {
      saved++;
    }
    return saved;
  }

  private LeaseToken start() {
    cluster.enqueue(new NewJob("running", "q", "rare", 0, 0, Map.of(), new byte[1]));
    ShardUser user = new ShardUser(cluster);
    LeaseToken lease = user.lease("running");
    user.record(lease, ShardUser.HOUR);
    return lease;
  }

  private void spillAndRestart(int types) {
    spill(types);
    cluster.world.runFor(3_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(1);
  }

  private void spill(int types) {
    for (int i = 0; i < 1_500; i++) {
      String type = "type" + i % types;
      cluster.enqueue(new NewJob("job" + i, "q", type, 0, 0, Map.of(), new byte[1_000]));
    }
  }

  private Map<String, Integer> count() {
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
                  1, "q", new Epoch(1, term, ++epochs, null), term, 0, null, null));
        });
    cluster.world.await("the count", () -> !counts.isEmpty(), 1_000);

    return counts.getFirst().open();
  }
}
