package io.tidewater.server.scenarios.attempts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Connection;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * What jobs that were lost together cost each other, and the jobs around them. None has retries.
 */
class CrashSuspectsTest {
  private static final long LEASE_MILLIS = 3_000;
  private static final long STEP_MILLIS = 100;
  private static final long CRASH = -1;
  private static final WorkerTag UNNAMED = WorkerTag.ofPoller(SmallCluster.QUEUE, "", "host", 1);

  private final SmallCluster cluster = new SmallCluster(1);
  private final Map<String, Integer> completedAtAttempt = new HashMap<>();
  private final Map<String, Long> firstStartMillis = new HashMap<>();
  private long requests;

  /** A process with a subscription. It renews its leases, and a job may kill it. */
  private final class Subscriber {
    private final List<Delivery> arrived = new ArrayList<>();
    private final Map<Delivery, Long> endsAt = new LinkedHashMap<>();
    private final Connection link = connect(arrived);
    private final ToLongFunction<String> runMillis;
    private int steps;
    private boolean crashed;
    private boolean closesAsItDies = true;

    Subscriber(boolean hasOtherSources, ToLongFunction<String> runMillis) {
      this.runMillis = runMillis;
      link.send(
          new WorkerRequest.Subscribe(
              ++requests,
              SmallCluster.QUEUE,
              List.of(),
              16,
              LEASE_MILLIS,
              List.of(),
              null,
              hasOtherSources));
    }

    void step() {
      cluster.world.runFor(STEP_MILLIS);
      steps++;
      long now = cluster.world.nowMillis();
      for (Delivery job : arrived) {
        long millis = runMillis.applyAsLong(job.job().id());
        firstStartMillis.putIfAbsent(job.job().id(), now);
        crashed |= millis == CRASH;
        endsAt.put(job, now + millis);
      }
      arrived.clear();
      if (crashed) {
        if (closesAsItDies) {
          link.close();
        }
        return;
      }
      endsAt.forEach((job, end) -> {
        if (end <= now) {
          complete(link, job);
        } else if (steps % 10 == 0) {
          report(link, job, Outcome.Action.EXTEND);
        }
      });
      endsAt.values().removeIf(end -> end <= now);
    }
  }

