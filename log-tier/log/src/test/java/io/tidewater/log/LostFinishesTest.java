package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.copy.LogMessage.FinishAnswer;
import io.tidewater.log.copy.LogMessage.FinishQuery;
import io.tidewater.log.store.Sequences;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 survives from an earlier time, and the others' replicas are set aside. */
class LostFinishesTest {
  private final LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
  private final ShardUser user = new ShardUser(cluster);

  private void leaveNodeThreeBehind() {
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
  }

  private void rollTheLog() {
    cluster.enqueueBacklog("a-job-that-takes-the-log-past-all-else-" + cluster.lastSerial(), 700);
  }

  private void acceptLoss() {
    rollTheLog();
    loseTwoIndexes();
  }

  private void loseTwoIndexes() {
    cluster.hosts.subList(0, 2).forEach(Disasters::loseIndex);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(3_000);
    Disasters.acceptRisk(cluster);
  }

  private void awaitSalvage() {
    cluster.world.runFor(5_000);
    cluster.world.await(
        "the salvage", () -> cluster.hosts.stream().noneMatch(Disasters::hasSetAside), 60_000);
  }

  @Test
  void noProducerIsToldThatAFinishedJobHoldsItsId() {
    cluster.enqueueBacklog("", 4_200);
    user.enqueue("doc", "first");
    leaveNodeThreeBehind();
    cluster.complete("doc");
    acceptLoss();

    assertThat(user.enqueue("doc", "second")).isEqualTo(EnqueueResult.Status.SAVED);
    awaitSalvage();
    assertThat(cluster.lookUp("doc")).map(ShardUser::payloadOf).containsExactly("second");
  }

  @Test
  void aPartWhoseCountWasLostRunsAgain() {
    var batches = new BatchUser(cluster);
    String part = batches.send(batches.open("f", 1, Awaits.After.COMPLETED), 0);
    leaveNodeThreeBehind();
    batches.passes = _ -> false;
    cluster.complete(part);
    acceptLoss();
    awaitSalvage();

    assertThat(user.show(part).state()).isEqualTo(JobView.State.WAITING);
  }

  @ParameterizedTest(name = "spilled: {0}")
  @ValueSource(booleans = {false, true})
  void theNextJobOfAnOrderKeyGetsItsTurn(boolean spilled) {
    List<String> ids = List.of(OrderedId.whole("doc", "1"), OrderedId.whole("doc", "2"));
    ids.forEach(id -> user.enqueue(id, id));
    if (spilled) {
      rollTheLog();
    }
    leaveNodeThreeBehind();
    cluster.cancel(ids.getFirst());
    acceptLoss();
    awaitSalvage();
    cluster.lead(1);

    assertThat(cluster.lookUp(ids.getFirst())).isEmpty();
    user.record(user.lease(ids.getLast()), 1_000);
  }

  @ParameterizedTest(name = "only the index has it: {0}")
  @ValueSource(booleans = {false, true})
  void aJobThatWasCancelledWhileItRanStaysAway(boolean indexed) {
    user.enqueue("doc", "");
    user.enqueue("running", "");
    leaveNodeThreeBehind();
    rollTheLog();
    List.of("doc", "running").forEach(id -> user.record(user.lease(id), 600_000));
    cluster.cancel("doc");
    if (indexed) {
      cluster.enqueueBacklog("a-job-that-takes-the-log-past-the-cancel-", 1_500);
    }
    loseTwoIndexes();
    awaitSalvage();

    assertThat(cluster.lookUp("doc")).isEmpty();
    assertThat(cluster.lookUp("running")).hasSize(1);
  }

  private void acceptLossOfAFinishThatIsSlowToRead() {
    user.enqueue("doc", "");
    cluster.enqueueBacklog("", 4_200);
    leaveNodeThreeBehind();
    cluster.complete("doc");
    AtomicLong readAtMillis = new AtomicLong(Long.MAX_VALUE);
    cluster
        .world
        .network()
        .tap((from, to, sent) -> {
          if (sent
                  instanceof FinishAnswer(int shard, long id, long term, long hash, long[] finished)
              && finished != null
              && finished.length > 0
              && cluster.world.nowMillis() < readAtMillis.get()) {
            var stillReading = new FinishAnswer(shard, id, term, hash, null);
            cluster.host(from).execute(node -> node.platform.network().send(to, stillReading));
            return false;
          }
          return true;
        });
    acceptLoss();
    readAtMillis.set(cluster.world.nowMillis() + 20_000);
  }

