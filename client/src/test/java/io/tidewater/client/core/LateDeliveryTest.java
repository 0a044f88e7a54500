package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Outcome.Status;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.message.WorkerRequest.Report;
import io.tidewater.protocol.message.WorkerRequest.Subscribe;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delivery that may be old is checked before it starts, and no other is. */
@NullUnmarked
final class LateDeliveryTest {
  private static final Demand DEMAND = new Demand(FakeCluster.QUEUE, List.of(), 2, 0);

  private final FakeCluster cluster = new FakeCluster();
  private final List<Lease> started = new ArrayList<>();
  private Subscription worker;
  private Arrival<Subscribe> feed;
  private long delivered;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofJobsThatWereHeldUpOnlyTheUnfinishedStart(boolean nodeStamps) {
    cluster.stamps = nodeStamps;
    subscribe();
    deliver(2, 800);
    assertThat(started).isEmpty();
    answerCheck(0, Status.STALE, Status.OK);
    assertThat(started).extracting(lease -> lease.delivery().job().id()).containsExactly("job-2");
    assertThat(cluster.expect(Report.class, 1).message().outcomes())
        .as("the dispatcher gets its slot back")
        .extracting(Outcome::action)
        .containsExactly(Action.RELEASE);
  }

  @Test
  void aCheckWhoseAnswerWasHeldUpIsMadeAgain() {
    subscribe();
    deliver(1, 3_000);
    answerCheck(3_000, Status.OK);
    answerCheck(3_000, Status.OK);
    answerCheck(0, Status.STALE);
    assertThat(started).isEmpty();
  }

  @Test
  void aLinkThatIsAlwaysSlowStillGetsItsJobsWithTheirWholeRuns() {
    subscribe();
    deliver(1, 1_000);
    for (int millis : List.of(2_000, 1_900, 1_950)) {
      answerCheck(millis, Status.OK);
    }
    assertThat(started).hasSize(1);
    assertThat(started.get(0).isLost()).isFalse();
    assertThat(started.get(0).runEndsAtMillis()).isEqualTo(cluster.monotonicMillis() + 10_000);
  }

  @Test
  void aLeaseCountsFromWhenItWasSent() {
    subscribe();
    deliver(1, 700);
    cluster.run(2_250);
    assertThat(started.get(0).isLost()).isFalse();
    cluster.run(50);
    assertThat(started.get(0).isLost()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.9995, 1, 1.0005})
  void aCalmWorkerChecksNothingHoweverLongItWasIdleOrBusy(double clockRate) {
    cluster.clockRate = clockRate;
    subscribe();
    cluster.run(1_000_000);
    int probes = cluster.probes;
    for (int i = 0; i < 20_000; i++) {
      deliver(1, 0);
      worker.finish(started.remove(0), Action.COMPLETE, "", Outcome.BY_POLICY);
      answer(cluster.expect(Report.class, 1), Status.OK);
      cluster.run(48);
    }
    assertThat(cluster.probes - probes).as("in 1,000 s").isLessThan(80);
    deliver(1, 800);
    assertThat(started).isEmpty();
  }

  @Test
  void aLongPollIsNotOldForHavingWaited() {
    Poll poll = cluster.core.poll(DEMAND, 20_000);
    Arrival<WorkerRequest.Poll> leg = cluster.expect(WorkerRequest.Poll.class, 10);
    cluster.run(14_900);
    send(leg, leg.message().requestId(), 1, 300);
    assertThat(poll.jobs().getNow(null)).hasSize(1);
    assertThat(poll.waitedMillis()).isBetween(14_890L, 14_910L);
  }

  @Test
  void aPollGivesOnlyTheUnfinishedOfJobsThatWereHeldUp() {
    Poll poll = cluster.core.poll(DEMAND, 20_000);
    Arrival<WorkerRequest.Poll> leg = cluster.expect(WorkerRequest.Poll.class, 10);
    send(leg, leg.message().requestId(), 2, 3_000);
    assertThat(poll.jobs()).isNotDone();
    answerCheck(0, Status.STALE, Status.OK);
    assertThat(poll.jobs().getNow(null)).extracting(job -> job.job().id()).containsExactly("job-2");
    assertThat(poll.waitedMillis()).isBetween(3_000L, 3_010L);
  }

  /** A gateway passes both figures on, and its worker adds them to the time of its request. */
  @Test
  void aPollsCheckDoesNotPutOffAJobsDeadline() {
    Poll poll = cluster.core.poll(DEMAND, 20_000);
    long askedAt = cluster.monotonicMillis();
    Arrival<WorkerRequest.Poll> leg = cluster.expect(WorkerRequest.Poll.class, 10);
    long deadline = cluster.monotonicMillis() + 1_000;
    List<Delivery> jobs = List.of(FakeCluster.expiringDelivery(leg.node(), 1_000));
    leg.answer(new WorkerReply.Deliveries(leg.message().requestId(), jobs, 0, cluster.stamp()));
    cluster.pauseClient(900);
    cluster.run(1);

    answerCheck(0, Status.OK);

    long withinMillis = poll.jobs().getNow(null).get(0).startWithinMillis();
    assertThat(askedAt + poll.waitedMillis() + withinMillis).isBetween(deadline - 10, deadline);
  }

  private void subscribe() {
    worker = cluster.core.subscribe(DEMAND, started::add);
    cluster.run(10);
    feed = cluster.take(Subscribe.class).get(0);
  }

  private void deliver(int count, long heldMillis) {
    send(feed, feed.message().subscription(), count, heldMillis);
  }

  private void send(Arrival<?> asked, long number, int count, long heldMillis) {
    List<Delivery> jobs =
        Stream.generate(() -> FakeCluster.delivery(asked.node(), ++delivered))
            .limit(count)
            .toList();
    asked.answer(new WorkerReply.Deliveries(number, jobs, 0, cluster.stamp()));
    cluster.pauseClient(heldMillis);
    cluster.run(1);
  }

  private void answerCheck(long heldMillis, Status... statuses) {
    Arrival<Report> check = cluster.expect(Report.class, 1);
    assertThat(check.message().outcomes()).allMatch(outcome -> outcome.precedesStart() != null);
    answer(check, statuses);
    cluster.pauseClient(heldMillis);
    cluster.run(1);
  }

  private static void answer(Arrival<Report> report, Status... statuses) {
    report.answer(new WorkerReply.Settled(report.message().requestId(), List.of(statuses)));
  }
}
