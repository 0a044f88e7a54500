package io.tidewater.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.JobView.State;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.batch.Progress;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A final job becomes due once its parts have ended, and no sooner. */
class BatchTest {
  private static final long HOUR = ShardUser.HOUR;

  private final ShardUser user = new ShardUser(new LogCluster(1, 64_000_000));
  private final LogCluster cluster = user.cluster;
  private long serial = 1_000_000;

  private EnqueueResult enqueue(NewJob job, long withSerial) {
    Reply reply =
        cluster.ask(
            job.id(),
            shard ->
                new ShardRequest.Enqueue(
                    withSerial, shard, 77, 0, new long[] {withSerial}, List.of(job)));
    return ((ShardReply.Enqueued) reply).results().getFirst();
  }

  private String open(String id, Awaits awaits) {
    return requireNonNull(
        enqueue(ShardUser.job(id, "final", 0).waiting(awaits, null), ++serial).batch());
  }

  private String add(String batch, int part) {
    String id = PartId.of(batch, part);
    assertThat(user.enqueue(id, "part")).isEqualTo(EnqueueResult.Status.SAVED);
    return id;
  }

  private JobView show(String id) {
    cluster.world.runFor(1_000);
    return user.show(id);
  }

  private Progress progress(String id) {
    return requireNonNull(show(id).job().batch()).progress();
  }

  private Reply close(String id, String batch, int parts) {
    return cluster.ask(
        id,
        shard ->
            new ShardRequest.CloseBatch(1, shard, requireNonNull(BatchHandle.parse(batch)), parts));
  }

