package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A quota that is full of chains' steps drains. */
class FullChainsTest {
  private record Step(String id, int depth) {}

  private final ShardUser user = new ShardUser(new LogCluster(1, 4_000_000));
  private final LogCluster cluster = user.cluster;
  private final ArrayDeque<Step> steps = new ArrayDeque<>();
  private int refusals;

  private static NewJob job(String id, String queue, int bytes) {
    return new NewJob(id, queue, "step", 0, 0, Map.of(), new byte[bytes]);
  }

  private void limitQueues(long bytes) {
    Policy quota = Policy.EMPTY.withQueueQuota(bytes);
    cluster.setPolicies(Map.of(new TypeName("q", "*"), quota, new TypeName("r", "*"), quota));
  }

  private void fill(String queue, int bytes) {
    for (int i = 0;
        cluster.enqueue(job(queue + i, queue, bytes)) == EnqueueResult.Status.SAVED;
        i++) {
      steps.add(new Step(queue + i, 0));
    }
  }

  /** A step that is refused goes to the back, as a snooze sends it. */
  private boolean tryComplete(Step step, NewJob next) {
    LeaseToken lease = user.lease(step.id);
    Outcome done = Outcome.of(lease, Action.COMPLETE);
    if (cluster.ask(step.id, shard -> new ShardRequest.FollowUp(1, shard, done, List.of(next)))
        instanceof ShardReply.FollowedUp made) {
      steps.add(new Step(made.ids().getFirst(), step.depth + 1));
      return true;
    }
    steps.add(step);
    refusals++;
    return false;
  }

  /** Each chain goes on through steps of these sizes. */
  private void drain(int... sizes) {
    for (int inVain = 0; !steps.isEmpty(); ) {
      Step step = steps.remove();
      if (step.depth == sizes.length) {
        cluster.complete(step.id);
        inVain = 0;
      } else {
        inVain = tryComplete(step, job("", "q", sizes[step.depth])) ? 0 : inVain + 1;
      }
      assertThat(inVain).as("refusals in a row").isLessThan(3 * steps.size() + 100);
    }
  }

  @ParameterizedTest(name = "a queue's quota: {0}")
  @ValueSource(booleans = {false, true})
  void stepsWithSmallerFollowUpsAreNeverRefused(boolean isOfQueue) {
    limitQueues(isOfQueue ? 200_000 : 1_000_000_000);
    fill("q", 5_000);

    drain(2);

    assertThat(refusals).isZero();
  }

  @ParameterizedTest(name = "a queue's quota: {0}")
  @ValueSource(booleans = {false, true})
  void chainsThatGrowTwiceDrainThroughTheReserve(boolean isOfQueue) {
    limitQueues(isOfQueue ? 400_000 : 1_000_000_000);
    fill("q", 5_000);

    drain(6_000, 12_000);

    assertThat(cluster.enqueue("later")).isEqualTo(EnqueueResult.Status.SAVED);
  }

  @Test
  void chainsDrainFromAQueueWhoseQuotaWasLowered() {
    limitQueues(400_000);
    fill("q", 5_000);
    limitQueues(100_000);

    drain(5_100);
  }

  @Test
  void chainsDrainFromNodesWhoseQuotaWasLowered() {
    fill("q", 5_000);
    cluster.quotaBytes = 2_500_000;
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());

    drain(5_100);
  }

  @Test
  void anEditedStepFreesOnlyItsNewestPayload() {
    limitQueues(400_000);
    for (int i = 0; i < 60; i++) {
      for (int bytes : List.of(20_000, 2)) {
        cluster.enqueue(job("s" + i, "q", bytes).withOptions(0, true));
      }
      steps.add(new Step("s" + i, 0));
    }

    long made =
        IntStream.range(0, 60)
            .filter(_ -> tryComplete(steps.remove(), job("", "q", 18_000)))
            .count();

    assertThat(made * 18_000).isBetween(380_000L, 450_000L + 18_000);
  }

  @Test
  @ExpectedToFail(
      value = "slow-backup-stops-chains-at-quota",
      withExceptions = AssertionError.class)
  void smallerFollowUpsAreNotRefusedWhileABackupHoldsTheirSteps() {
    fill("q", 5_000);
    HeldBackup backup = HeldBackup.of(cluster, 1);

    for (int left = steps.size(); left > 0 && refusals == 0; left--) {
      backup.renew(Long.MAX_VALUE, backup.mark().jobs());
      tryComplete(steps.remove(), job("", "q", 4_800));
    }

    assertThat(refusals).isZero();
  }

  @Test
  void twoFullQueuesTakeEachOthersFollowUps() {
    limitQueues(100_000);
    fill("q", 5_000);
    fill("r", 5_000);

    assertThat(tryComplete(steps.removeFirst(), job("", "r", 5_000))).isTrue();
    assertThat(tryComplete(new Step("r0", 0), job("", "q", 5_000))).isTrue();
  }

  @ParameterizedTest(name = "a queue's quota: {0}")
  @ValueSource(booleans = {false, true})
  void growthEndsWithTheReserve(boolean isOfQueue) {
    limitQueues(isOfQueue ? 400_000 : 1_000_000_000);
    fill("q", 2_000);

    long grown =
        IntStream.range(0, 100)
            .filter(_ -> tryComplete(steps.remove(), job("", "q", 12_000)))
            .count();

    assertThat(grown * 10_000).isBetween(20_000L, isOfQueue ? 60_000L : 200_000L);
  }
}