  @BeforeEach
  void allowNoRetries() {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withRetries(List.of()));
  }

  @Test
  void noOtherJobWaitsForAWorkerThatRunsSuspects() {
    IntStream.range(0, 3).forEach(i -> cluster.enqueue("slow-" + i));
    loseAll(2, 3);
    Subscriber worker = new Subscriber(false, id -> id.startsWith("slow") ? 4_000 : 300);
    Map<String, Long> savedMillis = new HashMap<>();
    for (int step = 0; step < 150; step++) {
      cluster.enqueue("fresh-" + step);
      savedMillis.put("fresh-" + step, cluster.world.nowMillis());
      worker.step();
    }

    savedMillis.forEach((id, saved) ->
        assertThat(firstStartMillis.get(id)).as(id).isBetween(saved, saved + 2 * STEP_MILLIS));
    assertThat(completedAtAttempt).containsKeys("slow-0", "slow-1", "slow-2");
  }

  /** The worker is never idle, so the culprit is never lost alone. */
  @ParameterizedTest(name = "beside jobs of {0} ms")
  @ValueSource(longs = {300, 8_000, 30_000})
  void aCulpritOnABusyWorkerDiesAndTakesNoOtherJob(long goodMillis) {
    IntStream.range(0, 4).forEach(i -> cluster.enqueue("good-" + i));
    cluster.enqueue("poison");
    ToLongFunction<String> runMillis =
        id -> id.equals("poison") ? CRASH : id.startsWith("good") ? goodMillis : 300;
    Subscriber worker = new Subscriber(false, runMillis);
    int fresh = 0;
    for (int step = 0; step < 3_000; step++) {
      if (step % 2 == 0 && step < 2_500) {
        cluster.enqueue("fresh-" + fresh++);
      }
      worker = worker.crashed ? new Subscriber(false, runMillis) : worker;
      worker.step();
    }

    assertThat(stateOf("poison")).isEqualTo(JobView.State.DEAD);
    assertThat(completedAtAttempt.values()).hasSize(4 + fresh).containsOnly(1);
  }

  @ParameterizedTest(name = "lost {0} times")
  @ValueSource(ints = {2, 3})
  void jobsThatWereOnlyLateDrainInWholeBatches(int losses) {
    IntStream.range(0, 400).forEach(i -> cluster.enqueue("late-" + i));
    loseAll(losses, 400);
    List<Delivery> arrived = new ArrayList<>();
    Connection link = connect(arrived);
    int polls = 0;
    for (; completedAtAttempt.size() < 400 && polls < 400; polls++) {
      link.send(poll(100, List.of(), LEASE_MILLIS));
      cluster.world.runFor(STEP_MILLIS);
      arrived.forEach(job -> complete(link, job));
      arrived.clear();
    }

    assertThat(completedAtAttempt.values()).hasSize(400).containsOnly(1);
    assertThat(polls).isLessThan(50);
  }

  @ParameterizedTest(name = "which is lost too: {0}")
  @ValueSource(booleans = {true, false})
  void aLeaseThatExpiresBesideAYoungOneIsJudgedByThatOnesFate(boolean lost) {
    cluster.enqueue("old");
    cluster.enqueue("young", "b", 1);
    List<Delivery> arrived = new ArrayList<>();
    Connection link = connect(arrived);
    link.send(poll(1, List.of("a"), LEASE_MILLIS));
    cluster.world.runFor(LEASE_MILLIS - 300);
    link.send(poll(1, List.of("b"), LEASE_MILLIS));
    cluster.world.runFor(500);
    assertThat(arrived).hasSize(2);
    if (!lost) {
      complete(link, arrived.getLast());
    }
    cluster.world.runFor(2 * LEASE_MILLIS);

    assertThat(stateOf("old") == JobView.State.DEAD).isEqualTo(!lost);
  }

  /** The job that kills the process comes from another dispatcher, so this one sees no company. */
  @ParameterizedTest(name = "which says so: {0}, and whose connection closes: {1}")
  @CsvSource({"false,true", "true,true", "false,false", "true,false"})
  void aJobIsNotChargedForTheDeathOfAProcessThatMayHaveRunOthers(
      boolean hasOtherSources, boolean closes) {
    cluster.enqueue("good");
    for (int crashes = 0; crashes < (hasOtherSources ? 8 : 2); crashes++) {
      Subscriber worker = new Subscriber(hasOtherSources, _ -> CRASH);
      worker.closesAsItDies = closes;
      for (int step = 0; step < 200 && !worker.crashed; step++) {
        worker.step();
      }
      assertThat(worker.crashed).as("the job is delivered").isTrue();
    }
    Subscriber worker = new Subscriber(hasOtherSources, _ -> 0);
    IntStream.range(0, 200).forEach(_ -> worker.step());

    assertThat(completedAtAttempt).containsEntry("good", 1);
  }

  @Test
  void norIsASuspectWhoseDispatcherMayHaveMissedWordOfAnother() {
    startSuspect();

    pauseDispatcherFor(650);

    assertSuspectIsSpared();
  }

  @Test
  void norOneWhoseWorkerHadOutlivedItsDispatcher() {
    LeaseToken lease = startSuspect();

    cluster.host(lease.dispatcher()).crash();
    cluster.world.runFor(3_000);
    assertThat(cluster.tellShard(Outcome.of(lease, Outcome.Action.EXTEND)))
        .isEqualTo(Outcome.Status.OK);

    assertSuspectIsSpared();
  }

  @Test
  void norIfThatWorkerDiesBeforeItsNextRenewal() {
    startSuspect();

    pauseDispatcherFor(3_000);

    assertSuspectIsSpared();
  }

  /** As on an embedded node, whose worker is busy. */
  @Test
  void aJobThatKillsItsDispatcherTooIsChargedInTheEnd() {
    assertThat(crashesUntilCharged(/* hasOtherSources= */ true, /* killsDispatcher= */ true))
        .isEqualTo(9);
  }

  @Test
  void aJobThatKillsAnIdleWorkerIsChargedAtItsThirdCrash() {
    assertThat(crashesUntilCharged(/* hasOtherSources= */ false, /* killsDispatcher= */ false))
        .isEqualTo(3);
  }

  @Test
  @ExpectedToFail(value = "suspects-charged-across-a-drain", withExceptions = AssertionError.class)
  void evenIfItKillsItsDispatcherToo() {
    assertThat(crashesUntilCharged(/* hasOtherSources= */ false, /* killsDispatcher= */ true))
        .isEqualTo(3);
  }

  private int crashesUntilCharged(boolean hasOtherSources, boolean killsDispatcher) {
    cluster.enqueue("poison");
    int crashes = 0;
    for (; crashes < 12 && stateOf("poison") != JobView.State.DEAD; crashes++) {
      Subscriber worker = new Subscriber(hasOtherSources, _ -> 60_000);
      cluster.world.await("the job is delivered", () -> !worker.arrived.isEmpty(), 20_000);
      var dispatcher = cluster.host(worker.arrived.getFirst().lease().dispatcher());
      cluster.world.runFor(1_500);
      if (killsDispatcher) {
        dispatcher.crash();
        dispatcher.start();
      } else {
        worker.link.close();
      }
      cluster.world.runFor(2 * LEASE_MILLIS);
    }
    return crashes;
  }

  @ParameterizedTest(name = "the node {0} after its dispatcher")
  @ValueSource(ints = {1, 2})
  void aSuspectThatIsLostAloneIsChargedSoonAfterALeaderHasDied(int offset) {
    IntStream.range(0, 20).forEach(i -> cluster.enqueue("earlier-" + i));
    Subscriber worker = new Subscriber(false, _ -> 0);
    IntStream.range(0, 10).forEach(_ -> worker.step());
    worker.link.close();
    cluster.host((dispatcherOf(SmallCluster.QUEUE) - 1 + offset) % 3 + 1).crash();
    cluster.world.runFor(3_000);

    startSuspect();
    cluster.world.runFor(15_000);

    assertThat(stateOf("good")).isEqualTo(JobView.State.DEAD);
  }

  private LeaseToken startSuspect() {
    cluster.enqueue("good");
    List<Delivery> arrived = new ArrayList<>();
    for (int run = 0; run < 3; run++) {
      arrived.clear();
      Connection link = connect(arrived);
      link.send(
          new WorkerRequest.Subscribe(
              ++requests, SmallCluster.QUEUE, List.of(), 1, 10_000, List.of()));
      cluster.world.await("the job is delivered", () -> !arrived.isEmpty(), 20_000);
      link.close();
    }
    cluster.world.runFor(1_500);
    return arrived.getFirst().lease();
  }

  private void pauseDispatcherFor(long millis) {
    var dispatcher = cluster.host(dispatcherOf(SmallCluster.QUEUE));
    dispatcher.pause();
    cluster.world.runFor(millis);
    dispatcher.resume();
  }

  private void assertSuspectIsSpared() {
    cluster.world.runFor(15_000);
    assertThat(stateOf("good")).isIn(JobView.State.WAITING, JobView.State.DISPATCHED);
  }

  @Test
  void norAreJobsWhoseLongestRunPassesAfterTheirWorkerHasLostPower() {
    new Rules(cluster)
        .setPolicy("a", Policy.EMPTY.withMaxRun(LEASE_MILLIS / 2).withRetries(List.of()));
    cluster.enqueue("good");
    cluster.enqueue("poison");
    Subscriber worker = new Subscriber(false, id -> id.equals("poison") ? CRASH : 1_000);
    worker.closesAsItDies = false;
    worker.step();
    assertThat(firstStartMillis).hasSize(2);
    cluster.world.runFor(2 * LEASE_MILLIS);

    assertThat(stateOf("good")).isNotEqualTo(JobView.State.DEAD);
  }

  @ParameterizedTest(name = "which has not reported its end: {0}")
  @ValueSource(booleans = {true, false})
  void aPollersJobIsSparedBesideACancelledOne(boolean runsOn) {
    cluster.enqueue("cancelled");
    List<Delivery> arrived = new ArrayList<>();
    Connection link = connect(arrived);
    link.send(poll(1, List.of(), LEASE_MILLIS));
    cluster.world.runFor(STEP_MILLIS);
    cluster.cancel(SmallCluster.QUEUE, "cancelled");
    cluster.enqueue("good");
    link.send(poll(1, List.of(), LEASE_MILLIS));
    cluster.world.runFor(STEP_MILLIS);
    assertThat(arrived).hasSize(2);
    if (!runsOn) {
      complete(link, arrived.getFirst());
    }
    cluster.world.runFor(2 * LEASE_MILLIS);

    assertThat(stateOf("good") == JobView.State.DEAD).isEqualTo(!runsOn);
  }

  @Test
  void aSuspectIsSparedBesideAJobThatRunsOnLongAfterItWasCancelled() {
    cluster.enqueue("good");
    cluster.enqueue("other");
    loseAll(2, 2);
    cluster.cancel(SmallCluster.QUEUE, "other");
    cluster.enqueue("cancelled");
    Subscriber worker = new Subscriber(false, _ -> 600_000);
    IntStream.range(0, 10).forEach(_ -> worker.step());
    assertThat(firstStartMillis).containsOnlyKeys("good", "cancelled");
    cluster.cancel(SmallCluster.QUEUE, "cancelled");
    IntStream.range(0, 100).forEach(_ -> worker.step());
    worker.link.close();
    cluster.world.runFor(2 * LEASE_MILLIS);

    assertThat(stateOf("good")).isNotEqualTo(JobView.State.DEAD);
  }

  @Test
  void norIsASuspectOfSuchAProcessWhoseDispatcherIsLostToo() {
    cluster.enqueue("good");
    cluster.enqueue("other");
    loseAll(2, 2);
    new Subscriber(true, _ -> 60_000).step();
    cluster.world.runFor(1_500);
    cluster
        .host(cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst())
        .crash();
    cluster.world.runFor(2 * LEASE_MILLIS);
    cluster.lease(60_000);

    assertThat(List.of(stateOf("good"), stateOf("other"))).doesNotContain(JobView.State.DEAD);
  }

  @Test
  void aSuspectThatGainedCompanyIsNotChargedThoughItsDispatcherIsLostToo() {
    cluster.enqueue("good");
    cluster.enqueue("other");
    loseAll(2, 2);
    List<Delivery> arrived = new ArrayList<>();
    Connection link = connect(arrived);
    link.send(
        new WorkerRequest.Subscribe(
            ++requests, SmallCluster.QUEUE, List.of(), 8, 5_000, List.of()));
    cluster.world.runFor(1_500);
    cluster.enqueue("poison");
    cluster.world.runFor(STEP_MILLIS);
    assertThat(arrived).hasSize(2);
    cluster.host(arrived.getFirst().lease().dispatcher()).crash();
    cluster.world.runFor(6_000);
    List<Integer> attempts = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      cluster.lease(60_000).forEach(lease -> attempts.add(lease.attempt()));
    }

    assertThat(attempts).containsExactly(1, 1, 1);
  }

  @Test
  @ExpectedToFail(value = "hang-beside-long-lease", withExceptions = AssertionError.class)
  void aJobThatHangsBesideALongOneAtItsAddressIsCharged() {
    cluster.enqueue("hangs");
    cluster.enqueue("long", "b", 1);
    Connection link = connect(new ArrayList<>());
    link.send(poll(1, List.of("b"), 600_000));
    link.send(poll(1, List.of("a"), LEASE_MILLIS));
    cluster.world.runFor(2 * LEASE_MILLIS);

    assertThat(stateOf("hangs")).isEqualTo(JobView.State.DEAD);
  }

  @ParameterizedTest(name = "{0} of them")
  @ValueSource(ints = {1, 2})
  void eachLongJobSparesItOnlyOnce(int longJobs) {
    cluster.enqueue("hangs");
    Connection link = connect(new ArrayList<>());
    for (int i = 0; i < longJobs; i++) {
      cluster.enqueue("long" + i, "b", 1);
      link.send(poll(1, List.of("b"), 600_000));
      cluster.world.runFor(STEP_MILLIS);
    }
    for (int losses = 1; losses <= longJobs + 1; losses++) {
      link.send(poll(1, List.of("a"), LEASE_MILLIS));
      cluster.world.runFor(2 * LEASE_MILLIS);

      assertThat(stateOf("hangs") == JobView.State.DEAD).isEqualTo(losses > longJobs);
    }
  }

  @ParameterizedTest(name = "named ''{0}'', saying {1} queues, the other lease lasting {2} ms")
  @CsvSource({
    "process,2,3000",
    "process,,3000",
    "'',,3000",
    "process,,500",
    "process,,60000",
    "'',,5000"
  })
  void aPollersJobIsNotChargedForOneThatCameFromAnotherDispatcher(
      String name, @Nullable Integer queues, long otherMillis) {
    String elsewhere = enqueueHereAndElsewhere();
    take(SmallCluster.QUEUE, name, queues, LEASE_MILLIS);
    take(elsewhere, name, queues, otherMillis);
    cluster.world.runFor(1_500);
    // A dispatcher forgets the pollers that have left as others come.
    take(elsewhere, "another", null, 60_000);
    cluster.world.runFor(2 * LEASE_MILLIS);
    assertThat(stateOf("good")).isNotEqualTo(JobView.State.DEAD);
  }

  @ParameterizedTest(name = "which is back: {0}")
  @ValueSource(booleans = {false, true})
  void norIfThatDispatcherHasCrashed(boolean returns) {
    String elsewhere = enqueueHereAndElsewhere();
    take(SmallCluster.QUEUE, "process", null, 10_000);
    take(elsewhere, "process", null, 10_000);
    cluster.world.runFor(1_500);
    cluster.host(dispatcherOf(elsewhere)).crash();
    if (returns) {
      cluster.hosts.stream().filter(host -> !host.isUp()).forEach(Host::start);
    }
    cluster.world.runFor(11_000);
    assertThat(cluster.lease(0)).extracting(LeaseToken::attempt).containsExactly(1);
  }

  @ParameterizedTest(name = "the long job is at {0}")
  @CsvSource({"process,1", "another,0"})
  void aJobThatHangsIsSparedOnlyOnceForALongOneOfItsPollerElsewhere(String holder, int spared) {
    take(enqueueHereAndElsewhere(), holder, null, 600_000);
    for (int losses = 1; losses <= spared + 1; losses++) {
      take(SmallCluster.QUEUE, "process", null, LEASE_MILLIS);
      cluster.world.runFor(LEASE_MILLIS + STEP_MILLIS);
      assertThat(stateOf("good") == JobView.State.DEAD).isEqualTo(losses > spared);
    }
  }

  @Test
  void aLoneJobOfAPollerThatRenewsIsChargedFromItsThirdLoss() {
    cluster.enqueue("good");
    for (int losses = 1; losses <= 3; losses++) {
      take(SmallCluster.QUEUE, "process", 1, LEASE_MILLIS);
      cluster.world.runFor(LEASE_MILLIS + STEP_MILLIS);
      assertThat(stateOf("good") == JobView.State.DEAD).isEqualTo(losses == 3);
    }
  }

  @ParameterizedTest(name = "of {0} ms")
  @ValueSource(longs = {500, 30_000})
  void anUnnamedPollerIsChargedThoughItsAddressHadAnEarlierOrLongerLeaseInAnotherQueue(
      long millis) {
    take(enqueueHereAndElsewhere(), "", null, millis);
    cluster.world.runFor(1_500);
    take(SmallCluster.QUEUE, "", null, LEASE_MILLIS);
    cluster.world.runFor(LEASE_MILLIS + STEP_MILLIS);
    assertThat(stateOf("good")).isEqualTo(JobView.State.DEAD);
  }

  /** Returns a queue of another dispatcher's. */
  private String enqueueHereAndElsewhere() {
    String elsewhere =
        IntStream.range(0, 100)
            .mapToObj(i -> "queue" + i)
            .filter(any -> dispatcherOf(any) != dispatcherOf(SmallCluster.QUEUE))
            .findFirst()
            .orElseThrow();
    cluster.enqueue("good");
    cluster.enqueue(new NewJob("poison", elsewhere, "a", 0, 0, Map.of(), new byte[1]));
    return elsewhere;
  }

  private void take(String queue, String name, @Nullable Integer queues, long leaseMillis) {
    WorkerTag tag = WorkerTag.ofPoller(queue, name, "host", 1).withQueues(queues);
    cluster.ask(
        dispatcherOf(queue),
        new WorkerRequest.Poll(1, queue, List.of(), 1, 1_000, leaseMillis, false, 0, tag));
  }

  private int dispatcherOf(String queue) {
    return cluster.node(1).topology().dispatchersOf(queue, 1).getFirst();
  }

  @ParameterizedTest(name = "it has ended: {0}")
  @ValueSource(booleans = {false, true})
  void aCancelledJobIsCompanyPastItsLeaseAtAPollerThatReportsEveryEnd(boolean ends) {
    WorkerTag tag = WorkerTag.ofPoller(SmallCluster.QUEUE, "process", "host", 1).withQueues(1);
    // A job's first two losses cost nothing, whatever its company.
    cluster.enqueue("good");
    for (int losses = 0; losses < 2; losses++) {
      take(SmallCluster.QUEUE, "earlier", 1, LEASE_MILLIS);
      cluster.world.runFor(LEASE_MILLIS + STEP_MILLIS);
    }
    Outcome snooze =
        new Outcome(cluster.lease(60_000).getFirst(), Outcome.Action.RELEASE, "", LEASE_MILLIS);
    cluster.tellDispatcher(snooze);
    cluster.enqueue("poison");
    List<Delivery> arrived = new ArrayList<>();
    Connection link = connect(arrived);
    for (int polls = 0; polls < 2; polls++) {
      link.send(
          new WorkerRequest.Poll(
              ++requests, SmallCluster.QUEUE, List.of(), 1, 1_000, LEASE_MILLIS, false, 0, tag));
      cluster.world.runFor(STEP_MILLIS);
      cluster.cancel(SmallCluster.QUEUE, "poison");
      cluster.world.runFor(2 * LEASE_MILLIS);
      if (ends) {
        report(link, arrived.getFirst(), Outcome.Action.COMPLETE);
      }
    }

    assertThat(stateOf("good") == JobView.State.DEAD).isEqualTo(ends);
  }

  @Test
  void jobsThatAreLateEveryTimeDoNotQueueUpAtTheirAddress() {
    IntStream.range(0, 8).forEach(i -> cluster.enqueue("late-" + i));
    List<Delivery> arrived = new ArrayList<>();
    Connection link = connect(arrived);
    for (int round = 0; round < 5; round++) {
      arrived.clear();
      for (int polls = 0; polls < 16; polls++) {
        link.send(poll(1, List.of(), LEASE_MILLIS));
        cluster.world.runFor(STEP_MILLIS);
      }
      cluster.world.runFor(LEASE_MILLIS + 500);
      arrived.forEach(job -> report(link, job, Outcome.Action.RELEASE));
      cluster.world.runFor(STEP_MILLIS);

      assertThat(arrived).as("round " + round).hasSize(8);
    }
  }

  /** Polls take the jobs, in as few batches as they can get, and drop them. */
  private void loseAll(int times, int jobs) {
    for (int loss = 0; loss < times; loss++) {
      List<Delivery> arrived = new ArrayList<>();
      Connection link = connect(arrived);
      for (int polls = 0; arrived.size() < jobs && polls < 2 * jobs; polls++) {
        link.send(poll(jobs, List.of(), 20_000));
        cluster.world.runFor(20);
      }
      assertThat(arrived).hasSize(jobs);
      link.close();
      cluster.world.runFor(22_000);
    }
  }

  private WorkerRequest.Poll poll(int jobsMax, List<String> types, long leaseMillis) {
    return new WorkerRequest.Poll(
        ++requests, SmallCluster.QUEUE, types, jobsMax, 50, leaseMillis, false, 0, UNNAMED);
  }

  private Connection connect(List<Delivery> arrived) {
    return cluster
        .host(cluster.node(1).topology().dispatchersOf(SmallCluster.QUEUE, 1).getFirst())
        .connect(reply ->
            arrived.addAll(reply instanceof WorkerReply.Deliveries got ? got.jobs() : List.of()));
  }

  private void complete(Connection link, Delivery job) {
    completedAtAttempt.put(job.job().id(), job.lease().attempt());
    report(link, job, Outcome.Action.COMPLETE);
  }

  private void report(Connection link, Delivery job, Outcome.Action action) {
    link.send(new WorkerRequest.Report(++requests, List.of(Outcome.of(job.lease(), action))));
  }

  private JobView.State stateOf(String id) {
    return cluster.lookUp(id).getFirst().state();
  }
}
