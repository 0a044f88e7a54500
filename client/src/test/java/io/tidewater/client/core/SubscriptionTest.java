package io.tidewater.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.client.core.FakeCluster.Arrival;
import io.tidewater.client.core.FakeCluster.FakeLink;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Outcome.Action;
import io.tidewater.protocol.Outcome.Status;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.ShardRequest.Settle;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.protocol.message.WorkerRequest.Report;
import io.tidewater.protocol.message.WorkerRequest.Subscribe;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.NullUnmarked;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@NullUnmarked
final class SubscriptionTest implements Subscription.Listener {
  private final FakeCluster cluster = new FakeCluster();
  private final int first = cluster.dispatcher(0);
  private final int standby = cluster.dispatcher(1);
  private final int third = cluster.dispatcher(2);
  private final List<Lease> started = new ArrayList<>();
  private final List<Lease> overran = new ArrayList<>();
  private final List<String> confirmed = new ArrayList<>();
  private final Map<Integer, Arrival<Subscribe>> feeds = new HashMap<>();
  private Subscription worker;
  private long delivered;
  private boolean lacksThread;

  @Override
  public void start(Lease lease) {
    started.add(lease);
    if (lacksThread) {
      lease.awaitThread();
    }
  }

  @Override
  public void overran(Lease lease) {
    overran.add(lease);
  }

  @Override
  public void confirmed(Lease lease, Outcome outcome, Status status) {
    confirmed.add(outcome.action() + " " + status);
  }

  @Test
  void aWorkerSubscribesAtTwoDispatchersAndBatchesItsOutcomes() {
    subscribe();
    assertThat(feeds).containsOnlyKeys(first, standby);
    assertThat(worker.ready()).isCompleted();
    deliver(first, 2);
    started.forEach(this::complete);
    Arrival<Report> report = cluster.expect(Report.class, 1);
    assertThat(report.node()).isEqualTo(first);
    assertThat(confirmed).isEmpty();
    settle(report, Status.OK, Status.STALE);
    assertThat(confirmed).containsExactly("COMPLETE OK", "COMPLETE STALE");
  }

  @Test
  void givenSlackACompletionWaitsForTheOtherYoungJobs() {
    subscribe();
    deliver(first, 2, 35);
    complete(started.get(0));
    cluster.run(10);
    assertThat(cluster.take(Report.class)).isEmpty();
    complete(started.get(1));
    assertThat(cluster.expect(Report.class, 1).message().outcomes())
        .extracting(Outcome::millis)
        .containsExactly(10L, Outcome.BY_POLICY);
  }

  @ParameterizedTest
  @CsvSource({"200, 0", "400, 1"})
  void theSlackCountsFromTheCompletionUnlessTheJobRanLong(int ranMillis, int reports) {
    subscribe();
    deliver(first, 2, 35);
    cluster.run(ranMillis);
    complete(started.get(0));
    cluster.run(10);
    assertThat(cluster.take(Report.class)).hasSize(reports);
  }

  @Test
  void aCompletionDoesNotWaitForAnOlderJob() {
    subscribe();
    deliver(first, 1, 35);
    cluster.run(5);
    deliver(first, 1, 35);
    complete(started.get(1));
    assertThat(cluster.expect(Report.class, 1).message().outcomes()).hasSize(1);
  }

