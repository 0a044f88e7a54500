package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.Past;
import io.tidewater.log.life.Payload;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.index.Keys;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.world.Drive;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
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
    loseIndex();
  }

  private void loseIndex() {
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
  void theDelayOfALaterPayloadEndsWithThatPayload() {
    user.edit("doc", "first", 0);
    user.edit("doc", "second", HOUR);

    spillAndLoseIndex(true);

    assertThat(user.show("doc").state()).isEqualTo(JobView.State.DELAYED);
    user.edit("doc", "third", 0);
    assertThat(user.show("doc").state()).isEqualTo(JobView.State.WAITING);
  }

  @Test
  void aMessageWhoseDelayWasLoweredStaysVisible() {
    long now = cluster.host(1).wallMillis();
    var headers = Map.of(SqsMessage.ID_HEADER, "m");
    var message = new Job("m", "q", "rare", now, now + 900_000, headers, new byte[1]);
    var key = new JobKey(JobKey.hashOf("m"), 1);

    user.restore(new JobView(key, message, JobView.State.WAITING, 0, now, ""));

    assertThat(user.show("m").state()).isEqualTo(JobView.State.WAITING);
    spillAndLoseIndex(true);
    assertThat(user.show("m").state()).isEqualTo(JobView.State.WAITING);
  }

  @Test
  void aRaisedDelayIsNoHoldAndSoCanBeLowered() {
    var headers = Map.of(SqsMessage.ID_HEADER, "m");
    var message = new Job("m", "q.fifo", "rare", 1, 600_001, headers, new byte[1]);
    var key = new JobKey(JobKey.hashOf("m"), 1);

    JobState state =
        JobViews.imported(new JobView(key, message, JobView.State.WAITING, 0, 900_001, ""), 2);

    assertThat(state)
        .isEqualTo(new JobState.Waiting(900_001, null, Past.NONE, Payload.first(null)));
  }

  @Test
  void theWaitForALeaseIsNoBackoff() {
    user.enqueue("doc", "runs");
    user.report(user.lease("doc"), Action.EXTEND, HOUR);
    spillAndLoseIndex(true);

    user.sweep(Operation.RETRY_NOW, ALL);

    assertThat(user.show("doc").state()).isEqualTo(JobView.State.DELAYED);
  }

  @ParameterizedTest
  @EnumSource(names = {"PURGE", "LIST_WAITING"})
  void aSweepThatBeganBeforeDoesNotEndWell(Operation operation) {
    user.enqueue("a", "");
    user.enqueue("b", "");
    var first = new ShardRequest.Sweep(2, 1, operation, ALL, false, 1, new byte[0], Long.MAX_VALUE);
    byte[] cursor = ((ShardReply.Page) cluster.ask("", _ -> first)).cursor();

    spillAndLoseIndex(true);

    assertThat(cluster.ask("", _ -> ShardUser.step(operation, ALL, cursor)))
        .isInstanceOf(Refusal.Rejected.class);
  }

  record LastReleasesCursor(long from, long to) {}

  @ParameterizedTest
  @EnumSource(names = {"LIST_WAITING", "PURGE", "EXPORT"})
  void theLastReleaseCanReadItsCursors(Operation operation) {
    cluster.setFormat(5);
    spillAndLoseIndex(true);

    var first = new ShardRequest.Sweep(2, 1, operation, ALL, false, 1, new byte[0], Long.MAX_VALUE);
    byte[] cursor = ((ShardReply.Page) cluster.ask("", _ -> first)).cursor();

    assertThat(Codec.of(LastReleasesCursor.class).decode(cursor).from()).isPositive();
  }

  @Test
  void aRecordThatALaterJobHidStaysHidden() {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR));
    for (int i = 0; i < 100; i++) {
      user.enqueue("invoice" + i, "old");
      user.report(new Outcome(user.lease("invoice" + i), Action.FAIL, "x".repeat(2_000), HOUR));
      cluster.cancel("invoice" + i);
    }
    cluster.enqueue(new NewJob("invoice0", "q", "unkept", 0, 0, Map.of(), new byte[1]));
    cluster.cancel("invoice0");

    spillAndLoseIndex(true);

    assertThat(endsOf("invoice1")).hasSize(1);
    assertThat(endsOf("invoice0")).isEmpty();
  }

  @ParameterizedTest(name = "at byte {0}")
  @ValueSource(ints = {2_000, 4_800, 10_000})
  void aDamagedRecordLetsNoEarlierOneOfItsIdShow(int position) {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR));
    List<String> ids = IntStream.range(0, 100).mapToObj(i -> "invoice" + i).toList();
    for (String error : List.of("old", "x".repeat(2_000))) {
      for (String id : ids) {
        user.enqueue(id, "");
        user.report(new Outcome(user.lease(id), Action.FAIL, error, HOUR));
        cluster.cancel(id);
      }
    }
    cluster.enqueueBacklog("a-later-job-of-two-kb-", 2_000);
    cluster.world.runFor(5_000);
    Keys keys = new Keys(1);
    cluster
        .host(1)
        .drive()
        .index()
        .damageBlobs(keys.of(Keys.FINISHED_BLOB), keys.after(Keys.FINISHED_BLOB), position);

    loseIndex();

    assertThat(ids)
        .flatMap(this::endsOf)
        .map(JobView::lastError)
        .doesNotContain("old")
        .hasSizeBetween(80, 99);
  }

  @ParameterizedTest(name = "the log has a later record: {0}")
  @ValueSource(booleans = {false, true})
  void norDoesOneThatAnOlderIndexHasMissed(boolean isLaterInLog) {
    endAndSpill("invoice", HOUR);
    Drive.Snapshot older = cluster.host(1).drive().snapshot();
    endAndSpill("invoice", HOUR);
    if (isLaterInLog) {
      end("later", HOUR);
    }

    rollBackIndexTo(older);

    assertThat(endsOf("invoice")).isEmpty();
    assertThat(endsOf("later")).hasSize(isLaterInLog ? 1 : 0);
  }

  @ParameterizedTest(name = "the log has a later record: {0}")
  @ValueSource(booleans = {false, true})
  void anOlderIndexThatHasMissedNoRecordKeepsItsOwn(boolean isLaterInLog) {
    endAndSpill("invoice", HOUR);
    endAndSpill("brief", 1);
    Drive.Snapshot older = cluster.host(1).drive().snapshot();
    spill("another-job-of-two-kb-");
    if (isLaterInLog) {
      end("later", HOUR);
    }

    rollBackIndexTo(older);

    assertThat(endsOf("invoice")).hasSize(1);
  }

  @Test
  void aGapThatExpiryHasLeftCostsNoRecord() {
    endAndSpill("invoice", HOUR);
    endAndSpill("brief", 1);
    end("later", HOUR);

    loseIndex();

    assertThat(List.of("invoice", "later")).flatMap(this::endsOf).hasSize(2);
  }

  private void end(String id, long keptMillis) {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(keptMillis));
    user.enqueue(id, "");
    user.run(id, Action.COMPLETE);
  }

  private void endAndSpill(String id, long keptMillis) {
    user.sweep(Operation.PURGE, ALL);
    end(id, keptMillis);
    spill("a-later-job-of-two-kb-");
  }

  private void spill(String prefix) {
    cluster.enqueueBacklog(prefix, 1_500);
    cluster.world.runFor(5_000);
  }

  private void rollBackIndexTo(Drive.Snapshot older) {
    cluster.host(1).crash();
    cluster.host(1).drive().rollBackIndexTo(older);
    cluster.host(1).start();
    cluster.world.runFor(20_000);
  }

  private List<JobView> endsOf(String id) {
    var lookUp = new ShardRequest.Lookup(1, 1, List.of(), id, true, true, null);
    return ((ShardReply.Page) cluster.ask(id, _ -> lookUp)).jobs();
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
  void soDoesOneInAQueueThatRemembersIds() {
    cluster.rememberRareIdsFor(HOUR);
    checkThatABlankJobWaits();
  }

  @Test
  void theHeldIdOfADeletedLetterDoesNotBecomeAJob() {
    cluster.rememberRareIdsFor(HOUR);
    user.enqueue("invoice", "once");
    user.run("invoice", Action.FAIL_PERMANENTLY);
    user.sweep(Operation.DELETE_DEAD, ALL);
    spillAndLoseIndex(false);
    assertThat(cluster.lookUp("invoice")).map(ShardUser::payloadOf).doesNotContain("");
  }

  @Test
  void norDoesOneFromTheBackupOfAnEarlierRelease() {
    cluster.rememberRareIdsFor(HOUR);
    long now = cluster.host(1).wallMillis();
    var blank = new Job("tick", "q", "rare", now, now, Map.of(), new byte[0]);
    var key = new JobKey(JobKey.hashOf("tick"), 1);
    user.restore(new JobView(key, blank, JobView.State.REMEMBERED, 0, now + HOUR, ""));
    spillAndLoseIndex(false);
    assertThat(cluster.lookUp("tick")).map(JobView::state).containsExactly(JobView.State.DEAD);
  }

  private NodeStats.Finished recordsAfterSalvage(boolean indexIsReadable) {
    cluster.setRarePolicy(Policy.EMPTY.withKeepFinished(HOUR));
    user.enqueue("invoice", "once");
    user.run("invoice", Action.COMPLETE);

    spillAndLoseIndex(indexIsReadable);
    return Objects.requireNonNullElse(
        cluster.host(1).program().log.replicas().getFirst().finished(),
        new NodeStats.Finished(0, 0, 0));
  }

  @Test
  void theRecordOfAFinishedJobStays() {
    assertThat(recordsAfterSalvage(true).dropped()).isZero();
    assertThat(user.sweep(Operation.EXPORT_FINISHED, ALL)).hasSize(1);
  }

  @Test
  @ExpectedToFail(value = "salvage-scrambles-order", withExceptions = AssertionError.class)
  void soItDoesIfNoneOfTheIndexCanBeRead() {
    recordsAfterSalvage(false);
    assertThat(user.sweep(Operation.EXPORT_FINISHED, ALL)).hasSize(1);
  }

  @Test
  void oneThatIsLostWithTheIndexCountsAsDropped() {
    assertThat(recordsAfterSalvage(false).dropped()).isOne();
  }
}