  @Test
  void theNextLeaderRemovesWhatTheSurvivorHadLeft() {
    acceptLossOfAFinishThatIsSlowToRead();
    cluster.world.runFor(10_000);
    cluster.host(3).crash();
    awaitSalvage();

    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  @Test
  void aHandoverToThePreferredNodeAbandonsNoRemoval() {
    acceptLossOfAFinishThatIsSlowToRead();
    awaitSalvage();

    assertThat(cluster.lookUp("doc")).isEmpty();
    cluster.lead(1);
  }

  @Test
  void aRestartOfEveryNodeAbandonsNoRemoval() {
    acceptLossOfAFinishThatIsSlowToRead();
    cluster.world.runFor(10_000);
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    awaitSalvage();

    assertThat(cluster.lookUp("doc")).isEmpty();
  }

  @Test
  void onceTheShardServesNoLaterLeaderAsksWhatHadFinished() {
    acceptLossOfAFinishThatIsSlowToRead();
    awaitSalvage();
    user.enqueue("doc", "new work");
    List<Object> queries = new ArrayList<>();
    cluster
        .world
        .network()
        .tap((_, _, sent) -> !(sent instanceof FinishQuery) || queries.add(sent));

    List.of(1, 2, 3).forEach(cluster::lead);

    assertThat(cluster.lookUp("doc")).hasSize(1);
    assertThat(queries).isEmpty();
  }

  @Test
  void jobsThatASplitTookAreNotTakenForFinished() throws IOException {
    cluster.enqueueBacklog("", 5_000);
    var parent = new Sequences(Objects.requireNonNull(cluster.host(1).program().leader).store());
    cluster.startSplit();
    cluster.host(3).crash();
    cluster.world.await(
        "the handover", () -> !cluster.host(1).program().log.finishedSplits().isEmpty(), 60_000);
    String marker =
        IntStream.range(0, 100)
            .mapToObj(i -> "marker" + i)
            .filter(id -> JobKey.hashOf(id) < Long.MAX_VALUE / 2)
            .findFirst()
            .orElseThrow();
    user.enqueue(marker, "the damage is here");
    cluster.world.runFor(1_000);
    // Node 2 hears of only the first removals of strays.
    cluster
        .world
        .network()
        .tap((_, _, _) ->
            cluster.host(3).isUp()
                || parent.list(Sequences.Kind.ALL, 0, Long.MAX_VALUE, 5_000).length == 5_000);
    cluster.finishSplit();
    cluster.world.runFor(100);
    for (Host<LogNode> host : cluster.hosts.subList(0, 2)) {
      host.crash();
      Disasters.garbleIn("wal", host, "the damage is here");
    }
    cluster.forgetSplit();
    loseTwoIndexes();
    cluster.lookUp("once it serves");

    assertThat(cluster.unfinishedOn(3)).isEqualTo(5_000);
  }

  @Test
  void aJobThatLivesOnInAnotherRecordIsNotLost() {
    user.enqueue("redriven", "payload");
    user.edit("edited", "first", 0);
    user.edit("edited", "second", 0);
    user.run("redriven", Outcome.Action.FAIL_PERMANENTLY);
    leaveNodeThreeBehind();
    cluster.redrive("redriven");
    user.edit("edited", "third", 0);
    acceptLoss();
    awaitSalvage();

    assertThat(cluster.lookUp("redriven")).map(ShardUser::payloadOf).containsExactly("payload");
    assertThat(user.sweep(Operation.EXPORT, ShardUser.ALL))
        .filteredOn(view -> view.job().id().equals("edited"))
        .map(ShardUser::payloadOf)
        .containsExactlyInAnyOrder("second", "third");
  }

  @Test
  void norIsOneWhoseNumberALaterLeaderGaveToAnother() {
    user.enqueue("early", "");
    cluster.lead(3);
    cluster.world.runFor(1_000);
    cluster.world.network().partition(List.of(3), List.of(1, 2));
    var job = ShardUser.job("uncommitted", "", 0);
    cluster
        .host(3)
        .connect(_ -> {})
        .send(new ShardRequest.Enqueue(1, 1, 8, 1, new long[] {1}, List.of(job)));
    leaveNodeThreeBehind();
    cluster.world.network().heal();
    user.enqueue("other", "");
    List.of("other", "early").forEach(cluster::complete);
    acceptLoss();
    awaitSalvage();

    assertThat(cluster.lookUp("uncommitted"))
        .as("a resend would be told that it is saved")
        .hasSize(1);
    assertThat(cluster.lookUp("early")).isEmpty();
  }
}