  @Test
  void aCompletionWaitsNoLongerThanItsSlack() {
    subscribe();
    deliver(first, 2, 35);
    complete(started.get(0));
    long millis = 35 - ClientCore.TIMER_GRID_MILLIS;
    assertThat(cluster.expect(Report.class, millis).message().outcomes()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 35", "2, 0"})
  void aLoneJobAndOneWithoutSlackAreReportedAtOnce(int jobs, int slackMillis) {
    subscribe();
    deliver(first, jobs, slackMillis);
    complete(started.get(0));
    assertThat(cluster.expect(Report.class, 1).message().outcomes()).hasSize(1);
  }

  @Test
  void jobsBeyondTheSlotsWaitBrieflyThenGoBackUntilASlotIsFree() {
    subscribe();
    deliver(first, 2);
    deliver(standby, 1);
    assertThat(started).hasSize(2);
    cluster.run(1);
    assertThat(toldOfOtherSources()).containsExactly(first, standby);
    Arrival<Report> release = cluster.expect(Report.class, 109);
    assertThat(release.message().outcomes())
        .extracting(Outcome::action)
        .containsExactly(Action.RELEASE);
    assertThat(release.message().outcomes().get(0).precedesStart()).isTrue();
    assertThat(cluster.expect(Subscribe.class, 1).message().slots()).isZero();
    complete(started.get(0));
    Arrival<Subscribe> back = cluster.expect(Subscribe.class, 20);
    assertThat(back.node()).isEqualTo(standby);
    assertThat(back.message().slots()).isEqualTo(1);
  }

  @Test
  void aLeaseIsRenewedUntilTheLongestRunAndNoFurther() {
    subscribe();
    deliver(first, 1);
    long start = cluster.monotonicMillis();
    long leaseEnd = start + 3_000;
    while (cluster.monotonicMillis() < start + 15_000) {
      cluster.run(1);
      for (Arrival<Report> renewal : cluster.take(Report.class)) {
        assertThat(cluster.monotonicMillis()).isLessThan(leaseEnd);
        leaseEnd = cluster.monotonicMillis() + renewal.message().outcomes().get(0).millis();
        settle(renewal, Status.OK);
      }
    }
    assertThat(leaseEnd - start).isCloseTo(10_000 + 2 * Subscription.UNWIND_MILLIS, within(10L));
    assertThat(overran).isEqualTo(started);
  }

  @Test
  void aStaleRenewalMarksTheLeaseLost() {
    subscribe();
    deliver(first, 1);
    settle(cluster.expect(Report.class, 1_010), Status.STALE);
    cluster.run(5_000);
    assertThat(started.get(0).isLost()).isTrue();
    assertThat(cluster.take(Report.class)).isEmpty();
  }

  @Test
  void aLeaseIsLostOnceItsLastConfirmedRenewalHasRunOut() {
    subscribe();
    deliver(first, 1);
    settle(cluster.expect(Report.class, 1_010), Status.OK);
    cluster.dead.addAll(List.of(1, 2, 3));
    cluster.run(2_950);
    assertThat(started.get(0).isLost()).isFalse();
    cluster.run(100);
    assertThat(started.get(0).isLost()).isTrue();
  }

  @Test
  void anOutcomeGoesToItsShardAndSaysWhetherItMayHaveLanded() {
    subscribe();
    deliver(first, 2);
    started.forEach(this::complete);
    settle(cluster.expect(Report.class, 1), Status.ELSEWHERE, Status.UNKNOWN);
    cluster.run(2);
    List<Arrival<Settle>> settles = cluster.take(Settle.class);
    assertThat(settles)
        .extracting(settle -> settle.message().resent())
        .containsExactly(false, true);
    settles.forEach(settle -> settle(settle, Status.OK));
    assertThat(confirmed).containsExactly("COMPLETE OK", "COMPLETE OK");
  }

  @Test
  void aSilentDispatcherIsBypassedAndReplacedUntilItWakes() {
    cluster.leaders.put(1, standby);
    subscribe();
    deliver(first, 1);
    cluster.paused.add(first);
    complete(started.get(0));
    Arrival<Settle> settle = cluster.expect(Settle.class, 320);
    assertThat(settle.message().resent()).isTrue();
    assertThat(cluster.expect(Subscribe.class, 5).node()).isEqualTo(third);
    cluster.paused.clear();
    Arrival<Subscribe> ended = cluster.expect(Subscribe.class, 5);
    assertThat(List.of(ended.node(), ended.message().slots())).containsExactly(third, 0);
  }

  @Test
  void aBusyDispatcherKeepsItsWorkerWhichAsksOneOtherNodeAFewTimes() {
    cluster.grow(30);
    cluster.publish(30, Map.of());
    subscribe();
    int dispatcher = cluster.dispatcher(0);
    deliver(dispatcher, 2);
    cluster.busy.add(dispatcher);
    int dials = cluster.dials;
    started.forEach(this::complete);
    cluster.run(4_000);

    assertThat(cluster.take(Settle.class)).isEmpty();
    assertThat(cluster.take(Subscribe.class)).isEmpty();
    assertThat(cluster.checks).isBetween(3, 5);
    assertThat(cluster.dials - dials).as("the try through the witness").isEqualTo(1);
  }

  @Test
  void aBusyDispatcherIsNotDialledAgainWhileItsConnectionBeats() {
    subscribe();
    deliver(first, 2);
    cluster.busy.add(first);
    int dials = cluster.dials;
    started.forEach(this::complete);
    for (int beat = 0; beat < 4; beat++) {
      cluster.run(1_000);
      feeds.get(first).link().beat();
    }
    assertThat(cluster.dials).isEqualTo(dials);

    cluster.run(3_500);
    assertThat(cluster.links).as("the way may have been cut since").anyMatch(FakeLink::isProxied);
  }

  @Test
  void aNewWorkerWaitsForADispatcherThatIsSlowToGreetItButNotForEver() {
    cluster.paused.add(first);
    worker = cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of("t"), 2, 0), this);
    cluster.run(3_000);
    assertThat(cluster.take(Subscribe.class)).extracting(Arrival::node).containsExactly(standby);
    assertThat(cluster.expect(Subscribe.class, 1_500).node()).isEqualTo(third);
  }

