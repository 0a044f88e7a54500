package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class PollTest {
  private static final Demand DEMAND = new Demand(FakeCluster.QUEUE, List.of(), 5, 0);

  private final FakeCluster cluster = new FakeCluster();
  private final int first = cluster.dispatcher(0);
  private final int standby = cluster.dispatcher(1);

  @Test
  void theStandbyIsAskedAfterAHeadStartAndTheLosersJobsGoBack() {
    Poll poll = cluster.core.poll(DEMAND, 20_000);
    Arrival<WorkerRequest.Poll> early = expectPollAt(first, 10);
    Arrival<WorkerRequest.Poll> late = expectPollAt(standby, 110);
    deliver(early, 1);
    assertThat(poll.jobs().join()).extracting(job -> job.job().id()).containsExactly("job-1");
    assertThat(cluster.expect(WorkerRequest.EndPoll.class, 1).node()).isEqualTo(standby);
    deliver(late, 2);
    assertThat(cluster.expect(WorkerRequest.Report.class, 1).message().outcomes())
        .containsExactly(
            new Outcome(
                FakeCluster.delivery(standby, 2).lease(),
                Outcome.Action.RELEASE,
                "",
                Outcome.BY_POLICY,
                /* precedesStart= */ true));
    cluster.core.poll(DEMAND, 20_000);
    expectPollAt(standby, 1);
  }

  @Test
  void aQueueThatTakesJobsCanBePolledThoughItIsNamedLikeAPattern() {
    cluster.core.poll(new Demand("mail.*", List.of(), 5, 0), 20_000);
    assertThat(cluster.expect(WorkerRequest.Poll.class, 10).message().queue()).isEqualTo("mail.*");
  }

  @Test
  void aLosingDispatcherThatNeverAnsweredIsToldThatItsJobsDidNotArrive() {
    cluster.core.poll(DEMAND, 20_000);
    Arrival<WorkerRequest.Poll> unanswered = expectPollAt(first, 10);
    deliver(expectPollAt(standby, 110), 1);
    unanswered.link().breakOff();
    cluster.core.poll(DEMAND, 20_000);
    cluster.run(200);

    assertThat(cluster.take(WorkerRequest.Lost.class))
        .extracting(Arrival::message)
        .containsExactly(
            new WorkerRequest.Lost(unanswered.message().requestId(), FakeCluster.QUEUE, 0));
  }

  @Test
  void soIsOneThatWasSilentWhenAWorkerStopped() {
    Subscription worker = cluster.core.subscribe(DEMAND, lease -> {});
    cluster.run(100);
    Arrival<WorkerRequest.Subscribe> feed =
        cluster.take(WorkerRequest.Subscribe.class).stream()
            .filter(any -> any.node() == first)
            .findAny()
            .orElseThrow();
    cluster.paused.add(first);
    worker.abandon(Failure.CLOSED, "it has stopped");
    cluster.run(1_000);
    feed.link().breakOff();
    cluster.paused.clear();
    cluster.core.poll(DEMAND, 20_000);
    cluster.run(1_000);

    assertThat(cluster.take(WorkerRequest.Lost.class))
        .extracting(Arrival::message)
        .contains(new WorkerRequest.Lost(feed.message().subscription(), FakeCluster.QUEUE, 0));
  }

  @Test
  void aPollWithoutAWaitIsEmptyOnlyOnceBothHaveSaidSo() {
    Poll poll = cluster.core.poll(DEMAND, 0);
    deliver(expectPollAt(first, 10));
    assertThat(poll.jobs()).isNotDone();
    deliver(expectPollAt(standby, 2));
    assertThat(poll.jobs()).isCompletedWithValue(List.of());
  }

  @Test
  void endingAPollKeepsWhatWasOnItsWay() {
    Poll poll = cluster.core.poll(DEMAND, 20_000);
    Arrival<WorkerRequest.Poll> leg = expectPollAt(first, 10);
    poll.end();
    cluster.expect(WorkerRequest.EndPoll.class, 1);
    deliver(leg, 1);
    assertThat(poll.jobs().join()).hasSize(1);
  }

  @Test
  void aPollFollowsAReferralAndOutlivesItsDispatcher() {
    cluster.publish(1, Map.of(FakeCluster.QUEUE, 3));
    Poll poll = cluster.core.poll(DEMAND, 20_000);
    Arrival<WorkerRequest.Poll> leg = cluster.expect(WorkerRequest.Poll.class, 10);
    int other = leg.node() % 3 + 1;
    leg.answer(new Refusal.Redirect(leg.message().requestId(), other, 0));
    expectPollAt(other, 3);
    cluster.dead.add(other);
    deliver(cluster.expect(WorkerRequest.Poll.class, 110), 1);
    assertThat(poll.jobs().join()).hasSize(1);
  }

  @Test
  void aPollThatWasReferredToTheStandbyAsksTheFirstAgain() {
    Poll poll = cluster.core.poll(DEMAND, 20_000);
    Arrival<WorkerRequest.Poll> leg = expectPollAt(first, 10);
    leg.answer(new Refusal.Redirect(leg.message().requestId(), standby, 0));
    expectPollAt(standby, 3);
    deliver(expectPollAt(first, 110), 1);
    assertThat(poll.jobs().join()).hasSize(1);
  }

  @Test
  void anInvalidOutcomeFailsAloneAndSpoilsNoBatch() {
    LeaseToken lease = FakeCluster.delivery(first, 1).lease();
    Outcome good = Outcome.of(lease, Outcome.Action.COMPLETE);
    CompletableFuture<Outcome.Status> bad =
        cluster.core.report(new Outcome(lease, Outcome.Action.EXTEND, "", Long.MAX_VALUE));
    CompletableFuture<Outcome.Status> pending = cluster.core.report(good);
    assertThat(cluster.expect(WorkerRequest.Report.class, 10).message().outcomes())
        .containsExactly(good);
    assertThatThrownBy(() -> bad.getNow(null)).hasMessageContaining("lease_ms");
    assertThat(pending).isNotDone();
  }

  @Test
  void anOutageIsAFailureAndNotAnEmptyQueue() {
    cluster.dead.addAll(List.of(1, 2, 3));
    Poll poll = cluster.core.poll(DEMAND, 1_000);
    cluster.run(7_000);
    assertThatThrownBy(() -> poll.jobs().getNow(null)).hasMessageContaining("connection refused");
  }

  private Arrival<WorkerRequest.Poll> expectPollAt(int node, long withinMillis) {
    Arrival<WorkerRequest.Poll> leg = cluster.expect(WorkerRequest.Poll.class, withinMillis);
    assertThat(leg.node()).isEqualTo(node);
    return leg;
  }

  private void deliver(Arrival<WorkerRequest.Poll> leg, long... numbers) {
    List<Delivery> jobs =
        Arrays.stream(numbers)
            .mapToObj(number -> FakeCluster.delivery(leg.node(), number))
            .toList();
    leg.answer(new WorkerReply.Deliveries(leg.message().requestId(), jobs));
    cluster.run(1);
  }
}
