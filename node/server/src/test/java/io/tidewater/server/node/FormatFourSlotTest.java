package io.tidewater.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.server.rehearsal.HostedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A running job is removed, and its type gets a concurrency only afterwards, at either format. */
final class FormatFourSlotTest {
  private static final long HOUR = 3_600_000;

  @Test
  @ExpectedToFail(value = "late-limit-misses-purged-job", withExceptions = AssertionError.class)
  void aJobThatIsPurgedInItsFirstSecondKeepsItsSlot() {
    SmallCluster cluster = runningAJobAt(4);
    cluster.purgeShardOf("running");

    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "late-limit-misses-purged-job", withExceptions = AssertionError.class)
  void soDoesOneThatIsCancelled() {
    SmallCluster cluster = runningAJobAt(4);
    cluster.cancel(SmallCluster.QUEUE, "running");

    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  @Test
  void soDoesOneWhoseLeaseIsOnRecord() {
    SmallCluster cluster = runningAJobAt(4);
    cluster.world.runFor(1_500);
    cluster.purgeShardOf("running");

    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  @Test
  void formatFiveNeedsNoRecord() {
    SmallCluster cluster = runningAJobAt(5);
    cluster.purgeShardOf("running");

    assertThat(startsUnderALimitOfOne(cluster)).isEmpty();
  }

  private static SmallCluster runningAJobAt(int format) {
    boolean holdsFormat = format == 4;
    var cluster =
        new SmallCluster(
            1, 3, machine -> HostedNode.in("", 400 << 20, true, true, holdsFormat, machine));
    assertThat(cluster.node(1).topology().map().hasFormat(5)).isEqualTo(!holdsFormat);
    cluster.enqueue("running");
    assertThat(cluster.lease(HOUR)).hasSize(1);
    return cluster;
  }

  /** A limited job starts once its lease has been extended. */
  private static List<LeaseToken> startsUnderALimitOfOne(SmallCluster cluster) {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withConcurrency(1));
    cluster.enqueue("next");
    return cluster.lease(HOUR).stream()
        .filter(
            next -> cluster.tellDispatcher(Outcome.of(next, Action.EXTEND)) == Outcome.Status.OK)
        .toList();
  }
}