  @Test
  void jobsFromTheStandbyMakeAnIdleWorkerCheckItsFirstDispatcher() {
    subscribe();
    cluster.paused.add(first);
    cluster.run(2_000);
    deliver(standby, 1);
    assertThat(cluster.expect(Subscribe.class, 320).node()).isEqualTo(third);
  }

  @Test
  void anOutcomeOutlastsAnOutageLongerThanTheTimeout() {
    subscribe();
    deliver(first, 1);
    cluster.dead.addAll(List.of(1, 2, 3));
    complete(started.get(0));
    cluster.run(30_000);
    cluster.dead.clear();
    settle(cluster.expect(Settle.class, 1_000), Status.OK);
    assertThat(confirmed).containsExactly("COMPLETE OK");
  }

  @Test
  void aNewConnectionNamesTheLeasesThatStillHoldSlots() {
    subscribe();
    deliver(first, 1);
    feeds.get(first).link().breakOff();
    cluster.run(100);
    assertThat(cluster.take(Subscribe.class))
        .filteredOn(again -> again.node() == first && again.message().slots() > 0)
        .flatExtracting(again -> again.message().busy())
        .containsExactly(started.get(0).delivery().lease());
  }

  @Test
  void aWorkerOfASecondQueueHasEveryDispatcherToldThatItSeesOnlyPartOfTheProcess() {
    subscribe();
    assertThat(feeds.get(first).message().hasOtherSources()).isNull();
    cluster.core.subscribe(new Demand("second", List.of(), 1, 0), this);
    cluster.run(100);

    assertThat(cluster.take(Subscribe.class))
        .extracting(Arrival::message)
        .allMatch(again -> Boolean.TRUE.equals(again.hasOtherSources()))
        .extracting(Subscribe::queue)
        .containsExactlyInAnyOrder("second", "second", FakeCluster.QUEUE, FakeCluster.QUEUE);
  }

  @ParameterizedTest(name = "with the first one''s job ended: {0}")
  @CsvSource({"false", "true"})
  void twoDispatchersAreToldOfOtherSourcesIfTheirJobsRunTogether(boolean ended) {
    subscribe();
    deliver(first, 1);
    if (ended) {
      complete(started.get(0));
    }
    deliver(standby, 1);
    cluster.run(1);

    assertThat(toldOfOtherSources()).isEqualTo(ended ? List.of() : List.of(first, standby));
  }

  @Test
  void soAreTheyIfTheJobsAreOfTwoWorkersOfOneClient() {
    subscribe();
    deliver(first, 1);
    subscribe();
    deliver(standby, 1);
    cluster.run(1);

    assertThat(toldOfOtherSources()).contains(first, standby);
  }

  @Test
  void aJobThatExpiresOnItsWayDoesNotStartUnchecked() {
    deliverExpiring(50, 600);

    assertThat(started).isEmpty();
    expectExtension(true, 1);
  }

