package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.world.Host;
import java.util.List;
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
