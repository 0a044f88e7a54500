package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Where several jobs have had an ID, a look-up never passes an older one's end for the last. */
class LatestJobTest {
  enum Exit {
    BRIEF_RECORD,
    COMPLETION,
    CANCEL,
    PURGE,
    DELETION,
    AGING,
    MOVE
  }

  private final ShardUser user = new ShardUser();
  private final LogCluster cluster = user.cluster;

  @BeforeEach
  void keepRecords() {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR));
  }

  @ParameterizedTest
  @EnumSource
  void aRecordIsShownOnlyByItsKeyOnceALaterJobHasGone(Exit exit) {
    JobKey older = run(Action.COMPLETE).key();
    writeTablesAndRestart();
    cluster.setRarePolicy(
        Policy.EMPTY
            .withKeepFinished(exit == Exit.BRIEF_RECORD ? 5_000L : null)
            .withKeepDead(500L));
    user.enqueue("doc", "later");

    switch (exit) {
      case BRIEF_RECORD, COMPLETION -> user.run("doc", Action.COMPLETE);
      case CANCEL -> cluster.cancel("doc");
      case PURGE -> user.sweep(Operation.PURGE, ALL);
      case AGING -> user.run("doc", Action.FAIL_PERMANENTLY);
      case DELETION -> {
        user.run("doc", Action.FAIL_PERMANENTLY);
        user.sweep(Operation.DELETE_DEAD, ALL);
      }
      case MOVE -> {
        var move = new ShardRequest.Move(1, 1, user.lease("doc"), "other", Map.of());
        cluster.ask("doc", _ -> move);
      }
    }

    cluster.world.runFor(6_000);
    assertThat(lookUp(user, null)).isEmpty();
    writeTablesAndRestart();
    assertThat(lookUp(user, null)).isEmpty();
    assertThat(lookUp(user, older)).hasSize(1);
    ShardUser restored = new ShardUser();
    restored.cluster.host(1).jumpWallClock(cluster.world.nowMillis());
    restored.restore(user.sweep(Operation.EXPORT_FINISHED, ALL));
    assertThat(lookUp(restored, null)).isEmpty();
  }

  @Test
  void jobsThatFollowNoRecordTakeNoRoomAmongThem() {
    run(Action.COMPLETE);
    cluster.enqueueBacklog("unkept-", 100);
    user.sweep(Operation.PURGE, ALL);
    writeTablesAndRestart();

    var store = Objects.requireNonNull(cluster.host(1).program().leader).store();
    assertThat(Objects.requireNonNull(store.finished().stats()).records()).isOne();
  }

  @Test
  void aRecordIsFoundByItsKeyBehindAnOlderJobsLateCompletion() {
    LeaseToken first = run(Action.FAIL_PERMANENTLY);
    JobKey second = run(Action.COMPLETE).key();

    user.report(first, Action.COMPLETE, 0);

    assertThat(lookUp(user, second)).containsExactly(second);
  }

  @Test
  void anOlderLetterHidesNoRecordByBeingMergedOrDeleted() {
    run(Action.FAIL_PERMANENTLY);
    List<JobView> backup = user.sweep(Operation.EXPORT, ALL);
    user.sweep(Operation.DELETE_DEAD, ALL);
    JobKey second = run(Action.COMPLETE).key();

    user.merge(backup);
    assertThat(user.contents()).hasSize(1);
    assertThat(lookUp(user, null)).containsExactly(second);

    user.sweep(Operation.DELETE_DEAD, ALL);
    assertThat(lookUp(user, null)).containsExactly(second);
  }

  @Test
  void norDoesItHideALaterLetter() {
    run(Action.FAIL_PERMANENTLY);
    List<JobView> backup = user.sweep(Operation.EXPORT, ALL);
    user.sweep(Operation.DELETE_DEAD, ALL);
    JobKey second = run(Action.FAIL_PERMANENTLY).key();

    user.merge(backup);

    assertThat(lookUp(user, null)).containsExactly(second);
  }

  @Test
  void aCompletedJobDoesNotReadDeadOnceItsRecordHasExpired() {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(1_000L));
    JobKey first = run(Action.FAIL_PERMANENTLY).key();
    run(Action.COMPLETE);

    cluster.world.runFor(2_000);

    assertThat(lookUp(user, null)).isEmpty();
    assertThat(lookUp(user, first)).containsExactly(first);
  }

  @Test
  void norDoesOneThatHadDiedAsATypeThatKeepsNoRecords() {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(1_000L));
    cluster.enqueue(new NewJob("doc", "q", "legacy", 0, 0, Map.of(), new byte[1]));
    user.run("doc", Action.FAIL_PERMANENTLY);
    run(Action.COMPLETE);
    cluster.world.runFor(2_000);

    assertThat(lookUp(user, null)).isEmpty();
  }

  private LeaseToken run(Action outcome) {
    user.enqueue("doc", "x");
    LeaseToken lease = user.lease("doc");
    user.report(lease, outcome, 0);
    return lease;
  }

  private void writeTablesAndRestart() {
    cluster.enqueueBacklog(cluster.lastSerial() + "-", 1_000);
    cluster.world.runFor(10_000);
    cluster.host(1).crash();
    cluster.host(1).start();
    cluster.world.runFor(10_000);
  }

  private static List<JobKey> lookUp(ShardUser user, @Nullable JobKey only) {
    var request = new ShardRequest.Lookup(1, 1, List.of("q"), "doc", true, true, only);
    var page = (ShardReply.Page) user.cluster.ask("doc", _ -> request);
    return page.jobs().stream().map(JobView::key).toList();
  }
}
