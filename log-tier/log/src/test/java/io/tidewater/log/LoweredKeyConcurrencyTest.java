package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.lead.outcomes.Reporter;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** These make no look-ups, since one would put its job's line in order. */
class LoweredKeyConcurrencyTest {
  private static final long READ_MILLIS = 50;

  private final LogCluster cluster = new LogCluster(1, 64_000_000, List.of(1));
  private final Map<String, Long> numbers = new HashMap<>();

  /** Tables are merged while some keys' first jobs are cold, and their second ones hot. */
  @Test
  void itHoldsForALineThatIsPartlyOnDisk() {
    cluster.memoryBytes = 64_000_000;
    restart();
    for (int round = 0; round < 8; round++) {
      int[] keys = IntStream.range(100 * round, 100 * round + 60).toArray();
      setConcurrency(2);
      for (int place = 0; place < 2; place++) {
        for (int key : keys) {
          enqueue(key, place);
          cluster.enqueue(ShardUser.job("filler", "x".repeat(90_000), 0));
          cluster.cancel("filler");
        }
      }
      setConcurrency(1);

      for (int key : keys) {
        assertThat(report(key, 1, Action.EXTEND)).as("the second of key %d starts", key).isFalse();
      }
    }
  }

  @Test
  void aJobThatRunsFarBackInItsLineStillCountsAfterARestart() {
    fill(1, 100);
    assertThat(report(0, 80, Action.EXTEND)).isTrue();
    setConcurrency(1);
    assertThat(report(0, 0, Action.EXTEND)).isFalse();
    restart();

    assertThat(report(0, 0, Action.EXTEND)).isFalse();
    report(0, 80, Action.COMPLETE);
    cluster.world.runFor(1_000);
    assertThat(report(0, 1, Action.EXTEND)).isFalse();
    assertThat(report(0, 0, Action.EXTEND)).isTrue();
  }

  @Test
  void onceTurnsAreTakenBackALeaseReadsOnlyTheStartOfItsLine() {
    int keys = 3;
    fill(keys, 1_000);
    setConcurrency(1);
    for (int key = 0; key < keys; key++) {
      assertThat(report(key, 0, Action.EXTEND)).isTrue();
      report(key, 0, Action.COMPLETE);
    }
    cluster.world.runFor(5_000);
    cluster.host(1).drive().setReadQueueMillis(READ_MILLIS);

    for (int key = 0; key < keys; key++) {
      long start = cluster.world.nowMillis();
      assertThat(report(key, 1, Action.EXTEND)).isTrue();
      assertThat((cluster.world.nowMillis() - start) / READ_MILLIS).as("reads").isLessThan(5);
    }
  }

  private void fill(int keys, int depth) {
    setConcurrency(depth);
    for (int i = 0; i < keys * depth; i++) {
      enqueue(i % keys, i / keys);
    }
    cluster.enqueueBacklog("later-", 2_000);
  }

  private void setConcurrency(int jobs) {
    cluster.setPolicies(Map.of(new TypeName("q", "*"), Policy.EMPTY.withKeyConcurrency(jobs)));
  }

  private static String idOf(long key, int place) {
    return new OrderedId("k" + key, "j" + place).toString();
  }

  private void enqueue(int key, int place) {
    cluster.enqueue(ShardUser.job(idOf(key, place), "", 0));
    numbers.put(idOf(key, place), cluster.lastSerial());
  }

  private void restart() {
    cluster.host(1).crash();
    cluster.host(1).start();
    cluster.world.runFor(5_000);
  }

  private boolean report(int key, int place, Action action) {
    String id = idOf(key, place);
    long number = Objects.requireNonNull(numbers.get(id));
    var lease =
        new LeaseToken(
            new JobKey(JobKey.hashOf(id), number), 1, 1, number, 0, null, null, cluster.mark());
    var outcome = new Outcome(lease, action, "", ShardUser.HOUR);
    List<Outcome.Status> verdicts = new ArrayList<>();
    cluster
        .host(1)
        .execute(node ->
            Objects.requireNonNull(node.leader)
                .settlement()
                .settle(outcome, Reporter.dispatcher(_ -> true), verdicts::add));
    cluster.world.await("a verdict", () -> !verdicts.isEmpty(), 60_000);
    return verdicts.getFirst() == Outcome.Status.OK;
  }
}