  private void cutPower() {
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());
  }

  @Test
  void aPartThatRunsTwiceCountsOnceAndNothingIsLeftBehind() {
    String batch = open("f", Awaits.of(2));
    cluster.complete(add(batch, 0));
    cluster.complete(add(batch, 0));
    user.run(add(batch, 1), Action.FAIL);
    assertThat(show("f").state()).isEqualTo(State.AWAITING);
    assertThat(progress("f")).isEqualTo(new Progress(2, 1, 0, 0));

    cluster.complete(PartId.of(batch, 1));
    assertThat(show("f").state()).isEqualTo(State.WAITING);
    cluster.complete("f");
    cluster.world.runFor(1_000);
    assertThat(cluster.jobsOn(1)).isZero();
  }

  @Test
  void aResendAndADuplicateGetTheHandleAndALaterJobAnother() {
    cluster.rememberRareIdsFor(5_000);
    String batch = open("f", Awaits.of(1));
    NewJob again = ShardUser.job("f", "final", 0).waiting(Awaits.of(1), null);
    cutPower();
    assertThat(enqueue(again, serial))
        .isEqualTo(EnqueueResult.SAVED.withBatch(BatchHandle.parse(batch)));
    assertThat(open("f", Awaits.of(5))).isEqualTo(batch);
    cluster.complete(add(batch, 0));
    show("f");
    cluster.complete("f");
    assertThat(open("f", Awaits.of(1))).as("while the ID is remembered").isEqualTo(batch);

    cluster.world.runFor(6_000);
    assertThat(open("f", Awaits.of(1))).isNotEqualTo(batch);
    cluster.complete(add(batch, 0));
    assertThat(progress("f")).isEqualTo(Progress.none(1));
  }

  @Test
  void aDeadFinalJobKeepsCountingAndItsRedriveAwaitsTheRest() {
    String batch = open("f", Awaits.of(3));
    cluster.complete(add(batch, 0));
    user.run(add(batch, 1), Action.FAIL_PERMANENTLY);
    cluster.cancel(add(batch, 2));
    assertThat(show("f").lastError()).isEqualTo("2 of 3 parts failed: 1 dead, 1 cancelled");

    cluster.redrive(PartId.of(batch, 1));
    cluster.complete(PartId.of(batch, 1));
    assertThat(progress("f")).isEqualTo(new Progress(3, 2, 0, 1));
    cluster.redrive("f");
    assertThat(progress("f")).isEqualTo(new Progress(3, 2, 0, 1));
    cluster.world.runFor(30_000);
    assertThat(show("f").state()).isEqualTo(State.AWAITING);
    cluster.complete(add(batch, 2));
    assertThat(show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aFinalJobWhosePartsAllCompletedMeanwhileIsDueOnItsRedrive() {
    String batch = open("f", new Awaits(1, Awaits.After.COMPLETED, 500));
    cutPower();
    user.show("f");
    assertThat(show("f").lastError()).contains("parts_timeout_ms");
    cluster.complete(add(batch, 0));
    assertThat(show("f").state()).isEqualTo(State.DEAD);
    cluster.redrive("f");
    assertThat(user.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aBatchIsFoundWhileItsFinalJobIsBeingRedriven() {
    String batch = open("f", new Awaits(1, Awaits.After.COMPLETED, 500));
    cluster.enqueueBacklog("filler", 2_000);
    cluster.hosts.getFirst().drive().setLatencyMicros(4_000);
    var find = new ShardRequest.FindBatch(1, 1, requireNonNull(BatchHandle.parse(batch)));
    assertThat(show("f").state()).isEqualTo(State.DEAD);

    List<Message> replies =
        user.race(
            find,
            find,
            ShardUser.step(Operation.REDRIVE, ShardUser.ALL, new byte[0]),
            find,
            find,
            find);

    assertThat(replies).allMatch(reply -> ((ShardReply.Page) reply).count() == 1);
  }

  @ParameterizedTest(name = "redriven: {0}")
  @ValueSource(booleans = {true, false})
  void aDeadPartThatComesBackIsPendingWhateverLateCopiesSay(boolean isRedriven) {
    List<BatchMessage> told = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, each) -> !(each instanceof BatchMessage.Tell tell) || told.add(tell));
    String batch = open("f", Awaits.of(2));
    user.run(add(batch, 0), Action.FAIL_PERMANENTLY);
    assertThat(progress("f").dead()).isOne();
    BatchMessage death = told.getFirst();

    if (isRedriven) {
      cluster.redrive(PartId.of(batch, 0));
    } else {
      add(batch, 0);
    }
    assertThat(progress("f").dead()).isZero();
    BatchMessage revival = told.getLast();
    cluster.host(1).execute(node -> node.log.receive(1, death));
    assertThat(progress("f").dead()).isZero();

    user.run(PartId.of(batch, 0), Action.FAIL_PERMANENTLY);
    assertThat(progress("f").dead()).isOne();
    cluster.host(1).execute(node -> node.log.receive(1, revival));
    assertThat(progress("f").dead()).isOne();
  }

  @Test
  void expiryAndAPurgeByBatchCountAndSpareOtherJobs() {
    String batch = open("f", new Awaits(3, Awaits.After.FINISHED, HOUR));
    String other = add(open("g", Awaits.of(1)), 0);
    cluster.enqueue(ShardUser.job(PartId.of(batch, 0), "", 0).withOptions(100, false));
    add(batch, 1);
    add(batch, 2);
    assertThat(progress("f")).isEqualTo(new Progress(3, 0, 1, 0));
    Selection parts = ShardUser.ALL.ofBatch(BatchHandle.parse(batch));
    assertThat(user.sweep(Operation.LIST_WAITING, parts)).hasSize(2);
    assertThat(user.sweep(Operation.LIST_DEAD, parts)).hasSize(1);

    user.sweep(Operation.PURGE, parts);

    assertThat(progress("f")).isEqualTo(new Progress(3, 0, 1, 2));
    assertThat(user.sweep(Operation.LIST_WAITING, ShardUser.ALL))
        .map(view -> view.job().id())
        .containsExactlyInAnyOrder("f", "g", other);
    assertThat(user.show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aCountThatComesLaterLeavesOutThePartsPastIt() {
    String batch = open("f", Awaits.of(Awaits.OPEN));
    cluster.complete(add(batch, 0));
    cluster.complete(add(batch, 7));
    assertThat(progress("f")).isEqualTo(new Progress(Awaits.OPEN, 2, 0, 0));

    assertThat(close("f", batch, 2)).isInstanceOf(ShardReply.Page.class);
    assertThat(close("f", batch, 3)).isInstanceOf(Refusal.Rejected.class);
    assertThat(progress("f")).isEqualTo(new Progress(2, 1, 0, 0));
    close("empty", open("empty", Awaits.of(Awaits.OPEN)), 0);
    assertThat(user.show("empty").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aLargeBatchKeepsItsBlocksThroughASpillASplitAndARestore() {
    String batch = open("f", Awaits.of(Awaits.PARTS_MAX));
    for (int part : List.of(1, 70_000, 70_001, Awaits.PARTS_MAX - 1)) {
      cluster.complete(add(batch, part));
    }
    cluster.cancel(add(batch, 5_000_000));
    cluster.enqueueBacklog("filler", 2_000);
    user.sweep(Operation.PURGE, new Selection("", "common", 0, Long.MAX_VALUE, List.of()));
    cutPower();
    assertThat(progress("f")).isEqualTo(new Progress(Awaits.PARTS_MAX, 4, 0, 1));

    var restored = new ShardUser();
    restored.restore(user.backUp().stream().filter(view -> view.job().id().equals("f")).toList());
    cluster.startSplit();
    cluster.world.runFor(5_000);
    cluster.finishSplit();
    for (ShardUser each : List.of(user, restored)) {
      for (int part : List.of(70_000, 5_000_000, 9_000_000)) {
        each.enqueue(PartId.of(batch, part), "");
        each.cluster.complete(PartId.of(batch, part));
      }
      each.cluster.world.runFor(1_000);
      assertThat(requireNonNull(each.show("f").job().batch()).progress())
          .isEqualTo(new Progress(Awaits.PARTS_MAX, 6, 0, 0));
    }
    restored.cluster.cancel("f");
    restored.cluster.world.runFor(1_000);
    assertThat(restored.cluster.jobsOn(1)).isZero();
  }

  @ParameterizedTest(name = "completed: {0}")
  @ValueSource(booleans = {true, false})
  void anEndThatNobodyHeardIsToldByTheNextLeader(boolean isCompleted) {
    String batch = open("f", new Awaits(1, Awaits.After.FINISHED, HOUR));
    boolean[] isCut = {true};
    cluster.world.network().tap((_, _, each) -> !(isCut[0] && each instanceof BatchMessage));
    if (isCompleted) {
      cluster.complete(add(batch, 0));
    } else {
      cluster.cancel(add(batch, 0));
    }
    assertThat(cluster.lookUp(PartId.of(batch, 0))).isEmpty();
    assertThat(show("f").state()).isEqualTo(State.AWAITING);

    cutPower();
    isCut[0] = false;
    user.show("f");

    assertThat(show("f").state()).isEqualTo(State.WAITING);
  }

  @ParameterizedTest(name = "after {0} ms")
  @ValueSource(ints = {0, 3, 8, 11, 14})
  void aFinalJobIsDueWithinASecondOfAFailoverThatFollowsItsLastPart(int millis) {
    cluster.complete(add(open("f", Awaits.of(1)), 0));
    cluster.world.runFor(millis);
    cluster.host(1).crash();

    user.show("f");

    assertThat(show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void onAFullFileSystemAColdPartLeavesNoStatusBehind() {
    String part = add(open("f", Awaits.of(1)), 0);
    cluster.enqueueBacklog("filler", 2_000);
    cluster.hosts.forEach(host -> cluster.keepFull(host.drive()));
    boolean[] isCut = {true};
    cluster.world.network().tap((_, _, each) -> !(isCut[0] && each instanceof BatchMessage));
    long sequence = show(part).key().sequence();

    cluster.complete(part);

    assertThat(requireNonNull(cluster.host(1).program().leader).store().contains(sequence))
        .isFalse();
    isCut[0] = false;
    assertThat(show("f").state()).isEqualTo(State.WAITING);
  }

  @Test
  void aShardThatHasGivenABatchAwayDoesNotConfirmItsEnds() {
    int[] lastShardTold = {0};
    cluster
        .world
        .network()
        .tap((_, _, each) ->
            !(each instanceof BatchMessage.Tell tell && tell.shard() > lastShardTold[0]));
    List<String> finals = IntStream.range(0, 16).mapToObj(i -> "f" + i).toList();
    finals.forEach(id -> cluster.complete(add(open(id, Awaits.of(1)), 0)));
    cluster.startSplit();
    cluster.world.runFor(5_000);

    lastShardTold[0] = 1;
    cluster.world.runFor(1_000);
    lastShardTold[0] = Integer.MAX_VALUE;
    cluster.finishSplit();

    assertThat(finals).allMatch(id -> show(id).state() == State.WAITING);
  }

  @Test
  void aBackupHasTheEndOfAPartThatCompletedAfterItsFinalJobWasRead() {
    cluster.setFormat(7);
    String part = add(open("f", Awaits.of(1)), 0);
    cluster.ask("", shard -> new ShardRequest.HoldEnds(1, shard, 0, 42, HOUR, false));
    List<JobView> backup = new ArrayList<>(user.backUp().subList(0, 1));
    cluster.complete(part);
    assertThat(show("f").state()).isEqualTo(State.WAITING);
    user.backUp().stream().filter(view -> view.job().id().equals(part)).forEach(backup::addFirst);
    cluster.ask("", shard -> new ShardRequest.HoldEnds(1, shard, 0, 42, 0, true));

    var restored = new ShardUser();
    restored.restore(backup);
    restored.cluster.world.runFor(1_000);
    cluster.world.runFor(1_000);

    assertThat(restored.contents()).containsExactly("final WAITING");
    assertThat(cluster.jobsOn(1)).isOne();
  }

  @Test
  void aResentRenewalDoesNotHideThatAHoldHasLapsed() {
    cluster.setFormat(7);
    cluster.ask("", shard -> new ShardRequest.HoldEnds(1, shard, 0, 42, 100, false));
    cluster.world.runFor(1_000);

    for (int tries = 0; tries < 2; tries++) {
      var held = cluster.ask("", shard -> new ShardRequest.HoldEnds(1, shard, 0, 42, HOUR, true));
      assertThat(((ShardReply.EndsHeld) held).hasLapsed()).isTrue();
    }
  }

  @Test
  void aBackupBeginsOnlyOnceEarlierCompletionsAreCounted() {
    cluster.setFormat(7);
    boolean[] isCut = {true};
    cluster.world.network().tap((_, _, each) -> !(isCut[0] && each instanceof BatchMessage));
    cluster.complete(add(open("f", Awaits.of(1)), 0));
    List<Message> replies = new ArrayList<>();
    cluster.host(1).connect(replies::add).send(new ShardRequest.HoldEnds(1, 1, 0, 42, HOUR, false));
    cluster.world.runFor(1_000);
    assertThat(replies).isEmpty();

    isCut[0] = false;
    cluster.world.await("the hold", () -> !replies.isEmpty(), 1_000);

    assertThat(user.contents()).containsExactly("final WAITING");
  }

  @Test
  void aMergedFinalJobRunsNoSoonerThanItsParts() {
    String batch = open("f", Awaits.of(2));
    cluster.complete(add(batch, 0));
    show("f");
    var other = new ShardUser();
    other.merge(user.backUp());
    other.redriveSalvaged();

    assertThat(other.show("f").state()).isEqualTo(State.AWAITING);
    assertThat(requireNonNull(other.show("f").job().batch()).progress().completed()).isOne();
  }
}