  @ParameterizedTest(name = "with the renewal answered: {0}")
  @CsvSource({"false", "true"})
  void aRenewalDuringTheWaitForAThreadTellsOfNoStart(boolean answered) {
    lacksThread = true;
    deliverExpiring(5_000, 0);
    Arrival<Report> renewal = expectExtension(true, 1_100);
    if (answered) {
      settle(renewal, Status.OK);
    }

    worker.tellOfStart(started.get(0));

    expectExtension(null, 1);
  }

  @ParameterizedTest(name = "with {0} ms to start in")
  @CsvSource({"850,false", "5000,true"})
  void aJobThatIsHeldUpAfterItsStartWasToldStartsOnlyInTime(long withinMillis, boolean starts) {
    deliverExpiring(withinMillis, 0);
    settle(expectExtension(null, 1), Status.OK);
    cluster.run(800);
    List<Boolean> mayStart = new ArrayList<>();
    worker.check(started.get(0), mayStart::add);
    Arrival<Report> check = expectExtension(true, 1);
    cluster.run(100);

    settle(check, Status.OK);
    if (!starts) {
      settle(expectExtension(true, 1), Status.OK);
    }
    cluster.run(20);

    assertThat(mayStart).containsExactly(starts);
    if (!starts) {
      worker.giveBack(started.get(0));
      cluster.run(20);
    }
    assertThat(cluster.take(Report.class))
        .flatExtracting(report -> report.message().outcomes())
        .isEqualTo(
            starts ? List.of() : List.of(Outcome.givingBack(started.get(0).delivery().lease())));
  }

  private void deliverExpiring(long withinMillis, long transitMillis) {
    subscribe();
    Arrival<Subscribe> feed = feeds.get(first);
    Delivery job = FakeCluster.expiringDelivery(first, withinMillis);
    var sent =
        new WorkerReply.Deliveries(feed.message().subscription(), List.of(job), 0, cluster.stamp());
    cluster.run(transitMillis);
    feed.answer(sent);
    cluster.run(1);
  }

  private Arrival<Report> expectExtension(Boolean precedesStart, long withinMillis) {
    Arrival<Report> report = cluster.expect(Report.class, withinMillis);
    assertThat(report.message().outcomes())
        .singleElement()
        .returns(Action.EXTEND, Outcome::action)
        .returns(precedesStart, Outcome::precedesStart);
    return report;
  }

  @ParameterizedTest(name = "with a job that has arrived: {0}")
  @CsvSource({"false", "true"})
  void aReplacedDispatcherIsToldOfOtherSourcesBeforeItsWorkerLeaves(boolean arrived) {
    subscribe();
    if (arrived) {
      deliver(first, 1);
    }
    cluster.grow(30);
    cluster.publish(1, Map.of());
    List<Integer> successors = List.of(cluster.dispatcher(0), cluster.dispatcher(1));
    assertThat(successors).doesNotContain(first);
    // The client learns the map as it dials again.
    feeds.get(standby).link().breakOff();
    cluster.run(100);

    assertThat(toldOfOtherSources()).contains(first).containsAll(successors);
  }

  /** A dispatcher reads nothing else in a request for no slots. */
  private List<Integer> toldOfOtherSources() {
    return cluster.take(Subscribe.class).stream()
        .filter(ask -> ask.message().slots() > 0)
        .filter(ask -> Boolean.TRUE.equals(ask.message().hasOtherSources()))
        .map(Arrival::node)
        .toList();
  }

  @ParameterizedTest(name = "after {0} ms, with the first ended: {1}")
  @CsvSource({"1,false,1", "1,true,2", "600,false,2"})
  void aSuspectGoesBackWhileAnotherDispatchersHasItsTurn(long millis, boolean ended, int starts) {
    subscribe();
    deliverSuspect(first);
    cluster.run(millis);
    if (ended) {
      complete(started.get(0));
    }
    deliverSuspect(standby);
    cluster.run(10);

    assertThat(started).hasSize(starts);
    assertThat(cluster.take(Report.class))
        .flatExtracting(report -> report.message().outcomes())
        .filteredOn(outcome -> outcome.action() == Action.RELEASE)
        .hasSize(2 - starts);
  }

