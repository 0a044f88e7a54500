package io.tidewater.log;

import static io.tidewater.log.ShardUser.ALL;
import static io.tidewater.log.ShardUser.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.life.JobState;
import io.tidewater.log.life.Past;
import io.tidewater.log.life.Payload;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Drive;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard with one copy has once it has lost its index, and its letters are redriven. */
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
    Disasters.loseIndexAndSalvage(cluster);
    user.redriveSalvaged();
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

  @ParameterizedTest(name = "the old index can be read: {0}")
  @ValueSource(booleans = {false, true})
  void noRecordOfAFinishedJobComesBack(boolean isReadable) {
    end("invoice", HOUR);
    assertThat(endsOf("invoice")).hasSize(1);

    spillAndLoseIndex(isReadable);

    assertThat(user.sweep(Operation.EXPORT_FINISHED, ALL)).isEmpty();
  }

  @Test
  void theRecordsOfTheLostIndexAndOfTheLogCountAsDropped() {
    endAndSpill("indexed", HOUR);
    end("logged", HOUR);

    cluster.host(1).drive().index().damage();
    loseIndex();

    assertThat(cluster.host(1).program().log.replicas())
        .singleElement()
        .returns(new NodeStats.Finished(0, 0, 2), NodeStats.Replica::finished);
  }

  @ParameterizedTest(name = "the log has a later record: {0}")
  @ValueSource(booleans = {false, true})
  void anOlderIndexShowsNoOlderJobsRecord(boolean isLaterInLog) {
    endAndSpill("invoice", HOUR);
    Drive.Snapshot older = cluster.host(1).drive().snapshot();
    endAndSpill("invoice", HOUR);
    if (isLaterInLog) {
      end("later", HOUR);
    }

    rollBackIndexTo(older);

    assertThat(endsOf("invoice")).noneMatch(view -> view.end() != null);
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
    Disasters.salvage(cluster);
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

    assertThat(cluster.lookUp("invoice")).allMatch(view -> view.state() == JobView.State.DEAD);
    assertThat(user.enqueue("invoice", "again")).isEqualTo(EnqueueResult.Status.DUPLICATE);
  }

  @Test
  void aJobWithNoPayloadIsRedrivenLikeAnyOther() {
    checkThatABlankJobWaits();
  }

  private void checkThatABlankJobWaits() {
    user.enqueue("tick", "");

    spillAndLoseIndex(false);

    assertThat(user.show("tick").state()).isEqualTo(JobView.State.WAITING);
  }

  @Test
  void aJobWithNoPayloadIsRedrivenInAQueueThatRemembersIds() {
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
  void anEarlierReleasesRememberedIdWaitsAsALetterThatSaysSo() {
    cluster.rememberRareIdsFor(HOUR);
    long now = cluster.host(1).wallMillis();
    var blank = new Job("tick", "q", "rare", now, now, Map.of(), new byte[0]);
    var key = new JobKey(JobKey.hashOf("tick"), 1);
    user.restore(new JobView(key, blank, JobView.State.REMEMBERED, 0, now + HOUR, ""));
    spill("a-later-job-of-two-kb-");
    cluster.host(1).drive().index().damage();
    Disasters.loseIndexAndSalvage(cluster);

    assertThat(cluster.lookUp("tick"))
        .singleElement()
        .returns(JobView.State.DEAD, JobView::state)
        .matches(letter -> letter.lastError().contains("only the remembered ID"));
  }
}
