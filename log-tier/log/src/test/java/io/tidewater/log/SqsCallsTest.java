package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.SqsMessage;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard knows the retries of producers that have no serials, as SQS SDKs are. */
class SqsCallsTest {
  private long gateways;

  @Test
  void aRetryOfAFinishedJobIsKnownAfterARestartAndASplit() {
    LogCluster cluster = new LogCluster(1, 64_000_000);

    IntStream.range(0, 20).forEach(call -> send(cluster, call));
    IntStream.range(0, 20).forEach(call -> cluster.complete("job" + call));
    cluster.world.runFor(5_000);

    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());
    cluster.lead(2);
    cluster.startSplit();
    cluster.world.runFor(5_000);

    IntStream.range(0, 21).forEach(call -> send(cluster, call));

    assertThat(IntStream.range(0, 21).filter(call -> !cluster.lookUp("job" + call).isEmpty()))
        .containsExactly(20);
  }

  @Test
  void aRetryOfAFinishedJobIsKnownAfterManyMoreCalls() {
    LogCluster cluster = new LogCluster(1, 64_000_000);
    send(cluster, 0);
    cluster.complete("job0");
    sendAndPurge(cluster, 1, 80_000);

    send(cluster, 0);

    assertThat(cluster.lookUp("job0")).as("a second message").isEmpty();
  }

  @Test
  void aReplicaThatCatchesUpAndTheChildOfItsSplitKnowThemAll() {
    LogCluster cluster = new LogCluster(1, 16_000_000);
    cluster.host(3).crash();
    sendAndPurge(cluster, 0, 70_000);
    cluster.host(3).start();
    cluster.lead(3);
    cluster.startSplit();
    cluster.world.runFor(10_000);
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());
    cluster.lead(3);

    for (int call = 0; call < 70_000; call += 97) {
      send(cluster, call);
      assertThat(cluster.lookUp("job" + call)).as("a second message of call %d", call).isEmpty();
    }
  }

  @Test
  void aLateTryOfACallThatWasADuplicateMakesNoJob() {
    LogCluster cluster = new LogCluster(1, 64_000_000);
    send(cluster, 0);
    sendAsCall(cluster, ShardUser.job("job0", "x", 0), 99);
    cluster.complete("job0");

    sendAsCall(cluster, ShardUser.job("job0", "x", 0), 99);

    assertThat(cluster.lookUp("job0")).isEmpty();
  }

  @Test
  void aSplitTakesMoreDuplicatesThanFitInAnEntry() {
    LogCluster cluster = new LogCluster(1, 16_000_000);
    NewJob message = message("q", "m", "an ID as long as those that SQS gives");
    sendAsCall(cluster, message, 0);
    for (int call = 1; call < 40_000; call += 500) {
      send(cluster, call, Collections.nCopies(500, message));
    }
    cluster.complete("m");

    cluster.startSplit();
    cluster.world.runFor(10_000);

    for (int call = 1; call < 40_000; call += 997) {
      sendAsCall(cluster, message, call);
    }
    assertThat(cluster.lookUp("m")).isEmpty();
  }

  @Test
  void aReplicaThatCatchesUpKnowsTheDuplicatesOfAJobThatItHad() {
    LogCluster cluster = new LogCluster(1, 16_000_000);
    send(cluster, 0);
    cluster.world.runFor(5_000);
    List.of(1, 2).forEach(peer -> cluster.world.network().cut(peer, 3));
    sendAsCall(cluster, ShardUser.job("job0", "x", 0), 1);
    cluster.complete("job0");
    sendAndPurge(cluster, 2, 70_000);
    cluster.world.runFor(30_000);
    cluster.world.network().heal();
    cluster.lead(3);

    sendAsCall(cluster, ShardUser.job("job0", "x", 0), 1);

    assertThat(cluster.lookUp("job0")).isEmpty();
  }

  @ParameterizedTest(name = "the first has finished: {0}")
  @ValueSource(booleans = {false, true})
  void aRestartedLeaderGivesNoJobTheNumberOfADuplicate(boolean finished) {
    LogCluster cluster = new LogCluster(1, 16_000_000);
    for (int call = 0; call < 20_000; call += 500) {
      send(cluster, call, Collections.nCopies(500, ShardUser.job("job0", "x", 0)));
    }
    if (finished) {
      cluster.complete("job0");
    }
    cluster.world.runFor(60_000);
    cluster.host(2).powerLoss();
    cluster.host(2).start();
    cluster.lead(2);

    send(cluster, 20_000);
    cluster.lead(3);

    assertThat(cluster.lookUp("job20000")).hasSize(1);
  }

  @Test
  void everyTryGetsTheFirstAnswerThoughOnlyTheIndexHasIt() {
    LogCluster cluster = new LogCluster(1, 16_000_000);
    String id = new OrderedId("g", "d").toString();
    EnqueueResult saved = sendAsCall(cluster, message("q", id, "first"), 1);
    sendAsCall(cluster, message("q", id, "duplicate"), 2);
    cluster.complete(id);
    sendAsCall(cluster, message("q", id, "later"), 3);
    cluster.enqueueBacklog("other", 4_000);
    cluster.hosts.forEach(host -> host.powerLoss());
    cluster.hosts.forEach(host -> host.start());
    cluster.lead(2);

    assertThat(sendAsCall(cluster, message("q", id, "first"), 1)).isEqualTo(saved);
    assertThat(sendAsCall(cluster, message("q", id, "duplicate"), 2))
        .isEqualTo(saved.named(new SqsMessage.Name("first", saved.sequence())));
  }

  @ParameterizedTest(name = "for {0} ms more")
  @ValueSource(ints = {0, 150})
  void aFifoDelayThatIsSetOnlyBrieflyHoldsNoMessage(int millis) {
    LogCluster cluster = new LogCluster(1, 64_000_000, List.of(1));
    setLabel(cluster, "q.fifo", "sqs:DelaySeconds", "0");
    cluster.world.runFor(1_000);
    for (int call = 0; call < 20; call++) {
      setLabel(cluster, "q.fifo", "sqs:DelaySeconds", "900");
      sendAsCall(cluster, message("q.fifo", "m" + call, "own"), call);
      cluster.world.runFor(millis);
      setLabel(cluster, "q.fifo", "sqs:DelaySeconds", "0");
      cluster.world.runFor(2_013);

      assertThat(cluster.lookUp("m" + call))
          .map(JobView::state)
          .containsExactly(JobView.State.WAITING);
    }
  }

  @Test
  void aMoveByARedrivePolicyThatHasChangedIsRefused() {
    ShardUser user = new ShardUser();
    user.enqueue("doc", "x");
    setLabel(user.cluster, "q", "sqs:RedrivePolicy", "new");

    for (String policy : List.of("old", "new")) {
      var move = new ShardRequest.Move(1, 1, user.lease("doc"), policy, Map.of(), policy);
      user.cluster.ask("doc", _ -> move);

      assertThat(user.sweep(Operation.LIST_WAITING, ShardUser.ALL))
          .map(view -> view.job().queue())
          .containsExactly(policy.equals("old") ? "q" : "new");
    }
  }

  @Test
  void aUseThatWasDatedByAClockAheadComesBeforeALaterBound() {
    ShardUser user = new ShardUser();
    var host = user.cluster.host(1);
    host.jumpWallClock(60_000);
    user.enqueue("doc", "x");
    host.jumpWallClock(-60_000);

    var bound =
        (ShardReply.Bound)
            user.cluster.ask("", shard -> new ShardRequest.GetBound(1, shard, "q", Long.MAX_VALUE));

    assertThat(Objects.requireNonNull(host.program().leader).store().notes().usedAtMillis("q"))
        .isLessThan(bound.millis());
  }

  private static NewJob message(String queue, String id, String messageId) {
    return new NewJob(id, queue, "t", 0, 0, Map.of(), new byte[1])
        .sentAs(new SqsMessage(true, false), Map.of(SqsMessage.ID_HEADER, messageId));
  }

  private static void setLabel(LogCluster cluster, String queue, String label, String value) {
    cluster.setPolicies(
        Map.of(new TypeName(queue, TypeName.ANY), Policy.EMPTY.withLabels(Map.of(label, value))));
  }

  @Test
  void theShardAppliesTheQueuesPresentAttributes() {
    LogCluster cluster = new LogCluster(1, 64_000_000);
    NewJob message =
        new NewJob("m", "q.fifo", "t", 0, 0, Map.of(), new byte[1])
            .sentAs(new SqsMessage(true, false), Map.of());
    sendAsCall(cluster, message, 1);
    assertThat(cluster.lookUp("m")).isEmpty();

    cluster.setPolicies(
        Map.of(
            new TypeName("q.fifo", TypeName.ANY),
            Policy.EMPTY.withLabels(Map.of("sqs:DelaySeconds", "900"))));
    sendAsCall(cluster, message, 2);

    assertThat(cluster.lookUp("m")).map(JobView::state).containsExactly(JobView.State.DELAYED);
  }

  @Test
  void callsLeaveTheIndexAfterFiveMinutes() {
    LogCluster cluster = new LogCluster(1, 64_000_000, List.of(1));
    sendAndPurge(cluster, 0, 2_000);
    cluster.world.runFor(290_000);
    send(cluster, 0);
    assertThat(cluster.lookUp("job0")).isEmpty();
    cluster.world.runFor(20_000);
    assertThat(cluster.host(1).drive().index().rowCount()).isOne();
  }

  private void sendAndPurge(LogCluster cluster, int firstCall, int count) {
    for (int sent = 0; sent < count; sent += 500) {
      send(cluster, firstCall + sent, 500);
      new ShardUser(cluster).sweep(Operation.PURGE, ShardUser.ALL);
    }
  }

  private void send(LogCluster cluster, int call) {
    send(cluster, call, 1);
  }

  private EnqueueResult sendAsCall(LogCluster cluster, NewJob job, int call) {
    long gateway = ++gateways;
    var origins = List.of(Origin.ofCall(2L * call));
    var reply =
        cluster.ask(
            job.id(),
            shard ->
                new ShardRequest.Enqueue(
                    1, shard, gateway, 1, new long[] {1}, List.of(job), origins));
    return ((ShardReply.Enqueued) reply).results().getFirst();
  }

  private void send(LogCluster cluster, int firstCall, int count) {
    send(
        cluster,
        firstCall,
        IntStream.range(firstCall, firstCall + count)
            .mapToObj(call -> ShardUser.job("job" + call, "x", 0))
            .toList());
  }

  /** All go to the shard of the first. */
  private void send(LogCluster cluster, int firstCall, List<NewJob> jobs) {
    long gateway = ++gateways;
    cluster.ask(
        jobs.getFirst().id(),
        shard ->
            new ShardRequest.Enqueue(
                1,
                shard,
                gateway,
                1,
                LongStream.rangeClosed(1, jobs.size()).toArray(),
                jobs,
                IntStream.range(firstCall, firstCall + jobs.size())
                    .mapToObj(call -> Origin.ofCall(2L * call))
                    .toList()));
  }
}