  private void deliverSuspect(int dispatcher) {
    Delivery job = FakeCluster.delivery(dispatcher, ++delivered);
    var suspect =
        new Delivery(
            job.lease(), job.job(), job.leaseMillis(), job.maxRunMillis(), 500L, null, null, null);
    Arrival<Subscribe> feed = feeds.get(dispatcher);
    feed.answer(new WorkerReply.Deliveries(feed.message().subscription(), List.of(suspect)));
    cluster.run(1);
  }

  @Test
  void aNewConnectionNamesTheLastJobThatTheOldOneBrought() {
    subscribe();
    deliver(first, 2);
    feeds.get(first).link().breakOff();
    cluster.run(100);
    assertThat(cluster.take(WorkerRequest.Lost.class))
        .extracting(Arrival::message)
        .containsExactly(
            new WorkerRequest.Lost(
                feeds.get(first).message().subscription(),
                FakeCluster.QUEUE,
                started.get(1).delivery().lease().leaseId()));
  }

  @Test
  void everyLargeWorkerUsesAllDispatchersOfAQueueThatIsWiderThanThey() {
    for (int workers = 0; workers < 12; workers++) {
      cluster.publish(1, Map.of(FakeCluster.QUEUE, 4));
      Subscription large =
          cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of("t"), 90, 0), this);
      cluster.run(20);
      assertThat(slotsAsked()).isEqualTo(Map.of(1, 30, 2, 30, 3, 30));
      large.stop();
      slotsAsked();
    }
  }

  @Test
  void aLargeWorkerTakesOnlyFreeSlotsFromADispatcherAndOnlyForOneThatHasJobs() {
    cluster.publish(1, Map.of(FakeCluster.QUEUE, 3));
    cluster.dead.add(third);
    worker = cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of("t"), 60, 0), this);
    cluster.run(300);
    cluster.take(Subscribe.class).forEach(feed -> feeds.put(feed.node(), feed));
    deliver(first, 22);
    deliver(standby, 1);

    cluster.dead.clear();
    feeds.put(third, cluster.expect(Subscribe.class, 600));
    assertThat(feeds.get(third).node()).isEqualTo(third);
    deliver(third, 1);
    assertThat(slotsAsked()).isEqualTo(Map.of(first, 27, standby, 20));
    started.subList(0, 10).forEach(this::complete);
    assertThat(slotsAsked()).isEqualTo(Map.of(first, 20));
  }

  @Test
  void aLargeWorkerLeavesItsDispatcherTheBusySlotsWhenTheQueueWidens() {
    worker = cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of("t"), 60, 0), this);
    cluster.run(10);
    cluster.take(Subscribe.class).forEach(feed -> feeds.put(feed.node(), feed));
    deliver(first, 50);

    cluster.publish(1, Map.of(FakeCluster.QUEUE, 2));
    // The client learns the map as it dials again.
    feeds.get(standby).link().breakOff();
    cluster.run(100);
    List<Arrival<Subscribe>> asks =
        cluster.take(Subscribe.class).stream()
            .filter(ask -> ask.node() != third && ask.message().slots() > 0)
            .toList();
    assertThat(asks)
        .extracting(ask -> List.of(ask.node(), ask.message().slots()))
        .containsExactly(List.of(standby, 10));
    feeds.put(standby, asks.get(0));
    deliver(standby, 1);
    assertThat(slotsAsked()).isEqualTo(Map.of(first, 57));
    // What the newcomer fills is not taken from the first for good.
    deliver(standby, 7);
    deliver(first, 3);
    cluster.run(100);
    assertThat(slotsAsked()).containsEntry(first, 52);
    started.subList(50, 58).forEach(this::complete);
    assertThat(slotsAsked()).containsEntry(first, 57);
    started.subList(0, 30).forEach(this::complete);
    assertThat(slotsAsked()).isEqualTo(Map.of(first, 30, standby, 30));
  }

  @Test
  void stoppingGivesBackLateJobsAndWaitsForEveryConfirmation() {
    subscribe();
    deliver(first, 1);
    worker.stop();
    deliver(first, 1);
    settle(cluster.expect(Report.class, 2), Status.OK);
    for (Arrival<Subscribe> end : cluster.take(Subscribe.class)) {
      end.answer(new WorkerReply.Deliveries(end.message().subscription(), List.of()));
    }
    complete(started.get(0));
    Arrival<Report> last = cluster.expect(Report.class, 2);
    assertThat(worker.stopped()).isNotDone();
    settle(last, Status.OK);
    assertThat(worker.stopped()).isCompleted();
    assertThat(confirmed).containsExactly("RELEASE OK", "COMPLETE OK");
  }

  @Test
  void aWorkerOfAWideQueueUsesOneDispatcherAndMovesWhenTold() {
    cluster.publish(1, Map.of(FakeCluster.QUEUE, 3));
    subscribe();
    assertThat(feeds).hasSize(1);
    Arrival<Subscribe> feed = feeds.values().iterator().next();
    deliver(feed.node(), 1);
    int other = feed.node() % 3 + 1;
    feed.answer(new WorkerReply.Move(feed.message().subscription(), other));
    Arrival<Subscribe> moved = cluster.expect(Subscribe.class, 5);
    assertThat(List.of(moved.node(), moved.message().slots())).containsExactly(other, 1);
  }

  @Test
  void aStandbyIsToldOfLongJobsAndOfTheirEnds() {
    subscribe();
    deliver(first, 1);
    Arrival<Subscribe> told = cluster.expect(Subscribe.class, 1_100);
    assertThat(told.node()).isEqualTo(standby);
    assertThat(told.message().foreign()).isEqualTo(new WorkerRequest.LongJobs(Map.of("t", 1), 1));

    complete(started.get(0));
    assertThat(cluster.expect(Subscribe.class, 20).message().foreign()).isNull();
  }

  @Test
  void aJobThatEndsWhileASubscriptionIsConnectingFreesItsSlotThere() {
    cluster.publish(1, Map.of(FakeCluster.QUEUE, 3));
    subscribe();
    Arrival<Subscribe> feed = feeds.values().iterator().next();
    Delivery job = FakeCluster.delivery(feed.node(), 1);
    long number = feed.message().subscription();
    feed.answer(
        new WorkerReply.Deliveries(
            number, List.of(new Delivery(job.lease(), job.job(), 600_000, 600_000))));
    feed.answer(new WorkerReply.Move(number, feed.node() % 3 + 1));
    // The connection that it has left is closed meanwhile.
    cluster.run(5_000);
    Arrival<Subscribe> away = cluster.take(Subscribe.class).get(0);

    cluster.paused.add(feed.node());
    away.answer(new WorkerReply.Move(away.message().subscription(), feed.node()));
    cluster.run(1_000);
    complete(started.get(0));
    cluster.run(10);
    cluster.paused.clear();
    cluster.run(10);

    assertThat(cluster.take(Subscribe.class))
        .anyMatch(back -> back.node() == feed.node() && !back.message().busy().isEmpty());
    assertThat(cluster.take(Report.class)).extracting(Arrival::node).containsExactly(feed.node());
  }

  @Test
  void aWorkerIsNotMovedToANodeThatNoLongerServesItsQueue() {
    cluster.grow(5);
    cluster.publish(1, Map.of(FakeCluster.QUEUE, 2));
    subscribe();
    Arrival<Subscribe> feed = feeds.values().iterator().next();
    feed.answer(new WorkerReply.Move(feed.message().subscription(), cluster.dispatcher(3)));
    assertThat(cluster.expect(Subscribe.class, 5).node()).isEqualTo(feed.node());
  }

  @Test
  void aSubscriptionWhoseResizeMayHaveCrossedAMoveIsEndedAgain() {
    worker = cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of("t"), 60, 0), this);
    cluster.run(10);
    cluster.take(Subscribe.class).forEach(feed -> feeds.put(feed.node(), feed));
    Arrival<Subscribe> resized = feeds.get(first);
    cluster.publish(1, Map.of(FakeCluster.QUEUE, 2));
    // The client learns the map as it dials again.
    feeds.get(standby).link().breakOff();
    cluster.run(100);
    assertThat(slotsAsked().get(first)).isBetween(1, 59);

    long id = resized.message().subscription();
    resized.answer(new WorkerReply.Move(id, standby));
    cluster.run(20);

    assertThat(cluster.take(Subscribe.class))
        .filteredOn(ask -> ask.message().subscription() == id)
        .extracting(ask -> ask.message().slots())
        .containsExactly(0);
  }

  @Test
  void aLargeWorkerOfAWideQueueDividesItsSlotsAndComesBackWhenSentAway() {
    cluster.publish(1, Map.of(FakeCluster.QUEUE, 3));
    cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of("t"), 50, 0), this);
    cluster.run(20);
    List<Arrival<Subscribe>> asks = cluster.take(Subscribe.class);
    assertThat(asks).extracting(Arrival::node).containsExactlyInAnyOrder(1, 2, 3);
    assertThat(asks).extracting(ask -> ask.message().slots()).containsExactlyInAnyOrder(16, 17, 17);
    Arrival<Subscribe> ask = asks.get(0);
    ask.answer(new WorkerReply.Move(ask.message().subscription(), ask.node() % 3 + 1));
    assertThat(cluster.expect(Subscribe.class, 5).node()).isEqualTo(ask.node());
  }

  @Test
  void aWorkerOfAWideQueueIsLeftWithOneConnectionWhereverItWasBefore() {
    subscribe();
    cluster.grow(30);
    cluster.publish(30, Map.of(FakeCluster.QUEUE, 30));
    for (int second = 0; second < 36; second++) {
      cluster.run(1_000);
      cluster.take(Subscribe.class).stream()
          .filter(ask -> ask.message().slots() == 0)
          .forEach(end ->
              end.answer(new WorkerReply.Deliveries(end.message().subscription(), List.of())));
    }
    assertThat(cluster.links).hasSize(1);
  }

  @Test
  void aForbiddenWorkerFailsButOneWithoutRoomAsksAgain() {
    subscribe();
    Arrival<Subscribe> feed = feeds.get(standby);
    feed.answer(
        new Refusal.Rejected(feed.message().subscription(), "dispatch_memory_full", "full"));
    Arrival<Subscribe> again = cluster.expect(Subscribe.class, 6_000);
    assertThat(worker.stopped()).isNotDone();
    again.answer(new Refusal.Rejected(again.message().subscription(), "forbidden", "no"));
    cluster.run(1);
    assertThat(worker.stopped()).isCompletedExceptionally();
  }

  @Test
  void anIdleWorkerProbesEachDispatcherTwiceAMinute() {
    subscribe();
    int before = cluster.probes;
    cluster.run(120_000);
    assertThat(cluster.probes - before).isBetween(6, 8);
  }

  private Map<Integer, Integer> slotsAsked() {
    cluster.run(20);
    Map<Integer, Integer> slots = new HashMap<>();
    cluster.take(Subscribe.class).forEach(ask -> slots.put(ask.node(), ask.message().slots()));
    return slots;
  }

  private void subscribe() {
    worker = cluster.core.subscribe(new Demand(FakeCluster.QUEUE, List.of("t"), 2, 0), this);
    cluster.run(10);
    cluster.take(Subscribe.class).forEach(feed -> feeds.put(feed.node(), feed));
  }

  private void deliver(int dispatcher, int count) {
    deliver(dispatcher, count, 0);
  }

  private void deliver(int dispatcher, int count, int slackMillis) {
    Arrival<Subscribe> feed = feeds.get(dispatcher);
    List<Delivery> jobs =
        Stream.generate(() -> FakeCluster.delivery(dispatcher, ++delivered)).limit(count).toList();
    feed.answer(
        new WorkerReply.Deliveries(
            feed.message().subscription(), jobs, slackMillis, cluster.stamp()));
    cluster.run(1);
  }

  private void complete(Lease lease) {
    worker.finish(lease, Action.COMPLETE, "", Outcome.BY_POLICY);
  }

  private void settle(Arrival<? extends Request> arrival, Status... statuses) {
    arrival.answer(new WorkerReply.Settled(arrival.message().requestId(), List.of(statuses)));
    cluster.run(1);
  }
}
