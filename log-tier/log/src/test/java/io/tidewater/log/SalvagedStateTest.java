package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a shard with one copy still has after it has lost its index. */
class SalvagedStateTest {
  private final LogCluster cluster = Disasters.cluster(1, 1);
  private final ShardUser user = new ShardUser(cluster);

  private void spillAndLoseIndex(boolean isReadable) {
    cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    if (!isReadable) {
      cluster.host(1).drive().index().damage();
    }
    Disasters.loseIndex(cluster.host(1));
    cluster.host(1).start();
    cluster.world.runFor(20_000);
  }

  @Test
  void aKeysJobsOfSeveralTypesKeepTheirOrder() {
    List<String> ids =
        IntStream.range(0, 20).mapToObj(i -> OrderedId.whole("doc", "" + i)).toList();
    for (int i = 0; i < ids.size(); i++) {
      cluster.enqueue(new NewJob(ids.get(i), "q", "t" + i % 2, 0, 0, Map.of(), new byte[1]));
      // Among finished jobs they are copied to a spill file, and not left in their segment.
      user.enqueue("filler", "x".repeat(100_000));
      cluster.cancel("filler");
    }

    spillAndLoseIndex(false);

    assertThat(
            user.sweep(Operation.EXPORT, ALL).stream()
                .map(view -> view.job().id())
                .filter(OrderedId::isOne))
        .containsExactlyElementsOf(ids);
  }

  @Test
  void aCompletedJobStaysRemembered() {
    cluster.rememberRareIdsFor(HOUR);
    user.enqueue("invoice", "once");
    user.run("invoice", Action.COMPLETE);

    spillAndLoseIndex(false);

    assertThat(cluster.lookUp("invoice")).isEmpty();
    assertThat(user.enqueue("invoice", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void aJobWithNoPayloadCarriesOn() {
    checkThatABlankJobWaits();
  }

  private void checkThatABlankJobWaits() {
    user.enqueue("tick", "");

    spillAndLoseIndex(false);

    assertThat(user.show("tick").state()).isEqualTo(JobView.State.WAITING);
  }

  @Test
  @ExpectedToFail(
      value = "salvage-buries-jobs-without-payload",
      withExceptions = AssertionError.class)
  void soDoesOneInAQueueThatRemembersIds() {
    cluster.rememberRareIdsFor(HOUR);
    checkThatABlankJobWaits();
  }

  private void checkThatARecordStays(boolean indexIsReadable) {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR));
    user.enqueue("invoice", "once");
    user.run("invoice", Action.COMPLETE);

    spillAndLoseIndex(indexIsReadable);

    assertThat(user.sweep(Operation.EXPORT_FINISHED, ALL)).hasSize(1);
  }

  @Test
  void theRecordOfAFinishedJobStays() {
    checkThatARecordStays(true);
  }

  @Test
  @ExpectedToFail(value = "salvage-scrambles-order", withExceptions = AssertionError.class)
  void soItDoesIfNoneOfTheIndexCanBeRead() {
    checkThatARecordStays(false);
  }
}
