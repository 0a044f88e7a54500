package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which dispatcher a shard's jobs go to, and what that costs at rest. */
class SessionsTest {
  private static final TypeName MAIL = new TypeName(RelayRig.QUEUE, "mail");

  private final RelayRig rig = new RelayRig();
  private final StubDispatcher first = rig.first.program();
  private final StubDispatcher standby = rig.standby.program();

  @Test
  void aFreshJobGoesOutAgainstCreditAndWithoutItWaitsToBePulled() {
    first.creditBytes = 1_000;
    enqueue(0, 10);
    rig.world.runFor(100);
    assertThat(first.waiting).containsExactly(MAIL);
    assertThat(first.jobIds).hasSizeBetween(1, 9);

    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));

    assertThat(first.jobIds).hasSize(10).doesNotHaveDuplicates();
    assertThat(standby.messages).isEmpty();
  }

  @Test
  void aPayloadThatIsReplacedWhileItAwaitsCreditIsNeverSent() {
    List<String> ids =
        IntStream.range(0, 20)
            .mapToObj(i -> "other" + i)
            .filter(id -> rig.shardOf(id) == rig.shardOf("job"))
            .toList();
    rig.enqueue(ids.get(0), MAIL, 0);
    rig.world.await("it is announced", () -> first.waiting.contains(MAIL), 1_000);
    rig.ask(rig.first, dispatcher -> dispatcher.grant(16_000));
    rig.enqueue(new NewJob(ids.get(1), MAIL.queue(), "large", 0, 0, Map.of(), new byte[15_500]));
    NewJob job = new NewJob("job", MAIL.queue(), "edit", 0, 0, Map.of(), new byte[600]);
    rig.enqueue(job);
    rig.world.runFor(5);
    assertThat(first.waiting).containsExactly(MAIL);

    var edit = List.of(job.withOptions(0, true));
    rig.node
        .connect(_ -> {})
        .send(new ShardRequest.Enqueue(1, rig.shardOf("job"), 8, 1, new long[] {1}, edit));
    rig.world.runFor(20);
    rig.ask(rig.first, dispatcher -> dispatcher.grant(16_000));

    assertThat(first.jobIds).containsExactly(ids.get(1));
    assertThat(first.waiting).contains(new TypeName(MAIL.queue(), "edit"));
  }

  @Test
  void aThousandWaitingQueuesCostOneHeartbeatForEachPairOfNodes() {
    IntStream.range(0, 1_000).forEach(i -> rig.enqueue(new TypeName("queue" + i, "mail"), 0));
    rig.world.runFor(15_000);
    first.messages.clear();

    rig.world.runFor(10_000);

    assertThat(first.messages)
        .hasSizeBetween(90, 101)
        .allSatisfy(
            message -> assertThat(((RelayMessage.RelayHeartbeat) message).beats()).hasSize(2));
  }

  @Test
  void aSessionIsClosedOnceNoJobWaitsForIt() {
    rig.enqueue(MAIL, 0);
    rig.world.runFor(30_000);
    assertThat(first.hasOpenRound()).isTrue();

    rig.cancel(MAIL);
    rig.world.runFor(100);
    assertThat(first.waiting).isEmpty();
    rig.world.runFor(11_000);

    assertThat(first.hasOpenRound()).isFalse();
  }

  @Test
  void theJobsThatAFailoverLeftBehindAreNotMeteredAsABacklog() {
    enqueue(0, 10);
    rig.world.runFor(100);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    rig.node.execute(node -> node.drainMeter().limit(0));
    standby.creditBytes = 1 << 20;
    rig.first.pause();
    rig.world.runFor(1_300);

    assertThat(standby.jobIds).hasSize(10);
    assertThat(standby.waiting).isEmpty();
  }

  @Test
  void aSilentDispatchersJobsGoToTheStandbyAndComeBackAfterIt() {
    enqueue(0, 10);
    rig.world.runFor(100);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    rig.first.crash();
    rig.world.runFor(1_300);
    rig.ask(rig.standby, dispatcher -> dispatcher.pull(List.of(MAIL)));
    assertThat(standby.jobIds).containsExactlyInAnyOrderElementsOf(first.jobIds).hasSize(10);

    rig.first.start();
    rig.world.runFor(6_000);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));

    assertThat(rig.first.program().jobIds).hasSize(10);
    assertThat(standby.hasOpenRound()).isFalse();
  }

  @Test
  void aSplitWaitsUntilADispatcherThatWasWrittenOffCanStartNothing() {
    rig.enqueue(MAIL, 0);
    rig.world.runFor(100);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    rig.world.network().reset(RelayRig.LOG_NODE, rig.first.id());
    rig.world.runFor(300);
    rig.enqueue("later", MAIL, 0);
    assertThat(first.millisLeftToStart()).isPositive();
    rig.world.runFor(first.millisLeftToStart());
    assertThat(standby.hasOpenRound()).as("it is written off").isTrue();
    assertThat(rig.node.program().attached).anyMatch(relay -> relay.hasShortLeasesFrom(0));

    rig.world.runFor(1_000);
    assertThat(rig.node.program().attached).noneMatch(relay -> relay.hasShortLeasesFrom(0));
  }

  @Test
  void aSplitWaitsForAnInheritedColdJobOnlyIfItGivesThatAway() {
    rig.enqueue(MAIL, 0);
    IntStream.range(0, 1_000).forEach(i -> rig.enqueue(new TypeName("spills", "type" + i), 0));
    rig.world.runFor(3_000);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    assertThat(first.jobIds).containsExactly(RelayRig.idOf(MAIL));
    rig.restartNode();
    rig.world.runFor(2_000);

    var relays = rig.node.program().attached;
    long hash = JobKey.hashOf(RelayRig.idOf(MAIL));
    assertThat(relays).anyMatch(relay -> relay.hasShortLeasesFrom(hash));
    rig.world.runFor(100);

    assertThat(relays).anyMatch(relay -> relay.hasShortLeasesFrom(hash));
    assertThat(relays).noneMatch(relay -> relay.hasShortLeasesFrom(hash + 1));
  }

  @Test
  void aNewLeadersSplitWaitsToHearWhatASlowDispatcherHasLeased() {
    holdOneJobWithBothSessionsOpen();
    rig.first.pause();
    rig.restartNode();
    rig.node.execute(node -> node.attached.forEach(relay -> relay.recallBuffered()));
    rig.world.runFor(100);

    assertThat(rig.node.program().attached).anyMatch(relay -> relay.hasShortLeasesFrom(0));
  }

  @Test
  void aSplitRecallsTheJobsOfADispatcherThatAnswersANewLeaderLate() {
    holdOneJobWithBothSessionsOpen();
    rig.first.pause();
    rig.restartNode();
    rig.node.execute(node -> node.attached.forEach(relay -> relay.recallBuffered()));
    rig.world.runFor(10);
    rig.first.resume();
    rig.world.runFor(200);

    assertThat(rig.node.program().attached).noneMatch(relay -> relay.hasShortLeasesFrom(0));
  }

  @Test
  void aNewLeaderRelaysNoJobThatADispatcherStillHolds() {
    enqueue(0, 10);
    rig.world.runFor(100);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    enqueue(10, 20);

    rig.restartNode();
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));

    assertThat(first.jobIds).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void aDispatcherThatAnswersANewLeaderLateIsNotTakenToHaveLostItsWorkers() {
    enqueue(0, 10);
    rig.world.runFor(100);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    enqueue(10, 20);

    rig.first.pause();
    rig.restartNode();
    rig.world.await("the standby stands in", standby::hasOpenRound, 500);
    rig.world.runFor(50);
    rig.first.resume();
    rig.world.runFor(200);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));

    assertThat(first.jobIds).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void aWrittenOffDispatchersJobsStayWithItUntilTheLogSaysSo() {
    holdOneJobWithBothSessionsOpen();
    rig.node.drive().setLatencyMicros(60_000_000);
    rig.first.crash();
    rig.world.runFor(1_500);
    rig.ask(rig.standby, dispatcher -> dispatcher.pull(List.of(MAIL)));

    assertThat(standby.jobIds).isEmpty();
  }

  @Test
  void aJobThatTwoDispatchersNameToANewLeaderIsNotRelayedUntilOneHasDroppedIt() {
    holdOneJobWithBothSessionsOpen();
    standby.holdAlso(first);
    rig.world.network().setLagMillis(RelayRig.LOG_NODE, rig.standby.id(), 500);
    rig.restartNode();
    rig.world.runFor(450);
    rig.first.execute(StubDispatcher::giveAllBack);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    assertThat(first.jobIds).hasSize(1);

    rig.world.runFor(500);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    assertThat(first.jobIds).hasSize(2);
  }

  private void holdOneJobWithBothSessionsOpen() {
    rig.enqueue("job", MAIL, 0);
    rig.enqueue("job", new TypeName(rig.queueOfStandby(), "mail"), 0);
    rig.world.runFor(100);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(MAIL)));
    assertThat(first.jobIds).hasSize(1);
    assertThat(standby.hasOpenRound()).isTrue();
  }

  private void enqueue(int from, int to) {
    IntStream.range(from, to).forEach(i -> rig.enqueue("job" + i, MAIL, 0));
  }
}
